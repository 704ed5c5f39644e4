package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/announce"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A command may be held this much longer than it needs to be, if it can then share a batch.
const holdSlack = 8 * time.Millisecond

// heldWrites are an origin's writes from when they arrive until they are numbered, while it sends notices (R30).
//
// The commands of one round form one batch for each time at which they are due. A connection's commands are due
// in their order, and those that are due together are in one batch or in consecutive ones.
type heldWrites struct {
	isOn bool // it changes only between rounds; while it is not, the rest is empty

	began       time.Duration // this round, or zero
	forming     []*heldBatch  // no two are due at the same time
	unannounced []heldWrite   // these are in the line too
	line        announce.Line[*proposal]
}

// A heldWrite has its times on the monotonic clock.
type heldWrite struct {
	*proposal
	until time.Duration
	stop  time.Duration // zero if it needs no notice
}

type heldBatch struct {
	heldWrite
	builder batch.Builder
}

// roundBegan reads the clock anew. The replica's own reading may be as old as the last round, which would cut a hold short.
func (h *heldWrites) roundBegan(clock func() wire.Time) time.Duration {
	if h.began == 0 {
		h.began = clock().Mono
	}
	return h.began
}

// book returns when a connection's next command will be submitted. That is no earlier than wanted.
func (h *heldWrites) book(connection uint64, wanted time.Duration) (until time.Duration) {
	until = max(wanted, h.line.Earliest(connection))
	for _, b := range h.forming {
		if until <= b.until && b.until <= until+holdSlack {
			until = b.until
			break
		}
	}
	h.line.Book(connection, until)
	return until
}

// hold is join for a command that has been booked.
func (o *origin) hold(command []byte, c caller, until, stop time.Duration) {
	h := &o.held
	i := slices.IndexFunc(h.forming, func(b *heldBatch) bool { return b.until == until })
	if i >= 0 && !h.forming[i].builder.Fits(command) {
		h.seal()
		i = -1
	}
	if i < 0 {
		i = len(h.forming)
		p := &proposal{since: h.began, deadline: c.deadline}
		h.forming = append(h.forming, &heldBatch{heldWrite: heldWrite{proposal: p, until: until}})
	}
	b := h.forming[i]
	b.stop = max(b.stop, stop)
	b.builder.Add(command)
	o.enrol(b.proposal, c, wire.CommandSize(len(command)))
}

// holdAlone is proposeAlone for a write that has been booked.
func (o *origin) holdAlone(w wire.Write, c caller, until, stop time.Duration) *proposal {
	h := &o.held
	h.seal() // Those batches may have an earlier command of the same connection.
	p := &proposal{write: w, since: h.began, deadline: c.deadline}
	o.enrol(p, c, w.Size())
	h.add(heldWrite{p, until, stop})
	return p
}

func (h *heldWrites) seal() {
	for _, b := range h.forming {
		b.write.Command = b.builder.Seal()
		h.add(b.heldWrite)
	}
	h.forming = nil
}

func (h *heldWrites) add(w heldWrite) {
	h.line.Add(w.proposal, w.until)
	if w.stop != 0 {
		h.unannounced = append(h.unannounced, w)
	}
}

func (h *heldWrites) endRound() {
	h.seal()
	h.began = 0
}

// wait returns how soon there is a write to announce or to number.
func (h *heldWrites) wait(now time.Duration) time.Duration {
	until, holdsAny := h.line.Next()
	switch {
	case len(h.unannounced) > 0:
		return 0
	case holdsAny:
		return max(until-now, 0)
	}
	return tick
}
