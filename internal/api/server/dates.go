package server

import (
	"bytes"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file keeps the dates of a connection's commands in step with what TIME tells it. It runs under the connection's lock.
//
//   - A command is dated on arrival, and again when it leaves for the log, if it has waited.
//   - The writes behind a queued TIME start before it is answered. So, like a read between writes, it takes its place in the log.
//   - In a transaction that waits for the log or for other nodes, TIME tells when that was started.
//   - Under ONCE it tells the log's clock, which the log keeps for repeats: see kv/timestep.go.

// dated is what a pending command knows of its date.
type dated struct {
	place kv.DatePlace
	at    wire.Time // by this node's clocks

	// These are zero if the clocks were in doubt. True time was no earlier than vouched.
	wall, vouched time.Duration

	toTell time.Duration // zero unless its TIME is not to tell the present
}

func (d *dated) note(date wire.Time, dating calendar.Dating, now wire.Time) {
	d.at, d.wall, d.vouched = now, 0, 0
	if d.place != 0 && !dating.InDoubt(now) {
		d.wall, d.vouched = date.Wall, dating.NotTooLate(now).Wall
	}
}

// redate is for a command that is leaving for the log. A lifetime that it gives must not be shortened by its wait.
func (c *conn) redate(p *pending, command []byte) []byte {
	o, now := &c.server.options, c.now()
	if p.isTime() || p.locals != nil {
		p.date.toTell = o.timeToTell(now)
	}
	if p.date.wall == 0 || now == p.date.at {
		return command
	}
	dating := o.Backend.Status().Dating
	date := p.date.wall + dating.NotTooLate(now).Wall - p.date.vouched
	if dating.InDoubt(now) || date.Milliseconds() <= p.date.wall.Milliseconds() {
		return command
	}
	return p.date.place.Redate(command, date)
}

func (r *request) isTime() bool { return r.err == nil && r.local != nil && r.local.name == "TIME" }

// Every release can run this.
var timeInLog = [][]byte{[]byte("EVAL_RO"), []byte("local t = redis.call('TIME') return t[1] * 1000 + t[2] / 1000"), []byte("0")}

func (c *conn) askLogForTime(p *pending) {
	vouched := c.server.options.Backend.Status().Overdue(c.now()) // no later than the dates of the writes behind it
	if vouched.Wall == 0 {                                        // The writes around it have no dates either.
		p.done(nil, nil)
		return
	}
	p.encoded, p.err = kv.Encode(timeInLog, c.tie, vouched)
	c.submit(p, p.encoded)
}

// timeToTell is for a command that is being answered. A TIME that the log has failed to answer tells when it was sent,
// and one that was never sent when it was asked. The commands behind it may have run since then.
func (p *pending) timeToTell() time.Duration {
	if !p.isTime() {
		return p.date.toTell
	}
	var millis int64
	if p.failure == nil {
		millis, _ = resp.ParseInt(bytes.Trim(p.reply, ":\r\n"))
	}
	return max(p.askedAt, p.date.toTell, time.Duration(millis)*time.Millisecond)
}

// timeToTell returns the time by which this node's commands end keys, and so the least that TIME tells.
// Where the voters are far, that is behind its own clock: see timewait.go.
func (o *Options) timeToTell(now wire.Time) time.Duration {
	date := o.Backend.Status().Suspect(now)
	return max(date.Wall, time.Duration(o.Machine.TimeAt(date))*time.Millisecond)
}

func tellTime(c *conn, _ [][]byte) {
	o := &c.server.options
	now := max(o.timeToTell(c.now()), min(c.lastTold, o.date(c.now()).Wall)) // It goes back only with the clock.
	if c.tellsTime != 0 {                                                    // The log's may be ahead of this node's, which must not seem to go back.
		now = min(now, max(c.tellsTime, c.lastTold))
	}
	if c.keptTime != 0 {
		now = c.keptTime
		if now == c.lastTold.Truncate(time.Millisecond) { // The log has only milliseconds.
			now = c.lastTold
		}
	}
	c.lastTold = now
	c.out = resp.AppendCommand(c.out, fmt.Sprint(int64(now/time.Second)), fmt.Sprint((now % time.Second).Microseconds()))
}
