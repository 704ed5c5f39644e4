package sim

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	levels "github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/replica"
)

// In these runs, pipelines at nodes and edges read keys that have lived for less than a write takes.
func TestDeferralSeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 40
	play := func(seed uint64, trace io.Writer, messages bool) Result {
		options := newest(drawOptions(seed))
		if seed%4 == 0 {
			options = withNotices(options)
		}
		if seed%2 == 1 { // Closings leave few reads to be deferred.
			options.Build = Build{Newest: levels.Timed}
		}
		options.BriefKeys = true
		options.Edge = seed%3 != 0
		return chaos(options, trace, messages)
	}
	sweepSeeds(t, effort(6, usual, 80), usual, play, "a command was deferred behind another")
}

// withoutChores leaves overdue keys to the commands that meet them.
var withoutChores = newest(even(3, 0, replica.Tuning{ChoreInterval: 20 * time.Second}))

func TestAReadBetweenWritesShowsNoKeyAfterItsTime(t *testing.T) {
	scenario(t, withoutChores, func(w *World) {
		leader, others := w.castWithExactClocks()
		due := w.Now() + 2*ms
		leader.Send("SET k v PX 2")
		w.Run(8 * ms) // The write has not reached any other node.
		c := others[0].Connect()
		requests := c.Send("APPEND order a", "GET k", "SET k new", "APPEND order b")
		requests[1].Then(mustEndAt(due))
		for i := range 40 { // These come before, while and after the connection is suspended.
			w.Run(3 * ms)
			requests = append(requests, c.Send(fmt.Sprint("APPEND order ", i))...)
		}
		for _, r := range requests {
			if !r.Wait().OK() {
				w.Failf("no progress: %v", r)
			}
		}
	})
}

func TestAWatchOfAnOverdueKeyLetsItsTransactionRun(t *testing.T) {
	scenario(t, withoutChores, func(w *World) {
		leader, others := w.castWithExactClocks()
		for _, age := range []time.Duration{300 * ms, 8 * ms} { // The second has not reached the watcher's node.
			leader.send("SET", "k", w.unique(), "PX", "2")
			w.Run(age)
			var list *kv.WatchList
			others[0].Watch([]string{"k"}, func(l *kv.WatchList) { list = l })
			w.Await("the key is watched", time.Second, func() bool { return list != nil })
			if r := others[0].SendIfUnchanged(list, transaction("SET k "+w.unique())).Wait(); !r.OK() {
				w.Failf("wrong answer: nobody wrote the key, and yet %v", r)
			}
		}
	})
}

// A countingRun is one call of a script that loops, and then counts its calls.
type countingRun struct {
	isAnswered bool
	reply      string
	err        error
}

const longLoop = 400_000 // about 25 ms

func (n *Node) sendCountingRun(connection uint64, turns int) *countingRun {
	run := new(countingRun)
	args := []string{"EVAL", "for i = 1, ARGV[1] do end return redis.call('INCR', KEYS[1])", "1", "offender:runs", fmt.Sprint(turns)}
	n.SendAs(offender, connection, args, func(reply []byte, err error) { *run = countingRun{true, string(reply), err} })
	return run
}

// underestimate makes the script seem cheap, and then sends more long runs than the user's account in the log covers.
func (n *Node) underestimate(connection uint64, long int) (runs []*countingRun) {
	runs = append(runs, n.sendCountingRun(connection, 1))
	n.world.Run(200 * ms)
	for i := range 150 + long {
		turns := 1
		if i >= 100 && i < 100+long {
			turns = longLoop
		}
		runs = append(runs, n.sendCountingRun(connection, turns))
	}
	n.world.Await("all runs are answered", answerWithin, func() bool {
		return all(runs, func(r *countingRun) bool { return r.isAnswered })
	})
	return runs
}

func TestAWrongEstimateOnlyDelaysAPipeline(t *testing.T) {
	for name, connection := range map[string]uint64{"in order": 7, "tagged": 0} {
		t.Run(name, func(t *testing.T) {
			playSeeds(t, 1, newest(even(1, 0, replica.Tuning{})), func(w *World) {
				leader, _ := w.cast()
				for i, run := range leader.underestimate(connection, 40) {
					isInOrder := connection == 0 || run.reply == fmt.Sprintf(":%d\r\n", i+1)
					if !strings.HasPrefix(run.reply, ":") || !isInOrder {
						w.Failf("wrong answer: run %d got %q, %v", i+1, run.reply, run.err)
					}
				}
				if w.probes["a command was deferred"] == 0 {
					w.Failf("no estimate was wrong enough")
				}
			})
		})
	}
}

// The pipeline is 10 s of work, which no estimate would let a user do in time.
func TestTooMuchUnforeseenWorkIsRefusedInOrder(t *testing.T) {
	playSeeds(t, 1, newest(even(1, 0, replica.Tuning{})), func(w *World) {
		leader, _ := w.cast()
		hasFailed := false
		for i, run := range leader.underestimate(7, 400) {
			hasFailed = hasFailed || run.err != nil
			if hasFailed && !errors.Is(run.err, machine.ErrTryAgain) || !hasFailed && run.reply != fmt.Sprintf(":%d\r\n", i+1) {
				w.Failf("wrong answer: run %d got %q, %v", i+1, run.reply, run.err)
			}
		}
		if !hasFailed {
			w.Failf("unbounded: all runs succeeded")
		}
	})
}

// sendPipelineToDefer returns a connection whose write of "first" the log will defer.
func (n *Node) sendPipelineToDefer(leader *Node) *Connection {
	w := n.world
	leader.send("SET", "k", w.unique(), "PX", "2")
	w.Run(8 * ms)
	c := n.Connect()
	c.Send("SET other "+w.unique(), "GET k", "SET first "+w.unique())
	return c
}

func TestAWaitingWriteStaysBehindADeferredOne(t *testing.T) {
	scenario(t, withoutChores, func(w *World) {
		leader, others := w.castWithExactClocks()
		for wait := 20 * ms; wait < 80*ms; wait += 10 * ms {
			leader.set("cold", w.unique())
			w.Run(time.Second)
			others[0].Evict()
			others[0].ReadTime = wait
			c := others[0].sendPipelineToDefer(leader)
			if r := c.Send(strings.Join(transaction("APPEND cold x", "SET first "+w.unique()), " "))[0].Wait(); !r.OK() {
				w.Failf("no progress: %v", r)
			}
		}
		if !all(w.requests, (*Request).OK) {
			w.Failf("wrong answer: a write was refused, although the one behind it ran")
		}
	})
}

func TestNothingPassesADeferredWriteWhoseTimeIsUp(t *testing.T) {
	scenario(t, withoutChores, func(w *World) {
		leader, others := w.castWithExactClocks()
		leader.set("cold", "1")
		w.Run(time.Second)
		others[0].Evict()
		others[0].ReadTime = 3100 * ms
		others[0].NoLoaders = true
		leader.Send("INCR cold") // Its applier stands still for that.
		c := others[0].sendPipelineToDefer(leader)
		w.Run(1200 * ms)
		second := c.Send("SET second 1")[0]
		if second.Wait().OK() && leader.get("first").Reply == "$-1\r\n" {
			w.Failf("wrong answer: the write before it will never run, and yet %v", second)
		}
	})
}

func TestAConnectionGoesOnAfterASnapshotHasHiddenItsSuspension(t *testing.T) {
	options := withoutChores
	options.Tuning.KeepEntries = 4
	scenario(t, options, func(w *World) {
		leader, others := w.castWithExactClocks()
		others[0].Inbound().Cut(Drop)
		c := others[0].sendPipelineToDefer(leader)
		for range 20 {
			leader.set("filler", w.unique())
		}
		w.Run(3 * time.Second)
		leader.TrimLog()
		others[1].TrimLog()
		others[0].Inbound().Mend()
		w.Await("it has a snapshot", recoverWithin, func() bool { return w.probes["snapshot installed"] > 0 && others[0].Serving() })
		if r := c.Send("SET second 1")[0].Wait(); r.OK() {
			w.Failf("wrong answer: it may have been sent before the first was answered, and yet %v", r)
		}
		w.Run(time.Second)
		if r := c.Send("SET third 1")[0].Wait(); !r.OK() {
			w.Failf("no progress: %v", r)
		}
	})
}

// The first write's time runs out. The third comes after the node has learnt that it was deferred, and before the second is back.
func TestNothingPassesADeferredWriteThatIsRefused(t *testing.T) {
	scenario(t, withoutChores, func(w *World) {
		leader, others := w.castWithExactClocks()
		leader.set("cold", "1")
		leader.set("colder", "1")
		w.Run(time.Second)
		others[0].Evict()
		others[0].ReadTime = 3100 * ms
		others[0].NoLoaders = true
		leader.Send("INCR cold") // Its applier stands still for each of these keys.
		c := others[0].sendPipelineToDefer(leader)
		w.Run(1100 * ms)
		others[0].ReadTime = 500 * ms
		leader.Send("INCR colder")
		w.Run(100 * ms)
		second := c.Send("SET second 1")[0]
		w.Run(2200 * ms)
		third := c.Send("SET third 1")[0]
		if second.Wait().OK() || third.Wait().OK() {
			w.Failf("wrong answer: the first write will never run, and yet %v, and %v", second, third)
		}
	})
}
