package sim

import (
	"cmp"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestR14RestartGoesOnBesideEmptyDisks(t *testing.T) {
	for name, c := range map[string]struct{ voters, empty, old int }{
		"one_of_five": {5, 1, 0}, "and_an_old_one": {5, 1, 1}, "two_of_seven": {7, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(c.voters, 0, lenient), func(w *World) {
				w.cast()
				nodes, old := w.Nodes(), w.Nodes()[c.empty].CopyDisk()
				links := split(nodes[:c.voters/2+1], nodes[c.voters/2+1:])
				nodes[0].set("k", "new")
				for i, n := range nodes {
					if n.Crash(); i < c.empty {
						n.SwapDisk(&Disk{})
					} else if i < c.empty+c.old {
						n.SwapDisk(old)
					}
				}
				links.Mend()
				w.Heal()
				w.awaitServing(nodes...)
				nodes[c.voters-1].get("k")
			})
		})
	}
}

// Both disks that had a write have lost it. That is beyond the promise, but the cluster must notice.
func TestR14EmptyAndOldDiskOfThreeWait(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		links := split([]*Node{leader, others[0]}, others[1:])
		w.Run(time.Second)
		old := others[0].CopyDisk()
		leader.set("k", "new")
		good := leader.CopyDisk()
		w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) { // It may copy in the last moments of a lease.
			if report, ok := m.Body.(*wire.Report); ok && m.Cluster != 0 && to.Status().Cluster == 0 {
				leased := *report
				leased.Flags |= wire.Leased
				m.Body = &leased
			}
			return false, 0
		})
		leader.restartOn(&Disk{})
		others[0].restartOn(old)
		links.Mend()
		w.Run(5 * time.Second)
		others[1].mustRefuse("k")
		others[1].mustSay("the data of "+leader.String(), "perch recover")
		leader.restartOn(good)
	})
}

// leaveOnOneDisk has three of five voters acknowledge a write. Two of them then start on disks
// from before it, beside the two that never had it. The keeper stays cut off.
func leaveOnOneDisk(w *World, keeper *Node, forgetful, rest []*Node) {
	disks := []*Disk{forgetful[0].CopyDisk(), forgetful[1].CopyDisk()}
	split([]*Node{keeper, forgetful[0], forgetful[1]}, rest)
	w.Run(3 * time.Second)
	keeper.set("k", "new")
	split([]*Node{keeper}, forgetful)
	w.Run(100 * ms) // for what is on its way to arrive
	for i, n := range forgetful {
		n.restartOn(disks[i])
	}
	append(From(forgetful, rest), From(rest, forgetful)...).Mend()
}

func TestR14TwoOldDisksOfFive(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		keeper, others := w.cast()
		leaveOnOneDisk(w, keeper, others[:2], others[2:])
		w.Run(5 * time.Second)
		others[2].mustRefuse("k")
		others[2].mustSay("waits for "+keeper.String(), "perch recover")
	})
}

// stallRestart restarts all voters, and keeps the restart's leader from hearing that any has joined.
func stallRestart(w *World) (leader *Node, others []*Node, stop func()) {
	for _, n := range w.Nodes() {
		n.restart()
	}
	stop = w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		r, ok := m.Body.(*wire.Report)
		return ok && r.Flags.Has(wire.HasJoined) && r.Lead.Ballot.Quorum == wire.Disks && r.Lead.Leader.Node == m.To, 0
	})
	w.Await("a restart begins", 5*time.Second, func() bool { return w.Leader() != nil })
	leader = w.Leader()
	others = w.Others(leader)
	w.Await("the others have joined", 20*time.Second, func() bool {
		return all(others, func(n *Node) bool { return n.Status().Flags.Has(wire.HasJoined) })
	})
	if leader.Status().Lead.Ballot.Quorum != wire.Disks {
		w.Failf("the script did not keep the restart going")
	}
	return leader, others, stop
}

// A restart's leader is cut off after its phase 1. Old disks forget the ballot that replaced it.
func TestR14OldDisksCannotReviveARestartsLeader(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		w.cast()
		leader, others, _ := stallRestart(w)
		leaveOnOneDisk(w, others[0], others[1:3], []*Node{leader, others[3]})
		w.Run(5 * time.Second)
	})
}

// The same, but the leader last heard that the voter with the write was empty.
func TestR14VoterThatHasJoinedIsNoLongerEmpty(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		w.cast()
		keeper := w.Nodes()[4]
		keeper.SwapDisk(&Disk{})
		leader, _, stop := stallRestart(w)
		others := w.Others(leader, keeper)
		leaveOnOneDisk(w, keeper, others[:2], []*Node{leader, others[2]})
		withhold(leader, sentBy(func(m *wire.Message) bool { return !is[*wire.Survey](m) && !is[*wire.Renew](m) }, keeper))
		w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			return from == keeper && m.To != leader.Name, 0
		})
		From([]*Node{keeper}, []*Node{leader}).Mend()
		stop()
		w.Run(5 * time.Second)
	})
}

// What a voter said while it was empty arrives after it was rebuilt, and took part in a write.
func TestR14LateWordOfAnEmptyVoterDoesNotCount(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		keeper := others[0]
		var late []func()
		stop := w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
			if from == keeper && m.Cluster == 0 {
				late = append(late, func() { from.Link(to).carry(m, 0) })
			}
			return false, 0
		})
		keeper.restartOn(&Disk{})
		w.Await("it has said that it is empty", time.Second, func() bool { return keeper.Status().Chosen > 0 })
		stop()
		keeper.restart()
		w.awaitServing(keeper)
		leaveOnOneDisk(w, keeper, []*Node{leader, others[1]}, others[2:])
		keeper.Crash()
		keeper.Links().Mend()
		for range 100 {
			for _, deliver := range late {
				deliver()
			}
			w.Run(50 * ms)
		}
		others[2].mustRefuse("k")
	})
}

// One voter is dead and one disk is old. If the four do not go on by themselves, the operator recovers.
func TestR14RecoveryWaitsForEveryDiskThatIsHeard(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		w.cast()
		nodes := w.Nodes()
		rest, forgetful, far, dead := nodes[:2], nodes[2], nodes[3], nodes[4]
		links := split(rest, nodes[2:])
		w.Run(2 * time.Second)
		w.AwaitLeader().MoveLeader(dead).Must()
		w.Run(time.Second)
		disk := forgetful.CopyDisk()
		keepInDoubt(far) // or the others would catch up with it first
		dead.set("k", "new")
		for _, n := range nodes {
			n.Crash()
		}
		w.filters = nil
		w.Run(100 * ms)
		forgetful.SwapDisk(disk)
		links.Mend()
		far.Links().Slow(30 * ms)
		for _, n := range w.Others(dead) {
			n.Start()
		}
		if !w.Until(6*time.Second, rest[0].Serving) {
			_ = w.PerchRecover().Wait(recoverWithin)
		}
		w.awaitServing(rest...)
		rest[0].get("k")
	})
}

// A restart's leader is cut off, and the others go on. Each of them in turn then comes back on a
// disk from the restart, accepts what that leader proposes, and is repaired. Only one is ever bad.
func TestR14OldDisksInTurnCannotReviveARestartsLeader(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		w.cast()
		leader, others, stop := stallRestart(w)
		disks := map[*Node]*Disk{}
		for _, n := range others {
			disks[n] = n.CopyDisk()
		}
		leader.send("SET", "k", "other")
		leader.Links().Cut(Drop)
		stop()
		w.Run(3 * time.Second)
		others[0].set("k", "new")
		for _, n := range others {
			n.Links().Cut(Drop)
			w.Run(100 * ms) // for what is on its way to arrive
			n.restartOn(disks[n])
			Between(n, leader).Mend()
			w.Run(time.Second)
			Between(n, leader).Cut(Drop)
			for _, other := range w.Others(leader, n) {
				Between(n, other).Mend()
			}
			w.awaitServing(n)
		}
	})
}

// A voter restarts again after the restart's phase 1, before anyone has joined.
func TestR14RestartGoesOnAfterAVoterRestartsAgain(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		w.cast()
		stop := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return isJoin(m), 0 })
		for _, n := range w.Nodes() {
			n.restart()
		}
		w.Await("a restart begins", 5*time.Second, func() bool { return w.Leader() != nil })
		w.Others(w.Leader())[0].restart()
		stop()
	})
}

// Four whole disks of five restart, and find the removal of one of them in their logs. Three of the four
// voters that are left then have data, so they need the operator. Seed 701150 of TestMinoritySeeds found this.
func TestR14RestartThatChoosesARemovalCanBeRecovered(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		removed, emptied := others[0], others[1]
		for _, n := range w.Nodes() {
			keepInDoubt(n)
		}
		leader.RemoveMember(removed)
		w.Run(100 * ms)
		for _, n := range w.Nodes() {
			n.Crash()
		}
		w.filters = nil
		w.Run(100 * ms) // for what is on its way to arrive
		emptied.SwapDisk(&Disk{})
		for _, n := range w.Nodes() {
			n.Start()
		}
		w.Run(5 * time.Second)
		leader.mustSay("of 4 voters", "perch recover")
		w.PerchRecover().Must()
		w.awaitServing(w.Others(removed)...)
	})
}

// The promises and the roll call take longer than a restart is excused for, so patience must grow.
func TestR14RestartOutlastsAShortPatience(t *testing.T) {
	options := even(3, 0, replica.Tuning{Lenient: true, Patience: 10 * ms})
	options.RoundTrip = 300 * ms
	scenario(t, options, func(w *World) {
		w.cast()
		for _, n := range w.Nodes() {
			n.SyncTime = time.Second
			n.restart()
		}
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			if is[*wire.Promise](m) {
				return false, time.Second
			}
			return false, 0
		})
		w.Await("a restart begins", 2*recoverWithin, func() bool { return w.Leader() != nil })
	})
}

// One voter of three restarts, and the next is told to stop as soon as that has started.
func TestHurriedRestartWaitsForTheNewWitness(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		_, others := w.cast()
		others[0].restart()
		w.Run(50 * ms)
		others[1].Leave()
		w.Await("it has left", leaveWithin-ms, func() bool { return !others[1].Up() })
		if !others[0].Status().Flags.Has(wire.Witness) {
			w.Failf("too soon: %s has left before %s is a witness", others[1], others[0])
		}
	})
}

func isJoin(m *wire.Message) bool {
	s, ok := m.Body.(*wire.Submit)
	return ok && len(s.Writes) > 0 && s.Writes[0].Join != nil
}

// mustSay fails unless the node's reason for waiting has all of the words.
func (n *Node) mustSay(words ...string) {
	for _, word := range words {
		if why := n.Status().Waiting; !strings.Contains(why, word) {
			n.world.Failf("%s does not mention %q when it says why it waits: %q", n, word, why)
		}
	}
}

// TestMinoritySeeds adds to the usual faults two that leave writes, or changes of members, on as
// few disks as is allowed.
func TestMinoritySeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 100
	play := func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Trace, options.Messages = trace, *messagesFlag
		strike := (*nemesis).forgetChanges
		if seed%2 == 0 {
			strike = (*nemesis).forgetInAMinority
			options.Voters = []int{5, 5, 5, 6, 7}[seed%5]
		} else {
			options.Voters = []int{1, 2, 3, 3, 5}[seed%5]
			options.Readers = 2
		}
		return Play(options, func(w *World) {
			n := &nemesis{World: w, traffic: w.startTraffic()}
			n.traffic.silence = 0.8
			n.start()
			n.gap = w.scale(300*ms, 5*time.Second)
			for range 2 {
				w.Run(w.between(time.Second, 3*time.Second))
				strike(n, nil)
				w.Run(w.between(5*time.Second, 10*time.Second))
			}
			n.stopped = true
			w.Heal()
			n.traffic.stopped = true
		})
	}
	results := playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(10, usual, 300)), play)
	playAll(t, 701150, 1, play) // It found the case of TestR14RestartThatChoosesARemovalCanBeRecovered.
	for _, name := range []string{
		"several disks damaged at once", "disk damaged during a membership change",
		"membership change beside a bad disk", "old disk of a cluster of one", "restart from disks",
	} {
		reached := len(where(results, func(r Result) bool { return r.Probes[name] > 0 }))
		t.Logf("%d of %d seeds reached %q", reached, len(results), name)
		if reached == 0 && len(results) >= usual {
			t.Errorf("no seed reached %q: teach the faults to reach it", name)
		}
	}
}
