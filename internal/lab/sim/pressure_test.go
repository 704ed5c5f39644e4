package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

func TestOnlyOverdueWritesCloseTheWindow(t *testing.T) {
	takesLong(t)
	value := strings.Repeat("v", 64<<10)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		origin, sent := w.Node("use-1"), 0
		burst := func() (requests []*Request) { // of twice the least window
			for range 64 {
				sent++
				requests = append(requests, origin.send("SET", fmt.Sprint("k", sent), value))
			}
			return requests
		}
		count := func(requests []*Request, outcome history.Outcome) (n int) {
			for _, r := range requests {
				if r.Wait().Outcome == outcome {
					n++
				}
			}
			return n
		}
		expectAllDone := func(when string) {
			if requests := burst(); count(requests, history.Done) != len(requests) {
				w.Failf("a burst was refused %s", when)
			}
		}
		expectAllDone("by a healthy cluster")

		// Nothing is chosen, yet the origin hears everyone.
		w.Run(3 * time.Second)
		for _, n := range w.Nodes() {
			n.SyncTime = 1500 * time.Millisecond
		}
		origin.Send("SET overdue 1")
		w.Run(700 * time.Millisecond)
		if refused := count(burst(), history.Refused); refused < 24 || refused > 40 {
			w.Failf("%d of 64 writes were refused, and about half should be", refused)
		}

		w.Heal()
		w.Run(6 * time.Second)
		expectAllDone("after the pressure had passed")
	})
}

// flood has a node offer large writes, at several times the rate that it has room for.
func flood(n *Node) (stop func()) {
	value, stopped := strings.Repeat("v", 16<<10), false
	var next func()
	next = func() {
		if !stopped {
			n.send("SET", n.world.unique(), value)
			n.world.After(ms, next)
		}
	}
	next()
	return func() { stopped = true }
}

func TestFreezesAreExcusedOnlyWhenAllAreOverloaded(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, shared := range map[string]bool{"all are short of time": true, "one is": false} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Voters: 3, RoundTrip: 40 * ms, Tuning: replica.Tuning{FlightBytes: 512 << 10}}, func(w *World) {
				leader, others := w.cast()
				for _, n := range w.Nodes() {
					if shared {
						n.Stutter(20*ms, 200*ms)
					}
				}
				stop := flood(others[0])
				w.Run(2 * time.Second)
				before := leader.Status().Counters
				leader.Stutter(280*ms, 700*ms)
				w.Run(2 * time.Second)
				after := leader.Status().Counters
				if calm := after.Ballots == before.Ballots && after.LeaseLapses == before.LeaseLapses; calm != shared {
					w.Failf("the counters went from %+v to %+v", before, after)
				}
				stop()
				w.Heal()
			})
		})
	}
}

func TestALaggingDiskHoldsBackOthersOnlyInAnOverload(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Voters: 3, RoundTrip: 40 * ms, Tuning: replica.Tuning{FlightBytes: 512 << 10}}, func(w *World) {
		leader, others := w.cast()
		expect := func(want history.Outcome, when string) {
			w.Run(1500 * ms)
			if leader.Send("SET k "+w.unique()).Wait().Outcome != want {
				w.Failf("a write was not %v %s", want, when)
			}
		}
		stop := flood(others[0])
		others[1].DiskLags = true
		expect(history.Done, "while only one disk lagged")

		others[0].DiskLags = true
		expect(history.Refused, "while most disks lagged")

		others[0].DiskLags = false
		w.Run(1500 * ms)
		expect(history.Done, "after the others had caught up")
		stop()
	})
}

// No write waits for a node that has lost its lease, so a load must be told of it.
func TestANodeThatRunsFarBehindIsBacklogged(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		far := c.Node("apn-1")
		expect := func(when string, want ...string) {
			c.Run(3 * time.Second)
			if status := c.leader.Status(); !slices.Equal(status.Backlogged(), want) {
				w.Failf("%s, the backlogged are %v", when, status.Backlogged())
			}
		}
		expect("at first")
		far.Inbound().Slow(time.Second, wire.LogLane)
		expect("with a slow link", "apn-1")
		far.Crash()
		expect("once it has stopped")
		c.load.Stop()
	})
}

// No write passes a slot that waits for the disk, so those behind it count as in flight.
func TestWritesDoNotPileUpBehindASlotThatIsHeldUp(t *testing.T) {
	const flight, size = 256 << 10, 128 << 10
	value := strings.Repeat("v", size)
	scenario(t, even(3, 0, replica.Tuning{Lenient: true, FlightBytes: flight}), func(w *World) {
		leader, _ := w.cast()
		done := slowUserAt(leader).hold("held", time.Second)
		var writes []*Request
		for range 30 {
			writes = append(writes, leader.send("SET", "k", value))
			w.Run(10 * ms)
		}
		waiting := where(writes, func(r *Request) bool { return !r.Answered })
		if len(waiting)*size > 8*flight {
			w.Failf("unbounded: %d writes are in memory behind one", len(waiting))
		}
		if len(waiting)*size < 2*flight {
			w.Failf("no progress: only %d writes wait behind one that is held up", len(waiting))
		}
		w.Await("the slow write is answered", 2*time.Second, done)
		for _, r := range waiting {
			if !r.Wait().OK() {
				w.Failf("no progress: a write that waited has failed")
			}
		}
		w.Run(500 * ms)
		leader.set("k", value)
	})
}

// No write passes a slot that is not released, so those behind it count as in flight.
func TestWritesDoNotPileUpBehindASlotThatIsNotReleased(t *testing.T) {
	const flight, size = 256 << 10, 16 << 10
	value := strings.Repeat("v", size)
	scenario(t, even(3, 0, replica.Tuning{Lenient: true, FlightBytes: flight}), func(w *World) {
		leader, unblock := blockWide(w)
		before := leader.Status().Highest
		leader.Send("SET wide 1")
		for range 200 {
			leader.send("SET", "narrow:k", value)
			w.Run(10 * ms)
		}
		if behind := leader.Status().Highest - before; behind*size > 8*flight {
			w.Failf("unbounded: %d writes are in memory behind one", behind)
		}
		unblock()
		w.Run(time.Second)
		leader.set("narrow:k", value)
	})
}

func TestAWriteIsGivenUpWellWithinFourSeconds(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		starve(others[0])
		start := w.Now()
		if r := leader.Send("SET k v").Wait(); r.Outcome != history.Unknown {
			w.Failf("the script did not hold up %v", r)
		}
		w.atMost("the time until UNKNOWN", w.Now()-start, 3100*ms)
	})
}

// While a round lasts, no write is answered or timed out, and the others hear nothing.
func TestANewLeaderOrdersWhatWaitedForItInShortRounds(t *testing.T) {
	const writes, size, mostAtOnce = 256, 32 << 10, 2 << 20
	value := strings.Repeat("v", size)
	scenario(t, Options{Voters: 3, RoundTrip: 40 * ms}, func(w *World) {
		leader, others := w.cast()
		var requests []*Request
		for i := range writes {
			requests = append(requests, others[i%2].send("SET", fmt.Sprint("k", i), value))
		}
		leader.Crash()
		highest := func() wire.Slot { return max(others[0].Status().Highest, others[1].Status().Highest) }
		for end := w.Now() + 2*time.Second; w.Now() < end; {
			before := highest()
			if w.Run(flushGap / 2); (highest()-before)*size > mostAtOnce {
				w.Failf("%d writes were ordered in one round", highest()-before)
			}
		}
		for _, r := range requests {
			if !r.Wait().OK() {
				w.Failf("no progress: %v", r)
			}
		}
	})
}

// A probe's time is by the clock of the process that sent it. One from before a restart
// would tell the next process of progress far in the future.
func TestAProbeThatWaitedIsNotEchoedToTheNextIncarnation(t *testing.T) {
	scenario(t, Options{Voters: 3, RoundTrip: 40 * ms}, func(w *World) {
		leader, _ := w.cast()
		w.Run(20 * time.Second)
		leader.Pause()
		w.Run(2 * time.Second)
		leader.Wake() // to probes, which it keeps in case its turn has come
		w.Run(time.Second)
		second := w.AwaitLeader()
		restarted := w.Others(leader, second)[0]
		restarted.Crash()
		restarted.Start()
		w.Await("it serves again", 5*time.Second, restarted.Serving)
		second.MoveLeader(leader).Must()
		w.Run(time.Second)

		w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			return from == leader && m.Body.Lane() == wire.LogLane, 0
		})
		stuck := w.Now()
		restarted.set("k", "v")
		w.atMost("the wait for a write", w.Now()-stuck, time.Second)
	})
}
