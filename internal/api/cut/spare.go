package cut

import (
	"context"
	"errors"
	"sync"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A spare is the cut that one scan leaves to those that wait, since few run at once, and a cut takes a write's time.
// It serves any scan whose barrier it follows, as well as a cut of its own would.
type spare struct {
	mu      sync.Mutex
	scans   int      // that are under way, or wait for their turn
	session *Session // nil unless one is idle
}

// ExpectScan is for a scan that has passed its barrier, and may have to wait before it calls Briefly.
func (n *Node) ExpectScan() (end func()) {
	s := &n.spare
	s.mu.Lock()
	defer s.mu.Unlock()
	s.scans++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.scans--; s.scans == 0 {
			s.drop()
		}
	}
}

// Briefly lets use read all keys as of one slot, which is no earlier than a barrier. If a keeper fails, it calls use again.
func (n *Node) Briefly(ctx context.Context, barrier wire.Slot, use func(*Session) error) error {
	if s := n.spare.take(barrier); s != nil {
		err := use(s)
		if err == nil {
			n.spare.leave(s)
			return nil
		}
		s.end()
		if _, isLack := errors.AsType[*LackError](err); !isLack {
			return err
		}
	}
	lasting, end := context.WithCancelCause(context.WithoutCancel(ctx))
	detach := context.AfterFunc(ctx, func() { end(context.Cause(ctx)) })
	var used *Session
	t := terms{bins: share.Whole.Span(), copies: 1, patience: scanPatience, logPatience: maxLogPatience, barrier: barrier}
	err := n.try(lasting, t, func(s *Session) error {
		used = s
		return use(s)
	})
	if detach() && err == nil { // Otherwise the session has ended.
		n.spare.leave(used)
	}
	return err
}

func (s *spare) take(barrier wire.Slot) (session *Session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.session != nil && s.session.slot >= barrier && s.session.ctx.Err() == nil {
		session, s.session = s.session, nil
	}
	return session
}

// leave keeps the later of two. One whole peer needs no cut, and so is not worth keeping.
func (s *spare) leave(session *Session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scans == 0 || session.own == nil || s.session != nil && s.session.slot > session.slot {
		session.end()
		return
	}
	s.drop()
	s.session = session
}

// drop needs the lock.
func (s *spare) drop() {
	if s.session != nil {
		s.session.end()
		s.session = nil
	}
}
