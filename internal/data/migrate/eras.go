// Package migrate knows what earlier releases left on disk.
package migrate

import (
	"cmp"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Through disk format 5, a recovery began with a ballot of its own kind, and an era's number had three parts:
//
//	|  count: 16 bits  |  parent's tag: 24 bits  |  own random tag: 24 bits  |
//
// The tags said which log it was, and the count only ranked it. The era had its parent's log through its
// ballots' Kept. A running node now takes such a number like any other. Only a merge of folders looks inside.

const (
	forced = wire.Disks + 1 // the quorum of a recovery's ballot

	logBits = 2 * wire.TagBits
	logMask = 1<<logBits - 1
)

// IsEarlier reports whether an era is zero, or was begun by an earlier release.
func IsEarlier(e wire.Era) bool { return e < wire.FirstNumberedEra }

// Parent returns the tag of the era from which an earlier release's went on. It is zero for any other.
func Parent(e wire.Era) wire.Tag {
	if !IsEarlier(e) {
		return 0
	}
	return (e >> wire.TagBits).Tag()
}

// upgraded gives an era of the first release tags that name it alone.
//
// That release took the tag from the process that began the era, so two recoveries by one
// process have the same tag, and only their counts differ. Its tags are odd, and a parent's
// count is one less than its child's. So every node can work out the same even tags for them.
func upgraded(e wire.Era) wire.Era {
	if !IsEarlier(e) || e.Tag()%2 == 0 {
		return e
	}
	retag := func(tag wire.Tag, count wire.Era) wire.Era {
		even := ((wire.Era(tag) + 2*count) | 1) + 1
		return cmp.Or(wire.Era(even.Tag()), 2)
	}
	count := e >> logBits
	var parent wire.Era
	if Parent(e) != 0 {
		parent = retag(Parent(e), count-1)
	}
	return count<<logBits | parent<<wire.TagBits | retag(e.Tag(), count)
}

// Boot returns what is on a disk as this release would have written it.
//
// A recovery that had not finished may have left proposals on some disks and not on others. Such a disk
// opens sealed, like one of today's, so it is taken into no restart and `perch recover` must be run again.
func Boot(b machine.Boot) machine.Boot {
	b.Vote.Promised.Era = upgraded(b.Vote.Promised.Era)
	for i := range b.Entries {
		ballot := &b.Entries[i].Ballot
		ballot.Era = upgraded(ballot.Era)
	}
	if b.Checkpoint == nil {
		return b
	}
	b.Checkpoint = Checkpoint(b.Checkpoint)
	if promised := b.Vote.Promised; promised.Quorum == forced && b.Vote.Attempt == 0 && !hasWritten(b, promised.Era) {
		b.Vote.Attempt = promised.Era
		b.Vote.Sealed = true
	}
	return b
}

// Checkpoint is Boot for the checkpoint of a snapshot.
func Checkpoint(c *wire.Checkpoint) *wire.Checkpoint {
	changed := *c
	changed.Ballot.Era = upgraded(c.Ballot.Era)
	return &changed
}

// hasWritten reports whether a disk knows of a chosen slot that an era was the first to propose.
func hasWritten(b machine.Boot, era wire.Era) bool {
	through, log := KnownChosen(b)
	return log.LastRunOf(era.Tag(), through) != 0
}

// KnownChosen returns the last slot that a disk records as chosen, and the lineage through it.
func KnownChosen(b machine.Boot) (wire.Slot, lineage.Lineage) {
	through := b.Checkpoint.Slot
	log := lineage.Lineage(b.Checkpoint.Lineage)
	for _, e := range b.Entries {
		if e.Slot > max(b.Vote.Released, b.Vote.Chosen) {
			break
		}
		through = e.Slot
		log = log.Extend(e.Slot, e.Author)
	}
	return through, log
}

// MayHaveChosen returns the last slot that a disk without a lineage may have seen chosen in a ballot's era.
//
// A release that kept no authors did not record what was chosen either, and nothing shows where
// its log parts from another. So all that the disk took in its era may have been acknowledged.
func MayHaveChosen(b machine.Boot, ballot wire.Ballot) (through wire.Slot) {
	if !IsEarlier(ballot.Era) || (ballot.Quorum == forced && !hasServed(b, ballot)) {
		return 0
	}
	for _, e := range b.Entries {
		if e.Author == 0 && sameLog(e.Ballot.Era, ballot.Era) && !paxos.IsVoid(&e) {
			through = e.Slot
		}
	}
	return through
}

// hasServed reports whether a disk shows that a recovery's own ballot was more than an attempt. It does if the
// checkpoint is beyond what was kept, or a node has written after its join, which it does only once that is chosen.
func hasServed(b machine.Boot, ballot wire.Ballot) bool {
	joined := map[wire.Incarnation]bool{}
	for _, e := range b.Entries {
		if e.Ballot != ballot {
			continue
		}
		if e.Join != nil {
			joined[e.Join.Peer.Incarnation] = true
		} else if joined[e.Origin] {
			return true
		}
	}
	return b.Checkpoint.Slot > ballot.Kept
}

func sameLog(a, b wire.Era) bool { return a&logMask == b&logMask }

// Source returns the era from which an earlier release's ballot has its log through a slot: the parent
// if it kept that much, and otherwise its own.
func Source(b wire.Ballot, through wire.Slot) wire.Tag {
	if through <= b.Kept {
		return Parent(b.Era)
	}
	return b.Era.Tag()
}

// KeptAlike reports whether two ballots of earlier releases show by themselves that their logs are equal
// through a slot. They can within an era, for a parent and its child, and for siblings.
func KeptAlike(a, b wire.Ballot, through wire.Slot) bool {
	if !IsEarlier(a.Era) || !IsEarlier(b.Era) {
		return false
	}
	ofA, ofB := Source(a, through), Source(b, through)
	return sameLog(a.Era, b.Era) || ofA == ofB || ofA == b.Era.Tag() || ofB == a.Era.Tag()
}
