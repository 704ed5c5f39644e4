package replica

import (
	"bytes"
	"math"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/clocktrust"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// A node whose clock breaks the bound by too little to be distrusted goes on serving the old value for a moment after
// a stamped write is released (R9). So the write's origin keeps the reply until the stop time has passed on the
// slowest clock that it has measured. The write runs on time, and no read waits for this.

// A lingering slot is one whose replies are kept back. It implements apply.Callers.
type lingering struct {
	callers apply.Callers
	until   time.Duration // on the monotonic clock

	mu      sync.Mutex
	isOver  bool
	replies []func()
}

// Claim implements apply.Callers.
func (l *lingering) Claim(command int) machine.Done {
	done := l.callers.Claim(command)
	if done == nil {
		return nil
	}
	return func(reply []byte, err error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.isOver {
			done(reply, err)
			return
		}
		reply = bytes.Clone(reply)
		l.replies = append(l.replies, func() { done(reply, err) })
	}
}

func (l *lingering) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isOver = true
	for _, give := range l.replies {
		give()
	}
	l.replies = nil
}

// linger returns whom the applier must answer for one of this node's slots, which has just been released.
func (r *Replica) linger(own *proposal, e *wire.Entry) apply.Callers {
	var wait time.Duration
	if e.StopTime != 0 {
		// A queue can make a clock seem any way out. One that really is further out than this loses its trust.
		wait = min(e.StopTime-r.slowestClock(), clocktrust.Tolerance(r.peers.Farthest()))
	}
	if wait <= 0 && len(r.origin.lingering) == 0 {
		return own
	}
	l := &lingering{callers: own, until: r.now.Mono + wait}
	r.origin.lingering = append(r.origin.lingering, l)
	return l
}

// endLingering gives the replies whose time has come, in log order.
func (r *Replica) endLingering() {
	o := &r.origin
	for len(o.lingering) > 0 {
		l := o.lingering[0]
		if wait := l.until - r.now.Mono; wait > 0 {
			r.wakeIn(wait)
			return
		}
		o.lingering[0], o.lingering = nil, o.lingering[1:]
		l.end()
	}
}

// slowestClock returns the earliest time that a node seems to compare with stop times.
func (r *Replica) slowestClock() time.Duration {
	slowest, ok := r.wall.Slowest()
	if !ok {
		return math.MaxInt64
	}
	if r.cfg.TimeDaemon != nil { // Surveys compare wall clocks, of which a daemon promises nothing.
		return slowest
	}
	for _, p := range r.peers.Others() {
		if !p.IsVoter() && p.Is(wire.Leased) && !p.Is(wire.BadClock) {
			slowest = min(slowest, r.now.Wall+clocktrust.AtWorst(r.readerAhead(p), r.cfg.MaxClockOffset))
		}
	}
	return slowest
}

// longestLingering predicts from the surveys how long any node keeps a reply after the slot's release.
func (r *Replica) longestLingering() (longest time.Duration) {
	bound := r.cfg.MaxClockOffset
	if bound == 0 || r.cfg.TimeDaemon != nil {
		return 0
	}
	for _, node := range r.peers.HeardMembers() {
		for _, link := range r.peers.Get(node).Survey().Links {
			longest = max(longest, -clocktrust.AtWorst(link.Offset, bound)-bound)
		}
	}
	return min(longest, clocktrust.Tolerance(r.peers.Farthest()))
}

// readerAhead returns how far a reader's wall clock seems to be ahead of this node's. Readers measure only voters,
// so two of them are compared by way of the voter that shows the other to be slowest.
func (r *Replica) readerAhead(reader *peers.Peer) (ahead time.Duration) {
	if r.self.IsVoter() {
		return r.self.OffsetOf(reader)
	}
	for _, own := range r.self.Survey().Links {
		if its, ok := reader.LinkTo(own.To); ok {
			ahead = min(ahead, own.Offset-its.Offset)
		}
	}
	return ahead
}
