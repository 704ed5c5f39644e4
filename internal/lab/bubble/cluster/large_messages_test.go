package cluster

import (
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/edge"
)

// The edge has no room for even one such message, so each subscriber needs a turn to exceed its memory.
func TestEverySubscriberOfAnEdgeHearsALargeMessage(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{Voters: []string{"a"}}), t.Context()
		app := c.Redis(c.StartEdge("a", edge.Options{MaxBuffered: 512 << 10}).Address)
		var subscribers []<-chan *redis.Message
		for range 8 {
			subscriber := app.Subscribe(ctx, "news")
			defer func() { _ = subscriber.Close() }()
			_, err := subscriber.Receive(ctx)
			c.check(err)
			subscribers = append(subscribers, subscriber.Channel(redis.WithChannelHealthCheckInterval(0)))
		}
		message := strings.Repeat("x", 1_000_000)
		for round := range 3 {
			c.check(c.Redis(c.Nodes[0].Client).Publish(ctx, "news", message).Err())
			for i, messages := range subscribers {
				select {
				case <-messages:
				case <-time.After(time.Minute):
					t.Fatalf("subscriber %d has not heard message %d", i, round)
				}
			}
		}
	})
}
