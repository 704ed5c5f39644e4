package lineage

import (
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

// Differ reports whether two chosen logs are proven to differ at or before a slot that both have.
func Differ(a, b wire.ChosenLog, through wire.Slot) bool {
	return Lineage(a.Lineage).Differs(b.Lineage, through) || Lineage(a.Milestones).Differs(b.Milestones, through)
}

// IsBeyondComparison reports whether two chosen logs have drifted so far apart that neither list reaches a slot.
func IsBeyondComparison(a, b wire.ChosenLog, through wire.Slot) bool {
	lostRun := Lineage(a.Lineage).hasDropped(through) || Lineage(b.Lineage).hasDropped(through)
	lostMilestone := Lineage(a.Milestones).hasDropped(through) || Lineage(b.Milestones).hasDropped(through)
	return through > 0 && lostRun && lostMilestone
}
