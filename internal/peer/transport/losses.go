package transport

import (
	"sync/atomic"
	"time"
)

// losses is what other goroutines may know of the packets that a lane's connection has lost.
type losses struct {
	connection atomic.Pointer[congestion] // that was last written to
	lostAt     atomic.Pointer[time.Time]  // when it last sent a packet again
}

func (l *losses) noteWrite(c *congestion) {
	l.connection.Store(c)
	if known := l.lostAt.Load(); known == nil || c.lostAt.After(*known) {
		l.lostAt.Store(new(c.lostAt))
	}
}

func (l *losses) hasLostWithin(span time.Duration) bool {
	at := l.lostAt.Load()
	return at != nil && time.Since(*at) < span
}

func (l *losses) isResending() bool {
	c := l.connection.Load()
	return c != nil && c.read().repairing
}
