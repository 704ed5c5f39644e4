package custody

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// These orders of steps each lose a write without one guard. The model finds most by itself, but only in minutes.

var (
	firstHalf, secondHalf = share.Share{Part: 1, Of: 2}, share.Share{Part: 2, Of: 2}
	thirdQuarter          = share.Share{Part: 3, Of: 4}
	halves                = []share.Share{firstHalf, secondHalf}
)

// A schedule has the voters a1, b1 and c1, their keepers a2, b2 and c2, and some spares from a3 on.
type schedule struct {
	*model
	t *testing.T
}

func newSchedule(t *testing.T, spares ...share.Share) schedule {
	s := schedule{newModel(rand.New(rand.NewPCG(1, 37)), append(halves[:2:2], spares...), halves, halves), t}
	s.settle()
	return s
}

// settle lets all happen that can, with a few writes.
func (s schedule) settle() {
	s.t.Helper()
	for i := range 40 {
		if i < 3 {
			s.order(wire.Write{})
		}
		s.orderProposed(nil)
		s.rounds(1, func(do func(*node), n *node) bool {
			do(n)
			if err := s.findLoss(s.badVoters(), s.view().Voters); err != nil {
				s.t.Fatal(err)
			}
			return true
		})
	}
}

func (s schedule) stick(isStuck bool, names ...wire.NodeID) {
	s.t.Helper()
	for _, name := range names {
		s.node(name).isStuck = isStuck
	}
	s.settle()
}

func (s schedule) change(how func(*roster.View, wire.NodeID, Words) ([]wire.Member, error), name wire.NodeID) {
	s.t.Helper()
	origin := s.node("b1")
	members, err := how(s.view(), name, origin.words)
	s.propose(origin, members, err)
	s.settle()
}

func (s schedule) expectMembers(voters, all int) {
	s.t.Helper()
	if view := s.view(); len(view.Voters) != voters || len(view.Members) != all {
		s.t.Fatalf("the members are %v", view.Members)
	}
}

// The spare joins, and falls behind. So only a2 and b2 have what the voters then trim.
func TestAKeeperStaysUntilItsSuccessorHasWhatWasTrimmed(t *testing.T) {
	s := newSchedule(t, secondHalf)
	s.stick(true, "a3", "c2")
	s.change(Without, "a2")
	s.change(Without, "a2")
	s.expectMembers(3, 7)
	s.stick(false, "a3")
	s.change(Without, "a2")
	s.expectMembers(3, 6)
}

func TestASuccessorThatFallsBehindHoldsItsReplicaBack(t *testing.T) {
	s := newSchedule(t, secondHalf)
	s.change(Without, "a2")
	s.stick(true, "a3", "c2")
	s.change(Without, "a2")
	s.expectMembers(3, 6)
}

// Two replicas of five are a minority.
func TestVotersAreAddedOnlyAsFastAsTheirKeepersFollow(t *testing.T) {
	s := newSchedule(t, firstHalf, secondHalf, firstHalf, secondHalf)
	s.stick(true, "a4", "a6", "c2")
	s.change(Promoted, "a3")
	s.change(Promoted, "a5")
	s.expectMembers(4, 10)
	s.stick(false, "a4")
	s.change(Promoted, "a5")
	s.expectMembers(5, 10)
}

// The join names a spare that lags. The old folder had vouched for the bins that this now has.
func TestANodeThatDropsBinsIsBadUntilOthersHaveThem(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		s := newSchedule(t, share.Share{Part: 4, Of: 4})
		s.stick(true, "a3", "c2")
		keeper := s.node("a2")
		narrower := keeper.disk
		if narrower.share = thirdQuarter; isEmpty {
			narrower = disk{share: thirdQuarter}
		}
		s.swapDisk(keeper, narrower)
		s.settle()
		if s.stick(false, "c2"); keeper.isBad {
			t.Error("it has not joined")
		}
	}
}

// lone returns the rules of the voter a1, which has heard that every node has kept slot 100.
func lone(t *testing.T) (s schedule, n *node) {
	s = newSchedule(t)
	n = s.node("a1")
	for _, from := range s.nodes {
		n.heard[from.Node] = word{from: from.Incarnation, report: wire.Report{Kept: 100}}
	}
	return s, n
}

// The keepers may have been replaced in the slots between.
func TestNoSlotIsSafeByTheMembersOfAnEarlierOne(t *testing.T) {
	_, n := lone(t)
	if n.rules.Review(50); n.rules.Needed() != 51 {
		t.Errorf("it needs the log from slot %d", n.rules.Needed())
	}
}

// A second process under a keeper's name has a disk of its own, which may be thrown away without a join.
func TestOnlyTheProcessThatTheLogNamesVouches(t *testing.T) {
	s, n := lone(t)
	n.heard["a2"] = word{from: s.processes + 1, report: wire.Report{Kept: 100}}
	delete(n.heard, "b2")
	if n.rules.Review(100); n.rules.Safe() > s.last() {
		t.Errorf("slot %d is safe", n.rules.Safe())
	}
}

// After a crash, entries that are not known to be chosen are of no use once the others have trimmed them.
func TestAProcessJoinsOnlyOnceItsDiskKnowsThatItHas(t *testing.T) {
	s, n := lone(t)
	rules := New(n.Node, n.disk.share, n.rules.reports)
	rules.SetView(s.view())
	var vote wire.Vote
	rules.Record(&vote, awake.Start, 5, 0)
	rules.Saved(vote)
	rules.Record(&vote, awake.Start.Add(time.Millisecond), 9, 9)
	if rules.MayJoin(9, true) {
		t.Error("it may join before the save")
	}
	if rules.Saved(vote); !rules.MayJoin(9, true) {
		t.Error("it may not join after the save")
	}
}

func TestASnapshotIsNotKeptWaitingForEver(t *testing.T) {
	_, n := lone(t)
	c := &wire.Checkpoint{Slot: 200}
	if !n.rules.IsWorthWaiting(awake.Start, c) || n.rules.IsWorthWaiting(awake.Start.Add(snapshotPatience), c) {
		t.Error("it must wait, and then give up")
	}
	if !n.rules.IsWorthWaiting(awake.Start.Add(snapshotPatience+time.Second), c) {
		t.Error("the next of that slot must wait too")
	}
}
