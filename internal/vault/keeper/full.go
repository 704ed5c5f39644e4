package keeper

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/vault"
)

// retryRounds is the pause after a full backup has failed.
const retryRounds = 30

// An upload is a full backup on its way. It may take hours, so the log is kept beside it.
type upload struct {
	cancel context.CancelFunc
	done   chan struct{}

	// These are set before done is closed. Both are set if only the pruning failed.
	stored vault.Object
	err    error
}

// isFullDue goes by multiples of the period, so that neither takeovers nor slow uploads shift the schedule.
func (k *Keeper) isFullDue() bool {
	s, now := k.shift, k.now()
	switch {
	case s.upload != nil:
		return false
	case s.fullErr != nil && now.Sub(s.failedAt) < retryRounds*k.schedule.LogEvery:
		return false
	}
	return s.fullTime.Before(now.Truncate(k.schedule.Every))
}

func (k *Keeper) startFull(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	u := &upload{cancel: cancel, done: make(chan struct{})}
	k.shift.upload = u
	timeline := k.shift.timeline
	go func() {
		defer close(u.done)
		defer cancel()
		began := k.now()
		full, err := k.storeFull(ctx, timeline)
		if err != nil {
			u.err = fmt.Errorf("the full backup failed: %w", err)
			return
		}
		u.stored = full
		k.log.Info("stored a full backup", "position", full.Position, "took", k.now().Sub(began).Round(time.Millisecond))
		if err := k.prune(ctx, timeline); err != nil {
			u.err = fmt.Errorf("cannot remove old backups: %w", err)
		}
	}()
}

// collectFull takes the outcome of an upload, if one has ended.
func (k *Keeper) collectFull() {
	s := k.shift
	u := s.upload
	if u == nil {
		return
	}
	select {
	case <-u.done:
	default:
		return
	}
	s.upload = nil
	s.fullErr = u.err
	s.failedAt = k.now()
	if u.stored.IsFull && u.stored.Last >= s.gapEnd {
		s.fullTime = u.stored.Time
	}
}

// storeFull streams a backup, with no copy on the node's disk. The object's name comes from the backup's header.
func (k *Keeper) storeFull(ctx context.Context, timeline vault.Timeline) (vault.Object, error) {
	content, pipe := io.Pipe()
	defer func() { _ = content.Close() }() // It never fails.
	defer context.AfterFunc(ctx, func() { _ = content.Close() })()
	// The node must not close the pipe, or a backup that was cut short would seem to have ended.
	go func() { _ = pipe.CloseWithError(k.node.WriteBackup(ctx, struct{ io.Writer }{pipe})) }()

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

// prune leaves other timelines alone. Each may hold the last copy of some writes.
func (k *Keeper) prune(ctx context.Context, timeline vault.Timeline) error {
	catalogs, err := k.vault.Catalogs(ctx)
	for _, c := range catalogs {
		if c.Timeline == timeline {
			return k.vault.Delete(ctx, c.Expired(k.now().Add(-k.schedule.Keep)))
		}
	}
	return err
}
