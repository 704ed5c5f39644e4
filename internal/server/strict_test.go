package server

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/replica"
)

// These tests play a proxy that has missed a line's replies, and sends its writes again on another.

func (n *node) dialStrict() *client {
	c := n.dial()
	c.send("CLIENT STRICT").expect("+OK")
	return c
}

// admit returns the next write as its origin would log it, with so many in flight.
func (n *node) admit(inFlight int) call {
	c := n.nextCall()
	n.mu.Lock()
	defer n.mu.Unlock()
	quote := n.machine.Quote(c.command)
	quote.Estimate(replica.Thorough)
	c.command = quote.Commit(inFlight)
	return c
}

func TestAStrictWriteThatOutgrewItsAllowanceNeverRunsLater(t *testing.T) {
	for _, test := range []struct {
		before       string
		replies      []string
		write, reply string
	}{
		{"PING", []string{"+PONG"}, "ONCE a APPEND k x", "-ERR the command..."},
		{"WATCH w; MULTI; APPEND k x", []string{"+OK", "+OK", "+QUEUED"}, "ONCE a EXEC", "*-1"},
	} {
		n := startNode(t, Options{})
		old := n.dialStrict()
		old.send(test.before).expect(test.replies...)
		n.manual.Store(true)
		old.send(test.write)
		tight := n.admit(10_000)
		n.manual.Store(false)
		n.dial().send("SET k " + strings.Repeat("v", 50_000)).expect("+OK")
		n.carryOut(tight)
		old.send("ONCE b SET k last").expect(test.reply, "+OK")

		again := n.dialStrict()
		again.send(test.before).expect(test.replies...)
		again.send(test.write+"; ONCE b SET k last; GET k").expect(test.reply, "+OK", "last")
	}
}

func TestAStrictWriteThatMetFullTokensNeverRunsLater(t *testing.T) {
	n := startNode(t, Options{})
	old := n.dialStrict()
	n.tick(1, 1)
	old.send("ONCE a SET k first").expect("...")
	n.tick(1, 1<<30)
	old.send("ONCE b SET k last").expect("+OK")
	n.dialStrict().send("ONCE a SET k first; ONCE b SET k last; GET k").expect("+OK", "+OK", "last")
}

// A write's time can be up while it waits for admission, which may then refuse it.
func TestAStrictConnectionTakesNoWriteAfterAnUnknownOne(t *testing.T) {
	n := startNode(t, Options{})
	old := n.dialStrict()
	n.manual.Store(true)
	old.send("ONCE a SET k first")
	n.nextCall().done(nil, errTimeIsUp)
	n.manual.Store(false)
	old.expect("-UNKNOWN ...")
	old.send("ONCE b SET k last").expect("...")
	n.dialStrict().send("ONCE a SET k first; ONCE b SET k last; GET k").expect("+OK", "+OK", "last")
}
