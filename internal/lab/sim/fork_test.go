package sim

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// tickTime is enough for the next tick to be logged, and for nodes to compare their results after it.
const tickTime = 7 * time.Second

// crashAfterSync is a crash that takes back no checkpoint.
func (n *Node) crashAfterSync() {
	n.disk.firm = len(n.disk.steps)
	n.Crash()
}

// tamper stops a node, and carries out a command on its saved state alone. Only the changes to
// the given spaces are kept.
func (n *Node) tamper(command string, spaces ...machine.Space) {
	n.crashAfterSync()
	encoded, err := kv.Encode(bytes.Fields([]byte(command)), 0, wire.Time{})
	if err != nil {
		n.world.Failf("%v", err)
	}
	d := n.disk
	op := kv.NewMachine(d.state()).Parse(encoded)
	_, changes := op.Apply(d.checkpointSlot(), false, nil)
	kept := where(changes, func(m machine.Mutation) bool { return slices.Contains(spaces, m.Space) })
	d.steps = append(slices.Clip(d.steps), &machine.Save{Checkpoint: d.checkpoint(), Mutations: kept})
	d.firm = len(d.steps)
}

// mustLoseFork fails unless a node soon sets its data aside, without ever showing a value of a key.
func (n *Node) mustLoseFork(within time.Duration, key, value string) {
	w := n.world
	for end := w.Now() + within; n.forked; w.Run(10 * ms) {
		if w.Now() > end {
			w.Failf("wrong answer: %s still goes on from data that has forked", n)
		}
		n.send("GET", key).Then(func(r *Request) {
			if strings.Contains(r.Reply, value) {
				w.Failf("wrong answer: %v", r)
			}
		})
	}
}

// rollBackVoters takes a write, and then restarts all voters on disks from before it. It returns
// the disk that the first had. Readers are cut off, and keep the write.
func rollBackVoters(w *World, lostWrites, newWrites int) (lost *Disk) {
	w.cast()
	voters := w.Voters()
	voters[0].set("k", "old")
	w.Run(200 * ms)
	disks := map[*Node]*Disk{}
	for _, n := range voters {
		disks[n] = n.CopyDisk()
	}
	before := w.ledger.newest
	for range lostWrites {
		voters[0].set("k", "lost")
	}
	w.Run(200 * ms)
	voters[0].TrimLog()
	lost = voters[0].CopyDisk()
	split(voters, w.Others(voters...))
	w.expectFork()
	for _, n := range voters {
		n.SwapDisk(disks[n])
	}
	w.Run(200 * ms) // for what is on its way to arrive
	w.ledger.newest = before
	for _, n := range voters {
		n.Start()
	}
	w.Await("the voters serve", 20*time.Second, func() bool { return all(voters, (*Node).Serving) })
	for range newWrites {
		voters[1].set("other", "v")
	}
	return lost
}

func TestR21NodeReturnsAfterAMajorityWasRolledBack(t *testing.T) {
	for name, writes := range map[string]struct{ lost, new int }{"ahead": {40, 1}, "behind": {1, 40}} {
		t.Run("reader_"+name, func(t *testing.T) {
			scenario(t, even(3, 1, lenient), func(w *World) {
				rollBackVoters(w, writes.lost, writes.new)
				reader := w.Nodes()[3]
				acceptLossShownBy(reader, w.Voters()...)
				w.expectFork(reader)
				reader.Links().Mend()
				reader.mustLoseFork(time.Second, "k", "lost")
			})
		})
		t.Run("voter_"+name, func(t *testing.T) {
			scenario(t, even(3, 0, lenient), func(w *World) {
				lost := rollBackVoters(w, writes.lost, writes.new)
				voter := w.Voters()[0]
				w.expectFork(voter)
				voter.restartOn(lost)
				voter.mustLoseFork(time.Second, "k", "lost")
			})
		})
	}
}

// The reader hears too few voters to know that it is the one that is wrong.
func TestR21ForkedNodeThatHearsNoMajorityAnswersNothing(t *testing.T) {
	scenario(t, even(3, 1, lenient), func(w *World) {
		rollBackVoters(w, 2, 1)
		acceptLossShownBy(w.Nodes()[3], w.Voters()...)
		reader, leader := w.Nodes()[3], w.AwaitLeader()
		stop := withhold(reader, sentBy(anything, w.Others(leader)...))
		Between(reader, leader).Mend()
		for range 20 {
			reader.submit([]string{"XLEN", kv.StreamKey}, func(_ []byte, err error) {
				if err == nil && !reader.forked {
					w.Failf("wrong answer: %s let a client read a stream that has lost writes", reader)
				}
			})
			w.Run(100 * ms)
		}
		reader.mustRefuse("k")
		if why := reader.Status().Waiting; !strings.Contains(why, "forked") {
			w.Failf("wrong answer: %s says only that %s", reader, why)
		}
		w.Run(answerWithin)
		w.expectFork(reader)
		stop()
		reader.Links().Mend()
		reader.mustLoseFork(time.Second, "k", "lost")
	})
}

// No signature shows the copy that it is old. But only the other side has changed its members.
func TestR21OldDiskThatWentOnAloneStopsWhenItMeetsTheCluster(t *testing.T) {
	withAndWithoutProofs(t, meetAfterGoingOnAlone)
}

// withAndWithoutProofs plays a scenario as it would happen, and then with no signature to help the guard that it is about.
func withAndWithoutProofs(t *testing.T, play func(t *testing.T, prepare func(old *Node))) {
	t.Run("proofs", func(t *testing.T) { play(t, func(*Node) {}) })
	t.Run("no_proofs", func(t *testing.T) { play(t, func(old *Node) { withhold(old, is[*wire.Proof]) }) })
}

func meetAfterGoingOnAlone(t *testing.T, prepare func(old *Node)) {
	scenario(t, even(1, 2, replica.Tuning{}), func(w *World) {
		w.earlierRelease = true
		first, others := w.cast()
		disk := first.CopyDisk()
		for _, reader := range others {
			w.Run(time.Second)
			first.Promote(reader).Must()
		}
		others[0].set("k", "new")
		w.expectFork(first)
		first.File = FileOf([]*Node{first}, others) // as old as the disk
		first.Links().Cut(Drop)
		w.Run(100 * ms) // for what is on its way to arrive
		first.restartOn(disk)
		w.Await("it serves alone", 20*time.Second, first.Serving)
		first.set("k", "other")
		prepare(first)
		stop := withhold(first, anything) // The others hear of its lease first, and must not give way.
		first.Links().Mend()
		w.Run(3 * time.Second)
		stop()
		if !w.Until(3*time.Second, first.hasStopped) {
			w.Failf("wrong answer: %s still goes on from a log that has forked", first)
		}
	})
}

// No majority has joined, so the forked voter keeps its data. A restart cannot hear it, even if the others have enough disks.
func TestR21RecoveryGoesOnWithoutAForkedVoter(t *testing.T) {
	for name, voters := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) { scenario(t, even(voters, 0, replica.Tuning{}), recoverBesideAForkedVoter) })
	}
}

func recoverBesideAForkedVoter(w *World) {
	lost := rollBackVoters(w, 2, 1)
	w.Run(200 * ms)
	for _, n := range w.Nodes() {
		n.crashAfterSync()
	}
	w.Run(200 * ms)
	voter := w.Voters()[0]
	w.expectFork(voter)
	voter.SwapDisk(lost)
	w.Heal()
	w.Run(5 * time.Second)
	voter.mustRefuse("k")
	if why := w.Voters()[1].Status().Waiting; !strings.Contains(why, "has forked from that of "+voter.String()) {
		w.Failf("wrong answer: a voter says %q", why)
	}
	if err := w.PerchRecover().Wait(recoverWithin); err != nil {
		w.Failf("no progress: %v", err)
	}
}

// forgeWrite has a node take a value in place of "right", as if another ballot had proposed that.
func forgeWrite(victim *Node, value string) (stop func()) {
	return alter(victim, func(a *wire.Append) {
		a.Entries = slices.Clone(a.Entries)
		for i, e := range a.Entries {
			if bytes.Contains(e.Command, []byte("right")) {
				a.Entries[i].Command = bytes.Replace(e.Command, []byte("right"), []byte(value), 1)
				a.Entries[i].Author += wire.Author(value[0])
			}
		}
	})
}

func TestR21VoterWithALeaseChoosesAnotherWrite(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) {
		leader, others := w.cast()
		w.expectFork(others[0])
		stop := forgeWrite(others[0], "wrong")
		leader.send("SET", "k", "right")
		if !w.Until(200*ms, func() bool { return !others[0].forked }) {
			w.Failf("wrong answer: %s still goes on from a log that has forked", others[0])
		}
		stop()
	})
}

func differsFromAny(n *Node) bool {
	return slices.ContainsFunc(n.Status().Peers, func(p replica.PeerStatus) bool { return p.Differs })
}

// mustOnlyWarn fails unless nodes that differ keep running, and say that they differ.
func mustOnlyWarn(w *World, nodes ...*Node) {
	w.Run(tickTime)
	for _, n := range nodes {
		if !differsFromAny(n) {
			w.Failf("wrong answer: %s does not say that it differs from a peer", n)
		}
	}
}

func TestR21NodeWithAnotherStreamStopsBeforeItAnswers(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		leader.set("k", "right")
		for _, n := range []*Node{others[0], others[2]} { // a voter and a reader
			w.Run(200 * ms)
			w.expectFork(n)
			n.tamper("SET k stolen", machine.Data, machine.Records)
			n.Start()
			n.mustLoseFork(time.Second, "k", "stolen")
			w.Await("it is repaired", 20*time.Second, n.Serving)
		}
	})
}

// The streams stay equal, so the difference shows only in what a later write makes of the key.
func TestR21NodeWithAnotherValueStops(t *testing.T) {
	for name, restarts := range map[string]bool{"while_it_runs": false, "after_a_restart": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				victim := others[0]
				w.expectFork(victim)
				victim.tamper("SET gold 500", machine.Data)
				victim.Start()
				w.Await("it serves", 20*time.Second, victim.Serving)
				leader.Send("INCR gold").Wait()
				if restarts {
					w.Run(100 * ms)
					victim.crashAfterSync()
					victim.Start()
				}
				if !w.Until(time.Second, func() bool { return !victim.forked }) {
					w.Failf("wrong answer: %s still goes on from data that has forked", victim)
				}
			})
		})
	}
}

// One voter's answers come so late that the log has moved on by thousands of slots.
func TestR21NodeStopsSoonUnderLoad(t *testing.T) {
	takesLong(t)
	apartAndInBatches(t, forkUnderLoad)
}

func forkUnderLoad(t *testing.T, arrange func(*World)) {
	playSeeds(t, 1, even(3, 0, lenient), func(w *World) {
		arrange(w)
		leader, others := w.cast()
		victim, far := others[0], others[1]
		w.expectFork(victim)
		victim.tamper("SET gold 500", machine.Data)
		victim.Start()
		w.awaitServing(victim)
		w.Run(3 * time.Second) // for it to become a witness
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			if m.From.Node == far.Name && m.To == victim.Name && m.Body.Lane() == wire.ControlLane {
				return false, 150 * ms
			}
			return false, 0
		})
		w.Run(time.Second)
		leader.Pin("", leader.String()).Must()
		for round := 0; victim.forked; round++ {
			if round == 20 {
				leader.send("INCR", "gold")
			}
			if round > 100 {
				w.Failf("wrong answer: %s still goes on from data that has forked", victim)
			}
			for range 301 {
				leader.submit([]string{"SET", "k", "v"}, func([]byte, error) {})
			}
			w.Run(10 * ms)
		}
	})
}

// Two voters have restarted since the slot at which the difference showed. Answers about that slot are always on their way.
func TestR21DoubtMovesOnToLaterSlots(t *testing.T) {
	scenario(t, even(5, 0, lenient), func(w *World) {
		leader, others := w.cast()
		victim, restarted := others[0], others[1:3]
		w.expectFork(victim)
		victim.tamper("SET gold 500", machine.Data)
		victim.Start()
		w.awaitServing(victim)
		w.Run(3 * time.Second) // for it to become a witness
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			if m.To == victim.Name && m.From.Node != victim.Name && is[*wire.Grant](m) {
				return false, 120 * ms
			}
			return false, 0
		})
		stop := withhold(victim, sentBy(is[*wire.Grant], restarted...))
		leader.Send("INCR gold").Wait()
		w.Run(time.Second)
		for _, n := range restarted {
			leader.set("k", w.unique())
			w.Run(time.Second)
			n.crashAfterSync()
			n.Start()
			w.awaitServing(n)
			w.Run(3 * time.Second)
		}
		stop()
		for end := w.Now() + 3*time.Second; victim.forked; w.Run(5 * ms) {
			if w.Now() > end {
				w.Failf("wrong answer: %s still goes on from data that has forked", victim)
			}
			leader.send("SET", "k", "v")
		}
	})
}

func TestR21NoNodeStopsUnlessAMajorityAgrees(t *testing.T) {
	t.Run("results", func(t *testing.T) {
		scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
			leader, others := w.cast()
			w.expectFork()
			for _, n := range others {
				n.tamper("SET k "+n.String(), machine.Records)
				n.Start()
			}
			mustOnlyWarn(w, w.Nodes()...)
			mustVoteButRefuse(w.Nodes()...)
			for _, n := range others { // The operator sides with the leader.
				n.restartOn(leader.CopyDisk())
			}
		})
	})
	t.Run("logs", func(t *testing.T) {
		scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
			leader, others := w.cast()
			w.expectFork()
			stopFirst, stopSecond := forgeWrite(others[0], "wrong"), forgeWrite(others[1], "other")
			leader.send("SET", "k", "right")
			mustOnlyWarn(w, w.Nodes()...)
			stopFirst()
			stopSecond()
			for _, n := range others {
				n.restartOn(leader.CopyDisk())
			}
		})
	})
}

// If it left sooner, the restart would lack a disk, and the other two would need an operator.
func TestR21ForkedVoterStaysUntilTheOthersHaveRestarted(t *testing.T) {
	raceScenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		_, others := w.cast()
		victim, slow := others[0], others[1]
		w.expectFork(victim)
		victim.tamper("SET k stolen", machine.Records)
		stop := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			s, ok := m.Body.(*wire.Submit)
			return ok && m.From.Node == slow.Name && len(s.Writes) > 0, 0
		})
		for _, n := range w.Nodes() {
			n.restart()
		}
		w.Run(5 * time.Second)
		stop()
		w.Await("it has set its data aside", tickTime, func() bool { return !victim.forked })
	})
}

// downgrade makes a stopped node's disk one of a release that kept neither authors nor a hash of changes.
func (d *Disk) downgrade() {
	for i := range d.entries {
		d.entries[i].Author = 0
		if join := d.entries[i].Join; join != nil {
			d.entries[i].Join = &wire.Join{Peer: join.Peer, Replaces: join.Replaces, Before: join.Before}
		}
	}
	d.steps = slices.Clone(d.steps)
	for i, step := range d.steps {
		checkpoint := *step.Checkpoint
		checkpoint.Lineage = nil
		checkpoint.Milestones = nil
		checkpoint.Changes = 0
		checkpoint.Source = ""
		checkpoint.RemovedForGood = false // as its joins now say
		d.steps[i] = &machine.Save{Checkpoint: &checkpoint, Mutations: step.Mutations}
	}
}

func TestR21Upgrade(t *testing.T) {
	for name, forked := range map[string]bool{"stops_no_healthy_node": false, "finds_an_old_fork": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				for range 5 {
					leader.set("k", w.unique())
				}
				w.Run(200 * ms)
				w.acceptLosses() // The old checkpoints are no longer those that the checks have seen.
				for i, n := range w.Nodes() {
					n.crashAfterSync()
					n.disk.firm -= i // so that each replays another part of the old log
					n.disk.steps = n.disk.steps[:n.disk.firm]
					n.disk.downgrade()
				}
				if forked {
					w.expectFork(others[0])
					others[0].tamper("SET gold stolen", machine.Data, machine.Records)
				}
				w.Run(200 * ms) // for what is on its way to arrive
				w.Heal()
				w.Run(2 * tickTime)
				if others[0].forked {
					w.Failf("wrong answer: %s still goes on from data that has forked", others[0])
				}
			})
		})
	}
}

// A meeting mends the links of an old side. The cluster's voters must go on.
type meeting func(old, voters []*Node)

// meetEitherWay plays a scenario as it would happen, so that the old side stops. It then plays it with no signature to do that.
func meetEitherWay(t *testing.T, options Options, script func(*World, meeting)) {
	for name, proofs := range map[string]bool{"proofs": true, "no_proofs": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, options, func(w *World) {
				script(w, func(old, voters []*Node) {
					for _, n := range old {
						if n.forked = proofs; !proofs {
							withhold(n, is[*wire.Proof])
						}
						n.Links().Mend()
					}
					if proofs { // It may stop before a voter has heard it.
						w.Run(tickTime)
						mustBeStopped(old...)
					} else {
						mustOnlyWarn(w, voters...)
					}
					if !all(voters, func(n *Node) bool { return n.Serving() && n.readsValue("new") }) {
						w.Failf("wrong answer: a voter has given way to the old side%s", w.excuses())
					}
				})
			})
		})
	}
}

// The old disk's side has changed its members more often, which does not make it the cluster.
func TestR21OldDiskThatChangedItsMembersStopsNoMajority(t *testing.T) {
	meetEitherWay(t, even(1, 3, replica.Tuning{}), func(w *World, meet meeting) {
		w.earlierRelease = true
		first, others := w.cast()
		disk := first.CopyDisk()
		for _, reader := range others[:2] {
			w.Run(time.Second)
			first.Promote(reader).Must()
		}
		others[0].set("k", "new")
		w.expectFork()
		first.File = FileOf([]*Node{first}, others) // as old as the disk
		first.Links().Cut(Drop)
		w.Run(100 * ms) // for what is on its way to arrive
		first.restartOn(disk)
		w.Await("it serves alone", 20*time.Second, first.Serving)
		for _, unheard := range others {
			w.Run(time.Second)
			first.RemoveMember(unheard).Must()
		}
		meet([]*Node{first}, others[:2])
		others[0].set("k", "newer")
		w.emptyStopped()
		first.restartOn(&Disk{})
	})
}

// While two voters differ, the third copies neither.
func TestR21SnapshotBreaksNoTie(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{KeepEntries: 4}), func(w *World) {
		healthy, others := w.cast()
		altered, laggard := others[0], others[1]
		w.expectFork()
		altered.tamper("SET gold 500", machine.Data)
		altered.Start()
		w.Await("it serves", 20*time.Second, altered.Serving)
		w.Run(3 * time.Second) // for it to become a witness
		laggard.Links().Cut(Drop)
		healthy.Send("INCR gold").Wait()
		for range 10 {
			healthy.Pin("k", wire.Everyone).Must() // It takes no writes.
		}
		mustOnlyWarn(w, healthy, altered)
		healthy.TrimLog()
		altered.TrimLog()
		stop := withhold(laggard, sentBy(anything, healthy)) // so that it turns to the altered voter
		laggard.Links().Mend()
		w.Run(3 * time.Second)
		stop()
		w.Run(2 * tickTime)
		if laggard.disk.checkpointSlot() >= altered.disk.trimmed {
			w.Failf("wrong answer: %s has copied data that is in dispute", laggard)
		}

		altered.restartOn(&Disk{}) // The operator sides with the healthy voter.
		w.Await("all serve", 30*time.Second, func() bool { return all(w.Nodes(), (*Node).Serving) })
	})
}

// Each side is one voter, so only the versions of their memberships tell them apart.
func TestR21OldDiskOfAReplacedVoterGivesWay(t *testing.T) {
	scenario(t, even(1, 1, replica.Tuning{}), func(w *World) {
		first, others := w.cast()
		heir := others[0]
		disk := first.CopyDisk()
		first.Promote(heir).Must()
		w.Run(time.Second)
		heir.RemoveMember(first).Must()
		w.Run(3 * time.Second)
		heir.set("k", "new")
		w.expectFork(first)
		first.File = FileOf([]*Node{first}, others) // as old as the disk
		first.Links().Cut(Drop)
		first.restartOn(disk)
		w.Await("it serves alone", 20*time.Second, first.Serving)
		first.set("k", "other")
		stop := withhold(first, anything) // The heir hears of its lease first, and must not give way.
		first.Links().Mend()
		w.Run(3 * time.Second)
		stop()
		if !w.Until(5*time.Second, first.hasStopped) {
			w.Failf("wrong answer: %s still goes on from a log that has forked", first)
		}
	})
}

// copyBeforeComparing restarts all three voters, so that one takes a snapshot from an altered one before any
// results have been compared. The healthy one is left down.
func copyBeforeComparing(w *World, meanwhile func()) (healthy, altered, laggard *Node) {
	healthy, others := w.cast()
	altered, laggard = others[0], others[1]
	laggard.Crash()
	for range 10 {
		healthy.set("k", w.unique())
	}
	w.Run(time.Second)
	w.expectFork(altered)
	healthy.TrimLog()
	altered.TrimLog()
	healthy.crashAfterSync()
	altered.tamper("SET gold stolen", machine.Data, machine.Records)
	meanwhile()
	altered.Start()
	laggard.Start()
	w.Run(5 * time.Second)
	if laggard.disk.checkpointSlot() < altered.disk.trimmed {
		w.Failf("the script has missed its case")
	}
	return healthy, altered, laggard
}

func TestR21EarlySnapshotStopsNoHealthyVoter(t *testing.T) {
	for _, name := range []string{"at_once", "after_a_restart", "after_an_upgrade"} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{KeepEntries: 4}), func(w *World) {
				healthy, altered, laggard := copyBeforeComparing(w, func() {
					if name == "after_an_upgrade" {
						w.upgradeAll()
					}
				})
				if name != "at_once" {
					laggard.restart()
				}
				healthy.Start()
				w.Run(tickTime)
				mustOnlyWarn(w, w.Nodes()...)
				mustVoteButRefuse(w.Nodes()...)
				disk := healthy.CopyDisk() // The operator sides with the healthy voter.
				altered.restartOn(disk.clone())
				laggard.restartOn(disk.clone())
			})
		})
	}
}

// One voter is rebuilt from another, and the third is altered later. The first two must then count as two.
func TestR21ConfirmedCopyCounts(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		nodes := w.Nodes()
		nodes[4].Crash() // so that the voters are never unanimous
		nodes[0].restartOn(&Disk{})
		w.awaitServing(nodes[:4]...)
		w.Run(tickTime)
		alterOneBesideTheSource(w, nodes[0], nodes[1:4])
	})
}

// Both other voters are rebuilt from one before either copy is confirmed.
func TestR21CopiesCountOnceAllVotersAgree(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		w.Run(time.Second)
		for _, n := range w.Nodes() {
			n.crashAfterSync()
		}
		for _, n := range others {
			steps := n.disk.steps
			checkpoint := *n.disk.checkpoint()
			checkpoint.Source = leader.Name
			n.disk.steps = append(slices.Clip(steps), &machine.Save{Checkpoint: &checkpoint})
		}
		w.Heal()
		w.awaitServing(w.Nodes()...)
		w.Run(tickTime)
		alterOneBesideTheSource(w, others[0], []*Node{leader, others[1]})
	})
}

func alterOneBesideTheSource(w *World, rebuilt *Node, others []*Node) {
	victim := where(others, func(n *Node) bool { return n != rebuilt.process.store.source })[0]
	w.expectFork(victim)
	victim.tamper("SET k stolen", machine.Data, machine.Records)
	victim.Start()
	victim.mustLoseFork(tickTime, "k", "stolen")
}

// The voters grant it leases and take its writes, and their outcomes are late.
func TestR21NodeAnswersNothingBeforeItIsCompared(t *testing.T) {
	for name, command := range map[string][]string{
		"read":                 {"GET", "k"},
		"read_through_the_log": {"GET", "k"},
		"write":                {"SET", "k", "other", "GET"},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, lenient), func(w *World) {
				_, others := w.cast()
				victim := others[0]
				w.expectFork(victim)
				victim.tamper("SET k stolen", machine.Data, machine.Records)
				stop := alter(victim, func(g *wire.Grant) { g.Outcome = wire.Outcome{} })
				if name == "read_through_the_log" { // No peer seems able to answer.
					alter(victim, func(r *wire.Report) { r.Flags &^= wire.Leased })
				}
				victim.Start()
				for range 20 {
					w.Run(100 * ms)
					if r := victim.send(command...).Wait(); strings.Contains(r.Reply, "stolen") {
						w.Failf("wrong answer: %v", r)
					}
				}
				stop()
				victim.mustLoseFork(tickTime, "k", "stolen")
			})
		})
	}
}

// The first voter to answer differs, and with the node's own grant that makes a lease.
func TestR21NodeThatDiffersAwaitsEveryRunningVoter(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		_, others := w.cast()
		victim := others[0]
		w.expectFork(victim)
		victim.tamper("SET k stolen", machine.Data, machine.Records)
		stop := withhold(victim, sentBy(is[*wire.Grant], others[1]))
		victim.Start()
		if w.Until(5*time.Second, victim.Leased) {
			w.Failf("wrong answer: %s answers from data that has forked", victim)
		}
		stop()
		victim.mustLoseFork(tickTime, "k", "stolen")
	})
}

// An old disk goes on alone, gives two empty readers its log, and changes its members more often than the cluster has.
func TestR21ReadersOfAnOldDiskStopNoVoter(t *testing.T) {
	meetEitherWay(t, even(1, 5, replica.Tuning{}), func(w *World, meet meeting) {
		w.earlierRelease = true
		first, others := w.cast()
		disk := first.CopyDisk()
		voters, readers := others[:2], others[2:4]
		for _, n := range voters {
			w.Run(time.Second)
			first.Promote(n).Must()
		}
		voters[0].set("k", "new")
		w.expectFork()
		side := append([]*Node{first}, readers...)
		split(side, w.Others(side...))
		w.Run(100 * ms)                             // for what is on its way to arrive
		first.File = FileOf([]*Node{first}, others) // as old as the disk
		first.restartOn(disk)
		for _, n := range readers {
			n.File = first.File
			n.restartOn(&Disk{})
		}
		w.awaitServing(side...)
		for _, unheard := range w.Others(side...) {
			w.Run(time.Second)
			first.RemoveMember(unheard).Must()
		}
		meet(side, voters)
		voters[0].set("k", "newer")
		w.emptyStopped()
		for _, n := range side {
			n.Crash()
		}
		for _, n := range side {
			n.restartOn(&Disk{})
		}
	})
}

// The streams are equal and no write has met the altered value, so only an audit shows the difference in time.
func TestR21CopyOfAValueAlteredWithoutATraceStopsNoHealthyVoter(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		healthy, others := w.cast()
		altered, rebuilt := others[0], others[1]
		alterWithoutATrace(altered)
		rebuilt.rebuildFrom(altered)
		w.Run(tickTime)
		warned := all(w.Nodes(), differsFromAny)
		healthy.Send("INCR gold").Wait()
		w.Run(2 * tickTime)
		if !warned {
			w.Failf("wrong answer: the nodes did not say that they differ before a write met the value")
		}
		sideWith(healthy)
	})
}

// The altered value reaches the voter by way of a reader, which asks for no audit.
func TestR21CopyOfAReadersCopyStopsNoHealthyVoter(t *testing.T) {
	scenario(t, even(3, 1, replica.Tuning{}), func(w *World) {
		healthy, others := w.cast()
		altered, rebuilt, reader := others[0], others[1], others[2]
		alterWithoutATrace(altered)
		reader.rebuildFrom(altered)
		w.Run(tickTime)
		rebuilt.rebuildFrom(reader)
		w.Run(tickTime)
		reader.Crash() // Its own fate is not in question.
		healthy.Send("INCR gold").Wait()
		w.Run(2 * tickTime)
		sideWith(healthy)
	})
}

// The copy never hears the first audit's result. At the second, slots are settled many at a time.
func TestR21CopyIsConfirmedUnderLoadByALaterAudit(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		rebuilt := others[0]
		var lost wire.Slot
		alter(rebuilt, func(g *wire.Grant) {
			if lost = cmp.Or(lost, g.Audit.Slot); g.Audit.Slot == lost {
				g.Audit = wire.Outcome{}
			}
		})
		rebuilt.restartOn(&Disk{})
		w.Await("the first audit ends", 20*time.Second, func() bool { return lost != 0 })
		w.Run(9 * time.Second)
		for _, n := range w.Nodes() {
			n.SyncTime = 30 * ms
		}
		for range 500 {
			leader.send("SET", w.unique(), "v")
			w.Run(3 * ms)
		}
		w.Run(tickTime)
		if source := rebuilt.disk.checkpoint().Source; source != rebuilt.Name {
			w.Failf("no progress: %s still counts as a copy of %s", rebuilt, source)
		}
	})
}

// The third voter is right at the audit's slot, and forks while the hashes are being worked out.
func TestR21VoterThatForksDuringAnAuditStopsAfterIt(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		source, others := w.cast()
		rebuilt, victim := others[0], others[1]
		endAudit := alter(rebuilt, func(g *wire.Grant) { g.Audit = wire.Outcome{} })
		rebuilt.rebuildFrom(source)
		w.Await("the audit begins", 5*time.Second, func() bool { return victim.process.store.audit.slot != 0 })
		w.expectFork(victim)
		stop := misread(victim)
		source.Send("SET k right").Wait()
		w.Await("the difference shows", time.Second, func() bool { return differsFromAny(rebuilt) })
		stop()
		endAudit()
		if !w.Until(time.Second, func() bool { return !victim.forked }) {
			w.Failf("wrong answer: %s still goes on from data that has forked", victim)
		}
	})
}

// A copy and its source go wrong alike just before the audit's slot. By then their keys are the healthy voter's again.
func TestR21AuditConfirmsNoCopyWithAnotherOutcome(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		healthy, others := w.cast()
		source, rebuilt := others[0], others[1]
		asked := false
		beginAudit := alter(healthy, func(s *wire.Submit) {
			if slices.ContainsFunc(s.Writes, func(write wire.Write) bool { return write.Origin != 0 && write.Command == nil }) {
				asked = true
				s.Writes = nil
			}
		})
		w.Run(3 * time.Second) // for the source to become a witness
		rebuilt.rebuildFrom(source)
		w.Await("the copy asks for an audit", 5*time.Second, func() bool { return asked })
		w.expectFork()
		misread(source)
		misread(rebuilt)
		healthy.Send("SET k right").Wait()
		healthy.Send("DEL k").Wait()
		beginAudit()
		w.Await("the audit begins", 5*time.Second, func() bool { return rebuilt.process.store.audit.slot != 0 })
		w.Run(2 * time.Second)
		sideWith(healthy)
	})
}

// The copy restarts while it is cut off from its source. The first grant that it then gets from there has an audit's
// result, and no outcome that it can compare.
func TestR21AuditKnowsTheSourceOfEachResult(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		healthy, others := w.cast()
		altered, rebuilt := others[0], others[1]
		alterWithoutATrace(altered)
		rebuilt.rebuildFrom(altered)
		w.Run(time.Second)
		stop := withhold(rebuilt, sentBy(anything, altered))
		rebuilt.crashAfterSync()
		rebuilt.Start()
		w.Await("an audit begins", 5*time.Second, func() bool { return rebuilt.process.store.audit.slot != 0 })
		for range 10 { // so that it knows no outcome from before the audit
			healthy.Pin("k", wire.Everyone).Must() // It may take no writes.
		}
		w.Run(2 * time.Second)
		stop()
		w.Run(time.Second)
		healthy.Send("INCR gold").Wait()
		w.Run(2 * tickTime)
		sideWith(healthy)
	})
}

// misread has a node take "wrong" for "right" in the entries that it receives. Its log still seems to be the others'.
func misread(n *Node) (stop func()) {
	return alter(n, func(a *wire.Append) {
		a.Entries = slices.Clone(a.Entries)
		for i, e := range a.Entries {
			a.Entries[i].Command = bytes.Replace(e.Command, []byte("right"), []byte("wrong"), 1)
		}
	})
}

func alterWithoutATrace(n *Node) {
	n.world.expectFork()
	n.tamper("SET gold 500", machine.Data)
	n.Start()
	n.world.awaitServing(n)
	n.world.Run(3 * time.Second) // for it to become a witness
}

// rebuildFrom empties a node, and has it take its snapshot from a given peer.
func (n *Node) rebuildFrom(source *Node) {
	w := n.world
	stop := withhold(n, sentBy(anything, w.Others(source)...))
	n.restartOn(&Disk{})
	w.Run(3 * time.Second)
	if n.process.store.source != source {
		w.Failf("the script has missed its case")
	}
	stop()
	w.Await("it has joined", recoverWithin, func() bool { return n.Status().Flags.Has(wire.HasJoined) })
}

// sideWith is the operator's choice in a tie.
func sideWith(healthy *Node) {
	disk := healthy.CopyDisk()
	disk.findings = wire.Findings{} // They are the healthy voter's own.
	for _, n := range healthy.world.Others(healthy) {
		n.restartOn(disk.clone())
	}
}
