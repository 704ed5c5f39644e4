package sim

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/history"
)

// These are for R23. The audit at the end of each run finds stale reads and forks.

func TestScriptSeeds(t *testing.T) {
	t.Parallel()
	const usual = 60
	results := playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(6, usual, 150)), func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Scripts = true
		return chaos(options, trace, *messagesFlag)
	})
	for _, name := range []string{"script read: local", "script read: held", "script read: forwarded", "script not found"} {
		seeds := len(where(results, func(r Result) bool { return r.Probes[name] > 0 }))
		t.Logf("%5d of %d seeds: %s", seeds, len(results), name)
		if len(results) >= usual && seeds < len(results)/4 {
			t.Errorf("too few seeds reached %q", name)
		}
	}
}

func (n *Node) mustRun(args []string) {
	if r := n.send(args...).Wait(); !r.OK() {
		n.world.Failf("no progress: %v", r)
	}
}

// ask puts a command through the log and off the record, and returns its reply.
func (n *Node) ask(args ...string) (reply string) {
	n.submit(args, func(answer []byte, err error) { reply = cmp.Or(string(answer), fmt.Sprint(err)) })
	n.world.Await("an answer", answerWithin, func() bool { return reply != "" })
	n.world.Run(time.Nanosecond)
	return reply
}

func (w *World) pinAndWait(prefix string, responders ...*Node) {
	var names []string
	for _, n := range responders {
		names = append(names, n.String())
	}
	w.AwaitLeader().Pin(prefix, names...)
	w.Run(time.Second)
}

func setJobByScript(w *World) []string { return evalSteps("EVAL", "SET "+jobs[0]+" "+w.unique()) }

// lagOnWrite has a write acknowledged, or wait, while the victim does not learn that it is chosen. Then the victim is read.
func lagOnWrite(writer, victim *Node, write, read []string) {
	w := writer.world
	keepInDoubt(victim)
	writer.send(write...).Wait()
	victim.send(read...)
	w.Run(100 * ms)
}

func TestR23AScriptHoldsTheReadsOfKeysThatItDoesNotName(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) {
		leader, others := w.cast()
		lagOnWrite(leader, others[0], setJobByScript(w), []string{"GET", jobs[0]})
	})
}

func TestR23AScriptWaitsForWritesToKeysThatItDoesNotName(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) {
		leader, others := w.cast()
		read := evalSteps("EVAL_RO", "GET "+jobs[0])
		others[0].mustRun(read)
		lagOnWrite(leader, others[0], []string{"SET", jobs[0], "new"}, read)
	})
}

func TestR23AScriptWaitsForTheRespondersOfAllItsGroup(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) {
		leader, others := w.cast()
		w.pinAndWait("bull:", leader)
		w.pinAndWait(jobs[0], others[0])
		starve(others[0])
		leader.send(setJobByScript(w)...)
		others[0].poll(jobs[0], time.Second)
	})
}

func TestR23OnlyAResponderOfAllItsGroupRunsAScript(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) {
		leader, others := w.cast()
		read := evalSteps("EVAL_RO", "GET "+jobs[0])
		others[0].mustRun(read)
		w.pinAndWait(jobs[0], leader)
		starve(others[0])
		leader.set(jobs[0], "new")
		others[0].send(read...).Wait()
	})
}

func TestR23OnlyTheLogSaysThatAScriptIsMissing(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) {
		leader, others := w.cast()
		w.pinAndWait("k", others[0])
		starve(others[0])
		leader.ask("SCRIPT", "LOAD", history.StepsScript)
		if r := others[0].send(evalSteps("EVALSHA_RO", "GET k")...).Wait(); strings.HasPrefix(r.Reply, "-NOSCRIPT") {
			w.Failf("wrong answer: the script had been loaded: %v", r)
		}
	})
}

func TestR23AResponderThatLacksAScriptLeavesItToTheLog(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) {
		leader, others := w.cast()
		w.pinAndWait("k", others[0])
		starve(others[0])
		leader.ask("SCRIPT", "LOAD", history.StepsScript)
		if r := others[1].send(evalSteps("EVALSHA_RO", "GET k")...).Wait(); r.Reply != "*1\r\n$-1\r\n" {
			w.Failf("wrong answer: the script had been loaded: %v", r)
		}
	})
}

func TestR23NoNodeRunsAScriptThatHasBeenFlushed(t *testing.T) {
	scenario(t, even(5, 0, longLeases), func(w *World) {
		leader, others := w.cast()
		others[0].mustRun(evalSteps("EVAL_RO", "GET k"))
		starve(others[0])
		flushed := false
		leader.submit([]string{"SCRIPT", "FLUSH"}, func(_ []byte, err error) { flushed = err == nil })
		w.Until(answerWithin, func() bool { return flushed })
		if r := others[0].send(evalSteps("EVALSHA_RO", "GET k")...).Wait(); flushed && r.OK() {
			w.Failf("wrong answer: the script had been flushed: %v", r)
		}
	})
}

func TestR23ScriptsOutlastRestartsAndSnapshots(t *testing.T) {
	scenario(t, even(3, 0, lenient), func(w *World) {
		leader, others := w.cast()
		leader.ask("SCRIPT", "LOAD", history.StepsScript)
		w.Run(3 * time.Second)
		others[0].restart()
		w.Await("it serves", 10*time.Second, others[0].Serving)
		others[1].Crash()
		others[1].Empty()
		others[1].Start()
		w.Await("it serves", 10*time.Second, others[1].Serving)
		for _, n := range w.Nodes() {
			if r := n.send(evalSteps("EVALSHA", "INCR k")...).Wait(); !r.OK() {
				w.Failf("wrong answer: the script had been loaded: %v", r)
			}
		}
	})
}

// A script that looks cheap at first is given little, so that a flood of it is stopped soon.
func TestScriptsThatTurnOutEndlessTakeNoLease(t *testing.T) {
	const source = "for i = 1, ARGV[1] do end"
	warm := func(a *attack) { a.pipeline(20, "EVAL", source, "0", "1") }
	underAttack(t, warm, func(a *attack) {
		a.pipeline(30, "EVAL", source, "0", "1e12")
		a.expect("ERR the script is too much work")
		a.expect("ERR the script was more work than this node had set aside for it")
	})
}

func TestScriptsThatAreSlowToCompileTakeNoLease(t *testing.T) {
	underAttack(t, func(*attack) {}, func(a *attack) {
		for i := range 150 {
			a.send(a.Nodes()[i%3], 1+uint64(i%3), "EVAL", fmt.Sprint("return ", i, strings.Repeat(" ", kv.MaxKeySize*12)), "0")
		}
		a.expect("ok")
		a.expect("TRYAGAIN")
	})
}
