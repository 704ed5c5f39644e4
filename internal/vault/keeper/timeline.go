package keeper

import (
	"context"
	"errors"
	"slices"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/vault"
)

// beginShift lists the vault first, and asks the cluster second. So an object
// beyond the tip cannot be news to this node. It is of a log that was lost.
func (k *Keeper) beginShift(ctx context.Context, role Role) error {
	catalogs, err := k.vault.Catalogs(ctx)
	if err != nil {
		return err
	}
	t, err := k.settle(ctx)
	if err != nil {
		return err
	}
	latest := vault.Catalog{Timeline: vault.Timeline{Cluster: role.Cluster, Number: 1}}
	for _, c := range catalogs {
		if c.Timeline.Cluster == role.Cluster {
			latest = c
		}
	}
	history, continues, err := k.compare(ctx, t, latest)
	if err != nil {
		return err
	}
	s := &shift{timeline: latest.Timeline, history: history, through: t.slot}
	if k.beat.Failure != "" {
		s.full.end(errors.New(k.beat.Failure))
		s.full.resting -= min(k.yielding, s.full.resting) // The pause began when its predecessor failed.
	}
	k.shift = s
	k.noticeLoss(latest)
	switch {
	case !continues:
		k.log.Warn("the log is not known to continue the one in the backups, as after a forced recovery: beginning a new timeline", "old", latest.Timeline.String())
		s.timeline.Number++
		s.skipTo(t.slot, t)
	case latest.Head().Last == 0:
		s.skipTo(t.slot, t)
		k.noticeFlaws(latest)
	default:
		s.resume(latest)
		s.isUnsigned = k.beat.IsUnsigned || k.isUnsigned(ctx, s.base, lastOfLog(latest))
		s.isBaseUnchecked = s.isBaseUnchecked || s.isUnsigned
		k.noticeFlaws(latest)
	}
	return nil
}

// isUnsigned reports whether a restore that checks signatures would refuse a full backup, or the end of the log after it.
func (k *Keeper) isUnsigned(ctx context.Context, base, end vault.Object) bool {
	return base.IsFull && (k.vault.LacksSignature(ctx, base) || end.Last > base.Last && k.vault.LacksSignature(ctx, end))
}

// compare reports whether a timeline is a prefix of the cluster's log. It also returns that log's lineage, if it can from where the timeline ends.
func (k *Keeper) compare(ctx context.Context, t tip, c vault.Catalog) (_ lineage.Lineage, continues bool, _ error) {
	head := c.Head()
	if c.Reach() > t.slot || head.Last == 0 {
		return t.lineage, c.Reach() <= t.slot, nil
	}
	history, err := k.traceBack(ctx, t.lineage, lastOfLog(c))
	switch {
	case errors.Is(err, errParted):
		return t.lineage, false, nil
	case err != nil && !errors.Is(err, errTrimmed):
		return nil, false, err
	case slices.ContainsFunc(c.Objects(), func(o vault.Object) bool { return o.Contradicts(history) }):
		return t.lineage, false, nil
	case head.Digest != 0 && history.Digest(head.Last) != 0:
		return history, true, nil
	}
	// The two cannot be compared. But only a forced recovery takes slots out of a log, and that begins an era.
	return history, t.era() == 0 || k.beat.Timeline == c.Timeline && k.beat.Era == t.era(), nil
}

// lastOfLog returns the object to go on from. That is the last segment, even if a full backup is ahead of it.
func lastOfLog(c vault.Catalog) vault.Object {
	if len(c.Segments) == 0 {
		return c.Head()
	}
	return c.Segments[len(c.Segments)-1]
}

var errParted = errors.New("the log does not follow from that object")

// traceBack lengthens a lineage that has dropped the run in which an object ends, by reading the log between the two.
// If it fails, it returns the lineage as it was.
func (k *Keeper) traceBack(ctx context.Context, known lineage.Lineage, from vault.Object) (lineage.Lineage, error) {
	if !known.HasDropped(from.Last) || from.Digest == 0 {
		return known, nil
	}
	var starts []wire.Run
	for next := from.Last + 1; next <= known[0].First; {
		entries, err := k.readLog(ctx, next-1, known[0].First)
		if err != nil {
			return known, err
		}
		for i := range entries {
			if len(starts) == 0 || starts[len(starts)-1].Author != entries[i].Author {
				starts = append(starts, wire.Run{First: next, Author: entries[i].Author})
			}
			next++
		}
	}
	traced, ok := known.TraceBack(from.Digest, starts)
	if !ok {
		return known, errParted
	}
	return traced, nil
}

// follow takes a new tip, and reports whether that is proven to be of the log which the shift
// has kept so far. A forced recovery can replace that log. If it cannot tell, the next shift does.
func (s *shift) follow(t tip) bool {
	if t.slot < s.through || t.lineage.HasDropped(s.through) || t.lineage.Differs(s.history, s.through) {
		return false
	}
	s.history = s.history.Join(t.lineage)
	s.through = t.slot
	return true
}

func (s *shift) resume(c vault.Catalog) {
	s.end = lastOfLog(c).Last
	if dated := c.LastDated(s.end); dated.HasReceipt() {
		s.endTime = dated.Time
	}
	if len(c.Fulls) == 0 {
		return
	}
	if full := c.Fulls[len(c.Fulls)-1]; c.End(full).Last >= s.end {
		s.base = full
		s.isBaseUnchecked = !full.HasReceipt()
	}
}
