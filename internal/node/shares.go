package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
	keyshare "github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/vault/rebuild"
)

// SpreadKeys implements admin.Node.
func (n *node) SpreadKeys() admin.Operation {
	return func(r *replica.Replica, done machine.Done) {
		command, err := n.machine.SpreadCommand(keyshare.Seed(rand.Uint64()|1), n.opts.Probe.WindowHalf)
		if err != nil { // The state machine reaches a level a moment after the cluster.
			done(nil, fmt.Errorf("%w: %w", machine.ErrTryAgain, err))
			return
		}
		r.Submit(n.quote(command), 0, done)
	}
}

// StartSpread implements admin.Node. Every founder works the same state out, from the cluster's id.
func (n *node) StartSpread(r *replica.Replica, first wire.Checkpoint) error {
	switch own, _ := roster.New(0, first.Members, first.Roster).Member(wire.NodeID(n.opts.Name)); {
	case r.Status().Cluster == first.Cluster:
		return nil
	case r.Status().Cluster != 0:
		return errors.New("this node already belongs to a cluster")
	case own.Share != n.store.Share():
		return fmt.Errorf("this node was started with the share %q, and not %q: give it the same cluster file as the command", n.store.Share(), own.Share)
	}
	s := n.snapshots
	s.dropBackup(s.backup.Load())
	if !s.fetching.CompareAndSwap(false, true) {
		return admin.ErrBusy
	}
	defer s.fetching.Store(false)

	seed := keyshare.Seed(xxh3.Hash(binary.BigEndian.AppendUint64(nil, first.Cluster)) | 1)
	save := &machine.Save{Checkpoint: &first}
	err := rebuild.SwitchSharesOn(kv.NewMachine(n.store), first, seed, func(step *machine.Save) error {
		first.Slot, first.Levels = step.Checkpoint.Slot, step.Checkpoint.Levels
		save.Mutations = append(save.Mutations, step.Mutations...)
		return nil
	})
	if err != nil {
		return err
	}
	staged, err := n.store.StageFirst(save, seed)
	if err != nil {
		return err
	}
	return n.foundFrom(r, staged)
}
