package vault

import (
	"context"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Retention says what to keep: all that a restore to the Cutoff or later needs, and
// the last MinFulls full backups with their log. So a clock that jumps ahead cannot empty the vault.
type Retention struct {
	Cutoff   time.Time
	MinFulls int
}

// KeptFrom returns the slot of the first full backup to keep, and false if there has been none.
// One with a Fault counts for nothing, but stays while a good one would, in case it can be mended.
func (c Catalog) KeptFrom(r Retention) (_ wire.Slot, ok bool) {
	isEarlyEnough := func(o Object) bool { return !o.Time.After(r.Cutoff) }
	fulls := c.Fulls
	for len(fulls) > max(r.MinFulls, 1) && slices.ContainsFunc(fulls[1:], isEarlyEnough) {
		fulls = fulls[1:]
	}
	var kept []wire.Slot
	if len(fulls) > 0 {
		kept = append(kept, fulls[0].Last)
	}
	if !slices.ContainsFunc(fulls, isEarlyEnough) {
		for _, f := range c.Flaws {
			if f.IsFull && f.Fault != Stray {
				kept = append(kept, f.Last)
			}
		}
	}
	if len(kept) == 0 {
		return 0, false
	}
	return slices.Min(kept), true
}

// Prune removes what a timeline need not keep, unless a restore has a Hold on it.
func (v Vault) Prune(ctx context.Context, timeline Timeline, r Retention) error {
	c, err := v.Catalog(ctx, timeline)
	if err != nil {
		return err
	}
	held, lapsed, err := v.heldFrom(ctx, timeline)
	if err != nil {
		return err
	}
	from, _ := c.KeptFrom(r)
	return v.Delete(ctx, append(c.namesBefore(min(from, held)), lapsed...))
}

// namesBefore is in such an order that a pruning which is interrupted leaves nothing that misleads:
// no receipt without its object, no full backup without its log, and no bad object without its note.
func (c Catalog) namesBefore(slot wire.Slot) []string {
	var receipts, objects, faults []string
	for _, n := range c.notes {
		switch {
		case n.last >= slot:
		case n.kind == receiptKind:
			receipts = append(receipts, n.name())
		default:
			faults = append(faults, n.name())
		}
	}
	for _, o := range slices.Concat(c.Fulls, c.Segments, c.spares) {
		if o.Last < slot {
			objects = append(objects, o.Name())
		}
	}
	for _, f := range c.Flaws {
		if f.Last < slot && f.Fault != Lost {
			objects = append(objects, f.Name)
		}
	}
	return slices.Concat(receipts, objects, faults)
}
