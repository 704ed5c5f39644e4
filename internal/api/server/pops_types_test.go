package server

import (
	"strings"
	"testing"
	"time"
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

func TestAQueuedPopSeesTheTypeOfASlowWriteBeforeIt(t *testing.T) {
	onSimulatedTime(t, 800*time.Millisecond, func(t *testing.T, n *node, first *pipedClient) {
		mustSend(t, first, packet("BLPOP k 0"))
		time.Sleep(time.Second)
		second := n.dialPipe()
		defer second.Close()
		mustSend(t, second, packet("SET k text; BLPOP k 0"))
		if got := second.linesWithin(2 * time.Second); !strings.HasPrefix(got, "+OK -WRONGTYPE") {
			t.Errorf("the replies are %q", got)
		}
	})
}
