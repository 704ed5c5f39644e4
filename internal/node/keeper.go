package node

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/vault/keeper"
)

// keeperNode implements keeper.Node.
type keeperNode struct{ node *node }

func (k keeperNode) Role() keeper.Role {
	s := k.node.Status()
	role := keeper.Role{Cluster: s.Cluster, Self: s.Node, Leader: s.Leader, Voters: roster.VotersOf(s.Members), IsReady: s.Ready || s.SittingOut}
	role.PeerHasLocation = slices.ContainsFunc(s.Peers, func(p replica.PeerStatus) bool {
		return !p.Silent && p.Report.Flags.Has(wire.HasBackups) && slices.Contains(role.Voters, p.Node)
	})
	return role
}

func (k keeperNode) Clock() keeper.Clock {
	dating, now := k.node.Status().Dating, k.node.now()
	date := func(t wire.Time) time.Time { return time.Unix(0, int64(t.Wall)) }
	c := keeper.Clock{Guess: date(dating.Calendar.Correct(now))}
	if !dating.InDoubt(now) {
		c.Earliest = date(dating.Passed(now))
		c.Latest = date(dating.NotReached(now))
	}
	return c
}

func (k keeperNode) IsShortOfRoom() bool { return k.node.store.MayDropKeptLog() }

func (k keeperNode) Settle(ctx context.Context) (wire.Slot, lineage.Lineage, error) {
	slot, err := k.node.passBarrier(ctx)
	return slot, k.node.Status().Lineage, err
}

func (k keeperNode) ReadLog(ctx context.Context, from wire.Slot, limit int) ([]wire.Entry, error) {
	return k.node.store.ReadLog(ctx, from, limit)
}

func (k keeperNode) KeepLogAfter(slot wire.Slot) { k.node.store.KeepLogAfter(slot) }

func (k keeperNode) WriteBackup(ctx context.Context, out io.Writer, within time.Duration) error {
	return k.node.store.WritePacedBackup(ctx, out, kv.Head, within)
}

func (n *node) backupsForReplica() replica.Backups {
	if n.keeper == nil {
		return nil
	}
	return n.keeper
}

func (n *node) scheduledBackups() *admin.ScheduledBackups {
	if n.keeper == nil {
		return nil
	}
	return new(admin.ScheduledBackups(n.keeper.Status()))
}
