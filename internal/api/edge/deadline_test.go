package edge

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/relay"
)

// The write has used up its time behind a login. If it were started now, its client would time out and repeat it.
func TestTheWaitForALoginCountsTowardsTheDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		a := h.dial()
		a.say("PING").expect("+PONG")
		for _, n := range h.cluster.Nodes {
			n.Pause()
		}
		a.say("AUTH game secret; SET a 1")
		h.eventually("the edge waits for the login", func() bool {
			return h.count(func(c *conn) bool {
				c.arrivedAt = time.Now().Add(-relay.Timeout)
				return c.hasInput && c.received > len("*1\r\n$4\r\nPING\r\n")
			}) == 1
		})
		for _, n := range h.cluster.Nodes {
			n.Resume()
		}
		a.expect("+OK", "-TRYAGAIN")
		a.say("GET a").expect("$-1")
	})
}

func TestTheWaitForTheClientOfTaggedCommandsCountsTowardsTheirDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h := start(t, Options{})
		a := h.dial()
		a.say("PING").expect("+PONG")
		for _, n := range h.cluster.Nodes {
			n.Pause()
		}
		a.say("TAGGED t SET a 1")
		h.eventually("the edge waits for that client", func() bool {
			return h.count(func(c *conn) bool {
				c.arrivedAt = time.Now().Add(-relay.Timeout)
				return c.received > len("*1\r\n$4\r\nPING\r\n")
			}) == 1
		})
		for _, n := range h.cluster.Nodes {
			n.Resume()
		}
		a.expect("*2", "$1", "t", "-TRYAGAIN")
		a.say("GET a").expect("$-1")
		a.say("TAGGED t SET a 1").expect("*2", "$1", "t", "+OK")
	})
}
