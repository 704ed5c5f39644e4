package keeper

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/vault"
)

const (
	// The vault is listed again after listRounds, and one more for each page that the listing takes in S3.
	listRounds     = 5
	objectsPerPage = 500

	// flawMemory is how long a warning outlasts its cause. Most are mended before any alert could fire.
	flawMemory = time.Hour
)

// A listing shows whether the vault still has what a shift believed when the listing began.
type listing struct {
	end     wire.Slot
	base    vault.Object
	catalog vault.Catalog
}

// listIfDue never lists beside a pruning, which could make that see a gap.
func (k *Keeper) listIfDue(ctx context.Context) {
	s := k.shift
	s.untilListing--
	if s.untilListing > 0 || s.listing.isRunning() || s.pruning.isRunning() {
		return
	}
	l, timeline := &listing{end: s.end, base: s.base}, s.timeline
	s.listed = l
	s.untilListing = listRounds // in case it fails
	s.listing.start(ctx, func(ctx context.Context) (err error) {
		l.catalog, err = k.vault.Catalog(ctx, timeline)
		return err
	})
}

// review acts on a listing that ended before the shift's last tip was taken.
func (k *Keeper) review(ctx context.Context, l *listing) error {
	s, c := k.shift, l.catalog
	objects := c.Objects()
	s.untilListing = listRounds + len(objects)/objectsPerPage
	for _, o := range objects {
		if o.Last <= s.through && !o.Contradicts(s.history) {
			continue
		}
		s.untilListing = 0
		k.warn(vault.Flaw{Fault: vault.Stray, Name: o.Name()}.String(), flawMemory)
		if err := k.vault.Condemn(ctx, o, vault.Stray); err != nil {
			return err
		}
	}
	if s.untilListing == 0 {
		return nil // The next will show what is left.
	}
	isListed := slices.ContainsFunc(c.Fulls, func(o vault.Object) bool { return o.Name() == l.base.Name() })
	if s.base == l.base && (!isListed || c.End(l.base).Last < l.end) {
		s.base = vault.Object{}
	}
	// Later segments may have been missed, since they were written during the listing.
	c.Segments = append(slices.Clip(c.Segments), vault.Object{After: l.end, Last: s.through})
	k.noticeFlaws(c)
	k.scrubIfIdle(ctx, l.catalog)
	return nil
}

// noticeFlaws warns of all that cannot be restored although it should have been kept, and notes the gaps to fill.
func (k *Keeper) noticeFlaws(c vault.Catalog) {
	from, hasBegun := c.KeptFrom(k.retention())
	if !hasBegun {
		return
	}
	gaps := c.Gaps(from)
	k.shift.gaps = gapsToFill(c, from)
	k.shift.lacked = 0
	for _, f := range slices.Backward(c.Flaws) {
		isInGap := slices.ContainsFunc(gaps, func(g vault.Gap) bool { return g.After < f.Last && f.Last <= g.Last })
		if f.Fault != vault.Stray && f.Last >= from && (f.IsFull || isInGap) {
			k.warn(f.String(), flawMemory)
			return
		}
	}
	if len(gaps) > 0 {
		k.warn("the kept log has a gap", flawMemory)
	}
}

// gapsToFill counts a segment with no receipt as missing, unless it is from before all receipts.
func gapsToFill(c vault.Catalog, from wire.Slot) []vault.Gap {
	first := slices.IndexFunc(c.Segments, vault.Object.HasReceipt)
	if first >= 0 {
		last := c.Segments[len(c.Segments)-1]
		c.Segments = slices.Concat(c.Segments[:first], c.WithReceipts().Segments, []vault.Object{last})
	}
	return c.Gaps(from)
}

// noticeLoss compares the first listing of a shift with the heartbeats that this node has seen.
func (k *Keeper) noticeLoss(latest vault.Catalog) {
	claim := k.furthest
	k.furthest = vault.Heartbeat{}
	switch {
	case k.location.empty > 0 && k.location.hasBegun && latest.Reach() == 0:
		k.warn("their location was found empty, so they have begun again; if a volume is missing, mount it", max(k.schedule.Keep, flawMemory))
	case claim.Timeline.Number > latest.Timeline.Number, claim.Timeline == latest.Timeline && lastOfLog(latest).Last < claim.Slot:
		k.warn("their location lacks log that had been stored", flawMemory)
	}
}

// fillGap stores a segment of the newest gap, if this node still has that log.
func (k *Keeper) fillGap(ctx context.Context, t tip) error {
	s := k.shift
	for len(s.gaps) > 0 {
		gap := &s.gaps[len(s.gaps)-1]
		o, err := k.storeSegment(ctx, gap.After, gap.Last, t)
		if errors.Is(err, errTrimmed) {
			s.lacked = max(s.lacked, gap.After+1)
			s.gaps = s.gaps[:len(s.gaps)-1]
			continue
		}
		if err != nil {
			return fmt.Errorf("cannot fill a gap in the kept log: %w", err)
		}
		if o.Last < gap.Last {
			gap.After = o.Last
			return nil // The end of the log must not wait for more.
		}
		s.gaps = s.gaps[:len(s.gaps)-1]
	}
	return nil
}

// A flaw is as in vault.Heartbeat.
type flaw struct {
	text  string
	until time.Time
}

func (k *Keeper) warn(text string, length time.Duration) {
	if text != k.flaw.text {
		k.log.Error("the backups are incomplete", "reason", text)
	}
	k.flaw = flaw{text, k.now().Add(length)}
}
