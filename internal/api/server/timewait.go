package server

import (
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Keys end by the time that a node can vouch for. Where the voters are far, or it is cut off, that lags behind its clock.
// TIME must not tell the earlier time, or a lock would seem held after another client has it. So it tells the moment at which
// it was asked, and the connection's next commands wait until the node can vouch for that. They then find no key that it showed to be due.

// maxTimeWait ends that wait.
const maxTimeWait = time.Second

// noteTimeAsked is for a request that has just arrived.
func (c *conn) noteTimeAsked(r *request) {
	if r.isTime() || r.err == nil && r.locals != nil && r.locals.hasTime {
		r.askedAt = c.server.options.date(c.now()).Wall
		c.unvouched = r.askedAt
	}
	r.awaitsTime = r.mayMeetKeys() && c.isAheadOfVouched()
}

func (r *request) mayMeetKeys() bool {
	return r.err == nil && r.command != nil && (r.command.Kind != kv.Read || len(r.keys) > 0 || r.locals != nil)
}

// isAheadOfVouched reports whether the connection has been told a time that the node cannot yet vouch for.
func (c *conn) isAheadOfVouched() bool {
	if c.unvouched != 0 && c.server.options.lagBehind(c.unvouched) <= 0 {
		c.unvouched = 0
	}
	return c.unvouched != 0
}

// lagBehind returns how soon the node may vouch for a time. It is zero if the clock has been set back since.
func (o *Options) lagBehind(told time.Duration) time.Duration {
	now := o.Backend.Now()
	if o.date(now).Wall < told {
		return 0
	}
	return told - o.timeToTell(now)
}

// dateFor returns the time for a local read. A script that has waited need go no further than its arrival.
func (o *Options) dateFor(r *request) wire.Time {
	now := o.date(o.Backend.Now())
	if r != nil && r.askedAt != 0 {
		now.Wall = min(now.Wall, max(r.askedAt, o.timeToTell(now)))
	}
	return now
}

// noteScriptsTime follows a read whose script has called TIME, or may have. The commands behind it may have arrived already.
func (c *conn) noteScriptsTime(script *request, told time.Duration) {
	c.unvouched = max(c.unvouched, told)
	c.lastTold = max(c.lastTold, told)
	if !c.isAheadOfVouched() {
		return
	}
	for p := range c.order.Waiting() {
		if &p.request != script && p.mayMeetKeys() && !p.Unready {
			c.awaitTime(p)
		}
	}
}

// awaitTime makes a command Unready, until it comes back by the mailbox.
func (c *conn) awaitTime(p *pending) {
	o, told := &c.server.options, c.unvouched
	end := p.arrived + maxTimeWait
	var look func()
	look = func() {
		wait := min(o.lagBehind(told), end-o.Backend.Now().Mono)
		if wait <= 0 || c.alive.Err() != nil {
			c.mail.post(p)
			return
		}
		time.AfterFunc(max(wait, time.Millisecond), look)
	}
	p.Unready, p.awaitsTime = true, true
	look()
}

// endTimeWait has the command, and the reads behind it, go by the present.
func (c *conn) endTimeWait(p *pending) {
	p.awaitsTime = false
	c.noteTold()
	if p.tagged || !p.is(kv.Read) {
		return
	}
	c.foreseeMisses(p) // as for any queued read, or each would take its own trip
	c.endOverdueKeys(p)
	if p.cold {
		c.fetch(p)
	}
}
