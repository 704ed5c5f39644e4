package server

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

func TestAQueuedReadShowsNoKeyBesideAValueFromAfterItsDeadline(t *testing.T) {
	knownbug.Shows(t, "queued-read-mixes-two-times", `got "\[v after\]", want`, func(t *testing.T) {
		n := startNode(t, Options{}).raiseToMended()
		n.wall.Store(int64(time.Second))
		c := n.dial()
		c.send("SET first 1 PX 10; SET k v PX 100").expect("+OK", "+OK")
		n.wall.Add(int64(50 * time.Millisecond))
		n.manual.Store(true)
		c.send("GET first; MGET k other").sync()
		ending := n.nextCall()
		n.manual.Store(false)
		n.wall.Add(int64(150 * time.Millisecond))
		n.dial().send("SET other after").expect("+OK")
		n.carryOut(ending)
		c.expect("$-1", "[$-1 after]")
	})
}

func TestAKeyWhoseDeadlineHasStoppedATransactionIsNotShownAgain(t *testing.T) {
	knownbug.Shows(t, "watched-key-outlives-the-exec-that-it-stopped", `got "v", want`, func(t *testing.T) {
		n, c := startWithDueKey(t)
		n.manual.Store(false)
		c.send("WATCH k").expect("+OK")
		n.wall.Add(int64(110 * time.Millisecond))
		c.send("MULTI; GET other; EXEC").expect("+OK", "+QUEUED", "*-1")
		n.wall.Add(int64(-20 * time.Millisecond)) // as at a slower node with the same state
		n.dial().send("GET k").expect("$-1")
	})
}
