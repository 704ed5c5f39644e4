package edge

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/relay"
)

// go-redis gives a pipeline 3 s, or 5 s in later versions, whatever the time-outs of its blocking pops. Then it
// sends all of it again. This file has a pipeline answered by then, unless it is waiting for elements.

// An attempt of a pop gets at least this long.
const minAttemptTime = 750 * time.Millisecond

// A reply leaves so long before its client's time-out.
const timeToReply = 250 * time.Millisecond

// A pipeline is the commands that have come since the client was last owed nothing.
type pipeline struct {
	beganAt time.Time
	writes  int       // that would run again
	wokeAt  time.Time // when one of its pops last stopped waiting for elements
}

// noteFreshInput is for bytes that arrive when none are left over.
func (c *conn) noteFreshInput() {
	c.order.ForgetDelay()
	if c.order.Idle() {
		c.pipeline = pipeline{beganAt: c.inputAt}
	}
}

// chargeForPop follows renewInput, if the receiver has waited behind a pop.
func (c *conn) chargeForPop(since time.Time) {
	if c.parting.library.MayTimeOut() {
		c.order.AddDelay(time.Since(since), time.Since(c.pipeline.wokeAt))
		c.arrivedAt = c.arrivedAt.Add(-c.order.Delay())
	}
}

// limitAttempt is for an attempt of a pop that is about to reach its relay. If its client timed out,
// the element would be lost all the same, and the pipeline's other writes would run twice.
func (r *request) limitAttempt() {
	c := r.conn
	if r.header != nil || c.pipeline.writes < 2 || !c.parting.library.MayTimeOut() {
		return
	}
	for _, limit := range c.parting.library.TimeOuts() { // One that is still awaited near the first may have the next.
		if deadline := c.pipeline.beganAt.Add(limit - timeToReply); time.Until(deadline) >= minAttemptTime {
			r.relayed.KeepsDeadline = true
			r.relayed.Arrived = deadline.Add(-relay.Timeout)
			return
		}
	}
}
