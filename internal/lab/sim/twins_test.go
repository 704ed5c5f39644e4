package sim

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// keepOldAddress has some nodes go on sending to a machine that was replaced under its name.
func keepOldAddress(old *Node, nodes ...*Node) {
	for _, n := range nodes {
		old.world.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
			if from == n && to != old && to.Name == old.Name && m.Via == "" && m.From.Node == n.Name {
				n.Link(old).send(m)
			}
			return m.From.Node == old.Name && m.Via != "", 0
		})
	}
}

// One voter of five is cut off from the leader's side, and an empty machine is started there under its
// name. The network splits just after that machine's Join has reached witness. On the smaller side, the
// log's connections to holder and old are stalled, while leases still get through.
func TestR4ReplacedVoterThatStillRunsGivesNoLease(t *testing.T) {
	scenario(t, even(5, 0, lenient), replaceOneOfFive)
}

// The same, with grantors that stop renewing a holder which stays behind.
func TestR4ReplacedVoterThatStillRunsGivesNoLeaseUnderR10(t *testing.T) {
	raceScenario(t, even(5, 0, replica.Tuning{}), replaceOneOfFive)
}

// The same, where nobody takes over. A takeover on the smaller side mostly ends the holder's lease by itself.
func TestR4ReplacedVoterThatStillRunsGivesNoLeaseWithoutATakeover(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{Lenient: true, Patience: time.Minute}), replaceOneOfFive)
}

func replaceOneOfFive(w *World) {
	leader, others := w.cast()
	holder, witness, old, fourth := others[0], others[1], others[2], others[3]
	leader.set("ban", "none")
	w.Run(time.Second)
	split([]*Node{old}, []*Node{leader, fourth})

	replacement := old.replace()
	small, large := []*Node{holder, witness, old}, []*Node{leader, fourth, replacement}
	split(small, []*Node{replacement})
	isItsJoin := carries(func(e wire.Entry) bool {
		return e.Join != nil && e.Join.Peer.Incarnation == replacement.process.incarnation
	})
	sent := false
	w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
		if !sent && isItsJoin(m.Body) {
			sent = true
			w.After(30*ms, func() { split(small, large) })
		}
		fromSmall := from == holder || from == witness
		stalled := m.To == holder.Name || m.To == old.Name && fromSmall
		bringsLog := is[*wire.Append](m) || is[*wire.Promise](m)
		return sent && stalled && bringsLog, 0
	})
	keepOldAddress(old, holder, witness)
	w.Await("the replacement serves", 20*time.Second, replacement.Serving)
	leader.set("ban", "cheating")
	holder.poll("ban", time.Second)
	w.filters = nil
	old.Crash()
}

// Of three voters, the old process reaches only one and its replacement only the other. The snapshot
// is slow, so the replacement's wait from its start is over when it joins.
func TestR4ReplacedVoterThatStillRunsServesNothingStale(t *testing.T) {
	scenario(t, even(3, 0, longLeases), func(w *World) {
		leader, others := w.cast()
		old, between := others[0], others[1]
		leader.set("k", "old")
		w.Run(time.Second)
		split([]*Node{old}, []*Node{leader})
		replacement := old.replace()
		split([]*Node{replacement}, []*Node{between, old})
		w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			return m.Via != "" || from == between && m.To == old.Name && is[*wire.Append](m), 0
		})
		keepOldAddress(old, between)
		leader.SnapshotRate = slowSnapshot / 3
		w.Await("the replacement joins", 20*time.Second, func() bool { return replacement.Status().Flags.Has(wire.HasJoined) })
		if !old.Leased() {
			w.Failf("the script did not keep the old process's lease alive")
		}
		hunt(leader, old, "k")
		w.filters = nil
		old.Crash()
	})
}

// The old process catches up past its successor's Join and a write, all in one step, and reports as it halts. With the
// leader and one more, it would be a majority that owes nothing to a holder whose grants come from the others.
func TestR4ReplacedVoterIsNoWitnessAsItHalts(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) { haltAfterAWrite(w, false) })
}

// The same step goes on to the successor's removal, after which the log names no incarnation at all.
func TestR4ReplacedVoterIsNoWitnessOnceItsNameIsRemoved(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) { haltAfterAWrite(w, true) })
}

func haltAfterAWrite(w *World, removed bool) {
	leader, others := w.cast()
	holder, old, fourth := others[0], others[2], others[3]
	old.SyncTime = 5 * ms // so that its reports do not wait for its saves
	leader.set("k", "old")
	w.Run(time.Second)
	old.Links().Cut(Drop)
	replacement := old.replace()
	Between(old, replacement).Cut(Drop)
	w.awaitServing(replacement)

	// Only the holder, one more voter and the replacement go on granting to the holder.
	split([]*Node{holder, replacement}, []*Node{leader, fourth})
	starve(holder)
	w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return m.Via != "", 0 })
	w.Run(3 * time.Second)
	write := leader.send("SET", "k", "new")
	w.Run(100 * ms)
	if removed {
		leader.RemoveMember(replacement)
		w.Run(100 * ms)
	}

	keepOldAddress(old, leader)
	Between(old, leader).Mend()
	write.Then(func(*Request) { holder.send("GET", "k") })
	w.Await("the old process halts", 2*time.Second, func() bool { return !old.Up() })
	w.Run(time.Second)
}

// One voter of five is taken for dead and removed, and another machine is started under its name. That one never joins,
// but it may vouch for the slots up to the removal. The network splits just after those have reached one voter of the smaller side.
func TestR4RemovedVoterThatStillRunsGivesNoLease(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{Lenient: true, Patience: time.Minute}), func(w *World) {
		leader, others := w.cast()
		holder, between, old, fourth := others[0], others[1], others[2], others[3]
		leader.set("ban", "none")
		w.Run(time.Second)
		disk := old.CopyDisk()
		split([]*Node{old}, []*Node{leader, fourth})
		w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
			return m.Via != "" || is[*wire.Append](m) && (to == holder || to == old), 0
		})
		write := leader.send("SET", "ban", "cheating")
		write.Then(func(*Request) { holder.send("GET", "ban") })
		w.Run(10 * ms)
		leader.RemoveMember(old)
		w.Run(100 * ms)

		replacement := old.replace()
		replacement.restartOn(disk)
		split([]*Node{holder, between, old}, []*Node{leader, fourth, replacement})
		keepOldAddress(old, holder, between)
		w.Run(2 * time.Second)
		holder.poll("ban", 2*time.Second)
		w.filters = nil
		old.Crash()
		replacement.Crash()
		replacement.halted = true
	})
}

// The other machine has run for a while when the name is removed, so its wait from its start is over.
// The grants that were given just before the removal are still live.
func TestR4RemovedVoterThatStillRunsServesNothingStale(t *testing.T) {
	tuning := longLeases
	tuning.Patience = time.Minute
	scenario(t, even(3, 0, tuning), func(w *World) {
		leader, others := w.cast()
		old, between := others[0], others[1]
		leader.set("k", "old")
		w.Run(time.Second)
		disk := old.CopyDisk()
		split([]*Node{old}, []*Node{leader})
		replacement := old.replace()
		replacement.restartOn(disk)
		split([]*Node{replacement}, []*Node{between, old})
		w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			return m.Via != "" || isJoin(m) || to == old && is[*wire.Append](m), 0
		})
		keepOldAddress(old, between)
		w.Run(3 * time.Second)
		if !old.Leased() {
			w.Failf("the script did not keep the old process's lease alive")
		}
		leader.send("SET", "k", "new").Then(func(*Request) { old.send("GET", "k") })
		w.Run(10 * ms)
		leader.RemoveMember(old)
		w.Run(4 * time.Second)
		w.filters = nil
		old.Crash()
		replacement.Crash()
		replacement.halted = true
	})
}

// TestTwinSeeds replaces a minority of running voters under their names, among faults of the network.
func TestTwinSeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	names := []string{"pause", "stall", "cut", "partition", "delay", "late lane", "bad link", "leader move", "roster"}
	play := func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Voters = []int{3, 5}[seed%2]
		options.Trace, options.Messages = trace, *messagesFlag
		return Play(options, func(w *World) {
			n := &nemesis{World: w, traffic: w.startTraffic()}
			n.start()
			n.faults = some(w, where(faults, func(f fault) bool { return slices.Contains(names, f.name) }))
			w.Run(w.between(0, 2*time.Second))
			doubled := shuffled(w, w.Voters())[:1+w.rand.IntN(options.Voters/2)]
			for _, old := range doubled {
				n.double(old)
				w.Run(w.between(0, 3*time.Second))
			}
			w.Run(w.between(5*time.Second, 8*time.Second))
			n.stopped = true
			n.traffic.stopped = true
			for _, old := range doubled {
				old.Crash()
			}
		})
	}
	playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(5, 40, 100)), play)
	playAll(t, 1061, 1, play) // It found the case of TestR4ReplacedVoterIsNoWitnessAsItHalts.
}

// double starts a second machine under a node's name. Some nodes reach only the first machine, and
// some of those get no log for a while, so that they miss the Join.
func (n *nemesis) double(old *Node) {
	w := n.World
	others := shuffled(w, w.Others(old))
	loyal := others[:pick(w, len(w.Voters())/2, w.rand.IntN(len(others)))]
	disk := pick(w, &Disk{}, old.CopyDisk())
	replacement := old.replace()
	replacement.restartOn(disk)
	keepOldAddress(old, loyal...)
	split([]*Node{old}, others[len(loyal):])
	split([]*Node{replacement}, loyal)
	starved := append(where(loyal, func(*Node) bool { return w.chance(0.4) }), old)
	for _, source := range others {
		source.SnapshotRate = pick(w, 0, slowSnapshot/2)
	}
	n.later(pick(w, 0, w.between(0, 3*time.Second)), func() {
		n.later(7*time.Second, w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			return slices.Contains(starved, to) && is[*wire.Append](m), 0
		}))
	})
}
