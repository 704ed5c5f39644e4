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

	// stallTimeout ends an upload that has stopped moving.
	stallTimeout = 10 * time.Minute
)

var errStalled = fmt.Errorf("its upload stood still for %v", stallTimeout)

// isFullDue goes by multiples of the period, so that neither takeovers nor slow uploads shift the schedule.
// A backup from far in the future was dated by a wrong clock, and must not put off all others until then.
func (k *Keeper) isFullDue() bool {
	now, last := k.now(), k.shift.fullTime
	return last.Before(now.Truncate(k.schedule.Every)) || last.Sub(now) > k.schedule.Every
}

// collect takes the outcomes of the chores that have ended.
func (s *shift) collect() {
	s.pruning.collect()
	if !s.full.collect() {
		return
	}
	s.isPruned = false
	if s.stored.Last >= s.gapEnd {
		s.fullTime = s.stored.Time
	}
}

func (k *Keeper) startFullIfDue(ctx context.Context) {
	s := k.shift
	isWanted := k.isFullDue() || s.full.err != nil
	if !isWanted || !s.full.mayStart() {
		return
	}
	s.hasTriedFull = true
	if s.full.err != nil {
		s.isPruned = false // It may have lacked room.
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
func (k *Keeper) storeFull(ctx context.Context, timeline vault.Timeline) (_ vault.Object, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	stall := time.AfterFunc(stallTimeout, func() { cancel(errStalled) })
	defer func() {
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		stall.Stop()
		cancel(nil)
	}()
	content, pipe := io.Pipe()
	context.AfterFunc(ctx, func() { _ = content.Close() }) // It never fails.
	go func() {
		_ = pipe.CloseWithError(k.node.WriteBackup(ctx, watchedWriter{pipe, stall}, k.schedule.Every/uploadShare))
	}()

	h, whole, err := backup.Peek(content)
	if err != nil {
		return vault.Object{}, err
	}
	t, err := k.settle(ctx)
	if err != nil {
		return vault.Object{}, err
	}
	o := vault.Object{Timeline: timeline, IsFull: true, Last: h.Slot, Position: h.Position, Digest: t.lineage.Digest(h.Slot), Time: t.time}
	return o, k.vault.Write(ctx, o, whole, h.Estimate, k.keys)
}

// A watchedWriter puts off a timer with each write.
type watchedWriter struct {
	out   io.Writer
	stall *time.Timer
}

func (w watchedWriter) Write(p []byte) (int, error) {
	w.stall.Reset(stallTimeout)
	return w.out.Write(p)
}

// pruneIfDue needs no upload to have succeeded, or a vault that is full would stay so.
// It leaves other timelines alone. Each may hold the last copy of some writes.
func (k *Keeper) pruneIfDue(ctx context.Context) {
	s := k.shift
	isWanted := !s.isPruned || s.pruning.err != nil
	if !isWanted || !s.pruning.mayStart() {
		return
	}
	s.isPruned = true
	cutoff := k.now().Add(-k.schedule.Keep)
	minFulls := int(k.schedule.Keep/k.schedule.Every) + 1
	s.pruning.start(ctx, func(ctx context.Context) error {
		if err := k.vault.Prune(ctx, s.timeline, cutoff, minFulls); err != nil {
			return fmt.Errorf("cannot remove old backups: %w", err)
		}
		return nil
	})
}
