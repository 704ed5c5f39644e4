package server

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// The message has been acknowledged at another node, and this one applies it 2 s later.
func TestUnsubscribingWaitsForANodeThatLags(t *testing.T) {
	knownbug.Shows(t, "unsubscribe-at-a-lagging-node-misses-a-message", `the subscriber got only .*unsubscribe`, func(t *testing.T) {
		onSimulatedTime(t, 2*time.Second, func(t *testing.T, n *node, c *pipedClient) {
			n.manual.Store(false)
			mustSend(t, c, packet("SUBSCRIBE news"))
			if got := c.linesWithin(100 * time.Millisecond); !strings.HasSuffix(got, "news :1") {
				t.Fatalf("SUBSCRIBE got %q", got)
			}
			n.manual.Store(true)
			publisher := n.dialPipe()
			defer publisher.Close()
			mustSend(t, publisher, packet("PUBLISH news hello"))
			time.Sleep(100 * time.Millisecond)
			mustSend(t, c, packet("UNSUBSCRIBE"))
			if got := c.linesWithin(5 * time.Second); !strings.Contains(got, "hello") {
				t.Errorf("the subscriber got only %q", got)
			}
		})
	})
}

func TestANodeThatIsCutOffInvalidatesKeysByName(t *testing.T) {
	knownbug.Shows(t, "cut-off-node-hangs-rueidisaside", `the pushes are .*invalidate _`, func(t *testing.T) {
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
	})
}
