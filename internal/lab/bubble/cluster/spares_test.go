package cluster

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
)

// Two of the three keepers of a half are lost, so a spare has one of its last copies (R37).
func TestASpareIsKeptWhileMostReplicasLackItsKeys(t *testing.T) {
	inBubble(t, func(t *testing.T) {
		c, ctx := Start(t, bornInHalves()), t.Context()
		data, spare, other := c.fill(100), c.addReader("a-3", "2/2"), c.addReader("a-4", "1/2")
		c.File.Nodes[len(c.File.Nodes)-2].Share, _ = share.New(3, 4)
		c.Node("a-2").Crash()
		c.awaitShown("counts as failed without its keeper a-2")
		c.awaitShown("to change that, stop it, empty its folder")
		c.check(c.Operator.CanStop(ctx, spare.Name))

		c.Node("b-2").Crash()
		time.Sleep(time.Second) // The leader has yet to miss it.
		c.awaitShown("only 1 of 3 replicas have some keys on a running node")
		const reason = "a-3 has one of the last copies of some keys"
		c.expectFailure(c.Operator.CanStop(ctx, spare.Name), reason)
		c.expectFailure(c.Operator.Remove(ctx, spare.Name), reason)
		c.awaitShown("do not empty its folder yet, since " + reason)
		c.check(c.Operator.CanStop(ctx, other.Name))

		c.check(c.Operator.Remove(ctx, "a-2"))
		c.awaitShown("a-1 1/2, a-3 2/2\n")
		c.expectData(spare, data)
	})
}
