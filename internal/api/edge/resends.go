package edge

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/poll"
)

// A long pipeline may take any time, since its client's time-out cannot be seen. If that passes, go-redis and redis-py
// hang up, and send the same bytes on another connection. So the edge remembers how a slow pipeline began. If its client
// has left before its end, another that begins in the same way is not run, and gets an error that they do not retry.

const (
	// Pipelines are told apart by so many of their first bytes. Shorter ones are too often alike.
	minHead, maxHead = 512, 2 << 10

	// A pipeline is remembered from this age on, which is less than any time-out that the manual allows.
	stragglerAge = 2500 * time.Millisecond

	// It is forgotten this long after its connection has ended. That outlasts those libraries' first back-off.
	resendTime = 3 * time.Second
)

// A straggler is a slow pipeline whose client has not had all of its replies.
type straggler struct {
	user     string
	head     []byte
	lender   poll.Lender
	hasEnded atomic.Bool // its connection
}

// stragglers has those of all connections. Any goroutine may use it.
type stragglers struct {
	count atomic.Int32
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
	all.count.Store(int32(len(all.all)))
}

func (all *stragglers) remove(s *straggler) {
	all.mu.Lock()
	defer all.mu.Unlock()
	delete(all.all, s)
	all.count.Store(int32(len(all.all)))
}

// hasAbandoned reports whether a user has hung up on a pipeline that began in some way.
func (all *stragglers) hasAbandoned(user string, head []byte) bool {
	if all.count.Load() == 0 {
		return false
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for s := range all.all {
		isAlike := s.user == user && (bytes.HasPrefix(s.head, head) || bytes.HasPrefix(head, s.head))
		if isAlike && (s.hasEnded.Load() || poll.HasHungUp(s.lender)) {
			return true
		}
	}
	return false
}

// resends is a connection's part in this.
type resends struct {
	head      []byte // of the present pipeline; empty unless that may be told apart
	isTimed   bool
	straggler *straggler // nil unless it is one
	isResend  bool
}

// noteHead is for the first input of a pipeline.
func (c *conn) noteHead(input []byte) {
	r := &c.resends
	c.forgetStraggler()
	r.head = r.head[:0]
	if len(input) < minHead || !c.parting.library.MayTimeOut() {
		return
	}
	r.head = append(r.head, input[:min(len(input), maxHead)]...)
	if c.edge.stragglers.hasAbandoned(c.hello.User, r.head) {
		r.isResend = true
		c.overflow.hasHappened.Store(true) // The rest is discarded in the same way.
	} else if !r.isTimed {
		c.lookForStraggler()
	}
}

func (c *conn) lookForStraggler() {
	r := &c.resends
	r.isTimed = false
	left := stragglerAge - time.Since(c.pipeline.beganAt)
	switch {
	case len(r.head) == 0, r.straggler != nil, c.owesNothing():
	case left > 0 || !c.wouldRepeat(): // A write may yet come.
		r.isTimed = true
		c.After(max(left, timeToHangUp), c.lookForStraggler)
	default:
		r.straggler = &straggler{user: c.hello.User, head: bytes.Clone(r.head), lender: c.lender}
		c.edge.stragglers.add(r.straggler)
	}
}

func (c *conn) owesNothing() bool {
	if c.pending > 0 {
		return false
	}
	_, more := c.Input()
	return !more
}

// noteStragglersEnd comes whenever the lock is let go.
func (c *conn) noteStragglersEnd() {
	if c.resends.straggler != nil && !c.ending && c.Alive() && c.owesNothing() && !poll.HasHungUp(c.lender) {
		c.forgetStraggler()
	}
}

func (c *conn) forgetStraggler() {
	if r := &c.resends; r.straggler != nil {
		c.edge.stragglers.remove(r.straggler)
		r.straggler = nil
	}
}

// leaveStraggler is for a connection that takes no more commands.
func (c *conn) leaveStraggler() {
	if c.overflow.hasHappened.Load() { // Its client is told not to resend.
		c.forgetStraggler()
	}
	if s := c.resends.straggler; s != nil {
		s.hasEnded.Store(true)
		time.AfterFunc(resendTime, func() { c.edge.stragglers.remove(s) })
	}
	c.resends.head = nil
}
