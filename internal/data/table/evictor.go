package table

import (
	"context"
	"time"

	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// The evictor keeps this part of the table free, up to maxSlack. That lasts for tens of milliseconds of writes.
	slackShare = 64
	maxSlack   = 8 << 20

	// It rests this long after each pass. With longer rests it would leave more holes than the slabs keep.
	evictorRest = time.Millisecond
)

func (t *Table) slack() int64 { return min(t.limit/slackShare, maxSlack) }

// RunEvictor makes room ahead of the writers once the table has been full, until ctx ends or the table is closed.
//
// An eviction costs more than the write that it makes room for, and writes run one at a time.
// A writer still evicts for itself if the table is over its limit, so nothing rests on this.
func (t *Table) RunEvictor(ctx context.Context) {
	for !t.closed.Load() && clock.Sleep(ctx, evictorRest) {
		if !t.isCrowded() {
			t.evictorWaits.Store(true)
			select {
			case <-ctx.Done():
				return
			case <-t.crowded:
			}
		}
		for ctx.Err() == nil && t.evict(minDismissal, t.slack()) { // a little at a time, so that no writer waits long for the shard
		}
	}
}

func (t *Table) isCrowded() bool { return t.Evicted() && t.excess() > -t.slack() }

func (t *Table) wakeEvictor() {
	if t.evictorWaits.Load() && t.isCrowded() && t.evictorWaits.Swap(false) {
		t.crowded.Ring()
	}
}
