package peers

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Bounds are what chores must know of the members' memory and disks. Any goroutine may read them.
type Bounds struct {
	tokenMemory  atomic.Int64
	spareDisks   atomic.Pointer[SpareDisks]
	disksAreFull atomic.Bool
}

// Update takes this node's own memory for tokens and its own disk, and the time since the last call.
func (b *Bounds) Update(t *Table, tokenMemory int64, disk wire.Disk, disksAreFull bool, passed time.Duration) {
	for _, p := range t.others {
		if p.IsMember() && p.Survey().TokenMemory > 0 {
			tokenMemory = min(tokenMemory, p.Survey().TokenMemory)
		}
	}
	b.tokenMemory.Store(tokenMemory)
	b.spareDisks.Store(new(t.WeighDisks(disk, passed)))
	b.disksAreFull.Store(disksAreFull)
}

// TokenMemory returns the least memory for tokens among the members that this node
// has heard from. Every node keeps every token, so the leader's ticks state that as the limit.
func (b *Bounds) TokenMemory() int64 { return b.tokenMemory.Load() }

// SpareDisk returns the fields of SpareDisks.
func (b *Bounds) SpareDisk() (now, forGroups int64) {
	spare := cmp.Or(b.spareDisks.Load(), new(SpareDisks))
	return spare.Now, spare.ForGroups
}

// DisksAreFull reports whether writes are refused for want of space.
func (b *Bounds) DisksAreFull() bool { return b.disksAreFull.Load() }
