package server

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
)

// These tests play an edge that has missed a line's replies, and sends its writes again on another.

func (n *node) dialStrict() *client {
	c := n.dial()
	c.send("CLIENT STRICT").expect("+OK")
	return c
}

// quoteNext returns the next write as its origin would log it, with so many in flight.
func (n *node) quoteNext(inFlight int) call {
	c := n.nextCall()
	n.mu.Lock()
	defer n.mu.Unlock()
	quote := n.machine.Quote(c.command)
	quote.Estimate(machine.Thorough)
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
		tight := n.quoteNext(10_000)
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

func TestAStrictConnectionTakesNoWriteAfterARefusal(t *testing.T) {
	n := startNode(t, Options{})
	c := n.dialStrict()
	c.send("INCR n").expect(":1")
	n.manual.Store(true)
	c.send("INCR n")
	n.nextCall().done(nil, machine.ErrTryAgain)
	n.manual.Store(false)
	c.expect("-TRYAGAIN...") // which another connection gets only once the refusal has ended
	c.send("INCR n; GET n").expect("-TRYAGAIN...", "1")
	c.send("WATCH n; MULTI; INCR n; EXEC").expect("+OK", "+OK", "+QUEUED", "-TRYAGAIN...")
}

// Another node's file of users may allow the write.
func TestAStrictConnectionTakesNoWriteAfterAForbiddenOne(t *testing.T) {
	n := startGuarded(t)
	for forbidden, replies := range map[string][]string{
		"ONCE a MSET ent:1 first other 1":                  {"-NOPERM ..."},
		"MULTI; SET ent:1 first; SET other 1; ONCE a EXEC": {"+OK", "+QUEUED", "-NOPERM ...", "-EXECABORT ..."},
	} {
		c := n.as("game")
		c.send("CLIENT STRICT").expect("+OK")
		c.send("GET other; ONCE before SET ent:2 1").expect("-NOPERM ...", "+OK")
		c.send(forbidden).expect(replies...)
		c.send("ONCE b SET ent:1 last; GET ent:1").expect("-TRYAGAIN...", "$-1")
	}
}

func TestOnlyAStrictConnectionsNumberedReadsAreKept(t *testing.T) {
	const first, second = "ONCE s TICK 0 SEQ 1 FLOOR 1 ", "ONCE s TICK 0 SEQ 2 FLOOR 1 "
	n := startNode(t, Options{})
	n.manual.Store(true) // A read between writes goes through the log only while the first is in flight.
	plain := n.dial().send("SET k a; " + first + "GET k; SET k b; " + first + "GET k")
	calls := []call{n.nextCall(), n.nextCall(), n.nextCall()}
	n.manual.Store(false)
	for _, c := range calls {
		n.carryOut(c)
	}
	plain.expect("+OK", "a", "+OK", "b")
	n.dialStrict().send(first+"GET k; MULTI; GET k; "+second+"EXEC; SET k c").expect("b", "+OK", "+QUEUED", "[b]", "+OK")
	n.dialStrict().send(first+"GET k; MULTI; GET k; "+second+"EXEC; XLEN perch:log").expect("b", "+OK", "+QUEUED", "[b]", ":3")
}

func TestAKeptReadMayNameMoreKeysThanAWrite(t *testing.T) {
	n := startNode(t, Options{})
	n.dialStrict().send("ONCE s TICK 0 SEQ 1 FLOOR 1 EXISTS" + strings.Repeat(" k", kv.MaxWrittenKeys+1)).expect(":0")
}
