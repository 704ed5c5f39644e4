package migrate

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// In earlier releases, a recovery on an old disk could put no-ops in the slots of acknowledged writes, and then
// fail. A merge of the folders must take the no-ops, since with good disks they may have been chosen. But it need
// not give up the writes, which can follow them:
//
//	slot               7  8  9  10
//	a good disk        u  v  w
//	failed recovery    u  -
//	the new log        u  -  v  w
//
// If the writes were never acknowledged, that is the same as their origins sending them again, which may
// happen at any time. They keep their origins and numbers, so none applies twice. If they were, each
// finds the state that it found the first time, because only no-ops have come between.

// Rescued returns the writes that should follow the merge of some promises, which is the given tail.
func Rescued(promises []*wire.Promise, log lineage.Lineage, chosen wire.Slot, tail []wire.Entry) []wire.Write {
	found := writesOf(tail)
	writes := found
	// Several recoveries may have failed, so the losers of one merge may hide others.
	for range len(promises) {
		promises = paxos.Losers(promises, log, chosen)
		if theirs := writesOf(paxos.Merge(promises, log, chosen)); startsWith(theirs, writes) {
			writes = theirs
		}
	}
	return writes[len(found):]
}

// writesOf leaves out the no-ops.
func writesOf(entries []wire.Entry) (writes []wire.Write) {
	for i := range entries {
		if e := &entries[i]; !isNoOp(e) {
			writes = append(writes, e.Write)
		}
	}
	return writes
}

// isNoOp reports whether an entry was ordered only to fill its slot, or to close time. Neither has a client.
func isNoOp(e *wire.Entry) bool { return e.Origin == 0 && e.Join == nil || e.IsClosing() }

func startsWith(writes, prefix []wire.Write) bool {
	return len(writes) >= len(prefix) && slices.EqualFunc(writes[:len(prefix)], prefix, isSameWrite)
}

func isSameWrite(a, b wire.Write) bool {
	if a.Join != nil && b.Join != nil {
		return *a.Join == *b.Join
	}
	return a.Origin == b.Origin && a.Seq == b.Seq
}
