package edge

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/poll"
)

// A long pipeline may take any time, since its client's time-out cannot be seen. If that passes, go-redis and redis-py
// hang up, and send the same bytes on another connection. So the edge remembers how a slow pipeline began. If its client
// has left before its end, another that begins in the same way is not run, and gets an error that they do not retry.

const (
	// Pipelines are told apart by so many of their first bytes. Shorter ones are too often alike, and count only if they have large replies.
	minHead, maxHead = 512, allowance

	// A pipeline is remembered from this age on, which is less than any time-out that the manual allows.
	stragglerAge = 2500 * time.Millisecond

	// It is forgotten this long after its connection has ended. That outlasts those libraries' first back-off.
	resendTime = 3 * time.Second

	// If it has had all its replies, it is forgotten after this long. A proxy may still have them.
	proxyTime = 5 * time.Second

	// A reply to a client that has gone draws a reset within resetTime. A pipeline waits for maxHold at most to learn of that.
	resetTime, maxHold = 250 * time.Millisecond, 1500 * time.Millisecond
)

// A straggler is a slow pipeline whose client has not had all of its replies.
type straggler struct {
	user     string
	head     []byte
	lender   poll.Lender
	hasEnded atomic.Bool // its connection
	replies  atomic.Int64
}

func (s *straggler) isAbandoned() bool { return s.hasEnded.Load() || poll.HasHungUp(s.lender) }

// mayHideAHangUp reports whether the end of its connection could be waiting behind its commands.
func (s *straggler) mayHideAHangUp() bool { return s.lender != nil && s.lender.Unread() > 0 }

// provesAlive waits for the client to take another reply.
func (s *straggler) provesAlive(ctx context.Context, deadline time.Time) bool {
	const step = 5 * time.Millisecond
	for before := s.replies.Load(); s.replies.Load() == before; {
		if s.isAbandoned() || time.Now().After(deadline) || !clock.Sleep(ctx, step) {
			return false
		}
	}
	clock.Sleep(ctx, resetTime)
	return !s.isAbandoned()
}

// stragglers has those of all connections. Any goroutine may use it.
type stragglers struct {
	count atomic.Int32
	short atomic.Int32 // those with less than minHead
	mu    sync.Mutex
	all   map[*straggler]struct{}
}

func (all *stragglers) add(s *straggler) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.all == nil {
		all.all = map[*straggler]struct{}{}
	}
	all.all[s] = struct{}{}
	if len(s.head) < minHead {
		all.short.Add(1)
	}
	all.count.Store(int32(len(all.all)))
}

func (all *stragglers) remove(s *straggler) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if _, has := all.all[s]; has && len(s.head) < minHead {
		all.short.Add(-1)
	}
	delete(all.all, s)
	all.count.Store(int32(len(all.all)))
}

// suspects returns a user's stragglers that began in some way, and whose clients have hung up, or may have.
func (all *stragglers) suspects(user string, head []byte) (found []*straggler) {
	if all.count.Load() == 0 || len(head) < minHead && all.short.Load() == 0 {
		return nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for s := range all.all {
		shared := min(len(s.head), len(head))
		isAlike := bytes.Equal(s.head[:shared], head[:shared]) && (shared >= minHead || len(s.head) == len(head))
		if isAlike && s.user == user && (s.isAbandoned() || s.mayHideAHangUp()) {
			found = append(found, s)
		}
	}
	return found
}

// resends is a connection's part in this.
type resends struct {
	head      []byte // of the present pipeline; empty unless that may be told apart
	isTimed   bool
	isWatched bool       // the present pipeline may become a straggler
	straggler *straggler // nil unless it is one
	owedAt    time.Time  // when that was last seen to be unfinished

	suspects []*straggler // of which it may be a copy, until that is settled
	isResend bool
}

// noteHead is for the first input of a pipeline. No command may be taken while that leaves suspects.
func (c *conn) noteHead(input []byte) {
	r := &c.resends
	c.forgetStraggler()
	r.head = r.head[:0]
	r.isWatched = false
	if !c.parting.library.MayReadLast() { // go-redis 8 is known only by its first write.
		return
	}
	r.head = append(r.head, input[:min(len(input), maxHead)]...)
	r.suspects = c.edge.stragglers.suspects(c.hello.User, r.head)
	if len(input) >= minHead {
		c.watchPipeline()
	}
}

func (c *conn) watchPipeline() {
	r := &c.resends
	r.isWatched = true
	if !r.isTimed {
		r.isTimed = true
		c.After(stragglerAge-time.Since(c.pipeline.beganAt), c.lookForStraggler)
	}
}

// judgeSuspects is for the receiver. It lets go of the lock meanwhile.
func (c *conn) judgeSuspects() {
	suspects, deadline := c.resends.suspects, time.Now().Add(maxHold)
	if len(suspects) == 0 {
		return
	}
	c.resends.suspects = nil
	c.unlockAndFlush()
	var isResend atomic.Bool
	var all sync.WaitGroup
	for _, s := range suspects {
		all.Go(func() {
			if !s.provesAlive(c.alive, deadline) {
				isResend.Store(true)
			}
		})
	}
	all.Wait()
	c.mu.Lock()
	c.noteOldInput()
	if isResend.Load() {
		c.resends.isResend = true
		c.overflow.hasHappened.Store(true) // The rest is discarded in the same way.
	}
}

func (c *conn) lookForStraggler() {
	r := &c.resends
	left := stragglerAge - time.Since(c.pipeline.beganAt)
	switch {
	case !r.isWatched:
		r.head, r.isTimed = bytes.Clone(r.head), false // A long one's room is given back.
		return
	case len(r.head) == 0:
		r.head = nil
	case !c.owesNothing():
		r.owedAt = time.Now()
		if r.straggler == nil && left <= 0 && c.wouldRepeat() {
			r.straggler = &straggler{user: c.hello.User, head: bytes.Clone(r.head), lender: c.lender}
			c.edge.stragglers.add(r.straggler)
		}
	case r.straggler == nil || time.Since(r.owedAt) > proxyTime:
		c.forgetStraggler()
		r.head = nil
	}
	if r.isTimed = len(r.head) > 0; r.isTimed {
		c.After(max(left, timeToHangUp), c.lookForStraggler)
	}
}

// owesNothing reports whether the client's machine has every reply. It may be called once the client has hung up.
func (c *conn) owesNothing() bool {
	if c.pending > 0 || c.hasInput || c.out.size() > 0 || c.out.hasFailed.Load() {
		return false
	}
	return c.lender == nil || c.lender.Unread() == 0 && c.lender.Unacknowledged() == 0
}

// isAtATimeOut reports whether the pipeline is just as old as a usual time-out.
// That means nothing if it has waited, since 3 s and 5 s are usual time-outs of pops too.
func (c *conn) isAtATimeOut() bool {
	if c.pipeline.waited > time.Second {
		return false
	}
	return slices.ContainsFunc(new(profile.Profile).TimeOuts(), func(limit time.Duration) bool {
		return (time.Since(c.pipeline.beganAt) - limit - timeToHangUp).Abs() < timeToReply
	})
}

func (c *conn) forgetStraggler() {
	if r := &c.resends; r.straggler != nil {
		c.edge.stragglers.remove(r.straggler)
		r.straggler = nil
	}
}

// leaveStraggler is for a connection that takes no more commands.
func (c *conn) leaveStraggler() {
	r := &c.resends
	r.head = nil
	if r.straggler == nil {
		return
	}
	isToldNotToResend := c.overflow.hasHappened.Load()
	if isToldNotToResend || c.Alive() && c.owesNothing() && !c.isAtATimeOut() {
		c.forgetStraggler()
		return
	}
	s := r.straggler
	s.hasEnded.Store(true)
	time.AfterFunc(resendTime, func() { c.edge.stragglers.remove(s) })
}
