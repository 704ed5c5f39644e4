package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// These break an assumption of docs/guarantees.md, and hold the harm to what that says. Old disks have their own file.

func TestAnAlteredValueStaysAtItsNodeUntilAWriteDependsOnIt(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		altered := others[0]
		leader.set("gold", "100")
		alterWithoutATrace(altered)
		mustHave := func(want string, nodes ...*Node) {
			for _, n := range nodes {
				if r := n.get("gold"); !strings.Contains(r.Reply, want) {
					w.Failf("wrong answer: %s has %v, and not %s", n, r, want)
				}
			}
		}
		mustHave("100", w.Others(altered)...)
		w.expectFork(altered)
		leader.Send("INCR gold").Wait()
		w.Run(time.Second)
		if r := altered.get("gold"); strings.Contains(r.Reply, "50") {
			w.Failf("wrong answer: it still serves the altered value: %v", r)
		}
		w.awaitServing(altered)
		mustHave("101", w.Nodes()...)
	})
}

func TestAPauseThatTheHostHidesGivesOldReadsOnlyForTheRestOfALease(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		hidden := others[0]
		leader.set("k", "old")
		w.Run(time.Second)
		split([]*Node{hidden}, w.Others(hidden))
		hidden.Pause()
		before := hidden.process.clock()
		leader.set("k", "new")
		w.Run(time.Minute)
		after := hidden.process.clock()
		hidden.process.origin -= after.Mono - before.Mono
		hidden.wallError -= after.Wall - before.Wall
		hidden.Wake()
		if !hidden.Leased() {
			w.Failf("the script has missed its case")
		}
		write := hidden.send("SET", "k", "lost")
		w.Run(500 * ms)
		hidden.mustRefuse("k")
		if write.Wait().OK() {
			w.Failf("wrong answer: it has acknowledged a write")
		}
	})
}

func TestNodesThatGoBackDuringARaiseStopAndLoseNothing(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		w.roll(newBuild, w.nodes...)
		w.AwaitLeader().set("k", "kept")
		w.AwaitLeader().raiseLevel()
		hasRaise := func(n *Node) bool {
			return slices.ContainsFunc(n.disk.entries, func(e wire.Entry) bool { return e.Raise != 0 })
		}
		w.Await("every log has the raise", time.Second, func() bool { return all(w.nodes, hasRaise) })
		for _, n := range w.nodes {
			n.restartAs(oldBuild)
		}
		w.Run(recoverWithin)
		// A crash may have taken the raise from one node, which then only lacks a majority.
		if stopped := where(w.nodes, func(n *Node) bool { return n.TooOld != nil }); len(stopped) < 2 || slices.ContainsFunc(w.nodes, (*Node).Serving) {
			w.Failf("wrong answer: old builds go on with a log that has the raise; only %v have stopped", stopped)
		}
		for _, n := range w.nodes {
			n.restartAs(newBuild)
		}
		w.awaitServing(w.nodes...)
		if !w.nodes[0].readsValue("kept") {
			w.Failf("wrong answer: the write is lost")
		}
	})
}
