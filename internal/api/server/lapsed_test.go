package server

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
)

// lapseBehindARead queues some reads. While they wait, for 150 ms and a further delay, k and j fall due, and another client then sets other.
func lapseBehindARead(t *testing.T, reads string, delay time.Duration) (*node, *client) {
	n := startNode(t, Options{}).raiseToMended()
	n.wall.Store(int64(time.Second))
	c := n.dial()
	c.send("SET first 1 PX 10; SET k v PX 100; SET j v PX 120; SET large "+strings.Repeat("x", smallReply)).expect("+OK", "+OK", "+OK", "+OK")
	n.wall.Add(int64(50 * time.Millisecond))
	n.manual.Store(true)
	c.send("GET first; " + reads).sync()
	ending := n.nextCall()
	n.manual.Store(false)
	n.wall.Add(int64(150 * time.Millisecond))
	n.mono.Add(int64(delay))
	n.gate.Open(delay+time.Second, roster.Keys{{}})
	n.dial().send("SET other after").expect("+OK")
	n.manual.Store(true)
	n.carryOut(ending)
	c.expect("$-1")
	return n, c
}

// carryOutRead has a read that goes through the log end what is overdue by its date.
func (n *node) carryOutRead(read call) {
	read.read = true
	n.carryOut(read)
}

func TestAQueuedReadShowsNoKeyBesideAValueFromAfterItsDeadline(t *testing.T) {
	n, c := lapseBehindARead(t, "MGET k other", 0)
	n.carryOutRead(n.nextCall())
	c.expect("[$-1 after]")

	n, c = lapseBehindARead(t, "GET other; GET k", 0)
	n.carryOutRead(n.nextCall())
	c.expect("after", "$-1")
}

func TestTheReadsBehindALapsedOneGoWithIt(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Minute} { // The second is as behind a blocked pop.
		n, c := lapseBehindARead(t, "GET k; PING; GET other; GET j", delay)
		for _, read := range []call{n.nextCall(), n.nextCall(), n.nextCall()} {
			n.carryOutRead(read)
		}
		c.expect("$-1", "+PONG", "after", "$-1")
	}
}

func TestOnlySoManyLargeRepliesGoWithALapsedRead(t *testing.T) {
	const small, large, together = 100, 60, 48
	n, c := lapseBehindARead(t, "GET k"+strings.Repeat("; GET other", small)+strings.Repeat("; STRLEN large", large), 0)
	for range 1 + small + together {
		n.carryOutRead(n.nextCall())
	}
	c.expect("$-1")
	for range small {
		c.expect("after")
	}
	for range large {
		c.expect(":1024")
	}
}

// scanWhileAKeyLapses has a scan wait for one key's end. Meanwhile k falls due, and another client then sets later.
func scanWhileAKeyLapses(t *testing.T, scan string) (*node, *client) {
	n := startNode(t, Options{}).raiseToMended()
	n.wall.Store(int64(time.Second))
	c := n.dial()
	c.send("SET first 1 PX 10; SET k v PX 100").expect("+OK", "+OK")
	n.wall.Add(int64(50 * time.Millisecond))
	n.manual.Store(true)
	c.send(scan)
	n.carryOut(n.nextCall()) // its barrier
	ending := n.nextCall()
	n.manual.Store(false)
	n.wall.Add(int64(150 * time.Millisecond))
	n.dial().send("SET later 1").expect("+OK")
	n.carryOut(ending)
	return n, c
}

// It leaves k out, and has the log end it before the reply. A third try could meet yet another key.
func TestAScansSecondTryShowsNoKeyBesideOneFromAfterItsDeadline(t *testing.T) {
	for scan, want := range map[string]string{"KEYS *": "[later]", "SCAN 0": "[0 [later]]"} {
		n, c := scanWhileAKeyLapses(t, scan)
		c.expect(want)
		if n.has("k") {
			t.Error("a slower node could still show the key")
		}
		const slots = 8 // the level, three writes, and a barrier and an ending for each try
		if n.mu.Lock(); n.slot != slots {
			t.Errorf("the log has %d slots", n.slot)
		}
		n.mu.Unlock()
	}
}

func TestAKeyWhoseDeadlineHasStoppedATransactionIsNotShownAgain(t *testing.T) {
	n, c := startWithDueKey(t)
	n.manual.Store(false)
	c.send("WATCH k").expect("+OK")
	n.wall.Add(int64(110 * time.Millisecond))
	c.send("MULTI; GET other; EXEC").expect("+OK", "+QUEUED", "*-1")
	n.wall.Add(int64(-20 * time.Millisecond)) // as at a slower node with the same state
	n.dial().send("GET k").expect("$-1")
}
