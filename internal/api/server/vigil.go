package server

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/fair"
)

const (
	// minNotifyMemory leaves room for the largest message, however small the node.
	minNotifyMemory = 32 << 20

	// A node that has listeners looks so often at whether it is current.
	vigilInterval = 500 * time.Millisecond

	// A look fails if a barrier takes longer than this.
	barrierPatience = time.Second

	// Subscribers are closed once looks have failed for so long. That outlasts a change of leader.
	outOfTouch = 3 * time.Second
)

var errNotCurrent = errors.New("NOLEASE this node is behind the log or cut off from it, and so cannot start a subscription")

var errMayMissMessages = errors.New("NOLEASE this node is behind the log or cut off from it, so the subscription may have missed its last messages")

// A vigil keeps listeners from taking silence for good news. A node that is cut off settles nothing,
// so its subscribers would wait for ever, and its clients' caches would stay as they are.
//
// The node is current if it is ready and holds a lease, or else if a barrier passes through the log. Each time that it
// is not, all cached keys are invalidated. If that lasts, subscribers are closed, so that they go elsewhere.
// Only promptness rests on this: a node that catches up by the log delivers all that it had missed.
type vigil struct {
	server *Server

	mu        sync.Mutex
	listeners int
	stop      context.CancelFunc
	dropped   uint64
	loggedAt  time.Time
}

func (s *Server) startNotifying() {
	memory := max(int(cmp.Or(s.options.MaxNotifying, s.buffered.limit/2)), minNotifyMemory)
	s.hub = notify.NewHub(s.options.Machine, memory*2/3, func(h *notify.Hub) { go h.Dispatch() })
	s.courier = s.hub.NewCourier(memory / 3)
	s.vigil.server = s
	s.census.server = s
	s.census.turns = fair.NewTurns(maxQuestions)
	s.hub.OnMemo = func(text []byte) { go s.census.hear(text) }
}

func (v *vigil) join() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.listeners++
	if v.listeners == 1 {
		var ctx context.Context
		ctx, v.stop = context.WithCancel(v.server.abandoned)
		v.server.running.Go(func() { v.keep(ctx) })
	}
}

func (v *vigil) leave() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.listeners--
	if v.listeners == 0 {
		v.stop()
	}
}

func (v *vigil) keep(ctx context.Context) {
	s := v.server
	var failingSince time.Duration // zero while it is current
	for clock.Sleep(ctx, vigilInterval) {
		if s.isCurrent(ctx) {
			failingSince = 0
			s.hub.Beat()
			continue
		}
		if ctx.Err() != nil {
			return
		}
		s.hub.InvalidateAll()
		now := s.options.Backend.Now().Mono
		failingSince = cmp.Or(failingSince, now)
		if now-failingSince >= outOfTouch {
			s.hub.CutSubscribers("this node is out of touch with the log")
		}
	}
}

// noteDrop logs once a second at most, since thousands of clients may go together.
func (v *vigil) noteDrop(reason string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.dropped++
	if time.Since(v.loggedAt) >= time.Second {
		v.loggedAt = time.Now()
		v.server.options.Log.Warn("closing a client that would miss notifications", "reason", reason, "closed_so_far", v.dropped)
	}
}

// notifyFields are for INFO.
func (s *Server) notifyFields() []infoField {
	s.vigil.mu.Lock()
	dropped := s.vigil.dropped
	s.vigil.mu.Unlock()
	return []infoField{
		{"perch_subscriptions", s.hub.Subscriptions()},
		{"perch_listeners_dropped", dropped},
		{"tracking_total_keys", s.hub.TrackedKeys()},
		{"blocked_clients", s.options.Machine.Waiters().Len()},
	}
}

// isCurrent may wait for a barrier.
func (s *Server) isCurrent(ctx context.Context) bool {
	o := &s.options
	if o.Backend.Status().Ready && o.Gate.Leased(o.Backend.Now()) {
		return true
	}
	return s.passBarrier(ctx)
}

// passBarrier reports whether this node has now settled every write that was acknowledged before the call.
func (s *Server) passBarrier(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, barrierPatience)
	defer cancel()
	return s.tryBarrier(ctx)
}

// awaitBarrier is passBarrier with as much patience as the vigil has with subscribers.
func (s *Server) awaitBarrier(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, outOfTouch)
	defer cancel()
	for !s.tryBarrier(ctx) {
		if !clock.Sleep(ctx, briefWait) {
			return false
		}
	}
	return true
}

func (s *Server) tryBarrier(ctx context.Context) bool {
	passed := make(chan bool, 1)
	s.options.Backend.Submit(kv.Barrier(), nil, func(_ []byte, err error) { passed <- err == nil })
	select {
	case ok := <-passed:
		return ok
	case <-ctx.Done():
	}
	return false
}
