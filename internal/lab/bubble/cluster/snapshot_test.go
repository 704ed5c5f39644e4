package cluster

import (
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/node"
)

// A snapshot has none of the messages that it skips (R28). So the subscriber must be closed before it gets a later one.
// Its node is away too briefly to close it for that.
func TestASubscriberGetsNothingFromBeyondASnapshot(t *testing.T) {
	tool.SkipIfShort(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		c := Start(t, Options{RoundTrip: time.Millisecond, Node: func(o *node.Options) { o.LogRetention = 4 << 20 }})
		c.moveLeader(c.Nodes[0])
		app, laggard := c.Redis(c.Nodes[0].Client), c.Nodes[2]
		subscriber, err := c.Network.Local.Dial(t.Context(), laggard.Client)
		c.check(err)
		defer subscriber.Close()
		_, err = fmt.Fprint(subscriber, "SUBSCRIBE news\r\n")
		c.check(err)
		time.Sleep(time.Second)

		c.Network.Isolate(laggard.Host)
		fill := func() {
			values := make([]any, 0, 8)
			for range 24 {
				for i := range 4 {
					value := make([]byte, 256<<10)
					_, _ = rand.Read(value) // It never fails.
					values = append(values[:2*i], i, value)
				}
				c.check(app.MSet(t.Context(), values...).Err())
			}
		}
		fill()
		c.check(app.Publish(t.Context(), "news", "meanwhile").Err())
		fill()
		c.Network.Heal()
		// The other follower's link starts slowly, and the subscriber would be closed for the wait before the snapshot came.
		c.Network.Cut(laggard.Host, c.Nodes[1].Host)
		c.AwaitHealth()
		if !strings.Contains(c.LogText(), "installed a snapshot") {
			t.Fatal("no node took a snapshot")
		}
		c.check(app.Publish(t.Context(), "news", "later").Err())

		c.check(subscriber.SetReadDeadline(time.Now().Add(Patience)))
		if got, err := io.ReadAll(subscriber); err != nil || !strings.Contains(string(got), "subscribe") || strings.Contains(string(got), "later") {
			t.Errorf("the subscriber got %q, and then %v", got, err)
		}
	})
}
