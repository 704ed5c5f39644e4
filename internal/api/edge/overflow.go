package edge

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/poll"
)

const (
	standoffInterval = 100 * time.Millisecond
	discardInterval  = 5 * time.Millisecond
)

// overflow ends a pipeline whose replies do not fit in the edge, if its client reads none until it has sent all of it.
// Both would otherwise wait until the client timed out, and sent its writes again. So the rest is discarded, and gets an error.
type overflow struct {
	hasHappened atomic.Bool

	// These belong to the receiver.
	isWatched  bool
	hasWritten bool // without a token
}

// watchForOverflow is for the receiver, before a wait in which it does not read. It must call the result before it reads again.
func (c *conn) watchForOverflow() (stop func()) {
	o := &c.overflow
	if o.isWatched || c.lender == nil {
		return func() {}
	}
	o.isWatched = true
	waiting, endWait := context.WithCancel(context.Background())
	ended := make(chan struct{})
	timer := time.AfterFunc(standoffInterval, func() {
		defer close(ended)
		var standoff poll.Standoff
		for !o.hasHappened.Load() && !standoff.IsHopeless(c.lender, o.hasWritten) {
			if !clock.Sleep(waiting, standoffInterval) {
				return
			}
		}
		o.hasHappened.Store(true)
		for waiting.Err() == nil {
			if !poll.Discard(c.socket) {
				clock.Sleep(waiting, discardInterval)
			}
		}
	})
	return func() {
		endWait()
		if !timer.Stop() {
			<-ended
		}
		o.isWatched = false
	}
}

// stopWatchingForOverflow is the receiver's last act.
func (c *conn) stopWatchingForOverflow() {
	c.overflow.isWatched = true // From now on a read could block.
	if c.overflow.hasHappened.Load() {
		poll.DiscardRest(c.socket)
	}
}
