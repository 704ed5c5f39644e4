package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/vault"
)

const (
	segmentBytes = 8 << 20

	// listEvery is how soon the node on duty notices that objects have been lost.
	listEvery = time.Hour
)

var errTrimmed = errors.New("this node lacks the log that follows the backups; unless another has it, there will be a gap")

// A shift is the state of the node on duty.
type shift struct {
	timeline vault.Timeline
	listed   time.Time
	tip      tip // of the last round

	end     wire.Slot // of the kept log
	endTime time.Time // as a segment's Time
	gapEnd  wire.Slot // the log is kept only after this slot, if this shift has had to skip some

	fullTime time.Time // as in vault.Heartbeat

	full         chore
	stored       vault.Object // by the last run of full, which owns this while it runs
	hasTriedFull bool         // If not, an error in full is that of an earlier shift.

	pruning  chore
	isPruned bool // A pruning has begun since the listing, and since the last full backup.
}

// A tip is the end of the cluster's log at some time.
type tip struct {
	slot    wire.Slot
	lineage lineage.Lineage
	time    time.Time
}

func (k *Keeper) settle(ctx context.Context) (t tip, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	t.time = k.now()
	if t.slot, t.lineage, err = k.node.Settle(ctx); err != nil {
		return t, fmt.Errorf("cannot learn where the log ends: %w", err)
	}
	return t, nil
}

// work is one round on duty.
func (k *Keeper) work(ctx context.Context, role Role) error {
	if k.shift != nil {
		k.shift.collect()
	}
	if k.shift == nil || k.shift.mustList(k.now()) {
		if err := k.beginShift(ctx, role); err != nil {
			return err
		}
	}
	t, err := k.settle(ctx)
	if err != nil {
		return err
	}
	s := k.shift
	if !s.leadsTo(t) {
		k.endShift()
		return nil
	}
	s.tip = t
	k.pruneIfDue(ctx)
	for s.end < t.slot {
		err := k.storeSegment(ctx, t)
		if errors.Is(err, errTrimmed) {
			err = k.skipIfAllLack(ctx, role, t)
		}
		if err != nil {
			return fmt.Errorf("cannot keep the log: %w", err)
		}
		if err := k.writeHeartbeat(ctx, role); err != nil {
			return fmt.Errorf("cannot write the heartbeat: %w", err)
		}
		if k.shift == nil {
			return nil
		}
	}
	k.startFullIfDue(ctx)
	return cmp.Or(s.full.err, s.pruning.err)
}

// leadsTo reports whether a tip is of the log that the shift has kept so far. A forced recovery can replace that.
func (s *shift) leadsTo(t tip) bool {
	return s.tip.slot <= t.slot && t.lineage.Digest(s.tip.slot) == s.tip.lineage.Digest(s.tip.slot)
}

// skipIfAllLack leaves a gap once every voter has had its turn. A turn counts only if the vault took writes.
func (k *Keeper) skipIfAllLack(ctx context.Context, role Role, t tip) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	if err := k.vault.Probe(ctx); err != nil {
		k.lacking = 0
		return err
	}
	k.lacking++
	if k.lacking < 2*missedBeats+len(role.Voters)*roundsPerRank {
		return errTrimmed
	}
	k.log.Error("the kept log has a gap, so a full backup follows", "after_slot", k.shift.end, "through_slot", t.slot)
	k.shift.skipTo(t)
	return nil
}

func (s *shift) mustList(now time.Time) bool {
	isBusy := s.full.isRunning() || s.pruning.isRunning()
	hasFailed := s.full.err != nil // A new shift would start the pause again.
	return !isBusy && !hasFailed && now.Sub(s.listed).Abs() >= listEvery
}

func (s *shift) skipTo(t tip) {
	s.end = t.slot
	s.endTime = t.time
	s.gapEnd = t.slot
	s.fullTime = time.Time{}
}

// beginShift lists the vault first, and asks the cluster second. So an object
// beyond the tip cannot be news to this node. It is of a log that was lost.
func (k *Keeper) beginShift(ctx context.Context, role Role) error {
	listing, cancel := context.WithTimeout(ctx, 5*requestTimeout)
	defer cancel()
	catalogs, err := k.vault.Catalogs(listing)
	if err != nil {
		return err
	}
	t, err := k.settle(ctx)
	if err != nil {
		return err
	}
	latest := vault.Catalog{Timeline: vault.Timeline{Cluster: role.Cluster}}
	for _, c := range catalogs {
		if c.Timeline.Cluster == role.Cluster && c.Timeline.Number > latest.Timeline.Number {
			latest = c
		}
	}
	s := &shift{timeline: latest.Timeline, listed: t.time, tip: t}
	if k.beat.Failure != "" {
		s.full.end(errors.New(k.beat.Failure))
	}
	k.shift = s
	if latest.Timeline.Number > 0 {
		if t.continues(latest) {
			s.resume(latest)
			return nil
		}
		k.log.Warn("the log does not continue the one in the backups, as after a forced recovery: beginning a new timeline", "old", latest.Timeline.String())
	}
	s.timeline.Number++
	s.skipTo(t)
	return nil
}

// continues reports whether a timeline is proven to be a prefix of the cluster's log.
func (t tip) continues(c vault.Catalog) bool {
	head := c.Head()
	if head.Last > t.slot || head.Digest == 0 || t.lineage.Digest(head.Last) == 0 {
		return false
	}
	return !slices.ContainsFunc(c.Objects(), func(o vault.Object) bool { return o.Contradicts(t.lineage) })
}

// resume goes on from the last segment, even if a full backup is ahead of that.
func (s *shift) resume(c vault.Catalog) {
	last := c.Head()
	s.endTime = time.UnixMilli(0)
	if len(c.Segments) > 0 {
		last = c.Segments[len(c.Segments)-1]
		s.endTime = last.Time
	}
	s.end = last.Last
	if len(c.Fulls) == 0 {
		return
	}
	if full := c.Fulls[len(c.Fulls)-1]; c.End(full).Last >= s.end {
		s.fullTime = full.Time
	}
}

func (k *Keeper) storeSegment(ctx context.Context, t tip) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	s := k.shift
	entries, err := k.node.ReadLog(ctx, s.end+1, segmentBytes)
	if err != nil {
		return err
	}
	if len(entries) == 0 {
		return errTrimmed
	}
	last := min(s.end+wire.Slot(len(entries)), t.slot) // Later entries may yet be overwritten.
	o := vault.Object{Timeline: s.timeline, After: s.end, Last: last, Digest: t.lineage.Digest(last), Time: s.endTime}
	if last == t.slot {
		o.Time = t.time
	}
	if err := k.vault.WriteSegment(ctx, o, entries[:last-s.end], k.keys); err != nil {
		return err
	}
	s.end = o.Last
	s.endTime = o.Time
	return nil
}

// writeHeartbeat ends the shift instead if another node has taken over during this round. Otherwise slow
// rounds would pass the duty back and forth, and no full backup would ever end.
func (k *Keeper) writeHeartbeat(ctx context.Context, role Role) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	last, err := k.vault.ReadHeartbeat(ctx, role.Cluster)
	if err != nil {
		return err
	}
	if k.isReplacedBy(last, role) {
		k.endShift()
		k.note(last, role)
		return nil
	}
	s := k.shift
	beat := vault.Heartbeat{Node: role.Self, Timeline: s.timeline, Slot: s.end, LogTime: s.endTime, FullTime: s.fullTime}
	hasFailed := s.full.err != nil && s.hasTriedFull
	if !s.full.isRunning() { // A successor would begin the upload again.
		beat.Yields = hasFailed || role.Self == role.Leader
	}
	if s.full.err != nil {
		beat.Failure = fmt.Sprintf("%.500s", s.full.err)
	}
	if err := k.vault.WriteHeartbeat(ctx, beat); err != nil {
		return err
	}
	k.note(beat, role)
	return nil
}
