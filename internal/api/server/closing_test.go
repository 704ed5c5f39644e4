package server

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// startClosing returns a node that expects closings, and whose time is 1.05 s. Its keys k and j end at 1.1 and 1.2 s.
func startClosing(t *testing.T) (*node, *client) {
	n := startNode(t, Options{}).raiseTo(version.ClosedTime)
	n.wall.Store(int64(time.Second))
	n.mu.Lock()
	n.machine.PlanClosings(wire.Time{Wall: time.Second}, true)
	n.mu.Unlock()
	c := n.dial()
	c.send("SET k v PX 100; SET j w PX 200").expect("+OK", "+OK")
	n.wall.Add(int64(50 * time.Millisecond))
	c.send("SCRIPT LOAD return(redis.call('TIME'))").reply()
	n.manual.Store(true)
	return n, c
}

// receiveClosing marks a closing that is in effect at once, and returns what applies it.
func (n *node) receiveClosing(millis int64) (apply func()) {
	n.marked++
	slot := n.marked
	n.gate.MarkClosing(slot, millis, gate.Stamp{})
	return func() {
		n.gate.Start(slot)
		n.carryOut(call{command: kv.Close(millis), done: func([]byte, error) {}})
		n.gate.Finish(slot)
	}
}

func TestReadsOfADueKeyWaitForItsClosingAndTakeNoSlot(t *testing.T) {
	n, c := startClosing(t)
	n.wall.Add(int64(50 * time.Millisecond))
	c.send("TAGGED a GET k; TAGGED b MGET j k; TAGGED c GET j").expect("[c w]")
	n.receiveClosing(1100)()
	c.expect("[a $-1]", "[b [w $-1]]")
	c.send("GET k; EXISTS k j; PTTL j").expect("$-1", ":1", ":100")
	n.noCall()
}

// Were each judged at its turn, a queue among many keys with TTLs would move by one read for each closing.
func TestQueuedReadsAndTimeGoByTheirArrival(t *testing.T) {
	n, c := startClosing(t)
	n.wall.Add(int64(50 * time.Millisecond))
	c.send("GET k; TIME; EVAL_RO return(redis.call('TIME')) 1 other; GET j; MULTI; TIME; GET j; EXEC").sync()
	n.wall.Add(int64(200 * time.Millisecond))
	n.receiveClosing(1150)()
	c.expect("$-1", "[1 150000]", "[1 150000]", "w", "+OK", "+QUEUED", "+QUEUED", "[[1 150000] w]")
	n.noCall()
}

func TestASlowNodeShowsNoKeyOfASeriesThatAClosingCovers(t *testing.T) {
	n, c := startClosing(t)
	apply := n.receiveClosing(1100)
	c.send("GET j; GET j; GET k; GET j; TAGGED t PING").expect("w", "w", "[t +PONG]")
	apply()
	c.expect("$-1", "w")
}

// An edge sends its clients' commands tagged, on a connection that they share.
func TestATaggedTimeHoldsUpNoOtherRead(t *testing.T) {
	_, c := startLagging(t)
	c.send("TAGGED time TIME").expect("[time [1 110000]]")
	c.send("TAGGED read GET other; TAGGED ping PING").expect("[read $-1]")
}
