package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
)

func TestATransactionOfReadsIsLocal(t *testing.T) {
	n := startNode(t, Options{})
	c := n.dial()
	c.send("SET a 1; SADD b x").expect("+OK", ":1")
	n.manual.Store(true)
	c.send("MULTI; GET a; SMEMBERS b; EXEC").expect("+OK", "+QUEUED", "+QUEUED", "[1 [x]]")

	mark := n.mark("b")
	c.send("MULTI; GET a; SMEMBERS b; EXEC").expect("+OK", "+QUEUED", "+QUEUED")
	c.sync()
	n.gate.Finish(mark)
	c.expect("[1 [x]]")
}

func TestPipelinedTransactionsTravelTogether(t *testing.T) {
	n := startNode(t, Options{})
	n.manual.Store(true)
	c := n.dial().send("MULTI; INCR a; EXEC; MULTI; INCR a; TAGGED t GET a; ONCE x EXEC")
	c.expect("+OK", "+QUEUED", "[t $-1]")
	first, second := n.nextCall(), n.nextCall()
	n.carryOut(first)
	n.carryOut(second)
	c.expect("[:1]", "+OK", "+QUEUED", "[:2]")
	n.manual.Store(false)
	c.send("MULTI; INCR a; ONCE x EXEC; GET a").expect("+OK", "+QUEUED", "[:2]", "2")
}

func TestAFailedWatchStopsItsTransaction(t *testing.T) {
	n := startNode(t, Options{})
	n.manual.Store(true)
	c := n.dial().send("WATCH a")
	n.nextCall().done(nil, machine.ErrUnknown)
	c.expect("-NOLEASE ...")
	n.manual.Store(false)
	c.send("MULTI; SET a 1; EXEC; GET a").expect("+OK", "+QUEUED", "-EXECABORT ...", "$-1")
}

func TestWhatATransactionRefuses(t *testing.T) {
	c := startNode(t, Options{}).dial()
	c.send("TAGGED t MULTI; TAGGED u WATCH a").expect("[t -ERR a transaction needs...", "[u -ERR a transaction needs...")
	big := strings.Repeat("; SET a "+strings.Repeat("v", 1<<20), 4)[2:]
	for _, steps := range []string{"FLUSHALL", "SCAN 0", "ONCE t PING", "ONCE t INCR a", "MSET a 1 b", big} {
		c.send("MULTI; " + steps + "; INCR a; EXEC; EXISTS a").expect("+OK")
		for range strings.Count(steps, ";") {
			c.expect("+QUEUED")
		}
		c.expect("-ERR ...", "+QUEUED", "-EXECABORT ...", ":0")
	}
	c.send("MULTI; SET a 1").expect("+OK", "+QUEUED") // its memory must go with the connection
}

func TestScanGoesOnFromItsCursor(t *testing.T) {
	n := startNode(t, Options{})
	c, pairs := n.dial(), ""
	for i := range 2500 {
		pairs += fmt.Sprintf(" k:%04d v", i)
	}
	c.send("MSET a 1 z 1" + pairs).expect("+OK")
	var found []string
	steps := 0
	for cursor := "0"; steps == 0 || cursor != "0"; steps++ {
		reply := strings.Fields(strings.NewReplacer("[", "", "]", "").Replace(n.dial().send("SCAN " + cursor + " MATCH k:*00").reply()))
		cursor, found = reply[0], append(found, reply[1:]...)
	}
	if steps != 3 || len(found) != 25 || found[10] != "k:1000" {
		t.Errorf("%d steps found %v", steps, found)
	}
	c.send("SCAN 12345; DBSIZE").expect("-ERR invalid cursor: it is too old...", ":2502")
}

func TestBlockedStreamReads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		block := func() *client {
			c := n.dial().send("XREAD BLOCK 0 STREAMS perch:log $")
			n.carryOut(n.nextCall())
			c.sync()
			return c
		}
		c := block()
		c.send("TAGGED t SET a 1")
		n.carryOut(n.nextCall())
		if replies := c.reply() + c.reply(); !strings.Contains(replies, "[[perch:log [[1-0 [command") {
			t.Errorf("got %s", replies)
		}

		check(t, block().Close())
		n.eventually("the read of a client that has gone is dropped", func() bool { return n.Stats().Connections == 1 })

		c = block()
		n.mono.Store(int64(time.Hour)) // the lease lapses
		n.nextCall().done(nil, machine.ErrTryAgain)
		c.expect("-NOLEASE ...")
	})
}

func TestAKeptTimeIsNotTakenForAStepOfAnotherTransaction(t *testing.T) {
	n := startNode(t, Options{}).raiseTo(version.MarkedTime - 1)
	n.wall.Store(int64(1_800_000_000 * time.Second))
	c := n.dial()
	timed := func(token, want string) {
		c.send("MULTI; TIME; INCR n; ONCE "+token+" EXEC").expect("+OK", "+QUEUED", "+QUEUED", want)
	}
	plain := func(token, want string) {
		c.send("MULTI; INCR a; INCR b; ONCE "+token+" EXEC").expect("+OK", "+QUEUED", "+QUEUED", want)
	}
	timed("old", "[[1800000000 0] :1]")
	n.raiseTo(version.MarkedTime)
	n.wall.Add(int64(time.Second))
	timed("old", "[[1800000000 0] :1]")

	const refusal = "-ERR the transaction had no effect..."
	plain("t", "[:1 :1]")
	timed("t", refusal)
	timed("u", "[[1800000001 0] :2]")
	plain("u", refusal)
	n.wall.Add(int64(time.Second))
	timed("u", "[[1800000001 0] :2]")
}
