package sim

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"
)

// TestOldSideSeeds lets all voters of an earlier day go on from that day's disks, as a minority of today's. Each side
// then changes its members and restarts at random. When they meet, the old side must stop for good, and the other lose nothing (R21).
func TestOldSideSeeds(t *testing.T) {
	t.Parallel()
	const usual = 40
	sweepSeeds(t, effort(6, usual, 120), usual, playOldSide,
		"stopped for good", "the old side shuts the true voters out", "the old side has more changes", "the true side waits for a restart")
}

func playOldSide(seed uint64, trace io.Writer, messages bool) Result {
	options := Options{Seed: seed, Voters: []int{1, 1, 2, 3}[seed%4], Readers: int(seed / 4 % 2), Trace: trace, Messages: messages}
	options.RoundTrip = []time.Duration{2 * ms, 20 * ms, 150 * ms}[seed%3]
	return Play(options, func(w *World) {
		w.cast()
		w.Run(3 * time.Second)
		forgetful := w.Voters()
		oldFile := w.File()
		putBack := copyDisks(w, forgetful, forgetful)
		trueVoters := outgrowAtRandom(w, forgetful)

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
	if w.chance(0.5) {
		Between(pick(w, old[:w.options.Voters]...), pick(w, trueVoters...)).Mend()
	} else {
		w.Links().Mend()
	}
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
