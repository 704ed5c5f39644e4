package edge

import (
	"context"
	"sync"
	"time"
)

// Each feed has a line of its own, and thousands lose their node in the same instant. If all dialled at once, their
// handshakes would starve the next node, which would then seem silent too. So feeds take turns to move, and each
// gets more patient with every move that it makes.

const (
	// So many feeds move at a time. A turn ends with its move, or after maxTurn. Another region's node is slow without being busy.
	maxMoving  = 16
	maxTurn    = time.Second
	maxFarTurn = 25 * time.Millisecond

	// A feed leaves a node that has been suspect for so long, and for twice as long after each move.
	feedPatience    = 100 * time.Millisecond
	maxFeedPatience = 8 * feedPatience

	// A line that has lasted so long makes a feed forget its moves.
	settlingTime = 10 * time.Second

	// The Go client repeats a suspicion more often than this, for as long as it lasts.
	suspicionGap = 150 * time.Millisecond
)

// A mover decides when one feed may leave its node, and dial the next.
type mover struct {
	turns chan struct{} // the edge's; it has a value for each turn that is taken
	urged chan struct{} // has a value once the application waits for the feed

	mu      sync.Mutex
	endTurn func() // nil unless it has taken one for its next line
	moves   int    // since it last settled

	openedAt                     time.Time // of the present line
	suspectSince, lastSuspicious time.Time
}

// startTurn follows the taking of one. The caller holds mu.
func (m *mover) startTurn() {
	m.endTurn = sync.OnceFunc(func() { <-m.turns })
	time.AfterFunc(maxTurn, m.endTurn)
}

// mayLeave is for a feed whose line still works. It keeps that until it has a turn.
func (m *mover) mayLeave() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.endTurn == nil {
		select {
		case m.turns <- struct{}{}:
			m.startTurn()
		default:
		}
	}
	return m.endTurn != nil
}

// suspect reports whether to leave a node that is silent or has no lease. If the application waits, the first is left at once.
func (m *mover) suspect(isAwaited bool) (leave bool) {
	m.mu.Lock()
	now := time.Now()
	if now.Sub(m.lastSuspicious) > suspicionGap {
		m.suspectSince = now
	}
	m.lastSuspicious = now
	m.settle(now)
	patience := min(feedPatience<<min(m.moves, 8), maxFeedPatience)
	if isAwaited {
		patience = (patience - feedPatience) / 2
	}
	hasLasted := now.Sub(m.suspectSince) >= patience
	m.mu.Unlock()
	return hasLasted && (isAwaited || m.mayLeave())
}

func (m *mover) settle(now time.Time) {
	if now.Sub(m.openedAt) >= settlingTime {
		m.moves = 0
	}
}

// urge lets a feed go ahead of those that nobody waits for.
func (m *mover) urge() {
	select {
	case m.urged <- struct{}{}:
	default:
	}
}

// awaitTurn comes before each dial. The result may be called more than once.
func (m *mover) awaitTurn(ctx context.Context, isAwaited func() bool) (endTurn func()) {
	for !isAwaited() && ctx.Err() == nil && !m.mayLeave() {
		select {
		case m.turns <- struct{}{}:
			m.mu.Lock()
			m.startTurn()
			m.mu.Unlock()
		case <-m.urged:
		case <-ctx.Done():
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	m.moves++
	m.settle(now)
	m.openedAt, m.lastSuspicious = now, time.Time{}
	endTurn, m.endTurn = m.endTurn, nil
	if endTurn == nil {
		return func() {}
	}
	return endTurn
}
