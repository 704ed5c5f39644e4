package edge

import (
	"context"
	"time"

	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// go-redis gives a pipeline 3 s, or 5 s in later versions, whatever the time-outs of its blocking pops. Then it
// sends all of it again. This file has a pipeline answered by then, unless it is waiting for elements, or is long.

// A reply leaves so long before its client's time-out.
const timeToReply = 250 * time.Millisecond

// A client that has timed out may take this long to hang up.
const timeToHangUp = 100 * time.Millisecond

// A pipeline is the commands that have come since the client was last owed nothing.
type pipeline struct {
	beganAt time.Time
	writes  int // that would run again

	waited time.Duration // for elements or entries
}

// noteFreshInput is for bytes that arrive when none are left over.
func (c *conn) noteFreshInput() {
	if c.order.Idle() {
		c.pipeline = pipeline{beganAt: c.inputAt}
		c.lane.relay.ForgetCutOffs()
		c.noteHead(c.in.unused())
	}
}

// wouldRepeat reports whether a write of the pipeline would run twice if its client timed out.
func (c *conn) wouldRepeat() bool { return c.pipeline.writes > 0 && c.parting.library.MayTimeOut() }

// noteWait is for the end of a wait for elements or entries.
func (p *pipeline) noteWait(since time.Time) { p.waited += time.Since(since) }

// timeOuts returns those that the client may have. The manual allows any from 3 s on. So that one counts, unless
// waits have left too little of it for an attempt. Then it goes by the library's default.
func (c *conn) timeOuts(now time.Time) []time.Duration {
	const longWait, latest = 500 * time.Millisecond, relay.Timeout - relay.MinTakingTime - 50*time.Millisecond
	if p := &c.pipeline; p.waited >= longWait && now.Sub(p.beganAt) >= latest {
		return c.parting.library.TimeOuts()
	}
	return new(profile.Profile).TimeOuts()
}

// lastCall returns when the pipeline's replies must leave, if its client was still there at some time.
// One that has outlasted a time-out may have the next. If it has outlasted them all, there is no last call.
func (c *conn) lastCall(wasThere time.Time, timeOuts []time.Duration) (_ time.Time, exists bool) {
	if !c.wouldRepeat() {
		return time.Time{}, false
	}
	for _, limit := range timeOuts {
		if timeOut := c.pipeline.beganAt.Add(limit); wasThere.Before(timeOut) {
			return timeOut.Add(-timeToReply), true
		}
	}
	return time.Time{}, false
}

// lastCallAfterWait leaves a moment if it can, since the wait may have ended just before the time-out.
// A pipeline that an outage has brought to its time-out has no time left. One that only waited for that long has a patient client.
func (c *conn) lastCallAfterWait() (_ time.Time, exists bool) {
	const outage, doubt = time.Second, 500 * time.Millisecond
	now := c.lane.Now()
	wasThere := now
	if now.Sub(c.pipeline.beganAt)-c.pipeline.waited > outage {
		wasThere = now.Add(-doubt)
	}
	at, exists := c.lastCall(wasThere, c.timeOuts(now))
	left := at.Sub(now)
	return now.Add(max(left, min(left, 0)+timeToReply/2, 0)), exists
}

// noteWaitForMemory keeps other clients from making this one time out.
func (c *conn) noteWaitForMemory() {
	if at, exists := c.lastCall(time.Now(), c.parting.library.TimeOuts()); exists {
		c.lane.relay.CutOff(at)
	}
}

// hurryTheRest follows a blocking command. Those behind it get their time afresh, but not beyond the client's.
func (c *conn) hurryTheRest() {
	if at, exists := c.lastCallAfterWait(); exists {
		c.lane.relay.Hurry(at)
	}
}

// takes reports whether a write's reply may be the only copy of some data.
func (w *words) takes() bool {
	command := w.command()
	return command != nil && command.MayTakeData(w.args)
}

// lastCall is for a pop. If its client timed out, the element would be lost all the same, and the pipeline's other writes would run twice.
func (r *request) lastCall(now time.Time) (_ time.Time, exists bool) {
	if r.header != nil || r.conn.pipeline.writes < 2 {
		return time.Time{}, false
	}
	return r.conn.lastCall(now.Add(-timeToHangUp), r.conn.timeOuts(now))
}

// isTooLate reports whether a pop must make no attempt, since one node's failure would lose its element.
func (r *request) isTooLate(now time.Time) bool {
	at, exists := r.lastCall(now)
	return exists && at.Sub(now) < relay.MinTakingTime
}

// limitAttempt is for an attempt of a pop that is about to reach its relay.
func (r *request) limitAttempt() {
	if at, exists := r.lastCall(time.Now()); exists {
		r.lane.relay.Hurry(at) // An earlier pop's may have passed.
		r.relayed.KeepsDeadline = true
		r.relayed.Arrived = at.Add(-relay.Timeout)
	} else if r.header == nil {
		r.lane.relay.ForgetHurry()
	}
}

// timeToLook bounds the read that stands for a pop's attempt.
func (r *request) timeToLook() (context.Context, context.CancelFunc) {
	if at, exists := r.conn.lastCallAfterWait(); exists && r.header == nil {
		return context.WithDeadline(r.conn.alive, at)
	}
	return context.WithCancel(r.conn.alive)
}
