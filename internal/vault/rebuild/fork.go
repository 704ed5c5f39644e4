package rebuild

import (
	"context"
	"fmt"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// An upload that was under way during a forced recovery may put an object of the lost log into a timeline
// which the recovered cluster has gone on with. A position there names two states, and a run gives neither.
// That is of no concern to a run that starts beyond it, nor once the node on duty has condemned it as vault.Stray.

// checkObjects holds every object that ends at a slot, or before it, to a log which reaches that slot.
func (r *run) checkObjects(log lineage.Lineage, through wire.Slot) error {
	for len(r.unchecked) > 0 && r.unchecked[0].Last <= through {
		o := r.unchecked[0]
		if o.Contradicts(log) {
			return fmt.Errorf("the kept log has a fork, as after a forced recovery: %s and %s are of different logs; move one side's objects away", r.checked.Name(), o.Name())
		}
		if o.Last > r.checked.Last {
			r.checked = o
		}
		r.unchecked = r.unchecked[1:]
	}
	return nil
}

// checkFork checks the objects that end within the next entries.
func (r *run) checkFork(entries []wire.Entry) error {
	log := lineage.Lineage(r.reached.Lineage)
	for i := range entries {
		e := &entries[i]
		log = log.Extend(e.Slot, e.Author)
		if err := r.checkObjects(log, e.Slot); err != nil {
			return err
		}
	}
	return nil
}

// checkOverlaps reads the segments that have some of the slots which have run, but end beyond them.
// Their names alone say nothing about those slots.
func (r *run) checkOverlaps(ctx context.Context) error {
	for _, o := range r.unchecked {
		if o.IsFull || o.After >= r.reached.Slot {
			continue
		}
		entries, err := r.Vault.ReadSegment(ctx, o, r.Keys)
		if err != nil {
			return err
		}
		if err := r.checkFork(entries[r.reached.Slot-o.After:]); err != nil {
			return err
		}
	}
	return nil
}
