package cluster

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/perchdb/perch/internal/node"
)

// The command is over twice what such a node allows in flight.
func TestTheSmallestNodeRunsTheLargestCommand(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c := Start(t, Options{Node: func(o *node.Options) { o.Memory = 256 << 20 }})
		var pairs []any
		for i := range 4 {
			value := make([]byte, 1_000_000)
			_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(value)
			pairs = append(pairs, fmt.Sprint("large", i), value)
		}
		c.check(c.Redis(c.Nodes[1].Client).MSet(t.Context(), pairs...).Err())
	})
}
