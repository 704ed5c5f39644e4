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

// This file keeps the dates of a connection's commands in step with what TIME tells it.
//
//   - TIME tells this node's clock, or the state's time if that is later. No later command finds a key that is due by either (R33).
//   - An edge or a Go client is told that only after the clock bound, or with none the measured lead, so it holds at every node.
//   - A command is dated on arrival, and again when it leaves for the log or another node, if it has waited.
//   - A lifetime counts from a late estimate of the time. Its write is not answered before that has come.
//   - The writes behind a queued TIME start before it is answered. So, like a read between writes, it takes its place in the log.
//   - In a transaction that waits for the log or for other nodes, TIME tells when that was started.
//     In one that this node answers, it tells the time by which its keys were judged.
//   - Under ONCE it tells the log's clock, which the log keeps for repeats: see kv/timestep.go.

// dated is what a pending command knows of its date.
type dated struct {
	place kv.DatePlace
	at    wire.Time // by this node's clocks

	skewPlace int // how far from its end a write states its skew; zero for other commands

	// These are zero if the clocks were in doubt. True time was no earlier than vouched.
	wall, vouched time.Duration

	givesLifetime bool
	sent          time.Duration // the date with which it last left

	toTell time.Duration // zero unless its TIME is not to tell the present
}

func (d *dated) note(date wire.Time, dating calendar.Dating, now wire.Time) {
	d.at, d.wall, d.vouched = now, 0, 0
	if d.place != 0 && !dating.InDoubt(now) {
		d.wall, d.vouched = date.Wall, dating.NotTooLate(now).Wall
	}
	d.sent = d.wall
}

// redate is for a command that is leaving this node. A lifetime that it gives must not be shortened by its wait.
func (o *Options) redate(p *pending, command []byte, now wire.Time) []byte {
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
	p.date.sent = date
	redated := p.date.place.Redate(command, date)
	if p.date.skewPlace == 0 {
		return redated
	}
	at := len(command) - p.date.skewPlace // The clock may have gone wrong during the wait.
	return append(redated[:at], o.Machine.WithSkew(redated[at:], wire.Time{Wall: date}, &dating, now)...)
}

// timeUntilLifetime returns how long a write's reply must wait. Normally the write has taken longer than its date was late.
// But slow readings of the voters' clocks outlast the slow links on which they were made.
func (p *pending) timeUntilLifetime() time.Duration {
	if !p.date.givesLifetime {
		return 0
	}
	o := &p.conn.server.options
	now := o.date(o.Backend.Now()).Wall
	wait := min(p.date.sent-now, calendar.MaxDateError)
	if first := o.Machine.RepeatedStart() - now; p.once && first < calendar.MaxDateError {
		wait = max(wait, first)
	}
	return wait
}

func (r *request) isTime() bool { return r.err == nil && r.local != nil && r.local.name == "TIME" }

// timeToOutwait returns how long the reply to a TIME must wait. An edge or a Go client may send its next
// command to a node whose clock is behind this one's. That must find no key which is due by the time that was told.
func (c *conn) timeToOutwait(r *request) time.Duration {
	if !r.tagged && !c.order.IsStrict() {
		return 0
	}
	return c.server.options.Backend.Status().TimeLead
}

// tellTimeLate is for a TIME whose turn has come, and that has a timeToOutwait.
func (c *conn) tellTimeLate(p *pending) {
	p.date.toTell = c.server.options.timeToTell(c.now())
	time.AfterFunc(c.timeToOutwait(&p.request), func() { p.done(nil, nil) })
}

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
	return max(p.date.toTell, time.Duration(millis)*time.Millisecond)
}

// noteScriptsTime bounds what the connection's scripts have been told. A TIME that the log has failed to answer may tell
// neither less than that, nor more than when it was sent. If it cannot do both, it fails like any read between writes.
func (c *conn) noteScriptsTime(p *pending) {
	if p.command != nil && p.failure == nil && (p.command.IsEval() || p.command.IsTransaction()) {
		c.mostTold = time.Duration(c.server.options.Machine.TimeAt(wire.Time{})) * time.Millisecond
	}
}

// timeToTell returns the time by which a read that arrives now finds keys due.
func (o *Options) timeToTell(now wire.Time) time.Duration {
	date := o.date(now)
	return max(date.Wall, time.Duration(o.Machine.TimeAt(date))*time.Millisecond)
}

// answerTime is the local command TIME.
func answerTime(c *conn, _ [][]byte) {
	switch {
	case c.keptTime != 0 && c.keptTime == c.lastTold.Truncate(time.Millisecond): // The log has only milliseconds.
		c.appendTime(c.lastTold)
	case c.keptTime != 0:
		c.appendTime(c.keptTime)
	case c.tellsTime != 0:
		c.tellTime(c.tellsTime)
	default:
		c.tellTime(c.server.options.timeToTell(c.now()))
	}
}

// tellTime keeps a connection's TIME from going back, unless the clocks have.
func (c *conn) tellTime(now time.Duration) {
	c.appendTime(min(max(now, c.lastTold), c.server.options.timeToTell(c.now())))
}

func (c *conn) appendTime(now time.Duration) {
	c.lastTold = now
	c.out = resp.AppendCommand(c.out, fmt.Sprint(int64(now/time.Second)), fmt.Sprint((now % time.Second).Microseconds()))
}
