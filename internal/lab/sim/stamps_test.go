package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// stamping is a cluster whose writes take longer to spread than its clocks differ.
var stamping = Options{Geography: "kestrel", MaxClockOffset: 50 * ms, Tuning: lenient}

// heat reads and writes a key until its writes are stamped, and lets the last of them end.
func heat(w *World, key string) (leader *Node, others []*Node) {
	w.Run(3 * time.Second) // for the leader to move to its place
	leader, others = w.cast()
	before := w.Counters().Stamped
	w.Await("writes are stamped", 5*time.Second, func() bool {
		leader.send("SET", key, w.unique())
		others[0].send("GET", key)
		return w.Counters().Stamped > before
	})
	w.Run(time.Second)
	return leader, others
}

// writeAndWatch writes a key, reads it everywhere every few milliseconds until the write
// is acknowledged, and then once more.
func writeAndWatch(writer *Node, key string) {
	w := writer.world
	for write, done := writer.send("SET", key, w.unique()), false; !done; w.Run(5 * ms) {
		if done = write.Answered; done && !write.OK() {
			w.Failf("no progress: %v", write)
		}
		for _, n := range w.Nodes() {
			n.send("GET", key)
		}
	}
}

func TestR9ReleaseWaitsForTheSlowestClock(t *testing.T) {
	scenario(t, stamping, func(w *World) {
		leader, others := heat(w, "k")
		leader.SetWallError(25 * ms)
		for _, n := range others {
			n.SetWallError(-25 * ms)
		}
		w.Run(2 * time.Second) // until the clocks are trusted again
		writeAndWatch(leader, "k")
	})
}

// The leader's clock is wrong only for the instant in which it stamps a write.
func TestR9StampAnHourAheadBlocksNothing(t *testing.T) {
	scenario(t, stamping, func(w *World) {
		leader, others := heat(w, "k")
		hideReceipts(others[0], others[1]) // So only its mark can keep it from the old value.
		leader.SetWallError(time.Hour)
		w.After(2*flushGap, func() { leader.SetWallError(0) })
		writeAndWatch(leader, "k")
	})
}

func TestR9NodeWithABadClockStopsRelyingOnIt(t *testing.T) {
	scenario(t, stamping, func(w *World) {
		leader, others := heat(w, "k")
		slow := others[0]
		slow.SetWallError(-time.Minute)
		w.Await("it says so", 5*time.Second, func() bool { return slow.Status().Flags.Has(wire.BadClock) })
		writeAndWatch(leader, "k")
	})
}

func TestR9IsOffWithoutABound(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		leader, others := w.cast()
		others[0].SetWallError(-time.Minute)
		for range 10 {
			writeAndWatch(leader, "k")
		}
	})
}

// Only its neighbour can prove that the reader's clock is outside the bound.
func TestR9ClockThatDriftsOutIsNoticed(t *testing.T) {
	scenario(t, Options{Geography: "kestrel", Readers: 1, MaxClockOffset: 50 * ms}, func(w *World) {
		for _, n := range w.Nodes() {
			n.SetWallError(0)
		}
		for _, stray := range []*Node{w.Nodes()[5], w.Node("apn-1")} {
			for _, by := range []time.Duration{35 * ms, 70 * ms} { // neither is a step
				stray.SetWallError(by)
				w.Run(time.Second)
			}
			for _, n := range w.Nodes() {
				if bad := n.Status().Flags.Has(wire.BadClock); bad != (n == stray) {
					w.Failf("wrong answer: with %s 70 ms ahead, %s says that its clock is bad: %v", stray, n, bad)
				}
			}
			stray.SetWallError(0)
			w.Run(time.Second)
		}
	})
}

// Most of the scenarios below have a stamp from a clock that is far off and does not know.
// Its write is released by the monotonic clock, while its stop time is yet to come.

// misleadClock puts the leader's clock an hour ahead, and hides that in every exchange that
// would show it. The clock is right again once stampAnHourAhead has had a write stamped.
func misleadClock(leader *Node) {
	w := leader.world
	resume := withhold(leader, is[*wire.Grant]) // One that is on its way would prove the clock bad, for good.
	w.Run(300 * ms)
	leader.SetWallError(time.Hour)
	for _, n := range w.Others(leader) {
		withhold(n, func(m *wire.Message) bool {
			if g, ok := m.Body.(*wire.Grant); ok && g.Wall > epoch+time.Hour {
				hidden := *g
				hidden.Wall -= time.Hour
				m.Body = &hidden
			}
			return false
		})
	}
	alter(leader, func(g *wire.Grant) { g.Wall += leader.wallError })
	resume()
	w.Run(2 * time.Second)
}

// stampAnHourAhead sets a misled clock right once the next write is stamped.
func stampAnHourAhead(leader *Node) {
	w := leader.world
	stamped := w.Counters().Stamped
	w.After(2*flushGap, func() {
		leader.SetWallError(0)
		if w.Counters().Stamped == stamped {
			w.Failf("the script's write was not stamped")
		}
	})
}

func TestR9UnnoticedClockErrorBlocksNothing(t *testing.T) {
	scenario(t, stamping, func(w *World) {
		leader, others := heat(w, "k")
		misleadClock(leader)
		hideReceipts(others[0], others[1]) // So only its mark can keep it from the old value.
		alter(others[2], func(r *wire.Report) { r.Released = 0 })
		stampAnHourAhead(leader)
		writeAndWatch(leader, "k")
		others[2].set("k", "next") // It trusts its clock, and no peer tells it what is released.
	})
}

func TestR9ClockThatStepsIsNotReliedOn(t *testing.T) {
	scenario(t, withReader, func(w *World) {
		leader, others := heat(w, "k")
		reader := others[len(others)-1]
		hideReceipts(reader, others[1])
		withhold(reader, is[*wire.Grant]) // So no peer tells it the time.
		reader.SetWallError(-time.Minute)
		writeAndWatch(leader, "k")
	})
}

// withReader has a node that grants nothing to itself, so a script decides which floors it sees.
var withReader = Options{Geography: "kestrel", Readers: 1, MaxClockOffset: 50 * ms, Tuning: longLeases}

// releaseWithout has a write released while a node has not even received it. The node
// will then have to wait out the stamp by itself.
func releaseWithout(absent, leader *Node) (feed func()) {
	feed = starve(absent)
	alter(absent, func(r *wire.Report) { r.Released = 0 })
	stampAnHourAhead(leader)
	leader.set("k", "new")
	return feed
}

func TestR9StampsBelowTheFloorAreSpent(t *testing.T) {
	for _, first := range []string{"floor", "write"} {
		t.Run(first+"_first", func(t *testing.T) {
			scenario(t, withReader, func(w *World) {
				leader, others := heat(w, "k")
				misleadClock(leader)
				reader := others[len(others)-1]
				renew := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
					return sentBy(is[*wire.Renew], reader)(m), 0
				})
				w.Run(4 * time.Second)
				feed := releaseWithout(reader, leader)
				if first == "floor" {
					renew()
					w.Run(time.Second)
					feed()
				} else {
					received := reader.Status().Received
					feed()
					w.Await("it has the write", 2*time.Second, func() bool { return reader.Status().Received > received })
					renew()
				}
				reader.poll("k", time.Second)
			})
		})
	}
}

func voterNames(w *World) (names []string) {
	for _, n := range w.Voters() {
		names = append(names, n.String())
	}
	return names
}

func pinToVoters(w *World, prefix string) { w.AwaitLeader().Pin(prefix, voterNames(w)...).Must() }

func TestR9StampIsSpentForANewResponder(t *testing.T) {
	scenario(t, withReader, func(w *World) {
		pinToVoters(w, "k")
		leader, others := heat(w, "k")
		misleadClock(leader)
		reader := others[len(others)-1]
		withhold(reader, is[*wire.Grant]) // It goes on with a lease from before the write.
		feed := releaseWithout(reader, leader)
		leader.Pin("k", wire.Everyone)
		w.Run(100 * ms)
		feed()
		reader.poll("k", time.Second)
	})
}

func TestR9StampedWritesAreCarriedOutInOrder(t *testing.T) {
	scenario(t, stamping, func(w *World) {
		leader, _ := heat(w, "k")
		slowUserAt(leader).hold("k1", 500*ms)
		earlier := leader.Send("SET k1 v")
		later := leader.Send("SET k2 v").Wait()
		if !earlier.Answered {
			w.Failf("wrong answer: %v overtook %v", later, earlier)
		}
	})
}

// Reads of several hot keys rely on this order: see package gate.
func TestR9StampedWritesKeepTheirOrder(t *testing.T) {
	scenario(t, withReader, func(w *World) {
		pinToVoters(w, "k")
		heat(w, "k1")
		leader, others := heat(w, "k2")
		feed := starve(others[len(others)-1])
		leader.Pin("k1", wire.Everyone)
		leader.Pin("k1", voterNames(w)...)
		w.Run(300 * ms)
		earlier := leader.Send("SET k1 v") // It waits for the reader, by those changes of the roster.
		later := leader.Send("SET k2 v")
		w.Run(time.Second)
		if later.Answered && !earlier.Answered {
			w.Failf("wrong answer: %v overtook %v", later, earlier)
		}
		feed()
		later.Wait()
	})
}
