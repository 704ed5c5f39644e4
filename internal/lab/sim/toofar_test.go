package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A node that is ready without a lease must owe that to its distance alone, since a rolling restart goes on past it.

// moveAVoterAway returns once that voter is ready without a lease.
func moveAVoterAway(w *World) (far *Node) {
	_, others := w.cast()
	far = others[0]
	far.Links().Slow(150 * ms)
	w.Run(5 * time.Second)
	w.Await("it is ready without a lease", 5*time.Second, func() bool { return far.Status().Ready && !far.Leased() })
	return far
}

func (n *Node) mustStayUnready() {
	if n.world.Until(3*time.Second, func() bool { return n.Status().Ready }) {
		n.world.Failf("too soon: %s says that it is ready", n)
	}
}

func TestAVoterThatIsTooFarForALeaseIsReady(t *testing.T) {
	scenario(t, Options{Geography: "far"}, func(w *World) {
		far := moveAVoterAway(w)
		w.AwaitLeader().set("k", "new")
		if r := far.get("k"); !strings.Contains(r.Reply, "new") {
			w.Failf("no progress: %s is ready, and answers %v", far, r)
		}
	})
}

func TestAFarVoterIsNotReadyWhileTheLogDoesNotReachIt(t *testing.T) {
	scenario(t, Options{Geography: "far"}, func(w *World) {
		far := moveAVoterAway(w)
		stop := starve(far)
		w.AwaitLeader().set("k", "v")
		w.Run(2 * time.Second)
		far.mustStayUnready()
		stop()
	})
}

func TestAFarVoterIsNotReadyWhileMostOthersHaveNoLease(t *testing.T) {
	scenario(t, Options{Geography: "far"}, func(w *World) {
		far := moveAVoterAway(w)
		for _, n := range w.Others(far, w.AwaitLeader())[:2] {
			defer withhold(n, is[*wire.Grant])()
		}
		w.Run(2 * time.Second)
		far.mustStayUnready()
	})
}

func TestAVoterThatIsLaterThanDistanceExplainsIsNotReady(t *testing.T) {
	scenario(t, Options{Geography: "far"}, func(w *World) {
		_, others := w.cast()
		others[0].Links().Slow(350 * ms)
		w.Run(10 * time.Second)
		others[0].mustStayUnready()
	})
}

func TestAVoterThatIsNearEnoughIsNotReadyWithoutALease(t *testing.T) {
	scenario(t, Options{Geography: "far"}, func(w *World) {
		_, others := w.cast()
		defer withhold(others[0], is[*wire.Grant])()
		w.Run(2 * time.Second)
		others[0].mustStayUnready()
	})
}
