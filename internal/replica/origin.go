package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/phase"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// writeTimeout is when a client is told that its write's fate is unknown. The promise
	// is 4 s. The rest is for the ways in and out, which are slow in an overload.
	writeTimeout = 3 * time.Second

	// An origin takes no writes while it has this many unreleased. That bounds the
	// marks of every node too, however long a release is held up.
	mostWrites         = 128 << 10
	defaultFlightBytes = 16 << 20

	// Those bounds are for heavy users. Light users, chores and operators may go this many
	// times as far, so that no one user can shut them out.
	lightReserve = 2

	// choreWindow is about 50,000 keys that may always be on their way to expire.
	choreWindow = 2 << 20

	// batchBytes is about the most that one message carries.
	batchBytes = 256 << 10

	probeInterval = 25 * time.Millisecond
)

var (
	errOverloaded = fmt.Errorf("%w: too many writes are in flight", machine.ErrTryAgain)
	errCutOff     = fmt.Errorf("%w: this node cannot reach a majority of voters", machine.ErrTryAgain)
	errLeaving    = fmt.Errorf("%w: this node is shutting down", machine.ErrTryAgain)
	errTimedOut   = fmt.Errorf("%w: it was not released in time", machine.ErrUnknown)
	errOvertaken  = fmt.Errorf("%w: this node caught up by a snapshot", machine.ErrUnknown)
)

// origin sees this node's own writes into the log.
//
// It numbers them, and the log applies them once and in that order whatever is
// lost or repeated on the way. So it can resend freely, and must go on resending
// a write even after giving up on its answer, or none behind it could apply.
type origin struct {
	self     wire.Incarnation
	levels   *wire.Levels // as of the last slot chosen
	lastSeq  uint64
	unchosen []*proposal // consecutive, and ending at lastSeq
	sent     int         // how many of those went to the present leader
	sentTo   wire.NodeID

	waiting []*proposal // includes all that owe an answer

	lingering []*lingering // in log order

	// forming is the batch that clients' commands join, or nil. It gets its number when it is sealed.
	forming *proposal
	builder batch.Builder
	callers []caller         // room for its callers, until their number is known
	widest  *roster.Audience // of this round's commands: see widen

	held heldWrites // takes the place of that batch while this node sends notices

	count, bytes int // of the commands not yet released
	choreBytes   int // of the chores among them

	probes    awake.Timer
	rewoundAt awake.Time
}

// Submit puts a command through the log. A connection's commands take effect in the order
// in which they are submitted. The time that one has already waited counts against it.
func (r *Replica) Submit(quote machine.Quote, waited time.Duration, done machine.Done) {
	r.noticePause()
	r.sampleWrite(quote)
	if err := r.refusal(); err != nil {
		done(nil, err)
		return
	}
	if !r.answers() { // R21
		done(nil, fmt.Errorf("%w: %s", machine.ErrLoading, r.waitingFor()))
		return
	}
	if r.life.room != machine.Ample && r.lacksRoom(quote.NeedsRoom()) { // To ask is to parse.
		done(nil, machine.ErrDisksFull)
		return
	}
	if r.isFull() && !r.intake.accounts.IsLight(quote.User()) {
		done(nil, errOverloaded)
		return
	}
	t := r.intake.newTicket()
	*t = ticket{quote: quote, size: wire.CommandSize(quote.Size()), done: done, deadline: r.now.Mono + writeTimeout - waited}
	t.parcel, t.parcelAt = r.sendAhead(quote.Bytes()), r.awake
	r.take(t)
}

// isFull reports whether this node takes writes from light users only.
func (r *Replica) isFull() bool { return r.sparesPeer() || !r.admits() || r.atCapacity(1) }

// HoldsBack reports whether a user's next write should wait for room. Otherwise Submit takes it,
// or refuses it because waiting would not help.
//
// What is released is carried out before more is taken. Taking a write costs less than running it,
// so the backlog would otherwise grow until every write was overdue.
func (r *Replica) HoldsBack(user machine.User, diskLags bool) bool {
	isShort := diskLags || r.isBacklogged() || r.isFull()
	if !isShort || r.intake.accounts.IsLight(user) {
		return false
	}
	if err := r.refusal(); err != nil && !errors.Is(err, errOverloaded) {
		return false
	}
	return !r.writesAreStuck() || !r.isFull()
}

func (r *Replica) propose(w wire.Write, timeout time.Duration, done machine.Done) *proposal {
	if err := r.refusal(); err != nil {
		done(nil, err)
		return nil
	}
	c := caller{done: done, deadline: r.now.Mono + timeout}
	if p := holdChore(r, w, c); p != nil {
		return p
	}
	return r.origin.proposeAlone(w, c, r.now.Mono)
}

// refusal says why this node takes no write now, or is nil.
func (r *Replica) refusal() error {
	switch {
	case r.phase.Current() == phase.Frozen && r.phase.JoinSlot() != 0:
		return errFrozen
	case !r.phase.MayPropose():
		return fmt.Errorf("%w: %s", machine.ErrLoading, r.waitingFor())
	case r.life.leaving || r.life.removedAt != 0 || r.life.haltAt != 0:
		return errLeaving
	case r.monitor.IsCutOff():
		return errCutOff
	case r.atCapacity(lightReserve):
		return errOverloaded
	}
	return nil
}

// atCapacity reports whether this node holds so many times its bound on unfinished writes.
func (r *Replica) atCapacity(times int) bool {
	flight := times * r.cfg.Tuning.FlightBytes
	return r.origin.count+r.intake.count >= times*mostWrites ||
		r.origin.bytes+r.intake.bytes >= flight
}

// sendWrites sends the leader the writes that it has not had, and now and then a
// probe behind them.
func (r *Replica) sendWrites() {
	if !r.hasLeader() {
		return
	}
	o, to := &r.origin, r.addressee()
	if to.Node != o.sentTo {
		o.sentTo = to.Node
		o.rewind(r.awake)
	}
	for o.hasUnsent() {
		var writes []wire.Write
		for size := 0; o.hasUnsent() && size < batchBytes; o.sent++ {
			w := &o.unchosen[o.sent].write
			writes, size = append(writes, *w), size+w.Size()
		}
		r.send(to, &wire.Submit{Writes: writes})
	}
	if (r.self.IsVoter() || len(o.unchosen) > 0) && o.probes.Due(r.awake, probeInterval) {
		r.send(to, &wire.Submit{Probe: &wire.Probe{At: r.awake, Sent: o.lastSeq}})
	}
}

// addressee returns the leader, if any, or the backup that the voters are about to move to. A
// reader with no voter near would hear of the new ballot a whole trip after it could
// foresee it, and so would a voter with several dead links. A wrong guess costs a resend.
func (r *Replica) addressee() *peers.Peer {
	if !r.self.IsVoter() {
		if backup, _ := r.monitor.WantedLeader(r.monitorView(), wire.HasJoined); backup != nil {
			return backup
		}
	} else if r.adviser.Misses() {
		if backup := r.peers.Get(r.adviser.Foreseen(r.electorate())); backup != nil {
			return backup
		}
	}
	if !r.hasLeader() {
		return nil
	}
	return r.peers.GetOrAdd(r.lead.Leader.Node)
}

// onEcho learns that the leader is making progress, and whether it has missed
// any of this node's writes.
func (r *Replica) onEcho(e *wire.Echo) {
	if e.Origin != r.self.Incarnation || e.Lead.Compare(r.lead) != 0 {
		return
	}
	if e.Unpromised {
		r.takeover.unpromised(e.Probe.At)
		return
	}
	r.adviser.NoteEcho(e.Probe.At)
	if o := &r.origin; e.Ordered < e.Probe.Sent && e.Probe.At > o.rewoundAt {
		o.rewind(r.awake)
		if len(o.unchosen) > 0 && e.Ordered >= o.unchosen[0].write.Seq {
			o.sent = int(min(e.Ordered, o.lastSeq)-o.unchosen[0].write.Seq) + 1
		}
	}
}

func (o *origin) hasUnsent() bool { return o.sent < len(o.unchosen) }

// rewind has everything that is not yet chosen sent again.
func (o *origin) rewind(now awake.Time) {
	o.sent, o.rewoundAt, o.probes = 0, now, awake.Timer{}
}

// chosen returns the proposal that has just been chosen in sequence, or nil if this
// node made none such.
func (o *origin) chosen(seq uint64) *proposal {
	if len(o.unchosen) == 0 || o.unchosen[0].write.Seq != seq {
		return nil
	}
	p := o.unchosen[0]
	o.unchosen[0], o.unchosen = nil, o.unchosen[1:]
	o.sent = max(o.sent-1, 0)
	return p
}

// skipThrough gives up on the writes that a snapshot includes.
func (o *origin) skipThrough(seq uint64) {
	for len(o.unchosen) > 0 && o.unchosen[0].write.Seq <= seq {
		o.finish(o.chosen(o.unchosen[0].write.Seq), nil, errOvertaken)
	}
}

func (r *Replica) expireWrites() {
	o := &r.origin
	waiting := o.waiting
	o.waiting = make([]*proposal, 0, len(waiting)) // an answer may submit more
	removed := errors.Is(r.out.Halt, ErrRemoved)   // it will hear no more of them
	for _, p := range waiting {
		if removed {
			p.answerAll(errTimedOut)
		}
		p.expire(r.now.Mono)
		if p.owesAnswers() {
			o.waiting = append(o.waiting, p)
		}
	}
}
