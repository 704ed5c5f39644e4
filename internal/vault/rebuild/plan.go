package rebuild

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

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

// chooseFull returns the last full backup that is not beyond the limit.
func (r Request) chooseFull(c vault.Catalog) (vault.Object, error) {
	for _, full := range slices.Backward(c.Fulls) {
		if r.Limit.Allows(full.Position, full.Time) {
			return full, nil
		}
	}
	return vault.Object{}, fmt.Errorf("no full backup is early enough:\n%s", c)
}

// checkEnd judges a replay that ran out of log, at the given object, before it met its limit.
func (r Request) checkEnd(c vault.Catalog, beat vault.Heartbeat, end vault.Object, position uint64) error {
	hasTime := !r.Limit.Time.IsZero()
	if hasTime && !r.Limit.Time.After(end.Time) {
		return nil // Nothing was written between the two.
	}
	known := c.Head().Last
	if beat.Timeline == c.Timeline {
		known = max(known, beat.Slot)
	}
	place := fmt.Sprintf("position %d (%s)", position, end.Time.Format(vault.TimeFormat))
	switch {
	case end.Last < known:
		return fmt.Errorf("the kept log has a gap after %s: restore to that position, or to a later full backup\n%s", place, c)
	case hasTime || r.Limit.Position != nil:
		return fmt.Errorf("the kept log ends at %s, which is too early", place)
	}
	return nil
}
