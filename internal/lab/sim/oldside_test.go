package sim

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// TestOldSideSeeds lets all voters of an earlier day go on from that day's disks, as a minority of today's. Each side
// then changes its members and restarts at random. When they meet, the old side must stop for good, and the other lose nothing (R21).
// Both may stop for an operator only if the old side is the mirror image of a true one: see hasOutgrown.
func TestOldSideSeeds(t *testing.T) {
	t.Parallel()
	const usual = 40
	sweepSeeds(t, effort(6, usual, 120), usual, playOldSide,
		"stopped for good", "the old side shuts the true voters out", "the old side has more changes", "the true side waits for a restart")
}

// TestAgedSideSeeds adds what takes evidence away. The old side may restart until its lineage no longer reaches the fork, and
// the forgetful voters may be emptied, be removed, or get their true disks back.
func TestAgedSideSeeds(t *testing.T) {
	t.Parallel()
	const usual = 30
	play := func(seed uint64, trace io.Writer, messages bool) Result {
		return playSides(seed, trace, messages, true)
	}
	sweepSeeds(t, effort(4, usual, usual), usual, play, "a lineage no longer reaches the fork", "only the old side stops")
}

func playOldSide(seed uint64, trace io.Writer, messages bool) Result {
	return playSides(seed, trace, messages, false)
}

func playSides(seed uint64, trace io.Writer, messages, ages bool) Result {
	options := Options{Seed: seed, Voters: []int{1, 1, 2, 3}[seed%4], Readers: int(seed / 4 % 2), Trace: trace, Messages: messages}
	options.RoundTrip = []time.Duration{2 * ms, 20 * ms, 150 * ms}[seed%3]
	return Play(options, func(w *World) {
		w.cast()
		w.Run(3 * time.Second)
		forgetful := w.Voters()
		oldFile := w.File()
		putBack := copyDisks(w, forgetful, forgetful)
		trueVoters := outgrowAtRandom(w, forgetful)

		trueFile := w.File()
		var trueDisk *Disk
		if ages {
			trueDisk = forgetful[0].CopyDisk()
		}
		w.expectFork()
		putBack()
		for _, n := range forgetful {
			n.File = oldFile
			n.Start()
		}
		w.awaitServing(forgetful...)
		trueSide := w.Others(forgetful...)
		version := trueVoters[0].Status().MembersVersion
		old := changeOldSide(w, forgetful, trueSide)
		w.probeIf(old[0].Status().MembersVersion > version, "the old side has more changes")
		if ages {
			for _, n := range trueVoters {
				n.File = trueFile
			}
			for grows := w.chance(0.3); grows && !hasOutgrown(old); {
				w.Run(3 * time.Second)
				old = append(old, addToOldSide(w, old, trueSide))
			}
			if seed%19 == 1 { // It costs as much as ten other runs.
				ageLineage(w, old)
			}
			if hasOutgrown(old) && w.chance(0.7) {
				loseTheEvidence(w, old, trueVoters, trueDisk)
				return
			}
		}
		if w.chance(0.3) {
			w.probes["the true side waits for a restart"]++
			for _, n := range trueVoters {
				n.crashAfterSync()
				n.Start()
			}
		}
		meet(w, old, trueVoters)
	})
}

// outgrowAtRandom adds voters until the given ones are a minority, and returns the new ones.
func outgrowAtRandom(w *World, first []*Node) (added []*Node) {
	for len(added) <= len(first) {
		n := first[0].enlist()
		grow(w, []*Node{n})
		added = append(added, n)
		switch other := pick(w, w.Voters()...); {
		case len(w.Voters()) < 3:
		case w.chance(0.2):
			other.Empty()
			w.awaitServing(w.Voters()...)
			w.Run(3 * time.Second)
		case w.chance(0.2):
			expel(first[0], first[0].enlist())
		}
	}
	w.awaitServing(w.Voters()...)
	return added
}

// changeOldSide returns the nodes of that side, once it has changed its members a few times.
func changeOldSide(w *World, forgetful, trueSide []*Node) (old []*Node) {
	old = slices.Clone(forgetful)
	first := old[0]
	version := first.Status().MembersVersion
	for range w.rand.IntN(6) {
		w.Run(3 * time.Second)
		switch w.rand.IntN(4) {
		case 0:
			for _, m := range first.Status().Members {
				if n := w.Node(m.Node); slices.Contains(trueSide, n) {
					first.disown([]*Node{n})
				}
			}
		case 1:
			w.probeIf(first.Status().MembersVersion > version, restartedAfterAChange)
			for _, n := range old {
				n.restart()
			}
			w.awaitServing(old...)
		case 2:
			for range w.rand.IntN(60) {
				first.send("SET", "other", w.unique())
			}
		default:
			old = append(old, addToOldSide(w, old, trueSide))
		}
	}
	if unheard := trueSide[len(trueSide)-1]; w.chance(0.4) && !unheard.halted {
		w.probes["the old side shuts the true voters out"]++
		for _, n := range where(trueSide, func(n *Node) bool { return n.nominated }) {
			first.AddMember(n).Must()
			first.disown([]*Node{n})
		}
	}
	w.awaitServing(old...)
	return old
}

func addToOldSide(w *World, old, trueSide []*Node) *Node {
	n := w.NewNode(old[0].Region)
	n.Crash()
	split([]*Node{n}, trueSide)
	n.File = FileOf(old[:w.options.Voters], append(slices.Clone(old[w.options.Voters:]), n))
	n.Start()
	old[0].AddMember(n).Must()
	w.awaitServing(n)
	if w.chance(0.6) {
		w.Run(3 * time.Second)
		old[0].Promote(n).Must()
	}
	return n
}

// meet lets one forgetful voter reach one true voter, or mends all links.
func meet(w *World, old, trueVoters []*Node) {
	w.expectFork(old...)
	isMirrorImage := hasOutgrown(old) && w.probes[restartedAfterAChange] > 0
	if isMirrorImage {
		w.expectFork(w.Nodes()...)
	}
	if w.chance(0.5) {
		Between(pick(w, old[:w.options.Voters]...), pick(w, trueVoters...)).Mend()
	} else {
		w.Links().Mend()
	}
	if isMirrorImage {
		w.probes["both stop: the old side has outgrown its old disks, and restarted"]++
		w.Run(2 * time.Second)
		keepTheTrueSide(w, old, trueVoters)
		return
	}
	w.probes["only the old side stops"]++
	mustStopForGood(old...)
	w.ledger.newest = trueVoters[0].disk.checkpoint() // The old log may be the longer.
	w.Links().Mend()
	if !w.Until(5*time.Second, func() bool { return all(trueVoters, (*Node).Serving) }) {
		w.PerchRecover().Must()
	}
	w.awaitServing(trueVoters...)
	if r := trueVoters[0].get("k"); !strings.Contains(r.Reply, "new") {
		w.Failf("wrong answer: the cluster has lost a write: %v", r)
	}
}

const restartedAfterAChange = "the old side restarts after a change of members"

// hasOutgrown reports whether the old disks are a minority of their own side's voters too.
func hasOutgrown(old []*Node) bool { return len(old[0].knownVoters()) > 2*old[0].world.options.Voters }

// ageLineage restarts a side until its lineage has dropped every run that the other side has.
func ageLineage(w *World, side []*Node) {
	w.probes["a lineage no longer reaches the fork"]++
	w.probeIf(hasOutgrown(side), restartedAfterAChange)
	for parted := side[0].Status().Chosen; side[0].Status().Lineage[0].First <= parted; {
		for _, n := range side {
			n.restart()
		}
		w.Await("they join", recoverWithin, func() bool {
			return all(side, func(n *Node) bool { return n.Status().Flags.Has(wire.HasJoined) })
		})
	}
	w.awaitServing(side...)
}

// loseTheEvidence leaves the old side without one forgetful folder, or without any, before the sides meet.
func loseTheEvidence(w *World, old, trueVoters []*Node, trueDisk *Disk) {
	forgetful, heirs := old[:w.options.Voters], old[w.options.Voters:]
	w.Run(3 * time.Second)
	switch w.rand.IntN(3) {
	case 0:
		w.probes["both stop: a forgetful voter has its true disk back"]++
		for _, n := range forgetful {
			n.Crash()
		}
		w.Run(time.Second) // for what is on its way to arrive
		forgetful[0].File = trueVoters[0].File
		forgetful[0].restartOn(trueDisk)
		trueVoters = append(trueVoters, forgetful[0])
		forgetful, old = forgetful[1:], heirs
	case 1:
		w.probes["both stop: the forgetful voters were removed"]++
		for _, n := range forgetful {
			heirs[0].RemoveMember(n).Must()
			n.Crash()
			n.dismissed = false // The cluster has not removed it.
			w.awaitServing(heirs...)
			w.Run(3 * time.Second)
		}
		old = heirs
	default:
		w.probes["both stop: the forgetful voters were emptied"]++
		for _, n := range forgetful {
			n.File = FileOf(old, nil)
			n.restartOn(&Disk{})
			w.awaitServing(old...)
			w.Run(3 * time.Second)
		}
		forgetful = nil
	}
	for _, n := range forgetful {
		n.SwapDisk(&Disk{})
		n.File = trueVoters[0].File
	}
	w.expectFork(w.Nodes()...)
	w.Links().Mend()
	old[0].Link(trueVoters[0]).send(reportOf(old[0], trueVoters[0])) // The sides may have no member in common.
	w.Run(12 * time.Second)
	if slices.Contains(old[0].Status().ShutOut, trueVoters[0].Name) && !old[0].hasStopped() {
		w.probes["of those, only the true side stops: the old one shuts it out"]++
		mustAwaitAChoice(trueVoters...)
		for _, n := range old {
			n.SwapDisk(&Disk{})
			n.File = trueVoters[0].File
			n.halted = slices.Contains(heirs, n)
		}
		w.perchKeep(trueVoters[0].File, trueVoters[0]).Must()
		w.ledger.newest = trueVoters[0].disk.checkpoint()
		return
	}
	keepTheTrueSide(w, old, trueVoters)
}

func keepTheTrueSide(w *World, old, trueVoters []*Node) {
	mustAwaitAChoice(slices.Concat(old, trueVoters)...)
	w.Links().Mend()
	w.Run(time.Second)
	readers := where(w.Others(slices.Concat(old, trueVoters)...), (*Node).hasStopped)
	mustGoOnAfterKeep(slices.Concat(trueVoters, readers), old, "new")
}
