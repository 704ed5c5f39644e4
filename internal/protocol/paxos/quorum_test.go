package paxos

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// first returns the incarnation of a node that viewOf names, and reborn its next.
func first(n int) wire.Peer {
	return wire.Peer{Node: wire.NodeID(fmt.Sprint("n", n)), Incarnation: wire.Incarnation(n + 1)}
}

func reborn(n int) wire.Peer {
	return wire.Peer{Node: first(n).Node, Incarnation: first(n).Incarnation + 100}
}

// viewOf returns a view of that many voters, numbered from zero, and one reader.
func viewOf(voters int) *roster.View {
	var members []wire.Member
	for n := range voters + 1 {
		members = append(members, wire.Member{Node: first(n).Node, Incarnation: first(n).Incarnation, Voter: n < voters})
	}
	return roster.New(0, members, roster.Default())
}

// A diskVote also says whether the voter's disk is whole.
type diskVote struct {
	From  wire.Peer
	Whole bool
	Slot  wire.Slot
}

// decided is what a ballot's owner concludes, if all that voted were there at one instant.
func decided(view *roster.View, quorum wire.Quorum, votes []diskVote) wire.Slot {
	var roll Roll
	if quorum == wire.Disks {
		roll = rollOf(votes...)
	}
	var plain []Vote
	for _, v := range votes {
		plain = append(plain, Vote{v.From, v.Slot})
	}
	return max(Decided(view, plain), roll.Decided(view, plain))
}

func TestDecided(t *testing.T) {
	vote := func(from wire.Peer, slot wire.Slot) diskVote { return diskVote{From: from, Whole: true, Slot: slot} }
	for _, c := range []struct {
		name          string
		voters        int
		votes         []diskVote
		joined, disks wire.Slot
	}{
		{"no votes", 3, nil, 0, 0},
		{"a minority", 3, []diskVote{vote(first(0), 9)}, 0, 0},
		{"a majority", 3, []diskVote{vote(first(0), 9), vote(first(2), 7)}, 7, 7},
		{"the best majority", 3, []diskVote{vote(first(0), 5), vote(first(1), 9), vote(first(2), 7)}, 7, 7},
		{"half of four", 4, []diskVote{vote(first(0), 9), vote(first(1), 9)}, 0, 0},
		{"a reader and a stranger", 3, []diskVote{vote(first(0), 9), vote(first(3), 9), vote(first(8), 9)}, 0, 0},
		{"R13: one has not joined", 3, []diskVote{vote(first(0), 9), vote(reborn(1), 7)}, 0, 0},
		{"R14: all disks", 3, []diskVote{vote(reborn(0), 9), vote(reborn(1), 7), vote(reborn(2), 5)}, 0, 5},
		{"R14: an empty disk", 3, []diskVote{vote(reborn(0), 9), vote(reborn(1), 7), {From: reborn(2), Slot: 9}}, 0, 0},
		{"R14: four disks of five", 5, []diskVote{vote(reborn(0), 9), vote(reborn(1), 8), vote(reborn(2), 7), vote(reborn(3), 6)}, 0, 0},
		{"R14: the fifth has no data", 5, []diskVote{vote(reborn(0), 9), vote(reborn(1), 8), vote(reborn(2), 7), vote(reborn(3), 6), {From: reborn(4), Slot: 9}}, 0, 6},
		{"R14: a cluster of one", 1, []diskVote{vote(reborn(0), 9)}, 0, 9},
	} {
		for quorum, want := range map[wire.Quorum]wire.Slot{wire.Joined: c.joined, wire.Disks: c.disks} {
			if got := decided(viewOf(c.voters), quorum, c.votes); got != want {
				t.Errorf("%s, quorum %d: decided %d, want %d", c.name, quorum, got, want)
			}
		}
	}
}

// quorums returns every set of voters that decides, as a set of bits.
func quorums(voters int, quorum wire.Quorum, as func(int) wire.Peer) (sets []uint) {
	view := viewOf(voters)
	for set := range uint(1) << voters {
		var votes []diskVote
		for n := range voters {
			if set>>n&1 == 1 {
				votes = append(votes, diskVote{From: as(n), Whole: true, Slot: 1})
			}
		}
		if decided(view, quorum, votes) == 1 {
			sets = append(sets, set)
		}
	}
	return sets
}

func TestQuorumsIntersect(t *testing.T) {
	for voters := 2; voters <= 7; voters++ {
		for _, c := range []struct {
			name   string
			sets   []uint
			shared int
		}{
			{"another majority", quorums(voters, wire.Joined, first), 1},
			{"a restart, which must outvote any minority of old disks", quorums(voters, wire.Disks, reborn), voters/2 + 1},
			{"a majority with one more voter", quorums(voters+1, wire.Joined, first), 1},
		} {
			least := voters + 1
			for _, majority := range quorums(voters, wire.Joined, first) {
				for _, set := range c.sets {
					least = min(least, bits.OnesCount(majority&set))
				}
			}
			if least < c.shared || least > voters {
				t.Errorf("a majority of %d shares %d voters with %s, want %d", voters, least, c.name, c.shared)
			}
		}
	}
}
