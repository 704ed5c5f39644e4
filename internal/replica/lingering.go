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
//
// Likewise it keeps the reply to a write that horizons have released, until that is proved without any wall clock (R32).

// A lingering slot is one whose replies are kept back. It implements apply.Callers.
type lingering struct {
	own   *proposal
	slot  wire.Slot
	until time.Duration // on the monotonic clock

	mu      sync.Mutex
	isOver  bool
	replies []keptReply
}

type keptReply struct {
	done, late machine.Done // as in caller; done is nil once its deadline has passed
	deadline   time.Duration

	reply []byte
	err   error
}

// Claim implements apply.Callers.
func (l *lingering) Claim(command int) machine.Done {
	c := &l.own.callers[command]
	return l.keep(keptReply{done: l.own.claimInTime(command), late: c.late, deadline: c.deadline})
}

func (l *lingering) keep(k keptReply) machine.Done {
	if k.done == nil && k.late == nil {
		return nil
	}
	return func(reply []byte, err error) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if k.reply, k.err = reply, err; l.isOver {
			k.give()
			return
		}
		k.reply = bytes.Clone(reply)
		l.replies = append(l.replies, k)
	}
}

func (k *keptReply) give() {
	switch {
	case k.done != nil:
		k.done(k.reply, k.err)
	case k.late != nil:
		k.late(k.reply, k.err)
	}
}

// expire answers the callers whose time is up, as proposal.expire does.
func (l *lingering) expire(now time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range l.replies {
		if k := &l.replies[i]; k.done != nil && now >= k.deadline {
			k.done(nil, errTimedOut)
			k.done = nil
		}
	}
}

func (l *lingering) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isOver = true
	for i := range l.replies {
		l.replies[i].give()
	}
	l.replies = nil
}

// linger returns whom the applier must answer for one of this node's slots, which has just been released.
func (r *Replica) linger(own *proposal, e *wire.Entry) apply.Callers {
	var wait time.Duration
	if e.StopTime != 0 {
		wait = r.clocks.ReplyDelay(r.now, e.StopTime)
	}
	isProved := r.tracker.IsProved(e.Slot)
	if wait <= 0 && isProved && len(r.origin.lingering) == 0 {
		return own
	}
	l := &lingering{own: own, slot: e.Slot, until: r.now.Mono + wait}
	if !isProved {
		own.divertOthers(func(c *caller) machine.Done { return l.keep(keptReply{done: c.done, deadline: c.deadline}) })
	}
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
		if !r.tracker.IsProved(l.slot) { // The tracker asks to be woken.
			return
		}
		o.lingering[0], o.lingering = nil, o.lingering[1:]
		l.end()
	}
}
