package sim

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Two of three voters promise a restart ballot, one after the other, and their promises are late. Each
// then loses its disk and is rebuilt, the second only after the first is well. No message is changed.
func TestR14LatePromisesOfRebuiltVotersCannotUndoAWrite(t *testing.T) {
	takesLong(t)
	t.Parallel()
	var reached atomic.Int32
	playAll(t, 1, 16, func(seed uint64, trace io.Writer) Result {
		options := even(3, 0, lenient)
		options.Seed, options.Trace = seed, trace
		return Play(options, func(w *World) {
			if playLatePromises(w) {
				reached.Add(1)
			}
		})
	})
	if reached.Load() == 0 && !t.Failed() {
		t.Error("no seed reached the end of the script")
	}
}

// playLatePromises gives up if the seed draws the ballots in another order than it needs.
func playLatePromises(w *World) (reached bool) {
	w.cast()
	joined := func(n *Node) bool { return n.Status().Flags.Has(wire.HasJoined) }

	// A power cut. The restart's leader is slow to get the joins, and to answer the others' probes.
	stopJoins := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return isJoin(m), 0 })
	for _, n := range w.nodes {
		n.restart()
	}
	w.Run(2500 * ms)
	second := w.AwaitLeader()
	owner := w.Node(second.Status().Backups[0])
	first := w.Others(second, owner)[0]
	stopEchoes := withhold(owner, is[*wire.Echo])
	var delay time.Duration // The first has old news of the others.
	stopDelay := w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
		if to == first && is[*wire.Report](m) {
			return false, delay
		}
		return false, 0
	})
	for ; delay < time.Second; delay += 50 * ms {
		w.Run(100 * ms)
	}
	stopJoins()
	withheld := w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) { return from == first && isJoin(m), 0 })
	stopAll := withhold(first, func(m *wire.Message) bool {
		a, ok := m.Body.(*wire.Append)
		return ok && a.Lead.Ballot.Quorum == wire.Joined
	})
	if !w.Until(time.Second, func() bool { return joined(second) && joined(owner) }) {
		return false
	}

	// From here on, what a voter says of the next restart ballot is late.
	var ballot wire.Ballot
	var promises, reports []func()
	stopHolding := w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		deliver := func() { from.Link(to).carry(m, 0) }
		if p, ok := m.Body.(*wire.Promise); ok && p.Ballot == ballot && to == owner && m.To == owner.Name {
			promises = append(promises, deliver)
		} else if r, ok := m.Body.(*wire.Report); ok && r.Lead.Ballot == ballot && to == second && m.To == second.Name {
			reports = append(reports, deliver)
		}
		own := from.Status().Lead.Ballot
		if from == first && ballot.Round == 0 && own.Quorum == wire.Disks && own.Owner == owner.process.incarnation {
			ballot = own
		}
		return own == ballot && ballot.Round > 0 || from == first && ballot.Round == 0 && is[*wire.Report](m), 0
	})
	stopEchoes()
	if !w.Until(time.Second, func() bool { return len(promises) > 0 && len(reports) > 0 }) {
		return false
	}
	stopAll()
	stopDelay()
	withheld()
	rebuild := func(n *Node) {
		n.SwapDisk(&Disk{})
		w.Run(2 * time.Second)
		n.Start()
		w.Await("it is rebuilt", 20*time.Second, n.Serving)
		w.Run(time.Second)
	}
	rebuild(first)
	w.AwaitLeader().MoveLeader(first).Must()
	w.Run(time.Second)
	second.restart() // It would otherwise know the first's late report for that of a dead process.
	w.awaitServing(second)
	if first.Status().Lead.Ballot.Compare(ballot) >= 0 {
		return false
	}
	had := len(promises)
	reports[0]()
	w.Await("the second promises too", time.Second, func() bool { return len(promises) > had })
	rebuild(second)
	stopHolding()

	owner.Links().Cut(Drop)
	w.Run(time.Second)
	first.set("k", "acknowledged")
	for _, deliver := range promises {
		deliver()
	}
	w.Run(100 * ms)
	owner.send("SET", "k", "other")
	owner.Links().Mend()
	w.Run(3 * time.Second)
	return true
}
