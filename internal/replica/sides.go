package replica

import (
	"slices"

	"github.com/perchdb/perch/internal/data/migrate"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Side says whose log a node holds, for the tools that make a backup from what is left of a
// cluster. An old disk may have forked that log, alone or in a forced recovery: see packages fork and recovery.
type Side struct {
	Ballot  wire.Ballot     // only its Era and Kept count
	Stopped bool            // the node has found that its log went on from an old disk (R21)
	Version uint64          // of the membership
	Chosen  wire.Slot       // the last slot that the node knows to be chosen
	Lineage lineage.Lineage // through Chosen, or nil if it is not known
}

// sideOf returns what a disk is sure of, or what it cannot rule out if an earlier release wrote it.
func sideOf(b machine.Boot) Side {
	s := Side{Ballot: b.Checkpoint.Ballot, Version: b.Checkpoint.Version}
	s.Stopped = b.Findings.Stop != nil && b.Findings.Stop.Undecided == nil
	if b.Vote.Promised.Compare(s.Ballot) > 0 {
		s.Ballot = b.Vote.Promised
	}
	s.Chosen, s.Lineage = migrate.KnownChosen(b)
	if len(s.Lineage) == 0 {
		s.Chosen = max(s.Chosen, migrate.MayHaveChosen(b, s.Ballot))
	}
	return s
}

// writer returns the era that wrote the last chosen slot. The node may have gone on to one that has chosen nothing.
func (s Side) writer() wire.Tag {
	if migrate.IsEarlier(s.Ballot.Era) {
		return migrate.Source(s.Ballot, s.Chosen)
	}
	return s.Lineage.Author(s.Chosen).Era()
}

// Agrees reports whether one side's chosen log is proven to be a prefix of the other's.
func (s Side) Agrees(o Side) bool {
	through := min(s.Chosen, o.Chosen)
	own := s.Lineage.Digest(through)
	other := o.Lineage.Digest(through)
	if own != 0 && other != 0 {
		return own == other
	}
	if through == 0 {
		return true
	}
	if s.Lineage.HasDropped(through) || o.Lineage.HasDropped(through) {
		return false // An old disk that has gone on alone is of the same era, and each of its restarts drops a run.
	}
	if s.Ballot.Era == o.Ballot.Era || s.writer() == o.writer() {
		return true
	}
	return migrate.KeptAlike(s.Ballot, o.Ballot, through)
}

// Replaces reports whether a forced recovery went on from the other side's era, and
// has chosen slots that this side holds. A recovery that chose nothing replaces nothing, however
// high its ballot is. Nor does one above which the other era has risen: that era may have overruled it.
// Nor does one that has missed changes of members: the other side may have had its own majority all along.
func (s Side) Replaces(o Side) bool {
	own := s.writer()
	other := o.writer()
	switch {
	case s.Stopped:
		return false
	case o.Stopped:
		return true
	case own == other, own == 0, s.Version < o.Version:
		return false
	case other == o.Ballot.Era.Tag() && o.Ballot.Era > s.Ballot.Era:
		return false
	case other == 0, other == migrate.Parent(s.Ballot.Era):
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
	return "the folders' logs differ or cannot be compared, as after a forced recovery, or if one folder is much older"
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
