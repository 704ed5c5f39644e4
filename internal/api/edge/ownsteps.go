package edge

import (
	"bytes"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/redisconn"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// A CLIENT or a HELLO inside a transaction is about the application's connection, so it is a redisconn.LocalStep.
//
// The node gets a PING in place of a CLIENT. It gets a HELLO as it is, since that may change
// the protocol of the replies behind it. The line is then of no more use.

var ping = [][]byte{[]byte("PING")}

func (w *words) mayBeOwnStep() bool { return w.tag == nil && (w.is("CLIENT") || w.is("HELLO")) }

// noteOwnStep is for each step that is queued.
func (c *conn) noteOwnStep(w *words) {
	if w.mayBeOwnStep() {
		c.multi.own = append(c.multi.own, c.multi.Local(w.args))
	}
	if w.is("CLIENT") {
		w.args = ping
	}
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
func (c *conn) execWithOwnSteps(r *request, steps []redisconn.LocalStep) {
	r.isHeld = true
	c.addInOrder(r)
	c.order.Expect(true) // Otherwise a refusal would hold the EXEC back for the next command, which waits for the EXEC.
	if !c.awaitIdle() || !c.Alive() {
		wasDiscarded := r.relayed.Kind == relay.Discard
		c.ending = c.ending || !wasDiscarded // Nobody knows whether the steps have changed the connection.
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

func (c *conn) runOwnSteps(steps []redisconn.LocalStep, array []byte) []byte {
	header := bytes.IndexByte(array, '\n') + 1
	joined := bytes.Clone(array[:header])
	for own, reply := range redisconn.Splice(steps, array[header:], true) {
		if own >= 0 {
			var err error
			if reply, err = c.runOwn(&words{args: steps[own].Args}); err != nil {
				reply = resp.AppendError(nil, err.Error())
			}
		}
		joined = append(joined, reply...)
	}
	return joined
}
