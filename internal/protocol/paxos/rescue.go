package paxos

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A recovery on an old disk may put no-ops in the slots of acknowledged writes, and then fail. The next
// phase 1 must take the no-ops, since with good disks they may have been chosen. But it need not give up
// the writes, which can follow them:
//
//	slot               7  8  9  10
//	a good disk        u  v  w
//	failed recovery    u  -
//	the new log        u  -  v  w
//
// If the writes were never acknowledged, that is the same as their origins sending them again, which may
// happen at any time. They keep their origins and numbers, so none applies twice. If they were, each
// finds the state that it found the first time, because only no-ops have come between.

// Displaced returns the writes that should follow a complete tail, in their order.
func (r *Recovery) Displaced(log lineage.Lineage, chosen wire.Slot, tail []wire.Entry) []wire.Write {
	var promises []*wire.Promise
	for _, p := range r.promises {
		if p.After <= chosen {
			promises = append(promises, p.Promise)
		}
	}
	return Displaced(promises, log, chosen, tail)
}

// Displaced returns the writes that should follow the merge of some promises, which is the given tail.
func Displaced(promises []*wire.Promise, log lineage.Lineage, chosen wire.Slot, tail []wire.Entry) []wire.Write {
	found := writesOf(tail)
	writes := found
	// Several recoveries may have failed, so the losers of one merge may hide others.
	for range len(promises) {
		promises = losers(promises, log, chosen)
		if theirs := writesOf(Merge(promises, log, chosen)); startsWith(theirs, writes) {
			writes = theirs
		}
	}
	return writes[len(found):]
}

// losers returns the promises that part from their own merge.
func losers(promises []*wire.Promise, log lineage.Lineage, chosen wire.Slot) (lost []*wire.Promise) {
	m := newMerger(promises, log, chosen)
	slot := chosen + 1
	for m.pick(slot) != nil {
		slot++
	}
	for i, p := range promises {
		if m.parted[i] {
			lost = append(lost, p)
		}
	}
	return lost
}

// writesOf leaves out the no-ops.
func writesOf(entries []wire.Entry) (writes []wire.Write) {
	for i := range entries {
		if e := &entries[i]; !IsNoOp(e) {
			writes = append(writes, e.Write)
		}
	}
	return writes
}

// IsNoOp reports whether an entry was ordered only to fill its slot.
func IsNoOp(e *wire.Entry) bool { return e.Origin == 0 && e.Join == nil }

func startsWith(writes, prefix []wire.Write) bool {
	return len(writes) >= len(prefix) && slices.EqualFunc(writes[:len(prefix)], prefix, isSameWrite)
}

func isSameWrite(a, b wire.Write) bool {
	if a.Join != nil && b.Join != nil {
		return *a.Join == *b.Join
	}
	return a.Origin == b.Origin && a.Seq == b.Seq
}
