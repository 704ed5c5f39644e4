package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
)

// expel removes a node, and waits until it has stopped.
func expel(asked, removed *Node) {
	asked.RemoveMember(removed).Must()
	asked.world.Await("the removed node halts", 10*time.Second, func() bool { return removed.halted })
}

// bringBack adds a removed name again, as an empty reader.
func bringBack(asked, removed *Node) {
	removed.halted = false
	removed.Empty()
	asked.AddMember(removed).Must()
	asked.world.Await("the node serves again", recoverWithin, removed.Serving)
}

// mustGetNoData fails if anything but a report is sent to a node.
func mustGetNoData(thief *Node) (stop func()) {
	w := thief.world
	return w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		if _, isReport := m.Body.(*wire.Report); to == thief && !isReport {
			w.Failf("wrong answer: %s sent a %T to %s, which was removed", from, m.Body, thief)
		}
		return false, 0
	})
}

// The thief has the removed node's key, and sends what it likes. Its name is still in every cluster file.
func TestR15ARemovedNameGetsNothingAndChangesNothing(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		thief, voter := others[2], others[0]
		file := w.File()
		for _, n := range w.Nodes() {
			n.File = file
		}
		leader.set("k", "v")
		expel(leader, thief)
		stop := mustGetNoData(thief)
		defer stop()

		stolen := wire.Peer{Node: thief.Name, Incarnation: 1}
		victim := wire.Peer{Node: voter.Name, Incarnation: voter.process.incarnation}
		before := leader.Status()
		forge := func(from wire.Peer, via wire.NodeID, to *Node, body wire.Body) {
			thief.Link(to).send(&wire.Message{Cluster: before.Cluster, From: from, To: to.Name, Via: via, Body: body})
		}
		attack := func(seq uint64) {
			report := &wire.Report{Seq: seq, Lead: before.Lead, Feed: leader.Name}
			report.Lead.Ballot.Round += 1000
			displace := &wire.Submit{Writes: []wire.Write{{Join: &wire.Join{Peer: wire.Peer{Node: voter.Name, Incarnation: 1}, Replaces: victim.Incarnation}}}}
			for _, to := range w.Others(thief) {
				forge(stolen, "", to, report)
				forge(stolen, "", to, &wire.Query{ID: seq, Command: leader.process.encode([]string{"GET", "k"}, 0)})
			}
			forge(stolen, "", leader, displace)
			forge(victim, thief.Name, leader, displace)
			w.Run(50 * ms)
			if s := leader.Status(); s.Lead.Ballot.Round >= report.Lead.Ballot.Round || !voter.Up() {
				w.Failf("wrong answer: a removed node has changed the ballot or the members")
			}
		}
		for seq := range uint64(200) {
			if seq == 20 {
				others[1].restart()
			}
			attack(seq + 1)
		}
		for _, m := range leader.Status().Members {
			if m.Incarnation == 1 {
				w.Failf("wrong answer: a removed node has displaced %s", m.Node)
			}
		}
	})
}

// The node names a feed, and never hears an answer to anything. So the log would go on flowing to it.
func TestR15TheLogStopsFlowingToARemovedNode(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		removed := others[2]
		removed.Pause()
		leader.RemoveMember(removed).Must()
		w.Run(500 * ms)
		stop := mustGetNoData(removed)
		defer stop()
		leader.set("k", "v")
		w.Run(time.Second)
	})
}

func TestR15ANodeThatWasAwayLearnsOfItsRemoval(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		removed := others[0]
		disk := removed.CopyDisk()
		removed.Links().Cut(Drop)
		leader.RemoveMember(removed).Must()
		w.Run(20 * time.Second)
		stop := mustGetNoData(removed)
		removed.Links().Mend()
		w.Await("the removed node halts", 5*time.Second, func() bool { return removed.halted })

		// A new process waits to be added, and says so.
		removed.halted = false
		removed.restartOn(disk)
		w.Run(5 * time.Second)
		if why := removed.Status().Waiting; !strings.Contains(why, "perch member add") {
			w.Failf("no progress: the removed node waits because %q", why)
		}
		stop()
		leader.AddMember(removed).Must()
		w.Await("the node serves again", recoverWithin, removed.Serving)
	})
}

// The old disk is one of two, and has the other voter's removal as its last change.
func TestR15AnOldDiskHearsANameThatWasAddedAgain(t *testing.T) {
	scenario(t, even(2, 0, replica.Tuning{}), func(w *World) {
		first, others := w.cast()
		returned := others[0]
		expel(first, returned)
		w.Run(time.Second)
		disk := first.CopyDisk()
		bringBack(first, returned)
		w.Run(3 * time.Second)
		first.Promote(returned).Must()
		first.set("k", "new")
		first.restartOn(disk)
		w.Await("both serve", 3*recoverWithin, func() bool { return first.Serving() && returned.Serving() })
		first.get("k")
	})
}

// Most disks are old, which is beyond any promise. The returned node has what they lack, and is heard in time.
func TestR15ARestartWaitsForAListedCaller(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		returned, voter := others[0], others[1]
		expel(leader, returned)
		w.Run(time.Second)
		disks := []*Disk{leader.CopyDisk(), voter.CopyDisk()}
		bringBack(leader, returned)
		leader.set("k", "new")
		w.Run(time.Second)
		leader.restartOn(disks[0])
		voter.restartOn(disks[1])
		w.Await("a voter serves", 3*recoverWithin, leader.Serving)
		leader.get("k")
	})
}

// A voter misses the return of a name, and then has no majority without it.
func TestR15ACorrectedFileEndsALockOut(t *testing.T) {
	scenario(t, even(4, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		returned, stale, spare := others[0], others[1], others[2]
		expel(leader, returned)
		stale.File = FileOf(w.Others(returned), nil)
		stale.Links().Cut(Drop)
		bringBack(leader, returned)
		w.Run(3 * time.Second)
		leader.Promote(returned).Must()
		leader.Crash()
		stale.Links().Mend()
		split([]*Node{stale}, []*Node{spare})
		w.Run(10 * time.Second)
		s := stale.Status()
		if !slices.Contains(s.ShutOut, returned.Name) || !strings.Contains(s.Waiting, "it refuses "+returned.String()) {
			w.Failf("wrong answer: the file does not name %s, yet %s shuts out %v, and says %q", returned, stale, s.ShutOut, s.Waiting)
		}
		stale.File = FileOf(w.Nodes(), nil)
		w.Await("both serve", recoverWithin, func() bool { return stale.Serving() && returned.Serving() })
	})
}

// A peer that is behind says that the name was removed, which is no longer true.
func TestR15ALateDismissalSparesANameThatWasAddedAgain(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		returned := others[2]
		expel(leader, returned)
		removedAt := leader.Status().MembersVersion
		bringBack(leader, returned)
		stop := w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			if report, ok := m.Body.(*wire.Report); ok && to == returned {
				late := *report
				late.Flags |= wire.ShutsOut | wire.Dismisses
				late.MembersVersion = removedAt
				m.Body = &late
			}
			return false, 0
		})
		defer stop()
		w.Run(3 * time.Second)
		if !returned.Up() {
			w.Failf("no progress: a member has stopped")
		}
	})
}
