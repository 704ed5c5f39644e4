package replica

import (
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Side says whose log a node holds, for the tools that make a backup from what is left of a
// cluster. A forced recovery on an old disk may have forked that log: see era.go.
type Side struct {
	Ballot  wire.Ballot     // only its Era and Kept count
	Chosen  wire.Slot       // the last slot that the node knows to be chosen
	Lineage lineage.Lineage // through Chosen, or nil if it is not known
}

// side returns what a disk is sure of, or what it cannot rule out if an earlier release wrote it.
func sideOf(b machine.Boot) Side {
	s := Side{Ballot: b.Checkpoint.Ballot, Chosen: b.Checkpoint.Slot, Lineage: b.Checkpoint.Lineage}
	if b.Vote.Promised.Compare(s.Ballot) > 0 {
		s.Ballot = b.Vote.Promised
	}
	for _, e := range b.Entries {
		if e.Slot > max(b.Vote.Released, b.Vote.Chosen) {
			break
		}
		s.Chosen = e.Slot
		s.Lineage = s.Lineage.Extend(e.Slot, e.Author)
	}
	if len(s.Lineage) > 0 || (s.Ballot.Quorum == wire.Forced && !hasServed(b, s.Ballot)) {
		return s
	}
	// A release that kept no authors did not record what was chosen either, and nothing shows where
	// its log parts from another. So all that the disk took in its era may have been acknowledged.
	for _, e := range b.Entries {
		if e.Author == 0 && e.Ballot.Era.SameLog(s.Ballot.Era) && !paxos.IsVoid(&e) {
			s.Chosen = max(s.Chosen, e.Slot)
		}
	}
	return s
}

// hasServed reports whether a disk shows that a recovery's own ballot was more than an attempt. It does if the
// checkpoint is beyond what was kept, or a node has written after its join, which it does only once that is chosen.
func hasServed(b machine.Boot, forced wire.Ballot) bool {
	joined := map[wire.Incarnation]bool{}
	for _, e := range b.Entries {
		if e.Ballot != forced {
			continue
		}
		if e.Join != nil {
			joined[e.Join.Peer.Incarnation] = true
		} else if joined[e.Origin] {
			return true
		}
	}
	return b.Checkpoint.Slot > forced.Kept
}

// Agrees reports whether one side's chosen log is proven to be a prefix of the other's.
func (s Side) Agrees(o Side) bool {
	through := min(s.Chosen, o.Chosen)
	own := s.Lineage.Digest(through)
	other := o.Lineage.Digest(through)
	if own != 0 && other != 0 {
		return own == other
	}
	return through == 0 || s.Ballot.Era.SameLog(o.Ballot.Era) || keptAlike(s.Ballot, o.Ballot, through)
}

// Replaces reports whether a forced recovery went on from the other side's era, and
// has chosen slots that this side holds. A recovery that chose nothing replaces nothing, however
// high its ballot is. Nor does one above which the other era has risen: that era may have overruled it.
func (s Side) Replaces(o Side) bool {
	own := source(s.Ballot, s.Chosen)
	other := source(o.Ballot, o.Chosen)
	switch {
	case own == other, own == 0:
		return false
	case other == o.Ballot.Era.Tag() && o.Ballot.Era > s.Ballot.Era:
		return false
	case other == 0, other == s.Ballot.Era.Parent():
		return true
	}
	// Ranks say nothing here, since an old disk forgets them.
	return s.Lineage.LastRunOf(other, s.Chosen) != 0
}

// SidesError says that Merge was given disks whose logs differ, or cannot be compared.
type SidesError struct {
	// Latest lists the disks with the log that the cluster went on with. It is empty if they do
	// not show which that is.
	Latest []int
}

func (*SidesError) Error() string {
	return "a forced recovery has separated the folders, and their logs differ or cannot be compared"
}

// checkSides returns a SidesError unless all the chosen logs are prefixes of one.
func checkSides(sides []Side) error {
	var err *SidesError
	for _, s := range sides {
		rivals := slices.DeleteFunc(slices.Clone(sides), s.Agrees)
		if len(rivals) == 0 {
			continue
		}
		err = &SidesError{}
		if len(slices.DeleteFunc(rivals, s.Replaces)) > 0 {
			continue
		}
		for i, o := range sides {
			if s.Agrees(o) {
				err.Latest = append(err.Latest, i)
			}
		}
		break
	}
	if err == nil {
		return nil
	}
	return err
}
