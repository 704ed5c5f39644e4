package paxos

import (
	"math"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Roll lists the incarnations that count under one ballot that restarts a cluster from its
// disks (R14). Only the ballot's owner keeps one.
//
// At any one instant a minority of the voters may have old or empty disks. So a chosen slot,
// or a promise to a higher ballot, may be left on a single disk, and a restart must hear every
// voter. It must also hear them all at one instant. Otherwise each in turn could answer from a
// bad disk, or answer and then lose its disk, and be repaired before the next goes bad.
//
// So the owner enrols one incarnation of each voter, when that promises or says that it is
// empty. Each must then answer a request that was sent after the last of them was enrolled:
//
//	a   ---promise-----------------|---answer--->
//	b   --------------promise------|------answer--->
//	c   ----------------------empty|--empty--->
//	                               ^ all three were running, and none could vote for a lower ballot
//
// From then on those incarnations are the ballot's acceptors, and a slot needs all of them
// but the empty ones. Every majority of voters has one whose disk was good at that instant.
// Its promise tells what the majority chose before, and no later phase 1 can miss its vote.
type Roll struct {
	entries   map[wire.NodeID]rollEntry
	changedAt time.Duration // when an entry last changed, on the owner's monotonic clock
}

// Disk is what an incarnation brings to a restart. It only ever moves down this list.
type Disk uint8

const (
	// Empty is a node with no data. It can neither promise nor accept.
	Empty Disk = iota

	// Partial is a disk that began empty, and has not yet caught up past a Join.
	Partial

	// Whole is any other disk: see wire.Vote.Whole.
	Whole
)

type rollEntry struct {
	wire.Peer
	disk     Disk
	answered time.Duration // when the latest request that it answered was sent
}

// Enrol notes an incarnation that has promised, or has said that it is empty. A node's first
// incarnation keeps its place, since slots may have been proposed on the strength of it.
func (r *Roll) Enrol(from wire.Peer, disk Disk, now time.Duration) {
	if old, known := r.entries[from.Node]; known && (old.Peer != from || old.disk >= disk) {
		return
	}
	if r.entries == nil {
		r.entries = map[wire.NodeID]rollEntry{}
	}
	r.entries[from.Node] = rollEntry{Peer: from, disk: disk}
	r.changedAt = now
}

// Answered notes an answer to a request that the owner sent at the given time, and whether
// the node was empty when it answered.
func (r *Roll) Answered(from wire.Peer, empty bool, sent time.Duration) {
	entry := r.entries[from.Node]
	if entry.Peer != from {
		return
	}
	if entry.disk == Empty && !empty {
		return // It has promised nothing, and may have joined under another ballot since.
	}
	entry.answered = max(entry.answered, sent)
	r.entries[from.Node] = entry
}

// Excludes reports whether another incarnation of the node has its place.
func (r *Roll) Excludes(p wire.Peer) bool {
	entry, known := r.entries[p.Node]
	return known && entry.Peer != p
}

// Complete reports whether all of the view's voters were there at one instant, and enough of
// them had whole disks.
func (r *Roll) Complete(view *roster.View) bool {
	whole := 0
	for _, voter := range view.Voters {
		entry, known := r.entries[voter.Node]
		if !known || entry.answered <= r.changedAt {
			return false
		}
		if entry.disk == Whole {
			whole++
		}
	}
	return whole >= DisksNeeded(view)
}

// Decided is like the function Decided, for the incarnations on the roll.
func (r *Roll) Decided(view *roster.View, votes []Vote) wire.Slot {
	if !r.Complete(view) {
		return 0
	}
	decided := wire.Slot(math.MaxUint64)
	for _, voter := range view.Voters {
		if entry := r.entries[voter.Node]; entry.disk != Empty {
			decided = min(decided, voteOf(entry.Peer, votes))
		}
	}
	return decided
}

func voteOf(from wire.Peer, votes []Vote) wire.Slot {
	for _, v := range votes {
		if v.From == from {
			return v.Slot
		}
	}
	return 0
}
