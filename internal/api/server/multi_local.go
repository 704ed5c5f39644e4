package server

import (
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/redisconn"
)

// localSteps are the commands of a transaction that the connection answers itself, such as PING.
type localSteps struct {
	steps     []redisconn.LocalStep
	runs      []func(*conn, [][]byte) // one for each
	memory    int
	mayRename bool // the connection
	hasTime   bool

	others int // how many steps the client has sent besides; set by its EXEC
}

func (l *localSteps) add(step redisconn.LocalStep, r *request) error {
	for _, arg := range step.Args {
		l.mayRename = l.mayRename || resp.Is(arg, "SETNAME")
		l.memory += argOverhead + len(arg)
	}
	run := r.local.run
	if run == nil { // UNWATCH does nothing here, since the EXEC ends the watches anyway.
		run = replyOK
	}
	l.steps, l.runs = append(l.steps, step), append(l.runs, run)
	l.hasTime = l.hasTime || r.isTime()
	if l.memory > kv.MaxCommandSize {
		return kv.ErrTooLarge
	}
	return nil
}

// hasKeptTime reports whether a transaction's reply ends with the time: see kv.Machine.KeepTime. It goes by the
// reply, since the first copy of a transaction may have been sent at another feature level than a repeat.
func (l *localSteps) hasKeptTime(c *conn, reply []byte) bool {
	if l == nil || !l.hasTime {
		return false
	}
	count, replies := resp.CutArray(reply)
	_, _, found := c.server.options.Machine.CutKeptTime(replies)
	return count == l.others+1 && found
}

// replyAmong sends the array with which a transaction's other steps have replied, and runs the local ones in their places.
func (l *localSteps) replyAmong(c *conn, array []byte, shapes kv.Shapes) {
	others, replies := resp.CutArray(array)
	if l.hasKeptTime(c, array) {
		others--
		replies, c.keptTime, _ = c.server.options.Machine.CutKeptTime(replies)
		defer func() { c.keptTime = 0 }()
	}
	c.out = resp.AppendArray(c.out, others+len(l.steps))
	sent := 0
	for local, reply := range redisconn.Splice(l.steps, replies, false) {
		switch {
		case c.dead:
			return
		case local >= 0:
			l.runs[local](c, l.steps[local].Args)
		default:
			c.appendReply(reply, shapes.At(sent))
			sent++
		}
		c.endReply()
	}
}
