package schedule

import (
	"slices"

	"github.com/perchdb/perch/internal/flat"
	"github.com/perchdb/perch/internal/wire"
)

// Detours keeps slow commands off their chains.
//
// A chain's results become visible in log order, so one slow command on it would delay every
// later write, although few of them share anything with it. So would a quick command that has to
// wait for the slow one. Both stay off the chain until the leader has applied the slow one.
type Detours struct {
	// behind gives the slow command that the last write to a key or a tie waits for, or is.
	behind flat.Map[wire.Slot]

	taken  []detour  // in log order
	newest wire.Slot // the last slow command
}

// A Command is what Detours needs to know of one.
type Command struct {
	Slow     bool
	AfterAll bool // it waits for every earlier slot

	Hashes, Ties []uint64
}

type detour struct {
	slot, behind wire.Slot
	names        []uint64
}

// Order takes the command that the leader orders next, and the last slot that it has applied.
// It reports whether the command should be on no chain.
func (d *Detours) Order(slot, applied wire.Slot, c Command) bool {
	d.forget(applied)
	if c.Slow {
		d.newest = slot
	}
	if d.newest <= applied {
		return false
	}
	behind := d.newest
	if !c.Slow && !c.AfterAll {
		behind = max(d.latest(c.Hashes), d.latest(c.Ties))
	}
	if behind <= applied {
		return false
	}
	names := slices.Concat(c.Hashes, c.Ties)
	for _, name := range names {
		d.behind.Put(name, behind)
	}
	d.taken = append(d.taken, detour{slot, behind, names})
	return true
}

func (d *Detours) latest(names []uint64) (slow wire.Slot) {
	for _, name := range names {
		slow = max(slow, d.behind.Get(name))
	}
	return slow
}

func (d *Detours) forget(applied wire.Slot) {
	for len(d.taken) > 0 && d.taken[0].slot <= applied {
		for _, name := range d.taken[0].names {
			d.behind.Remove(name, d.taken[0].behind)
		}
		d.taken[0] = detour{}
		d.taken = d.taken[1:]
	}
}
