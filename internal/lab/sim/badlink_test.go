package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// resumeWithABadLink starts the first three voters, which takes a forced recovery if there are five.
// The link between two of them carries reports but not the log, in one direction or both.
func resumeWithABadLink(from, to *Node, ways int) {
	const goingRound = 14 * time.Second
	w := from.world
	voters := w.Nodes()[:3]
	w.dropLog(Between(from, to)[:ways])
	for _, n := range voters {
		n.Start()
	}
	if len(w.Nodes()) > len(voters) {
		w.Run(3 * time.Second)
		w.PerchRecover()
	}
	w.Await("a majority serves", goingRound, func() bool { return len(where(voters, (*Node).Serving)) > len(w.Nodes())/2 })
	for _, n := range voters {
		if n != from && n != to && n.Status().Flags.Has(wire.GoingRound) {
			w.Failf("too soon: %s has given up a good link", n)
		}
	}
	w.Run(goingRound) // If the restart did not need the link, a voter may only now find it bad.
	for _, n := range voters {
		n.set("after", "v")
	}
	w.filters = nil
}

func crashAfterCasting(w *World) {
	w.cast()
	for _, n := range w.Nodes() {
		n.Crash()
	}
}

// Every link is tried, since chance decides who owns a restart's ballot.
func TestR11RestartGoesRoundALinkWithoutTheLog(t *testing.T) {
	takesLong(t)
	t.Parallel()
	crashes := map[string]func(*World){
		"no_tail":     crashAfterCasting,
		"first_tail":  func(w *World) { leaveALongTail(w.Nodes()[0]) },
		"second_tail": func(w *World) { leaveALongTail(w.Nodes()[1]) },
	}
	links := []struct{ from, to, ways int }{
		{0, 1, 2}, {0, 2, 2}, {1, 2, 2},
		{0, 1, 1}, {0, 2, 1}, {1, 2, 1},
		{1, 0, 1}, {2, 0, 1}, {2, 1, 1},
	}
	for _, voters := range []int{3, 5} {
		for name, crash := range crashes {
			for _, l := range links {
				t.Run(fmt.Sprintf("3_of_%d/%s/%d_to_%d_in_%d_ways", voters, name, l.from, l.to, l.ways), func(t *testing.T) {
					playSeeds(t, 2, even(voters, 0, replica.Tuning{}), func(w *World) {
						crash(w)
						resumeWithABadLink(w.Nodes()[l.from], w.Nodes()[l.to], l.ways)
					})
				})
			}
		}
	}
}

// A restart begins only when its voters have the same chosen slots.
func TestR11LaggardGoesRoundALinkBeforeARestart(t *testing.T) {
	playSeeds(t, 2, even(3, 0, replica.Tuning{}), func(w *World) {
		source, other, laggard := w.Nodes()[0], w.Nodes()[1], w.Nodes()[2]
		w.cast()
		laggard.Crash()
		w.awaitServing(source, other)
		source.set("missed", "v")
		w.Run(time.Second)
		for _, n := range w.Others(laggard) {
			n.disk.firm = len(n.disk.steps)
			n.Crash()
		}
		Between(laggard, other).Slow(20 * ms) // A laggard asks the nearest voter.
		resumeWithABadLink(laggard, source, 2)
	})
}

// A founder of a recovery fetches what it lacks from one source.
func TestR11LaggardGoesRoundALinkBeforeARecovery(t *testing.T) {
	t.Parallel()
	for source := range 2 {
		t.Run(fmt.Sprint("from_", source), func(t *testing.T) {
			playSeeds(t, 2, even(5, 0, replica.Tuning{}), func(w *World) {
				laggard, lost := w.Nodes()[2], w.Nodes()[4]
				if leader, _ := w.cast(); leader != lost {
					leader.MoveLeader(lost).Must() // so that the laggard has no leader to probe
				}
				w.Run(time.Second)
				laggard.Crash()
				w.Run(2 * time.Second)
				w.Nodes()[0].set("missed", "v")
				w.Run(time.Second)
				for _, n := range w.Others(laggard) {
					n.Crash()
				}
				Between(laggard, w.Nodes()[1-source]).Slow(20 * ms) // A laggard asks the nearest voter.
				resumeWithABadLink(laggard, w.Nodes()[source], 2)
			})
		})
	}
}

// Whether a majority is current in a restart depends on who stands first. Here no follower ever says that it is.
func TestR11ARestartNeedsNoCurrentMajorityToGoRound(t *testing.T) {
	t.Parallel()
	for first := range 3 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			playSeeds(t, 4, even(3, 0, replica.Tuning{}), func(w *World) {
				leaveALongTail(w.Nodes()[1])
				w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
					if report, ok := m.Body.(*wire.Report); ok && !report.Flags.Has(wire.HasJoined) && !report.Flags.Has(wire.Leading) {
						report.Flags &^= wire.Current
					}
					return false, 0
				})
				resumeWithABadLink(w.Nodes()[first], w.Nodes()[(first+1)%3], 2)
			})
		})
	}
}
