package transport

import (
	"sync/atomic"
	"time"
)

// A connection with fewer bytes on their way takes no room from datagrams.
const minBacklog = 32 << 10

// A backlog is what a lane's connection has yet to deliver.
//
// It outlasts a change to UDP, as when a paused peer wakes. On a narrow link the path then meets this
// node's own TCP as a rival, and settles for a third of the link. So it is told when that rival has gone.
type backlog struct {
	connection atomic.Pointer[congestion] // that was last written to
	isFresh    atomic.Bool                // it has been, since hasEnded last looked
	hadOne     bool                       // it had a backlog then

	lostAt atomic.Pointer[time.Time] // when it last sent a packet again
}

func (b *backlog) noteWrite(c *congestion) {
	b.connection.Store(c)
	b.isFresh.Store(true)
	if known := b.lostAt.Load(); known == nil || c.lostAt.After(*known) {
		b.lostAt.Store(new(c.lostAt))
	}
}

func (b *backlog) hasLostWithin(span time.Duration) bool {
	at := b.lostAt.Load()
	return at != nil && time.Since(*at) < span
}

// hasEnded reports whether there was a backlog at the last call, and is none now.
func (b *backlog) hasEnded() bool {
	hadOne := b.hadOne
	if !b.isFresh.Swap(false) && !hadOne {
		return false
	}
	state := b.connection.Load().read()
	b.hadOne = state.inFlight+state.unsent >= minBacklog
	return hadOne && !b.hadOne
}

func (b *backlog) isResending() bool {
	c := b.connection.Load()
	return c != nil && c.read().repairing
}
