package replica

import (
	"bytes"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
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
		wait = r.clocks.ReplyDelay(r.now, e.StopTime)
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
