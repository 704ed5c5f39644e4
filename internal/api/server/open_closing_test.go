package server

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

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
