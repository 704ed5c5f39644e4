package sim

import (
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

// No write passes a slow one in the log. These tests show that slowness is kept out of it.

// hardlyNoticed is underAttack with a much lower limit, on disks that serve all loaders at once.
// The other user's writes take up to 200 ms by themselves.
func hardlyNoticed(t *testing.T, limit time.Duration, prepare, commit func(*attack)) {
	t.Helper()
	onParallelDisks := func(a *attack) {
		a.setSerialReads(false)
		prepare(a)
	}
	underAttack(t, onParallelDisks, func(a *attack) {
		load := a.StartLoad("other:", loadGap, a.Nodes())
		start := a.Now()
		commit(a)
		a.await()
		a.Run(time.Second)
		load.Stop()
		a.atMost("the other user's slowest write", load.Measure(start, a.Now(), a.Nodes()...).WriteMax, limit)
	})
}

// storeOnSlowDisks stores keys of which each node's loaders read 1,000 a second.
func storeOnSlowDisks(a *attack, options ...string) []string {
	for _, n := range a.Nodes() {
		n.ReadTime = 8 * ms
	}
	keys := storeKeysOnDisk(a, options...)
	a.send(a.Nodes()[0], 1, append([]string{"DEL"}, keys[:300]...)...) // The nodes time their disks by this.
	return keys[300:]
}

func TestAWideCommandWaitsForEveryNodesLoaders(t *testing.T) {
	var keys []string
	prepare := func(a *attack) {
		keys = storeKeysOnDisk(a)
		a.Nodes()[0].process.evicted = nil
		a.Nodes()[1].ReadTime = 3 * ms
	}
	hardlyNoticed(t, 300*ms, prepare, func(a *attack) {
		a.send(a.Nodes()[0], 1, append([]string{"DEL"}, keys...)...)
		a.expect("ok")
	})
}

func TestAPipelineOfSmallCommandsDoesNotOutrunTheLoaders(t *testing.T) {
	var keys []string
	hardlyNoticed(t, 500*ms, func(a *attack) {
		keys = storeOnSlowDisks(a)
		a.Nodes()[0].ReadTime = ms / 10
	}, func(a *attack) {
		for some := range slices.Chunk(keys, 10) {
			a.send(a.Nodes()[0], 1, append([]string{"DEL"}, some...)...)
		}
		a.expect("ok")
	})
}

func TestAMassExpiryDoesNotOutrunTheLoaders(t *testing.T) {
	takesLong(t)
	hardlyNoticed(t, 400*ms, func(a *attack) { storeOnSlowDisks(a, "PX", "5000") }, func(a *attack) {
		a.Await("all keys expire", 8*time.Second, func() bool {
			return a.Nodes()[0].process.peek("EXISTS", "large:999") == ":0\r\n"
		})
	})
}

func TestCostlyCommandsLeaveGapsForOtherUsers(t *testing.T) {
	takesLong(t)
	hardlyNoticed(t, 300*ms, storeLargeString, func(a *attack) {
		a.pipeline(400, "APPEND", "big", "a")
		a.expect("ok")
	})
}

// A connection's later write must not pass a command that waits for its keys, though other connections' may.
func TestACommandThatWaitsForItsKeysKeepsItsPlace(t *testing.T) {
	for name, count := range map[string]int{"few_keys": 3, "many_keys": 1000} {
		t.Run(name, func(t *testing.T) {
			scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
				a := &attack{World: w, answers: map[string]int{}}
				leader, _ := w.cast()
				keys := storeKeysOnDisk(a)
				w.Run(200 * ms)
				var failures []error
				note := func(_ []byte, err error) { failures = append(failures, err) }
				leader.SendAs(offender, 1, append([]string{"DEL"}, keys[:count]...), note)
				leader.SendAs(offender, 1, []string{"SET", keys[0], "later"}, note)
				w.Await("both are answered", answerWithin, func() bool { return len(failures) == 2 })
				if err := errors.Join(failures...); err != nil {
					w.Failf("no progress: %v", err)
				}
				if got := leader.process.peek("GET", keys[0]); got != "$5\r\nlater\r\n" {
					w.Failf("wrong answer: the connection left %q", got)
				}
			})
		})
	}
}

func TestAWideCommandHoldsUpNoOtherConnectionOfItsUser(t *testing.T) {
	var keys []string
	underAttack(t, func(a *attack) { keys = storeKeysOnDisk(a) }, func(a *attack) {
		a.send(a.Nodes()[0], 1, append([]string{"DEL"}, keys[:1000]...)...)
		sent := a.Now()
		a.send(a.Nodes()[0], 2, "SET", keys[1000], "w", "XX")
		a.Await("one is answered", answerWithin, func() bool { return a.open < 2 })
		a.atMost("the small write", a.Now()-sent, 200*ms)
	})
}

func TestAWideCommandWaitsOnlyBrieflyForASickDisk(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		a := &attack{World: w, answers: map[string]int{}}
		leader, others := w.cast()
		keys := storeKeysOnDisk(a)
		others[0].ReadTime = 10 * ms
		w.Run(200 * ms)
		clear(a.answers)
		a.send(leader, 1, append([]string{"DEL"}, keys...)...)
		if a.await(); a.answers["ok"] == 0 {
			w.Failf("no progress: the command got %v", a.answers)
		}
		w.Run(2 * time.Second)
	})
}

// Keys may be evicted again before their command runs. Writes then wait, but reads go on.
func TestKeysThatTheLoadersMissedTakeNoLease(t *testing.T) {
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 3, Geography: "kestrel", Trace: trace}, func(w *World) {
			a := &attack{World: w, answers: map[string]int{}}
			w.cast()
			for _, n := range w.Nodes() {
				n.NoLoaders = true
			}
			keys := storeKeysOnDisk(a)
			before := w.Counters()
			a.send(w.Nodes()[0], 1, append([]string{"DEL"}, keys...)...)
			a.await()
			w.atMost("the longest turn of a loop", w.longestWork, 50*ms)
			if lapses := w.Counters().LeaseLapses - before.LeaseLapses; lapses > 0 {
				w.Failf("too slow: %d leases lapsed", lapses)
			}
		})
	})
}

// Gaps go by estimates, which assume an idle processor. Here a round trip is long enough for several gaps.
func TestAUsersFirstWriteOfManyKeysGoesAlone(t *testing.T) {
	t.Parallel()
	playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Voters: 3, RoundTrip: 200 * ms, Trace: trace}, func(w *World) {
			a := &attack{World: w, answers: map[string]int{}}
			leader, _ := w.cast()
			load := w.StartLoad("victim:", loadGap, []*Node{leader})
			w.Run(warmUp)
			for _, n := range w.Nodes() {
				n.WorkTime = 12 * usualHardware.WorkTime
			}
			start := w.Now()
			for range 6 {
				a.send(leader, 1, widestWrite()...)
			}
			a.await()
			load.Stop()
			w.atMost("the other user's slowest write", load.Measure(start, w.Now(), leader).WriteMax, 500*ms)
		})
	})
}

// Every node has thousands of these in the log before the first has run.
func TestDeepPipelinesOfEndlessScriptsAreCutShort(t *testing.T) {
	takesLong(t)
	const source = "for i = 1, ARGV[1] do end"
	warm := func(a *attack) { a.pipeline(20, "EVAL", source, "0", "1") }
	underAttack(t, warm, func(a *attack) {
		a.pipeline(1500, "EVAL", source, "0", "1e12")
		a.expect("ERR the script was more work than this node had set aside for it")
	})
}
