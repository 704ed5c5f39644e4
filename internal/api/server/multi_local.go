package server

import (
	"bytes"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
)

// localSteps are the commands of a transaction that the connection answers itself, such as PING.
//
// They touch no key, so they stay out of the log. They run when the transaction's reply is sent, and
// their replies go between those of its other steps. If the transaction does not run, neither do they.
type localSteps struct {
	steps     []localStep
	memory    int
	mayRename bool // the connection
	hasTime   bool

	others int // how many steps the client has sent besides; set by its EXEC
}

type localStep struct {
	after int // so many of the other steps
	run   func(*conn, [][]byte)
	args  [][]byte
}

func (l *localSteps) add(after int, r *request) error {
	step := localStep{after: after, run: r.local.run}
	for _, arg := range r.args {
		step.args = append(step.args, bytes.Clone(arg))
		l.mayRename = l.mayRename || resp.Is(arg, "SETNAME")
		l.memory += argOverhead + len(arg)
	}
	l.steps = append(l.steps, step)
	l.hasTime = l.hasTime || r.isTime()
	if l.memory > kv.MaxCommandSize {
		return kv.ErrTooLarge
	}
	return nil
}

// queuedUnwatch does nothing, since the EXEC ends the watches anyway.
var queuedUnwatch = localCommand{"UNWATCH", 1, replyOK}

// hasKeptTime reports whether a transaction's reply ends with the time: see kv.Machine.KeepTime. It goes by the
// reply, since the first copy of a transaction may have been sent at another feature level than a repeat.
func (l *localSteps) hasKeptTime(reply []byte) bool {
	if l == nil || !l.hasTime {
		return false
	}
	count, _ := resp.CutArray(reply)
	return count == l.others+1
}

// replyAmong sends the array with which a transaction's other steps have replied, and runs the local ones in their places.
func (l *localSteps) replyAmong(c *conn, array []byte, shapes kv.Shapes) {
	others, replies := resp.CutArray(array)
	if l.hasKeptTime(array) {
		others--
		replies, c.keptTime = kv.CutKeptTime(replies)
		defer func() { c.keptTime = 0 }()
	}
	c.out = resp.AppendArray(c.out, others+len(l.steps))
	steps := l.steps
	for sent := 0; !c.dead; sent++ {
		for len(steps) > 0 && steps[0].after == sent {
			steps[0].run(c, steps[0].args)
			steps = steps[1:]
			c.endReply()
		}
		if len(replies) == 0 {
			return
		}
		var reply []byte
		reply, replies = resp.CutReply(replies)
		c.appendReply(reply, shapes.At(sent))
		c.endReply()
	}
}
