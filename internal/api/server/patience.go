package server

import (
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/profile"
)

// A node keeps the rule of profile.Pipeline for the pipelines that have a blocking pop. Its pops run one at a
// time, and its client would drop their elements if it timed out. All of this runs under the connection's lock.

var errTooLate = fmt.Errorf("%w: %s", machine.ErrTryAgain, profile.TooLate)

// limitWrite is for an untagged write that is about to join the queue.
func (c *conn) limitWrite(p *pending) {
	isLone := c.order.Idle() && len(c.batch.requests) == 1 && c.input.start == c.input.end
	if p.pop != nil && c.cutOff == 0 && !isLone && c.library.MayTimeOut() {
		c.cutOff = c.age()
		for first := range c.order.Started() {
			c.cutOff = min(c.cutOff, first.taken)
		}
		c.cutOff += c.library.TimeOut() - profile.Margin
	}
	if p.cutOff = c.cutOff; p.isTooLate() {
		c.order.RefuseNextWrite()
	}
	p.hurry()
}

// forgetCutOff is for input that begins with a new command. It may be another caller's, on a connection that many share.
func (c *conn) forgetCutOff() {
	if c.cutOff != 0 && (c.order.Idle() || c.age() > c.cutOff+profile.Margin) {
		c.cutOff = 0
	}
}

// timeLeft is for a command that has a cut-off.
func (p *pending) timeLeft() time.Duration { return p.cutOff - p.conn.age() }

func (p *pending) isTooLate() bool {
	return p.cutOff != 0 && p.takesData && p.timeLeft() < profile.TakingTime
}

// hurry has a write answered by its cut-off, as if it had waited already. With under timeToRun left, it is refused.
func (p *pending) hurry() {
	if p.cutOff != 0 {
		p.arrived -= max(answerWithin-p.timeLeft(), 0)
	}
}

// waitLeft returns for how long a pop may wait for elements.
func (p *pending) waitLeft() time.Duration {
	if p.cutOff == 0 {
		return time.Until(p.pop.series.Deadline)
	}
	return min(time.Until(p.pop.series.Deadline), p.timeLeft())
}
