package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// stagedPatience is how long a staged backup waits for the order to start from it.
const stagedPatience = 2 * time.Minute

// AwaitAcknowledged implements admin.Node.
func (n *node) AwaitAcknowledged(ctx context.Context) error {
	_, err := n.passBarrier(ctx)
	return err
}

// passBarrier returns a slot that follows every write acknowledged before the call, once that slot is saved.
func (n *node) passBarrier(ctx context.Context) (wire.Slot, error) {
	slot, err := n.logBarrier(ctx, kv.Barrier())
	if err != nil {
		return 0, err
	}
	return slot, n.WaitSaved(ctx, slot)
}

// logBarrier returns the slot of a command that has no effect, once this node has run it.
func (n *node) logBarrier(ctx context.Context, command []byte) (wire.Slot, error) {
	passed := make(chan wire.Slot, 1)
	err := n.Operate(ctx, func(r *replica.Replica, done machine.Done) {
		r.PassBarrier(command, func(slot wire.Slot, err error) {
			passed <- slot
			done(nil, err)
		})
	})
	if err != nil {
		return 0, err
	}
	return <-passed, nil
}

// WriteBackup implements admin.Node.
func (n *node) WriteBackup(ctx context.Context, conn io.ReadWriteCloser, from backup.Place) error {
	return n.store.WriteBackup(ctx, conn, from, kv.Head)
}

// VisitKeys implements admin.Node.
func (n *node) VisitKeys(ctx context.Context, prefix string, v store.Visitor) error {
	return n.store.VisitSaved(ctx, prefix, v)
}

// StageBackup implements admin.Node.
func (n *node) StageBackup(ctx context.Context, conn io.ReadWriteCloser, from backup.Place, first wire.Checkpoint) error {
	if n.Status().Cluster != 0 {
		return errors.New("this node already belongs to a cluster")
	}
	s := n.snapshots
	s.dropBackup(s.backup.Load()) // of an earlier attempt
	if !s.fetching.CompareAndSwap(false, true) {
		return admin.ErrBusy
	}
	staged, err := n.store.StageBackup(ctx, conn, from, first)
	if err != nil {
		s.fetching.Store(false)
		return err
	}
	s.backup.Store(staged)
	time.AfterFunc(stagedPatience, func() { s.dropBackup(staged) })
	return nil
}

// StagedPlace implements admin.Node.
func (n *node) StagedPlace() (backup.Place, error) {
	place, isIdle := n.store.StagedPlace()
	if !isIdle {
		return place, admin.ErrBusy
	}
	return place, nil
}

// dropBackup discards a backup, if it is still the staged one.
func (s *snapshots) dropBackup(staged *store.Staged) {
	if staged == nil || !s.backup.CompareAndSwap(staged, nil) {
		return
	}
	if err := staged.Discard(); err != nil {
		s.log.Warn("could not remove a staged backup", "error", err)
	}
	s.fetching.Store(false)
}

// StartFromBackup implements admin.Node.
func (n *node) StartFromBackup(r *replica.Replica, cluster uint64) error {
	if r.Status().Cluster == cluster {
		return nil
	}
	s := n.snapshots
	staged := s.backup.Load()
	if staged == nil || staged.Checkpoint.Cluster != cluster || !s.backup.CompareAndSwap(staged, nil) {
		return errors.New("this node does not have the backup")
	}
	defer s.fetching.Store(false)
	return n.foundFrom(r, staged)
}

func (n *node) foundFrom(r *replica.Replica, staged *store.Staged) error {
	n.disk.drain()
	n.reportSaves()
	if err := r.FoundFrom(staged.Checkpoint, staged.Install); err != nil {
		return errors.Join(fmt.Errorf("cannot found the cluster: %w", err), staged.Discard())
	}
	n.disk.noteCheckpoint(staged.Checkpoint.Slot)
	return nil
}
