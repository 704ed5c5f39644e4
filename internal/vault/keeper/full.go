package keeper

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/vault"
)

const (
	// uploadShare gives a full backup a quarter of its period.
	uploadShare = 4

	// startTimeout bounds the wait for a backup's first bytes. The bucket bounds the rest.
	startTimeout = 10 * time.Minute

	pruneEvery = time.Hour
)

var errNotBegun = fmt.Errorf("the node did not begin it within %v", startTimeout)

// isFullDue goes by multiples of the period, so that neither takeovers nor slow uploads shift the schedule.
// A backup from far in the future was dated by a wrong clock, and must not put off all others until then.
func (k *Keeper) isFullDue() bool {
	now, last := k.now(), k.shift.base.Time
	return last.Before(now.Truncate(k.schedule.Every)) || last.Sub(now) > k.schedule.Every
}

func (k *Keeper) startFullIfDue(ctx context.Context) {
	s := k.shift
	isWanted := k.isFullDue() || s.full.err != nil || s.isBaseUnchecked
	if !isWanted || !s.full.mayStart() {
		return
	}
	s.hasTriedFull = true
	s.isBaseUnchecked = false
	if s.full.err != nil {
		s.prunedAt = time.Time{} // It may have lacked room.
	}
	s.full.start(ctx, func(ctx context.Context) (err error) {
		began := k.now()
		if s.stored, err = k.storeFull(ctx, s.timeline); err != nil {
			return fmt.Errorf("the full backup failed: %w", err)
		}
		k.log.Info("stored a full backup", "position", s.stored.Position, "took", k.now().Sub(began).Round(time.Millisecond))
		return nil
	})
}

// storeFull streams a backup, with no copy on the node's disk. The object's name comes from the backup's header.
func (k *Keeper) storeFull(ctx context.Context, timeline vault.Timeline) (vault.Object, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	content, pipe := io.Pipe()
	context.AfterFunc(ctx, func() { _ = content.Close() }) // It never fails.
	go func() { _ = pipe.CloseWithError(k.node.WriteBackup(ctx, pipe, k.schedule.Every/uploadShare)) }()

	stall := time.AfterFunc(startTimeout, func() { _ = pipe.CloseWithError(errNotBegun) })
	h, whole, err := backup.Peek(content)
	stall.Stop()
	if err != nil {
		return vault.Object{}, err
	}
	t, err := k.settle(ctx)
	if err != nil {
		return vault.Object{}, err
	}
	o := vault.Object{Timeline: timeline, IsFull: true, Last: h.Slot, Position: h.Position, Digest: t.lineage.Digest(h.Slot)}
	o.Time = cmp.Or(t.sent, k.now()).Add(time.Millisecond - 1).Truncate(time.Millisecond)
	o.Receipt.SentBy = t.sent
	return o, k.vault.Write(ctx, o, whole, h.Estimate, k.keys)
}

func (k *Keeper) retention() vault.Retention {
	return vault.Retention{Cutoff: k.now().Add(-k.schedule.Keep), MinFulls: int(k.schedule.Keep/k.schedule.Every) + 1}
}

// pruneIfDue needs no upload to have succeeded, or a vault that is full would stay so.
// It leaves other timelines alone. Each may hold the last copy of some writes.
func (k *Keeper) pruneIfDue(ctx context.Context) {
	s := k.shift
	// A restore that may not write has no hold. So objects stay a little longer than they must, unless the vault may be full.
	maySpare := k.Status().Failure == ""
	isWanted := k.now().Sub(s.prunedAt).Abs() >= pruneEvery || s.pruning.err != nil || s.hasSpared && !maySpare
	if !isWanted || !s.pruning.mayStart() || s.listing.isRunning() {
		return
	}
	s.prunedAt, s.hasSpared = k.now(), maySpare
	retention := k.retention()
	if maySpare {
		retention.Cutoff = retention.Cutoff.Add(-k.schedule.Keep / 7) // a day, by default
	}
	s.pruning.start(ctx, func(ctx context.Context) error {
		if err := k.vault.Prune(ctx, s.timeline, retention); err != nil {
			return fmt.Errorf("cannot remove old backups: %w", err)
		}
		return nil
	})
}
