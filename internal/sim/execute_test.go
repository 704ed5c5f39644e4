package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/kv"
	"github.com/perchdb/perch/internal/replica"
)

// slowJobs makes each command that reads one of the node's present keys a job of the given length.
func (n *Node) slowJobs(d time.Duration) {
	n.world.Run(200 * ms) // until they are saved
	n.ReadTime = d
	n.Evict()
}

func TestAWriteOnAWorkerStillHoldsReads(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		leader.set("k", "1")
		others[0].slowJobs(300 * ms)
		leader.Send("INCR k").Wait()
		w.Run(50 * ms)
		if r := others[0].get("k"); r.Reply != "$1\r\n2\r\n" {
			w.Failf("wrong answer: %v", r)
		}
	})
}

func TestJobsOnOneKeyRunInLogOrder(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		leader.set("k", "1")
		others[0].slowJobs(100 * ms)
		for range 5 {
			leader.Send("INCR k")
		}
		w.Run(time.Second)
		if r := others[0].get("k"); r.Reply != "$1\r\n6\r\n" {
			w.Failf("wrong answer: %v", r)
		}
	})
}

func TestAChainRunsSideBySideAndShowsInOrder(t *testing.T) {
	scenario(t, Options{Voters: 3, RoundTrip: 100 * ms}, func(w *World) {
		leader, others := w.cast()
		slow := others[0]
		leader.Send("MSET a 1 b 1 c 1 d 1").Wait()
		beginChains(&attack{World: w})
		slow.slowJobs(100 * ms)

		var last *Request
		for _, command := range []string{"DEL a b", "INCR c", "INCR d", "SET quick 1"} {
			last = leader.Send(command)
		}
		shows := func(key string) bool {
			_, found := slow.process.store.State.Get(nil, []byte(key), 0, 1)
			return found
		}
		last.Wait()
		released := w.Now()
		w.Await("the last write shows", time.Second, func() bool { return shows("quick") })
		if shows("a") {
			w.Failf("wrong answer: a write overtook another on their chain")
		}
		w.atMost("four writes, of which the longest takes 200 ms,", w.Now()-released, 220*ms)
	})
}

func TestASnapshotOvertakesAJob(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{KeepEntries: 1}), func(w *World) {
		leader, others := w.cast()
		slow := others[0]
		leader.set("k", "1")
		slow.slowJobs(10 * time.Second)
		leader.Send("INCR k").Wait()
		w.Run(100 * ms)

		slow.Inbound().Cut(Drop)
		for range 5 {
			leader.Send("INCR k").Wait()
			w.Run(100 * ms)
		}
		for _, n := range w.Others(slow) {
			n.TrimLog()
		}
		slow.Inbound().Mend()
		w.Await("a snapshot is installed", 5*time.Second, func() bool { return w.probes["snapshot installed"] > 0 })
		if slow.process.jobs == 0 {
			w.Failf("the script let the job finish first")
		}
		w.Run(10 * time.Second)
		if r := slow.get("k"); r.Reply != "$1\r\n7\r\n" {
			w.Failf("wrong answer: %v", r)
		}
	})
}

// The slow command is of the same user as the load, and all writes are on one chain.
func TestASlowCommandDelaysOnlyWhatMustFollowIt(t *testing.T) {
	const slowTime = 500 * ms
	for name, prepare := range map[string]func(*World) []string{
		"disk": func(w *World) []string {
			command := []string{"DEL", "key"}
			for i := range 99 {
				command = append(command, fmt.Sprint("key", i))
			}
			for _, key := range command[1:] {
				w.Nodes()[0].SendAs(0, 0, []string{"SET", key, "v"}, func([]byte, error) {})
			}
			w.Run(time.Second)
			for _, n := range w.Nodes() {
				n.ReadTime = slowTime / 100
				n.Evict()
			}
			return command
		},
		"processor": func(w *World) []string {
			w.Nodes()[0].SendAs(0, 0, []string{"SET", "big", strings.Repeat("v", kv.MaxValueSize)}, func([]byte, error) {})
			w.Run(time.Second)
			for _, n := range w.Nodes() {
				n.WorkTime = slowTime / 50
			}
			return transaction(append(slices.Repeat([]string{"STRLEN big"}, 50), "SET key 1")...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			playAll(t, 1, 1, func(seed uint64, trace io.Writer) Result {
				return Play(Options{Seed: seed, Geography: "kestrel", Trace: trace}, func(w *World) {
					w.cast()
					runBesideALoad(w, prepare(w), slowTime)
				})
			})
		})
	}
}

// runBesideALoad sends a slow command that writes "key", and then writes that must follow it.
func runBesideALoad(w *World, command []string, slowTime time.Duration) {
	beginChains(&attack{World: w})
	load := w.StartLoad("load:", loadGap, w.Nodes())
	calm := w.Now()
	w.Run(time.Second)

	start := w.Now()
	before := w.Counters()
	var took []time.Duration
	for _, args := range [][]string{command, {"MSET", "key", "2", "next", "2"}, {"SET", "next", "3"}, {"XADD", kv.StreamKey, "*", "a", "b"}} {
		w.Nodes()[0].SendAs(0, 0, args, func(_ []byte, err error) {
			if err != nil {
				w.Failf("no progress: %s: %v", args[0], err)
			}
			took = append(took, w.Now()-start)
		})
		w.Run(5 * ms)
	}
	w.Run(1500 * ms)
	load.Stop()

	w.atMost("the longest turn of a loop", w.longestWork, 10*ms)
	if len(took) < 4 || slices.Min(took) < slowTime {
		w.Failf("the script's commands took %v", took)
	}
	usual := load.Measure(calm, start-400*ms, w.Nodes()...)
	beside := load.Measure(start-400*ms, start+time.Second, w.Nodes()...)
	w.atMost("the slowest write beside it", beside.WriteMax, usual.WriteMax+10*ms)
	if lapses := w.Counters().LeaseLapses - before.LeaseLapses; lapses > 0 || beside.NotLocal() > 0 {
		w.Failf("too slow: %d leases lapsed, and %d reads were not local", lapses, beside.NotLocal())
	}
}

// Each of these is quick enough for the loop, and together they take it for half a second.
func TestUsersTakeTurnsOnTheLoop(t *testing.T) {
	slowProcessors := func(a *attack) {
		for _, n := range a.Nodes() {
			n.WorkTime = 4 * usualHardware.WorkTime
		}
	}
	underAttack(t, slowProcessors, func(a *attack) {
		leader := a.AwaitLeader()
		timeWrite := func() time.Duration {
			r := leader.Send("SET other 1").Wait()
			return time.Duration(r.Return - r.Call)
		}
		usual := timeWrite()
		for i := range 2400 {
			a.send(leader, 0, "SETRANGE", fmt.Sprint("k", i), "20000", "x")
		}
		a.atMost("another user's write", timeWrite(), usual+100*ms)
	})
}
