package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestR15OfTwoChangesAtOnceOneFails(t *testing.T) {
	scenario(t, even(3, 2, lenient), func(w *World) {
		_, others := w.cast()
		first, second := others[0].Promote(others[2]), others[1].Promote(others[3])
		if first.Wait() == nil && second.Wait() == nil {
			w.Failf("wrong answer: two promotions from one membership both succeeded")
		}
	})
}

func TestR15NextChangeWaitsForTheRelease(t *testing.T) {
	scenario(t, even(5, 1, lenient), func(w *World) {
		leader, others := w.cast()
		starve(others[4])
		leader.RemoveMember(others[0])
		w.Await("the first is chosen", time.Second, func() bool { return len(leader.Status().Members) == 5 })
		if err := leader.RemoveMember(others[1]).Wait(); !errors.Is(err, machine.ErrTryAgain) {
			w.Failf("wrong answer: a second change was taken before the first was released (%v)", err)
		}
	})
}

// An operator's command repeats an order only if it is told to try again.
func TestARemovalThatLacksVotersMayBeTriedAgain(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		others[0].Pause()
		w.Run(300 * ms)
		if err := leader.RemoveMember(others[1]).Wait(); !errors.Is(err, machine.ErrTryAgain) {
			w.Failf("no progress: the removal ended with %v", err)
		}
		others[0].Wake()
		w.Run(100 * ms)
		leader.RemoveMember(others[1]).Must()
	})
}

func TestR15RemovalWaitsForTheNodeRemoved(t *testing.T) {
	scenario(t, even(3, 1, longLeases), func(w *World) {
		leader, others := w.cast()
		starve(others[2])
		leader.RemoveMember(others[2])
		hunt(leader, others[2], "k")
	})
}

func TestR15NodeStopsOnReceiptOfItsRemoval(t *testing.T) {
	scenario(t, even(3, 1, longLeases), func(w *World) {
		leader, others := w.cast()
		keepInDoubt(others[2])
		leader.RemoveMember(others[2]).Must()
		starve(others[2])
		hunt(leader, others[2], "k")
	})
}

func TestR15LeaseNeedsEveryMembershipReceived(t *testing.T) {
	scenario(t, Options{Voters: 3, Readers: 3, Geography: "kestrel", Tuning: lenient}, func(w *World) {
		w.Run(time.Second) // for the leader to hear that the readers have caught up
		leader, promoted, holder := w.AwaitLeader(), w.Nodes()[3:5], w.Nodes()[5]
		// After two promotions, the two voters that grant to the holder are a minority.
		for _, n := range slices.Concat(promoted, w.Others(leader)[:1]) {
			withhold(n, sentBy(is[*wire.Renew], holder))
		}
		keepInDoubt(holder)
		for _, n := range promoted {
			leader.Promote(n).Must()
		}
		starve(holder)
		hunt(leader, holder, "k")
	})
}

// The next leader finds a membership change in the tail, held by one voter. The slots
// after it need promises from voters that cannot give them until it is chosen.
func TestRecoveryWithAChangeInTheTail(t *testing.T) {
	for name, change := range map[string]func(leader, voter, reader *Node){
		"promotion":                func(leader, _, reader *Node) { leader.Promote(reader) },
		"promotion_of_a_restarter": func(leader, _, reader *Node) { leader.Promote(reader); reader.Crash() },
		"removal":                  func(leader, voter, _ *Node) { leader.RemoveMember(voter) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				follower, before := others[0], others[0].Status()
				starve(others[1])
				starve(others[2])
				leader.SyncTime = time.Second // so that its own vote is missing
				change(leader, others[1], others[2])
				w.Await("one follower has it", time.Second, func() bool { return follower.Status().Highest > before.Highest })
				leader.Crash()
				w.Await("there is a new ballot", 2*time.Second, func() bool { return follower.Status().Lead.Ballot != before.Lead.Ballot })
			})
		})
	}
}

func TestClusterOfOneRestartsWithAPromotionInTheTail(t *testing.T) {
	scenario(t, even(1, 1, replica.Tuning{}), func(w *World) {
		voter, others := w.cast()
		w.Run(time.Second)
		last := voter.disk.last()
		voter.Promote(others[0])
		for voter.disk.last() == last {
			w.Run(ms / 100)
		}
		voter.Crash()
	})
}

// The removal needs the word of both voters, and the one removed can never join again.
func TestRemovedVoterRestartsBeforeItsRemovalIsReleased(t *testing.T) {
	scenario(t, even(2, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		removed, holder := others[0], others[1]
		holder.Pause() // It delays the release.
		leader.RemoveMember(removed)
		w.Await("the removal is chosen", time.Second, func() bool { return len(leader.Status().Members) == 2 })
		removed.restart()
		w.Run(time.Second)
		leader.set("k", "v")
	})
}

func TestRestartFromBeforeARemovalDoesNotWaitForTheRemoved(t *testing.T) {
	scenario(t, even(2, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		leader.TrimLog()
		leader.RemoveMember(others[0]).Must()
		w.Await("the removed voter halts", 10*time.Second, func() bool { return others[0].halted })
		leader.restartOn(leader.disk.behind())
	})
}
