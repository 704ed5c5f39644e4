package fork

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// This file has the rule for two sides that can each go on without the other.
//
// Old disks split off only because they have missed a change of members, and they are a minority of the true side's
// voters. So the true side has changed its members since the logs parted, and has a majority of voters that the other
// side lacks. A side that comes less close to that than the other stops for good.
//
// If both come as close, the history in which they have swapped roles leaves the same disks. Then both stop, and an
// operator chooses. Only a process that has seen the order of events can do better: see package signature.

// A claim says how close a side comes to what the true one must be.
type claim int

const (
	unchanged claim = iota // since the logs parted
	changed
	outgrown // it has also a majority without the other side's voters
)

// A Side is one of two logs that have parted, with its voters.
type Side struct {
	Log    wire.ChosenLog
	Voters []wire.NodeID
}

func (l Log) side() Side { return Side{l.ChosenLog, roster.VotersOf(l.View.Members)} }

// departure returns the side's first milestone that the other lacks, or zero. If the other has dropped all
// that could be compared, it returns the last.
func (s Side) departure(from Side) wire.Run {
	others := lineage.Lineage(from.Log.Milestones)
	for i, m := range s.Log.Milestones {
		if others.HasDropped(m.First) && i < len(s.Log.Milestones)-1 {
			continue
		}
		if !slices.Contains(others, m) {
			return m
		}
	}
	return wire.Run{}
}

// MissesChangeOf reports whether another log has a change of members that this one lacks.
func (l Log) MissesChangeOf(other wire.ChosenLog) bool {
	return Side{Log: other}.departure(Side{Log: l.ChosenLog}).First != 0
}

func (s Side) claim(against Side) claim {
	if s.departure(against).First == 0 {
		return unchanged
	}
	isShared := func(voter wire.NodeID) bool { return slices.Contains(against.Voters, voter) }
	if own := slices.DeleteFunc(slices.Clone(s.Voters), isShared); len(own) > len(s.Voters)/2 {
		return outgrown
	}
	return changed
}

// Against returns why this log must stop, if so, given that both it and another side serve.
func (l Log) Against(other Side) *wire.Stop {
	own, theirs := l.side().claim(other), other.claim(l.side())
	switch {
	case own < theirs:
		return l.stopBeside(other.Log)
	case own == theirs && own != unchanged:
		return l.undecided(other)
	}
	return nil
}

// MayBeTrue returns an undecided Stop if this log may be the true one, although the folder of one of its nodes has signed
// a change on the other side. That node's process has been on this side since a slot.
func (l Log) MayBeTrue(other Side, node wire.NodeID, since wire.Slot) *wire.Stop {
	// The process has seen this side's first change, so the other side's came before.
	if l.side().departure(other).First >= since {
		return nil
	}
	other.Voters = append(slices.Clip(other.Voters), node)
	if l.side().claim(other) != outgrown {
		return nil
	}
	return l.undecided(other)
}

func (l Log) undecided(other Side) *wire.Stop {
	own, theirs := l.side().departure(other).Digest, other.departure(l.side()).Digest
	return &wire.Stop{Undecided: &wire.Fork{Sides: [2]uint64{min(own, theirs), max(own, theirs)}}}
}

// stopBeside names this log by the earliest slot that peers are sure to remember, and that the other log lacks.
func (l Log) stopBeside(other wire.ChosenLog) *wire.Stop {
	slot := min(l.Through, other.Through)
	if n := len(l.Lineage); n > 0 && !l.Shares(other, l.Lineage[n-1].First) {
		slot = l.Lineage[n-1].First
	}
	return &wire.Stop{Slot: slot, Digest: l.Digest(slot)}
}

// SideOf names the side of a fork that this log is on. It returns zero if there is no fork, or the log is on neither.
func (l Log) SideOf(f *wire.Fork) uint64 {
	has := func(digest uint64) bool {
		isListed := slices.ContainsFunc(l.Milestones, func(m wire.Run) bool { return m.Digest == digest })
		return isListed || slices.Contains(l.Archive.Digests, digest)
	}
	switch {
	case isLossAtRestart(f):
		if !slices.ContainsFunc(l.Lineage, func(run wire.Run) bool { return run.Digest == f.Sides[1] }) {
			return 0
		}
	case f == nil || has(f.Sides[0]) == has(f.Sides[1]):
		return 0
	case has(f.Sides[0]):
		return f.Sides[0]
	}
	return f.Sides[1]
}

// Two sides serve in view of each other for this long before Against applies. That outlasts any lease which was merely
// left over, and gives an old disk the time to stop on its own signature.
const contestGrace = 2 * lease.Longest

// A Contest is a time in which both this node and a peer of another log have held leases.
type Contest struct{ since, last awake.Time }

// Note takes an instant at which both do, and reports whether that has gone on for too long.
func (c *Contest) Note(now awake.Time) bool {
	if now > c.last.Add(lease.Longest) {
		c.since = now
	}
	c.last = now
	return now > c.since.Add(contestGrace)
}
