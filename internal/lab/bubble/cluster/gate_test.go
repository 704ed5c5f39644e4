package cluster

import (
	"errors"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/tool"
	"github.com/perchdb/perch/internal/protocol/roster"
)

func TestNoVoterGetsAShare(t *testing.T) {
	tool.SkipIfShort(t)
	roster.ShutGate(t)
	bubble.Test(t, func(t *testing.T) {
		c, ctx := Start(t, withShares("1/2")), t.Context()
		voter, reader := c.Nodes[2], c.Nodes[3]
		c.expectFailure(c.Operator.Promote(ctx, reader.Name), "a voter must store every key")
		if c.statusOf(reader).WholeDisk {
			t.Error("a disk with a share would count in a restart or a recovery")
		}

		c.giveShare(voter, "2/2")
		c.expectFailure(c.Operator.Add(ctx, voter.Name), "a voter must store every key")
		c.rebuild(voter, "2/2")
		c.Await("the voter says why it gets no data", func() bool { return strings.Contains(c.statusOf(voter).Waiting, "a voter must store every key") })
		voter.Stop()
		c.giveShare(voter, "all")
		voter.Start()
		c.AwaitHealth()

		// The reader is rebuilt whole and promoted. Its old disk then comes back.
		reader.Stop()
		old := reader.disk
		c.rebuild(reader, "all")
		c.AwaitHealth()
		c.check(c.Operator.Promote(ctx, reader.Name))
		reader.Stop()
		reader.disk = old
		reader.Start()
		c.Await("the voter with a share stops", func() bool { return !reader.IsRunning() })
		if err := reader.Wait(); !errors.Is(err, roster.ErrVotersAreWhole) {
			t.Errorf("it has stopped with %v", err)
		}
	})
}
