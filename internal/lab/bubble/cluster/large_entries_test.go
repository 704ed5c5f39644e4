package cluster

import (
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/perchdb/perch/internal/api/edge"
)

// Spelt out in full, these copies would be more than an edge passes on.
func TestAnEdgePassesAnEntryOfManyCopies(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, Options{Voters: []string{"a"}}), t.Context()
		app := c.Redis(c.Nodes[0].Client)
		var members []redis.Z
		for i := range 360 {
			members = append(members, redis.Z{Score: -float64(i+1) / 7e12, Member: fmt.Sprintf("%c%c", 'A'+i/20, 'A'+i%20)})
		}
		c.check(app.ZAdd(ctx, "template", members...).Err())
		_, err := app.TxPipelined(ctx, func(p redis.Pipeliner) error {
			for _, key := range numbered("ent:", 2700) {
				p.Do(ctx, "COPY", "template", key)
			}
			return nil
		})
		c.check(err)
		follower := c.Redis(c.StartEdge("a", edge.Options{}).Address)
		c.check(follower.Do(ctx, "XREAD", "COUNT", 1, "STREAMS", "perch:log:ent:", 0).Err())
	})
}
