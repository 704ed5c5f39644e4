package lineage

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// These two return lineages that drop no run, and so may be too long for a checkpoint.

// Join adds the runs that a later lineage of the same log has begun since.
func (l Lineage) Join(later Lineage) Lineage {
	if len(l) == 0 {
		return later
	}
	i := slices.IndexFunc(later, func(run wire.Run) bool { return run.First > l[len(l)-1].First })
	if i < 0 {
		return l
	}
	return slices.Concat(l, later[i:])
}

// TraceBack reports whether this log continues one that ended, with the given digest, in a run that has been dropped.
// If so, it returns the lineage from that end on.
//
// starts has the slot after that end and its author, and then each slot at which the author changes, through the first run that is kept.
func (l Lineage) TraceBack(digest uint64, starts []wire.Run) (Lineage, bool) {
	// A digest does not show its author. So the first slot may have gone on with that run, or begun the next.
	for _, fresh := range [][]wire.Run{starts[1:], starts} {
		traced := Lineage{{First: starts[0].First - 1, Author: starts[0].Author, Digest: digest}}
		for _, run := range fresh {
			traced = append(traced, runAfter(traced[len(traced)-1], run.First, run.Author))
		}
		if traced[len(traced)-1] == l[0] {
			return traced.Join(l), true
		}
	}
	return nil, false
}
