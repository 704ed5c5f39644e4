package rebuild

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/vault"
)

// chooseCatalog never guesses between timelines: a position, or even a time, may be in several.
func (r Request) chooseCatalog(ctx context.Context) (vault.Catalog, error) {
	all, err := r.Vault.Catalogs(ctx)
	if err != nil {
		return vault.Catalog{}, err
	}
	var list strings.Builder
	for _, c := range all {
		if c.Timeline.String() == r.Timeline {
			return c, nil
		}
		list.WriteString(c.String())
	}
	switch {
	case len(all) == 0:
		return vault.Catalog{}, errors.New("there are no backups at that location")
	case r.Timeline != "":
		return vault.Catalog{}, fmt.Errorf("there is no timeline %q, but only these:\n%s", r.Timeline, &list)
	case len(all) > 1:
		return vault.Catalog{}, fmt.Errorf("the backups are of several logs, as after a restore or a forced recovery: choose one with --timeline\n%s", &list)
	}
	return all[0], nil
}

// readmitSuspects reads the condemned objects that the restore could use, and takes those that match their receipts.
func (r Request) readmitSuspects(ctx context.Context, c *vault.Catalog) {
	var from wire.Slot
	for _, full := range c.Fulls {
		mayBeLate := !r.Limit.Time.IsZero() && full.Receipt.SentBy.IsZero()
		if r.Limit.Allows(full.Position, full.Time) && !mayBeLate {
			from = full.Last
		}
	}
	for _, o := range c.Suspects {
		if o.Last < from || o.IsFull && !r.Limit.Allows(o.Position, o.Time) {
			continue
		}
		r.Note("Checking whether %s is still damaged.", o.Name())
		if isIntact, err := r.Vault.IsIntact(ctx, o, io.Discard); err == nil && isIntact {
			c.Readmit(o)
		}
	}
}

// checkEnd judges a replay that ran out of log before it met its limit.
func (r *run) checkEnd(c vault.Catalog, beat vault.Heartbeat) error {
	known := c.Reach()
	if beat.Timeline == c.Timeline {
		known = max(known, beat.Slot)
	}
	hasTime := !r.Limit.Time.IsZero()
	isCovered := hasTime && !r.Limit.Time.After(r.dated.Time) // Nothing was written between the two.
	place := fmt.Sprint("position ", r.machine.Position())
	when := r.dated.Time.Format(vault.TimeFormat)
	if r.dated.HasTime() {
		place += " (" + when + ")"
	}
	switch {
	case isCovered && r.dated.HasReceipt():
	case r.reached.Slot < known:
		return fmt.Errorf("the kept log has a gap after %s: restore to that position, or to a later full backup\n%s", place, c)
	case !isCovered && (hasTime || r.Limit.Position != nil):
		return fmt.Errorf("the kept log ends at %s, which is too early", place)
	case r.dated.HasReceipt():
		r.Note("That is all of the kept log. It has every write that was acknowledged before %s.", when)
	case r.dated.HasTime():
		r.Note("That is all of the kept log. It ends at %s, by the clock of the one node that stored it.", place)
	default:
		r.Note("That is all of the kept log. It ends at %s.", place)
	}
	return nil
}

// checkCut fails unless the dates show where the log stood at the limit's time.
func (r *run) checkCut() error {
	m := r.machine
	from, to := m.Choices(m.Position())
	if from != to {
		return fmt.Errorf("the nodes' clocks were in doubt or unmeasured at that time, or differed, or a node had just fallen silent, so the dates do not show which writes came before it: give a --position from %d to %d", from, to)
	}
	if m.Overtaken > 0 {
		r.Note("Some writes were sent before that time, and acknowledged after it. They are left out. The last is at about position %d.", to+m.Overtaken)
	}
	return nil
}
