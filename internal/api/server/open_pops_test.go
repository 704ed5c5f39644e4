package server

import (
	"testing"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/machine"
)

// popInOutage has a pop take effect only after its client has been parted from it.
func popInOutage(t *testing.T, pop string, part func(*client, call)) {
	n := startNode(t, Options{})
	c := n.dial()
	c.send("RPUSH jobs a").expect(":1")
	n.manual.Store(true)
	c.send(pop)
	attempt := n.nextCall()
	part(c, attempt)
	n.carryOut(attempt)
	if !n.has("jobs") {
		t.Error("the element is gone, and no client has it")
	}
}

func TestAPopWhoseClientLeavesInAnOutageLosesNothing(t *testing.T) {
	knownbug.Shows(t, "pop-in-doubt-loses-its-element", "the element is gone", func(t *testing.T) {
		popInOutage(t, "BLPOP jobs 0", func(c *client, _ call) { check(t, c.Close()) })
	})
}

func TestAPopThatGetsUnknownLosesNothing(t *testing.T) {
	knownbug.Shows(t, "pop-in-doubt-loses-its-element", "the element is gone", func(t *testing.T) {
		popInOutage(t, "LPOP jobs", func(c *client, attempt call) {
			attempt.done(nil, machine.ErrUnknown)
			c.expect("-UNKNOWN...")
		})
	})
}
