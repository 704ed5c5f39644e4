package lineage

import (
	"cmp"
	"slices"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Milestones tell two logs apart however often their leaders have changed. A node in a crash loop fills a Lineage
// within a minute. If it has gone on alone from an old disk, its peers would then take it for one that is merely ahead.
//
// But such a disk has always missed a change of members. So a log also lists its latest changes, each with a digest
// of the log through that slot. Earlier releases kept none, so the list begins at the first Join of this one.
//
// It is never changed in place, so checkpoints may share it.
type Milestones []wire.Run

// After returns the milestones after a write that has changed the view, given the lineage through its slot.
func (m Milestones) After(slot wire.Slot, w *wire.Write, log Lineage) Milestones {
	isFirst := len(m) == 0 && w.Join != nil && w.Join.RetiresNames
	isChange := len(m) > 0 && w.Members != nil
	if !isFirst && !isChange {
		return m
	}
	next := wire.Run{First: slot, Author: log.Author(slot), Digest: hash(log.Digest(slot), uint64(slot))}
	kept := m[max(0, len(m)+1-maxRuns):]
	return append(slices.Clip(kept), next)
}

// Digest names the last milestone at or before a slot. It returns zero if there is none, or that has been dropped.
func (m Milestones) Digest(through wire.Slot) uint64 { return Lineage(m).Digest(through) }

// Archive returns an archive with the milestone that a later list has dropped, if there is one.
func (m Milestones) Archive(a wire.Archive, later Milestones) wire.Archive {
	if len(m) == 0 || m[0] == later[0] {
		return a
	}
	return wire.Archive{Since: cmp.Or(a.Since, m[0].First), Digests: append(slices.Clip(a.Digests), m[0].Digest)}
}

// Lack reports whether a log that has gone past a slot is proven not to have a milestone there.
func (m Milestones) Lack(slot wire.Slot, digest uint64, earlier wire.Archive) bool {
	if !Lineage(m).HasDropped(slot) {
		return m.Digest(slot) != digest
	}
	isArchived := earlier.Since != 0 && earlier.Since <= slot
	return isArchived && !slices.Contains(earlier.Digests, digest)
}

// Differ reports whether two chosen logs are proven to differ at or before a slot that both have.
func Differ(a, b wire.ChosenLog, through wire.Slot) bool {
	return Lineage(a.Lineage).Differs(b.Lineage, through) || Lineage(a.Milestones).Differs(b.Milestones, through)
}

// IsBeyondComparison reports whether two chosen logs have drifted so far apart that neither list reaches a slot.
func IsBeyondComparison(a, b wire.ChosenLog, through wire.Slot) bool {
	lostRun := Lineage(a.Lineage).HasDropped(through) || Lineage(b.Lineage).HasDropped(through)
	lostMilestone := Lineage(a.Milestones).HasDropped(through) || Lineage(b.Milestones).HasDropped(through)
	return through > 0 && lostRun && lostMilestone
}
