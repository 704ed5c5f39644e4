package keeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/vault"
)

const segmentBytes = 8 << 20

var errTrimmed = errors.New("this node lacks the log that follows the backups; unless another has it, there will be a gap")

// A shift is the state of the node on duty.
type shift struct {
	timeline vault.Timeline
	history  lineage.Lineage // of the cluster's log; it drops no run
	through  wire.Slot       // the last tip

	end     wire.Slot // of the kept log
	endTime time.Time // as a segment's Time, or zero
	gapEnd  wire.Slot // the log is kept only after this slot, if this shift has had to skip some

	base            vault.Object // the last full backup that the kept log follows, or the zero Object
	isBaseUnchecked bool         // It has no receipt, so damage would not show; or it or its log is not signed.
	lacked          wire.Slot    // as in vault.Heartbeat
	isUnsigned      bool         // likewise
	gaps            []vault.Gap  // that may yet be filled

	// Each chore owns the field below it while it runs.

	full         chore
	stored       vault.Object
	hasTriedFull bool // If not, an error in full is that of an earlier shift.

	listing      chore
	listed       *listing
	untilListing int // in rounds

	scrubbing chore
	scrub     *scrub

	pruning   chore
	prunedAt  time.Time // zero if one is wanted
	hasSpared bool      // the last one left more than it had to
}

// A tip is the end of the cluster's log at some time.
type tip struct {
	slot    wire.Slot
	lineage lineage.Lineage

	// The log has every write that was acknowledged before the one time, and none that was sent after the other.
	// Each is zero if the clocks were in doubt.
	acknowledged, sent time.Time
}

func (t tip) era() wire.Tag { return t.lineage.Author(t.slot).Era() }

func (k *Keeper) settle(ctx context.Context) (t tip, err error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	t.acknowledged = k.node.Clock().Earliest.Truncate(time.Millisecond)
	if t.slot, t.lineage, err = k.node.Settle(ctx); err != nil {
		return t, fmt.Errorf("cannot learn where the log ends: %w", err)
	}
	t.sent = k.node.Clock().Latest
	return t, nil
}

// work is one round on duty.
func (k *Keeper) work(ctx context.Context, role Role) error {
	if k.shift == nil {
		if err := k.beginShift(ctx, role); err != nil {
			return err
		}
	}
	s := k.shift
	k.collect()
	isListed := s.listing.collect()
	t, err := k.settle(ctx)
	if err != nil {
		return err
	}
	if !s.follow(t) {
		k.endShift()
		return nil
	}
	if isListed {
		if err := k.review(ctx, s.listed); err != nil {
			return err
		}
	}
	k.pruneIfDue(ctx)
	if err := k.keepLog(ctx, role, t); err != nil || k.shift == nil {
		return err
	}
	k.startFullIfDue(ctx)
	err = k.fillGap(ctx, t)
	k.listIfDue(ctx)
	return cmp.Or(err, s.full.err, s.listing.err, s.scrubbing.err, s.pruning.err)
}

// collect takes the outcomes of the chores that have ended, but for the listing.
func (k *Keeper) collect() {
	s := k.shift
	s.pruning.collect()
	if s.scrubbing.collect() {
		k.lastScrub = *s.scrub
		s.scrubbing.err = s.scrub.err
		if s.scrub.hasFound {
			s.untilListing = 0
		}
	}
	if s.full.collect() {
		s.prunedAt = time.Time{}
		s.isUnsigned = false
		if s.stored.Last >= s.gapEnd {
			s.base = s.stored
		}
	}
}

// keepLog stores the log through a tip, unless the shift ends.
func (k *Keeper) keepLog(ctx context.Context, role Role, t tip) error {
	for s := k.shift; k.shift != nil && s.end < t.slot; {
		o, err := k.storeSegment(ctx, s.end, t.slot, t)
		if err == nil {
			s.advance(o.Last, t)
		} else if errors.Is(err, errTrimmed) {
			err = k.skipIfAllLack(ctx, role, t)
		}
		if err != nil {
			return fmt.Errorf("cannot keep the log: %w", err)
		}
		if err := k.writeHeartbeat(ctx, role); err != nil {
			return fmt.Errorf("cannot write the heartbeat: %w", err)
		}
	}
	return nil
}

func (s *shift) advance(end wire.Slot, t tip) {
	s.end = end
	if end == t.slot && !t.acknowledged.IsZero() {
		s.endTime = t.acknowledged
	}
}

func (s *shift) skipTo(end wire.Slot, t tip) {
	s.advance(end, t)
	s.gapEnd = end
	s.base = vault.Object{}
}

// skipIfAllLack leaves a gap once every voter has had its turn. A turn counts only if the vault took writes.
// The kept log goes on with the first entry that this node has.
func (k *Keeper) skipIfAllLack(ctx context.Context, role Role, t tip) error {
	if err := k.vault.Probe(ctx); err != nil {
		k.lacking = 0
		return err
	}
	k.lacking++
	if k.lacking < 2*missedBeats+len(role.Voters)*roundsPerRank {
		return errTrimmed
	}
	s := k.shift
	trimmed := sort.Search(int(t.slot-s.end), func(i int) bool {
		entries, _ := k.node.ReadLog(ctx, s.end+1+wire.Slot(i), 1) // It fails only if the node is stopping.
		return len(entries) > 0
	})
	k.log.Error("the kept log has a gap, so a full backup follows", "after_slot", s.end, "slots", trimmed)
	k.warn("the kept log has a gap", flawMemory)
	s.lacked = s.end + 1
	s.skipTo(s.end+wire.Slot(trimmed), t)
	k.startFullIfDue(ctx) // Nothing that follows can be restored without it.
	return nil
}

// readLog returns the first of the entries in (after, last]. Later ones may yet be overwritten.
func (k *Keeper) readLog(ctx context.Context, after, last wire.Slot) ([]wire.Entry, error) {
	entries, err := k.node.ReadLog(ctx, after+1, segmentBytes)
	if err == nil && len(entries) == 0 {
		return nil, errTrimmed
	}
	return entries[:min(wire.Slot(len(entries)), last-after)], err
}

// storeSegment stores the first of the entries in (after, last].
func (k *Keeper) storeSegment(ctx context.Context, after, last wire.Slot, t tip) (vault.Object, error) {
	entries, err := k.readLog(ctx, after, last)
	if err != nil {
		return vault.Object{}, err
	}
	s := k.shift
	o := vault.Object{Timeline: s.timeline, After: after, Last: after + wire.Slot(len(entries)), Time: vault.NoTime()}
	o.Digest = s.history.Digest(o.Last)
	if o.Last == t.slot && !t.acknowledged.IsZero() {
		o.Time = t.acknowledged
	}
	o.Receipt.SentBy = t.sent
	o.Receipt.Skew, o.Receipt.IsSkewKnown = k.skews.after(s.endTime)
	if after != s.end || t.sent.IsZero() {
		o.Receipt.IsSkewKnown = false
	}
	return o, k.vault.WriteSegment(ctx, o, entries, k.keys)
}

// writeHeartbeat ends the shift instead if another node has taken over during this round. Otherwise slow
// rounds would pass the duty back and forth, and no full backup would ever end.
func (k *Keeper) writeHeartbeat(ctx context.Context, role Role) error {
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
	beat := vault.Heartbeat{
		Node: role.Self, Timeline: s.timeline, Slot: s.end, LogTime: s.endTime, FullTime: s.base.Time,
		Lacked: s.lacked, IsUnsigned: s.isUnsigned,
		Location: k.location.identity(), Era: s.history.Author(s.through).Era(), Flaw: k.flaw.text, FlawUntil: k.flaw.until,
	}
	hasFailed := s.full.err != nil && s.hasTriedFull
	if !s.full.isRunning() { // A successor would begin the upload again.
		beat.Yields = hasFailed || role.Self == role.Leader && s.full.err == nil
	}
	if s.full.err != nil {
		beat.Failure = fmt.Sprintf("%.500s", s.full.err)
		beat.FailedAt = slices.DeleteFunc(slices.Clone(last.FailedAt), func(n wire.NodeID) bool { return n == role.Self || !slices.Contains(role.Voters, n) })
	}
	if hasFailed {
		beat.FailedAt = append(beat.FailedAt, role.Self)
	}
	if err := k.vault.WriteHeartbeat(ctx, beat); err != nil {
		return err
	}
	k.note(beat, role)
	return nil
}
