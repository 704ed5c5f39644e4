package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestR10HolderThatStaysBehindLosesItsLease(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		starve(others[0])
		leader.set("k", "v")
	})
}

func TestR10ProbationGrows(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		_, others := w.cast()
		flapping := others[0]
		for range 4 {
			w.Await("it is readmitted", 20*time.Second, flapping.Leased)
			flapping.Pause()
			w.Run(time.Second)
			flapping.Wake()
		}
		if w.Until(3*time.Second, flapping.Leased) {
			w.Failf("too soon: %s was readmitted within 3 s of its fourth pause in a row", flapping)
		}
	})
}

func TestR11WritesAndTheLogGoRoundADeadLink(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		Between(leader, others[0]).Cut(Drop)
		others[0].set("k", "v")
	})
}

func TestR11ReportsGoRoundADeadLink(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		_, others := w.cast()
		Between(others[0], others[1]).Cut(Drop)
		others[0].set("k", "v")
	})
}

func TestR12ReadersOfAPausedLeaderFindAnotherFeed(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel", Readers: 5}, func(w *World) {
		c := newTrial(w, 0)
		c.leader.Pause()
		c.Run(2 * time.Second)
		c.judgeStop(c.leader)
	})
}

// A promise carries 16 MiB, so this tail takes two.
func TestTailLongerThanOnePromise(t *testing.T) {
	takesLong(t)
	scenario(t, even(5, 6, lenient), func(w *World) {
		leader, others := w.cast()
		leader.Pin("", leader.String()).Must()
		w.Run(100 * ms)
		// Two voters accept the writes, which is enough. They cannot know it, and the
		// other two know nothing.
		for _, n := range others {
			alter(n, func(a *wire.Append) { a.Chosen = 0 })
			withhold(n, func(m *wire.Message) bool { return is[*wire.Report](m) && leader.Up() })
		}
		feeds := []func(){starve(others[0]), starve(others[1])}
		chosen, value := leader.Status().Chosen, strings.Repeat("v", kv.MaxValueSize)
		const writes = 18
		origins := others[4:] // Each has so few values that they need not take turns.
		for i := range writes {
			origins[i%len(origins)].send("SET", w.unique(), value)
		}
		w.Await("the leader has saved them", time.Second, func() bool { return leader.Status().Saved == chosen+writes })
		for _, n := range append([]*Node{leader}, origins...) {
			n.Crash() // The origins too, or they would send the writes again.
		}
		for _, feed := range feeds {
			feed()
		}
		w.awaitNewLeader(leader).set("k", "v")
		if w.probes["promise in pages"] == 0 {
			w.Failf("the tail fitted into one promise")
		}
	})
}

func TestJoinsDoNotPileUp(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		for _, n := range others {
			n.Crash()
		}
		others[0].Start()
		w.Run(10 * time.Second)
		if s := leader.Status(); s.Highest > s.Chosen+1 {
			w.Failf("unbounded: one join that cannot be chosen has taken %d slots", s.Highest-s.Chosen)
		}
	})
}

// newBusyTrial has 1 MB of writes a second, over connections that are slow to start.
func newBusyTrial(w *World) *trial {
	c, value := newTrial(w, 0), strings.Repeat("v", 2<<10)
	var heavy func()
	heavy = func() {
		for _, n := range where(c.Voters(), func(n *Node) bool { return n != c.leader }) {
			n.send("SET", c.unique(), value)
		}
		if !c.load.stopped {
			c.After(8*ms, heavy)
		}
	}
	heavy()
	for _, window := range []int{1 << 20, 14 << 10} { // those in use start open
		c.Links().Set("slow start", func(l *Link) { l.FirstWindow = window })
		c.Run(1500 * ms)
	}
	c.mark()
	return c
}

func TestQuietWaysAreReadyForAFailure(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, victim := range map[string]func(*trial) *Node{
		"leader": (*trial).theLeader,
		"voter":  func(c *trial) *Node { return c.Node("apn-1") },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel", Readers: 5}, func(w *World) {
				c := newBusyTrial(w)
				stopped := victim(c)
				stopped.Pause()
				c.Run(2 * time.Second)
				f := c.finish(c.Others(stopped))
				c.atMost("write stall", f.Stall, 850*ms)
				c.readsStayedLocal(f)
			})
		})
	}
}

func TestASlowStartDoesNotUnseatALeader(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		w.Links().Set("shrunk", func(l *Link) { l.Shrunk = true })
		c := newBusyTrial(w)
		c.leader.Pause()
		c.Run(3 * time.Second)
		f := c.finish(c.Others(c.leader))
		if changes := c.leaderChanges(); changes > 4 {
			c.Failf("too slow: four nodes saw %d changes of leader", changes)
		}
		c.atMost("write stall", f.Stall, 1600*ms)
		c.readsStayedLocal(f)
	})
}

func TestAStrandedLeaderDoesNotCallItselfOne(t *testing.T) {
	for name, strand := range map[string]func(leader *Node, others []*Node){
		"cut_off": func(leader *Node, _ []*Node) { leader.Links().Cut(Drop) },
		"among_empty_voters": func(_ *Node, others []*Node) {
			for _, n := range others {
				n.restartOn(&Disk{})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				leader, others := w.cast()
				disks := []*Disk{others[0].CopyDisk(), others[1].CopyDisk()}
				strand(leader, others)
				w.Run(time.Second)
				for _, n := range w.Nodes() {
					if n.Status().Leader == leader.Name {
						w.Failf("wrong answer: %s says that %s leads", n, leader)
					}
				}
				for i, n := range others {
					n.restartOn(disks[i])
				}
			})
		})
	}
}
