package client

import (
	"context"
	"time"

	"github.com/perchdb/perch/internal/sys/cpucache"
)

// Writes are answered in the order of their tags, by which time their calls have left the processor's caches.
const lookAhead = 2

type attempt struct {
	call    *call // nil if the attempt is absent
	tag     uint64
	hedged  bool // a twin has been sent elsewhere
	mutates bool

	// These are the call's. Every attempt is checked 20 times a second, and to fetch each
	// call would take milliseconds once a few thousand writes are in flight.
	ctx      context.Context
	deadline time.Time
}

// pending holds the attempts that wait for one connection's replies.
//
// Each is in the cell that its tag's last bits name, and a tag whose cell is taken is
// passed over. So the commands of a packet lie side by side, where a map would send a
// cache line from the sender's core to the reader's for each. And the cells can be
// visited a few at a time, as an attempt only ever moves to a later one.
type pending struct {
	cells      []attempt // a power of two of them, at most half in use
	count      int
	writes     int
	writeBytes int    // of those
	lastTag    uint64 // never reused, so a late reply matches nothing

	// These spare most looks at every attempt.
	cancellable int       // attempts whose context may end
	earliest    time.Time // no attempt has an earlier deadline; zero if there has been none since it was cleared
}

func isCancellable(ctx context.Context) bool { return ctx != context.Background() }

func (p *pending) noteDeadline(deadline time.Time) {
	if p.earliest.IsZero() || deadline.Before(p.earliest) {
		p.earliest = deadline
	}
}

func (p *pending) cell(tag uint64) *attempt { return &p.cells[tag&uint64(len(p.cells)-1)] }

// add returns a new tag. k is nil if nobody waits for its reply.
func (p *pending) add(k *call) (tag uint64) {
	if p.lastTag++; k == nil {
		return p.lastTag
	}
	if 2*p.count >= len(p.cells) {
		p.grow()
	}
	for p.cell(p.lastTag).call != nil {
		p.lastTag++
	}
	*p.cell(p.lastTag) = attempt{call: k, tag: p.lastTag, mutates: k.mutates, ctx: k.ctx, deadline: k.deadline}
	p.count++
	p.noteDeadline(k.deadline)
	if isCancellable(k.ctx) {
		p.cancellable++
	}
	if k.mutates {
		p.writes++
		p.writeBytes += k.cmd.Size()
	}
	return p.lastTag
}

func (p *pending) grow() {
	old := p.cells
	p.cells = make([]attempt, max(2*len(old), 16))
	for _, a := range old {
		if a.call != nil {
			*p.cell(a.tag) = a
		}
	}
}

// take removes an attempt and returns its call, or nil if there is none.
func (p *pending) take(tag uint64) *call {
	if p.count == 0 || p.cell(tag).call == nil || p.cell(tag).tag != tag {
		return nil
	}
	k := p.cell(tag).call
	if isCancellable(p.cell(tag).ctx) {
		p.cancellable--
	}
	*p.cell(tag) = attempt{}
	if soon := p.cell(tag + lookAhead).call; soon != nil {
		cpucache.FetchValueToWrite(soon)
	}
	p.count--
	if k.mutates {
		p.writes--
		p.writeBytes -= k.cmd.Size()
	}
	return k
}

// visitIfDue is visitPending, unless it is certain that every attempt has a live context, and a deadline after by.
func (cn *conn) visitIfDue(by time.Time, visit func(*attempt)) {
	cn.mu.Lock()
	p := &cn.pending
	isDue := p.cancellable > 0 || !p.earliest.After(by)
	if isDue {
		p.earliest = time.Time{}
	}
	cn.mu.Unlock()
	if isDue {
		cn.visitPending(func(a *attempt) {
			if visit(a); a.call != nil {
				p.noteDeadline(a.deadline)
			}
		})
	}
}

// visitPending calls visit under cn.mu for each attempt that waits throughout, at least
// once. It often lets go of the lock, or thousands of writes in flight would hold up reads.
func (cn *conn) visitPending(visit func(*attempt)) {
	const stride = 128
	for from, more := 0, true; more; from += stride {
		cn.mu.Lock()
		cells := cn.pending.cells
		for i := from; i < min(from+stride, len(cells)); i++ {
			if cells[i].call != nil {
				visit(&cells[i])
			}
		}
		more = from+stride < len(cells) && cn.pending.count > 0
		cn.mu.Unlock()
	}
}
