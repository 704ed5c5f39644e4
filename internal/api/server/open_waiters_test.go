package server

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// linesWithin lets simulated time pass, and returns all the lines that have come.
func (c *pipedClient) linesWithin(d time.Duration) string {
	time.Sleep(d)
	var lines []string
	for len(c.replies) > 0 {
		lines = append(lines, <-c.replies)
	}
	return strings.Join(lines, " ")
}

// An edge sends each attempt of a pop under ONCE, and the first without a look at the node's line.
func TestAnEdgesNewPopGoesBehindANodesWaiter(t *testing.T) {
	knownbug.Shows(t, "new-pop-passes-waiters-elsewhere", `the waiter got "", and the newcomer .*element`, func(t *testing.T) {
		onSimulatedTime(t, 10*time.Millisecond, func(t *testing.T, n *node, waiter *pipedClient) {
			mustSend(t, waiter, packet("BLPOP jobs 0"))
			time.Sleep(100 * time.Millisecond)
			edge := n.dialPipe()
			defer edge.Close()
			mustSend(t, edge, packet("RPUSH jobs element"))
			time.Sleep(time.Millisecond)
			mustSend(t, edge, packet("ONCE attempt BLPOP jobs 0"))
			if got := waiter.linesWithin(time.Second); !strings.Contains(got, "element") {
				t.Errorf("the waiter got %q, and the newcomer %q", got, edge.linesWithin(0))
			}
		})
	})
}

func TestAQueuedPopWaitsOnThroughAnotherType(t *testing.T) {
	onSimulatedTime(t, 10*time.Millisecond, func(t *testing.T, n *node, first *pipedClient) {
		second, writer := n.dialPipe(), n.dialPipe()
		defer second.Close()
		defer writer.Close()
		for _, c := range []*pipedClient{first, second} {
			mustSend(t, c, packet("BLPOP k 0"))
			time.Sleep(100 * time.Millisecond)
		}
		mustSend(t, writer, packet("ZADD k 1 member"))
		if got := second.linesWithin(2 * time.Second); got != "" {
			t.Errorf("the second pop got %q", got)
		}
	})
}
