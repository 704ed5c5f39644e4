package server

import (
	"strings"
	"testing"
)

// The clock stands still, so the user's rate is never repaid.
func TestCostlyHeldReadsLeaveTheLoopOnceTheirUserIsOverItsRate(t *testing.T) {
	n := startNode(t, Options{})
	c := n.dial()
	c.send("SET big " + strings.Repeat("v", 60_000)).expect("+OK")
	n.manual.Store(true)
	const count = 1200
	big, small := n.mark("big"), n.mark("small")
	for range count {
		c.send("TAGGED t STRLEN big")
	}
	c.send("TAGGED s GET small; TAGGED p PING").expect("[p +PONG]")
	n.gate.Finish(big)
	for n.gate.Resume() {
	}
	n.gate.Finish(small)

	answered := 0
	for c.reply() != "[s $-1]" {
		answered++
	}
	if answered < count/2 || answered == count {
		t.Fatalf("%d of %d reads ran on the loop", answered, count)
	}
	for range count - answered {
		call := n.nextCall()
		if !call.read {
			t.Fatal("a read became a write")
		}
		n.carryOut(call)
		c.expect("[t :60000]")
	}
}
