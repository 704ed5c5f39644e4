package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/batch"
)

// These scenarios are for R26.

// increments sends a pipeline whose replies show the order in which its writes ran.
func increments(n *Node, count int) []*Request {
	commands := make([]string, count)
	for i := range commands {
		commands[i] = fmt.Sprint("INCR n", i/4)
	}
	return n.Pipeline(commands...)
}

func expectIncrements(w *World, requests []*Request) {
	for i, r := range requests {
		if r.Wait().Reply != fmt.Sprintf(":%d\r\n", i%4+1) {
			w.Failf("wrong answer: write %d of the pipeline is %v", i, r)
		}
	}
}

func TestR26WritesOfOneRoundShareSlots(t *testing.T) {
	scenario(t, Options{Voters: 3, RoundTrip: 40 * ms}, func(w *World) {
		leader, others := w.cast()
		before := leader.Status().Highest
		expectIncrements(w, increments(others[0], 2*batch.MaxCommands+1))
		if slots := leader.Status().Highest - before; slots < 3 || slots > 6 {
			w.Failf("three batches and a few chores took %d slots", slots)
		}
	})
}

func TestR26AScriptThatHasBeenQuickSharesASlot(t *testing.T) {
	scenario(t, Options{Voters: 3, RoundTrip: 40 * ms}, func(w *World) {
		leader, others := w.cast()
		others[0].mustRun(evalSteps("EVAL", "INCR n"))
		before := leader.Status().Highest
		requests := make([]*Request, 12)
		for i := range requests {
			requests[i] = others[0].send(evalSteps("EVAL", "INCR n")...)
		}
		for _, r := range requests {
			r.Wait()
		}
		expectValue(others[1], "n", "13")
		if slots := leader.Status().Highest - before; slots > 6 {
			w.Failf("twelve runs and a few chores took %d slots", slots)
		}
	})
}

func TestR26ABatchThatIsResentRunsOnce(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Voters: 3, RoundTrip: 40 * ms}, func(w *World) {
		leader, others := w.cast()
		requests := increments(others[0], 40)
		w.Run(w.between(0, 60*ms))
		leader.Crash()
		expectIncrements(w, requests)
		expectValue(others[1], "n0", "4")
	})
}

func TestR26AWriteThatGoesAlonePassesNoBatch(t *testing.T) {
	scenario(t, Options{Voters: 3, RoundTrip: 40 * ms}, func(w *World) {
		_, others := w.cast()
		large := strings.Repeat("v", batch.MaxBytes)
		requests := others[0].Pipeline("SET a 1", "SET b 1", "FLUSHALL", "SET b 2", "SET c 1", "SET c "+large, "APPEND c x")
		for _, r := range requests {
			r.Wait()
		}
		expectValue(others[1], "b", "2")
		expectValue(others[1], "c", large+"x")
		if r := others[1].Send("EXISTS a").Wait(); r.Reply != ":0\r\n" {
			w.Failf("wrong answer: %v", r)
		}
	})
}

func TestR26ABatchWaitsForTheRespondersOfAllItsKeys(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, unblock := blockWide(w)
		leader.Pipeline("SET wide:a 1", "SET narrow:a 1", "SET wide 1", "SET narrow:b 1")
		w.Run(200 * ms)
		for _, n := range w.Nodes() {
			n.send("GET", "wide")
		}
		unblock()
	})
}

// The batch cannot be released without the reader, which therefore has no reason to hold reads early.
func TestR26ANarrowKeyCostsItsBatchNoStopTime(t *testing.T) {
	scenario(t, withReader, func(w *World) {
		pinToVoters(w, "narrow")
		leader, others := heat(w, "wide")
		misleadClock(leader)
		reader := others[len(others)-1]
		chosen := reader.Status().Chosen
		requests := leader.Pipeline("SET wide 1", "SET narrow 1")
		w.Await("the reader sees the batch chosen", time.Second, func() bool { return reader.Status().Chosen > chosen })
		read := reader.Send("GET wide").Wait()
		if read.Path != Local || requests[1].Answered {
			w.Failf("too slow: the read did not pass the batch: %v", read)
		}
	})
}

func expectValue(n *Node, key, value string) {
	if r := n.get(key); r.Reply != fmt.Sprintf("$%d\r\n%s\r\n", len(value), value) {
		n.world.Failf("wrong answer: %s has %.40q", key, r.Reply)
	}
}

func TestR26ABatchMarksAllItsKeys(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		keepInDoubt(others[0])
		leader.Pipeline("SET a 1", "SET b 1", "SET c 1")[2].Wait()
		for _, key := range []string{"a", "b", "c"} {
			others[0].send("GET", key)
		}
	})
}
