package server

import (
	"testing"
	"time"
)

func TestQueuedReadsWaitForTheirOverdueKeysTogether(t *testing.T) {
	n := startNode(t, Options{}).raiseToMended()
	n.wall.Store(int64(time.Second))
	c := n.dial()
	c.send("SET a 1 PX 100; SET b 2 PX 100; SET c 3 PX 300").expect("+OK", "+OK", "+OK")
	n.wall.Add(int64(200 * time.Millisecond))
	n.manual.Store(true)

	c.send("GET a; GET c; GET b; GET b")
	first, second := n.nextCall(), n.nextCall()
	n.wall.Add(int64(200 * time.Millisecond)) // The read of c came before that key's time.
	n.carryOut(second)
	first.done([]byte("_\r\n"), nil)
	c.expect("$-1", "3", "$-1", "$-1")
	n.noCall()
}
