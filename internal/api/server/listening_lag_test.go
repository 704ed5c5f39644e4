package server

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// The message has been acknowledged at another node, and this one applies it 2 s later.
func TestUnsubscribingWaitsForANodeThatLags(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNode(t, Options{})
		defer n.followTime()()
		c := n.dialPipe()
		mustSend(t, c, packet("SUBSCRIBE news"))
		if got := c.linesWithin(100 * time.Millisecond); !strings.HasSuffix(got, "news :1") {
			t.Fatalf("SUBSCRIBE got %q", got)
		}
		n.manual.Store(true)
		publisher := n.dialPipe()
		defer publisher.Close()
		mustSend(t, publisher, packet("PUBLISH news hello"))
		publication := n.nextCall()
		mustSend(t, c, packet("UNSUBSCRIBE"))
		barrier := n.nextCall()
		n.manual.Store(false)
		time.Sleep(2 * time.Second)
		n.carryOut(publication)
		n.carryOut(barrier)
		if got := c.linesWithin(5 * time.Second); !strings.Contains(got, "hello *3 $11 unsubscribe") {
			t.Errorf("the subscriber got only %q", got)
		}
	})
}

func TestANodeThatIsCutOffInvalidatesKeysByName(t *testing.T) {
	onSimulatedTime(t, 30*time.Second, func(t *testing.T, n *node, c *pipedClient) {
		n.manual.Store(false)
		mustSend(t, c, packet("HELLO 3; CLIENT TRACKING ON; GET cached"))
		if got := c.linesWithin(100 * time.Millisecond); !strings.HasSuffix(got, "+OK _") {
			t.Fatalf("the replies are %q", got)
		}
		n.manual.Store(true)
		if got := c.linesWithin(2 * time.Second); got != ">2 $10 invalidate *1 $6 cached" {
			t.Errorf("the pushes are %q", got)
		}
	})
}

func TestUnsubscribingFailsAtANodeThatCannotCatchUp(t *testing.T) {
	for _, command := range []string{"UNSUBSCRIBE", "RESET"} {
		onSimulatedTime(t, 30*time.Second, func(t *testing.T, n *node, c *pipedClient) {
			n.manual.Store(false)
			mustSend(t, c, packet("SUBSCRIBE news"))
			c.linesWithin(100 * time.Millisecond)
			n.manual.Store(true)
			mustSend(t, c, packet(command))
			if got := c.linesWithin(promised); !strings.HasPrefix(got, "-NOLEASE") || c.exchange(1, 0) != nil {
				t.Errorf("%s got %q, or the connection goes on", command, got)
			}
		})
	}
}

func TestANodeThatIsCutOffInvalidatesAllKeysOfABroadcast(t *testing.T) {
	onSimulatedTime(t, 30*time.Second, func(t *testing.T, n *node, c *pipedClient) {
		mustSend(t, c, packet("HELLO 3; CLIENT TRACKING ON BCAST"))
		if got := c.linesWithin(2 * time.Second); !strings.HasSuffix(got, "+OK >2 $10 invalidate _") {
			t.Errorf("the client got %q", got)
		}
	})
}
