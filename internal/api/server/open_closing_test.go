package server

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// These show what one rule for closing costs, against the farewell of 4277865.

func TestNoStopCutsAPipelineThatStallsForLong(t *testing.T) {
	knownbug.Shows(t, "one-rule-for-closing-costs-some-clients", "took effect, and would be sent again", func(t *testing.T) {
		partAfter(t, 50*time.Millisecond, partings["shutdown"], func(c *pipedClient, key string) []string {
			return c.exchange(2, 5*time.Second, packet("INCR "+key), packet("SET seen 1"))
		})
	})
}

func TestAStopAnswersAPoolWhoseWritesAreSlow(t *testing.T) {
	knownbug.Shows(t, "one-rule-for-closing-costs-some-clients", "-UNKNOWN", func(t *testing.T) {
		onSimulatedTime(t, 900*time.Millisecond, func(t *testing.T, n *node, c *pipedClient) {
			defer n.followTime()()
			c.ask("INCR n")
			partings["stray"](n, c)
			synctest.Wait()
			if replies := c.exchange(1, 0, packet("INCR n")); replies != nil && replies[0] != ":2" {
				t.Errorf("the reply is %s", replies[0])
			}
		})
	})
}

func TestAHandoverRefusesNothingOnASharedConnection(t *testing.T) {
	knownbug.Shows(t, "one-rule-for-closing-costs-some-clients", "-TRYAGAIN", func(t *testing.T) {
		onSimulatedTime(t, 0, func(t *testing.T, n *node, c *pipedClient) {
			const writes = 200
			time.AfterFunc(50*time.Millisecond, n.handBack)
			for _, reply := range c.exchange(writes, 7*time.Millisecond, slices.Repeat([][]byte{packet("INCR n")}, writes)...) {
				if reply[0] != ':' {
					t.Fatalf("a write got %s", reply)
				}
			}
		})
	})
}
