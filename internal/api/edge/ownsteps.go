package edge

import (
	"bytes"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
)

// An ownStep is a CLIENT or a HELLO inside a transaction. Those are about the application's connection,
// so the edge runs them itself once the transaction has run, and puts their replies in their places.
//
// The node gets a PING in place of a CLIENT. It gets a HELLO as it is, since that may change
// the protocol of the replies behind it. The line is then of no more use.
type ownStep struct {
	index int // among all the steps
	args  [][]byte
}

var ping = [][]byte{[]byte("PING")}

func (w *words) mayBeOwnStep() bool { return w.tag == nil && (w.is("CLIENT") || w.is("HELLO")) }

func (c *conn) queueOwnStep(w *words) {
	if err := c.checkOwnStep(w); err != nil {
		c.reject(w, err)
		return
	}
	m := &c.multi
	step := ownStep{index: m.steps}
	for _, word := range w.args {
		step.args = append(step.args, bytes.Clone(word))
	}
	m.own = append(m.own, step)
	if w.is("CLIENT") {
		w.args = ping
	}
	c.transact(w)
}

// checkOwnStep also counts the step's memory.
func (c *conn) checkOwnStep(w *words) error {
	const overhead = 4 // of a slice for each word, beside its framing
	c.multi.ownBytes += overhead * spelledSize(w, false)
	switch {
	case c.multi.ownBytes > allowance:
		return errTooManyOwnSteps
	case w.is("CLIENT"):
		return kv.CheckArity("CLIENT", -2, len(w.args))
	}
	if hello, _ := (resp.Hello{}).With(w.args[1:]); hello.LogsIn {
		return kv.ErrNotQueueable
	}
	return nil
}

// execWithOwnSteps waits for the EXEC's reply, because the commands behind it depend on those steps.
func (c *conn) execWithOwnSteps(r *request, steps []ownStep) {
	r.isHeld = true
	c.addInOrder(r)
	if !c.awaitIdle() || !c.Alive() {
		c.ending = true // Nobody knows whether the steps have changed the connection.
		return
	}
	c.lane.relay.Reconnect()
	r.isHeld = false
	if r.held != nil {
		r.Done(c.runOwnSteps(steps, r.held), false)
	}
}

// hasRun reports whether an EXEC's reply is that of its steps.
func hasRun(reply []byte) bool { return reply[0] == '*' && reply[1] != '-' }

func (c *conn) runOwnSteps(steps []ownStep, array []byte) []byte {
	header := bytes.IndexByte(array, '\n') + 1
	joined := bytes.Clone(array[:header])
	for index, rest := 0, array[header:]; len(rest) > 0; index++ {
		var reply []byte
		reply, rest = resp.CutReply(rest)
		if len(steps) > 0 && steps[0].index == index {
			var err error
			if reply, err = c.runOwn(&words{args: steps[0].args}); err != nil {
				reply = resp.AppendError(nil, err.Error())
			}
			steps = steps[1:]
		}
		joined = append(joined, reply...)
	}
	return joined
}
