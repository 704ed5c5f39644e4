package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// bareMajority lets the first of five voters lead, and returns the first three.
func bareMajority(w *World) []*Node {
	voters := w.Nodes()[:3]
	if leader, _ := w.cast(); leader != voters[0] {
		leader.MoveLeader(voters[0]).Must()
	}
	w.Run(time.Second)
	return voters
}

func allServe(nodes []*Node) func() bool {
	return func() bool { return len(where(nodes, (*Node).Serving)) == len(nodes) }
}

// While voters wait for the operator, their probes go to a leader whose process has ended. That says nothing of its link.
func TestR11WaitForARecoveryKeepsANarrowLink(t *testing.T) {
	playSeeds(t, 4, even(5, 0, replica.Tuning{}), func(w *World) {
		voters := bareMajority(w)
		for _, n := range w.Others(voters[2]) {
			n.Crash()
		}
		w.Run(time.Second)
		w.narrowLinks(voters[0].Links(), 130<<10)
		voters[2].SyncTime = 300 * ms
		voters[0].Start()
		voters[1].Start()
		w.Run(10 * time.Second)
		for _, n := range voters {
			if n.Status().Flags.Has(wire.GoingRound) {
				w.Failf("too soon: %s has given up a link that had nothing to carry", n)
			}
		}
		w.PerchRecover()
		w.Await("all three serve", 10*time.Second, allServe(voters))
	})
}

// A voter that goes round a link hears only two of the five directly. It must still count as one that the leader serves.
func TestR11BareMajorityWithADetourSettles(t *testing.T) {
	o := even(5, 0, replica.Tuning{})
	o.RoundTrip = 200 * ms
	playSeeds(t, 4, o, func(w *World) {
		voters := bareMajority(w)
		for _, n := range w.Others(voters...) {
			n.Crash()
		}
		w.Run(5 * time.Second)
		for _, n := range voters {
			n.SyncTime = 400 * ms
		}
		Between(voters[0], voters[1]).Cut(Drop)
		w.Run(3 * time.Second)
		voters[0].Pause()
		w.Run(2 * time.Second)
		voters[0].Wake()
		w.Run(30 * time.Second)
		w.Await("all three serve", 10*time.Second, allServe(voters))
		voters[2].set("after", "v")
	})
}

// crashWithALaggard stops every node, and returns a bare majority of which the second has missed some large writes.
func crashWithALaggard(w *World, missed int) []*Node {
	voters := bareMajority(w)
	voters[1].Crash()
	w.Run(2 * time.Second)
	for i := range missed {
		voters[0].send("SET", fmt.Sprint("missed", i), strings.Repeat("v", 50<<10))
	}
	w.Run(3 * time.Second)
	for _, n := range w.Others(voters[1]) {
		n.Crash()
	}
	return voters
}

// recoverOnNarrowLinks leaves three voters of five, of which the first has narrow links and a slow disk.
// Both others give up their links with it, though each detour ends on such a link. So none hears a majority directly.
func recoverOnNarrowLinks(w *World) []*Node {
	voters := crashWithALaggard(w, 20)
	w.narrowLinks(voters[0].Links(), 130<<10)
	voters[0].SyncTime = 1500 * ms
	for _, n := range voters {
		n.Start()
	}
	w.Run(14 * time.Second)
	w.PerchRecover()
	return voters
}

var farApart = Options{Voters: 5, RoundTrip: 200 * ms}

// Unless it leads, the first voter hands its lease back for as long as its disk is slow. Its clients' reads must still be answered.
func TestR11BareMajorityOnNarrowLinksSettles(t *testing.T) {
	playSeeds(t, 2, farApart, func(w *World) {
		voters := recoverOnNarrowLinks(w)
		slow, end := voters[0], w.Now()+time.Minute
		w.Await("all three serve, or the first has stepped aside", time.Minute, func() bool {
			return allServe(voters[1:])() && (slow.Serving() || strings.Contains(slow.Status().Waiting, "its disk is slow"))
		})
		for _, n := range voters {
			if r := n.get("missed0"); !r.OK() {
				w.Failf("no progress: %v", r)
			}
		}
		slow.SyncTime = voters[1].SyncTime
		w.Await("all three serve", end-w.Now(), allServe(voters))
	})
}

func TestABareMajorityWithASlowDiskKeepsALeader(t *testing.T) {
	takesLong(t)
	t.Parallel()
	knownbug.Shows(t, "slow-disk-keeps-a-bare-majority-changing-leaders", "until one leader has stayed", func(t *testing.T) {
		for options := farApart; options.Seed < 60 && !t.Failed(); {
			options.Seed++
			result := Play(options, func(w *World) {
				recoverOnNarrowLinks(w)
				ballots, changedAt := w.Counters().Ballots, w.Now()
				w.Await("one leader has stayed for 10 s", time.Minute, func() bool {
					if now := w.Counters().Ballots; now != ballots || w.Leader() == nil {
						ballots, changedAt = now, w.Now()
					}
					return w.Now() >= changedAt+10*time.Second
				})
			})
			if result.Err != nil {
				t.Errorf("seed %d: %v", options.Seed, result.Err)
			}
		}
	})
}

// Both followers have given up their links with the leader, and reach it through each other. None of the
// three then hears a majority directly, but all answer, and another leader would do no better.
func TestR11BareMajorityThatGoesRoundKeepsItsLeader(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		voters := bareMajority(w)
		for _, n := range w.Others(voters...) {
			n.Crash()
		}
		w.Run(2 * time.Second)
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			if r, ok := m.Body.(*wire.Report); ok && m.From.Node != voters[0].Name {
				changed := *r
				changed.Flags = r.Flags&^wire.Leased | wire.GoingRound
				changed.Silent = slices.Sorted(slices.Values(append([]wire.NodeID{voters[0].Name}, r.Silent...)))
				m.Body = &changed
			}
			return false, 0
		})
		suspects := func(n *Node) bool { return n.Status().Flags.Has(wire.Suspects) }
		if w.Until(5*time.Second, func() bool { return slices.ContainsFunc(voters, suspects) }) {
			w.Failf("too soon: a voter wants another leader")
		}
	})
}
