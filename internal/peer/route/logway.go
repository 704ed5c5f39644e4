package route

import (
	"time"

	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// The log's lane waits so many times as long as its peer is late, before it takes a detour.
	detourCaution = 4

	// A burst overflows a narrow link before it is overdue, and the lost packets silence that link for a
	// moment. So with MinCarried bytes in flight, the peer counts as this late at least.
	burstLateness = 100 * time.Millisecond

	maxLateness = time.Second
)

// logWay is the way of the log's lane to one peer.
type logWay struct {
	way     Detour
	movesAt awake.Time // when it will follow the other lanes; zero unless it is waiting to
	movedAt awake.Time // when it last did
}

// A Backlog is the log, or the writes, that a peer has been sent and has not yet answered.
type Backlog struct {
	Bytes int
	Late  time.Duration // beyond what distance explains, and the time that it takes to notice a dead link
}

// lateness returns by how long a backlog counts as overdue. A light log is no backlog however
// late it is, so it counts for no longer than any usable link needs to carry it.
func (b Backlog) lateness() time.Duration {
	late := max(b.Late, 0)
	if b.Bytes >= MinCarried {
		late = max(late, burstLateness)
	}
	toCarry := time.Duration(b.Bytes) * Patience / MinCarried
	return min(late, maxLateness, toCarry)
}

// LogMovedAt returns when the log's lane to n last changed its way.
func (n *Node) LogMovedAt() awake.Time { return n.log.movedAt }

// MoveLog has the log's lane follow the other lanes to their way, and reports whether it has just done so.
// What was on the old way may then be lost, and the caller must send all of that again.
//
// On a detour that queues ahead of a healthy voter's log, which can make that voter late and so cause the next change.
// So nothing is sent round to a peer that is silent, which has most likely stopped. And the more
// there is to send, the longer the need for a detour must last: a link that is full of a backlog
// falls silent now and then, though it works. A way that is known to be degraded is left at once.
func (r *Router) MoveLog(now awake.Time, to *Node, backlog func() Backlog) (moved bool) {
	l := &to.log
	if l.way == to.way || to.Silent {
		l.movesAt = 0
		return false
	}
	if l.movesAt == 0 {
		l.movesAt = now.Add(detourCaution * backlog().lateness())
	}
	hop := r.peer(l.way.Via)
	isBadWay := to.isKnownBad() || (hop != nil && hop.degraded)
	if !to.way.IsDirect() && !isBadWay && now < l.movesAt {
		return false
	}
	*l = logWay{way: to.way, movedAt: now}
	return true
}
