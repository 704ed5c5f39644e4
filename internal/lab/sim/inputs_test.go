package sim

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// These are for R34. Every node compares each input that it uses with its own copy, and the audit finds wrong answers and forks.

func init() {
	flag.BoolVar(&alwaysSpread, "spread", false, "switch spreading on in every run that is drawn from a seed")
}

func TestInputSeeds(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const usual = 30
	sweepSeeds(t, effort(6, usual, 60), usual, func(seed uint64, trace io.Writer, messages bool) Result {
		options := newest(drawOptions(seed))
		options.Spreads = true
		options.Collections, options.Scripts, options.BriefKeys, options.Sessions = seed%5 == 0, seed%5 == 1, seed%5 == 2, seed%5 == 3
		return chaos(options, trace, messages)
	}, "an input was used", "a command lacked an input", "a keeper was slow", "snapshot installed")
}

// spreadCast is cast with spreading on. The keys are written first, and are then in no node's memory or window.
func (w *World) spreadCast(half int, keys ...string) (leader *Node, others []*Node) {
	leader, others = w.cast()
	for _, key := range keys {
		leader.set(key, "1")
	}
	leader.Spread(half)
	w.Run(time.Second)
	for _, n := range w.nodes {
		n.Borrows = share.None
		n.Evict()
	}
	return leader, others
}

// keysOfHalves returns a key in the first half of the bins and one in the second, of those given.
func (n *Node) keysOfHalves(keys []string) (first, second string) {
	seed := n.process.machine.Spreading().Seed
	isFirst := func(key string) bool { return firstHalf.Stores(seed, []byte(key)) }
	return where(keys, isFirst)[0], where(keys, func(key string) bool { return !isFirst(key) })[0]
}

var (
	firstHalf = share.Share{Part: 1, Of: 2}
	manyKeys  = strings.Fields("a b c d e f g h i j k l m n o p q r s t")
)

func TestAConditionalWriteToAColdKeyReadsOneDisk(t *testing.T) {
	playSeeds(t, 1, newest(even(3, 2, replica.Tuning{})), func(w *World) {
		_, others := w.spreadCast(0, "a", "b", "c", "d", "e")
		for _, commands := range [][]string{{"SET a 2 IFEQ 1"}, {"INCR b", "INCR c", "DEL d"}} {
			clear(w.probes)
			for _, r := range others[0].Pipeline(commands...) {
				r.Wait()
			}
			w.Run(time.Second)
			if reads := w.probes["a key was loaded ahead"] + w.probes["a key was read from disk"]; reads != len(commands) || w.probes["a command was deferred"] > 0 {
				w.Failf("too slow: %q read %d keys from disks, or was deferred", commands, reads)
			}
		}
	})
}

func TestASilentKeeperHoldsUpOnlyTheConnectionsThatNeedIt(t *testing.T) {
	playSeeds(t, 2, newest(even(3, 0, replica.Tuning{})), func(w *World) {
		_, others := w.spreadCast(0, manyKeys...)
		n := others[0]
		far, near := n.keysOfHalves(manyKeys)
		n.Borrows, n.KeeperDelay = firstHalf, 500*ms
		held := n.Pipeline("APPEND "+far+" x", "SET "+near+" last")
		n.send("APPEND", far, "y")
		start := w.Now()
		if r := n.Pipeline("APPEND " + near + " z")[0].Wait(); !r.OK() || w.Now()-start > 150*ms {
			w.Failf("too slow: %v", r)
		}
		if r := held[1].Wait(); !r.OK() || w.Now()-start < n.KeeperDelay {
			w.Failf("wrong answer: %v has passed %v", r, held[0])
		}
	})
}

func TestWithoutAKeeperARepeatIsAnsweredAndANewWriteRefused(t *testing.T) {
	playSeeds(t, 2, newest(even(3, 0, replica.Tuning{})), func(w *World) {
		leader, others := w.spreadCast(300)
		leader.Send("ONCE t INCR k").Wait()
		for _, key := range manyKeys {
			leader.set(key, "1")
		}
		w.Run(time.Second)
		n := others[0]
		n.Evict()
		n.Borrows, n.KeeperDelay = share.Whole, time.Hour
		repeat, fresh, plain := n.Send("ONCE t INCR k"), n.Send("ONCE u INCR k"), n.Send("INCR k")
		if repeat.Wait().Reply != ":1\r\n" || fresh.Wait().Outcome != history.Refused || plain.Wait().Outcome != history.Refused {
			w.Failf("wrong answer: %v, %v and %v", repeat, fresh, plain)
		}
	})
}

func TestOneUsersLargeResultsVoidNobodysInputs(t *testing.T) {
	options := newest(even(3, 0, replica.Tuning{}))
	options.RoundTrip = 200 * ms
	playSeeds(t, 1, options, func(w *World) {
		_, others := w.spreadCast(4 << 20)
		load := w.StartLoad("other:", loadGap, w.Nodes())
		for i := range 40 {
			others[0].SendAs(offender, 0, []string{"SETRANGE", fmt.Sprint("offender:", i), "400000", "x"}, func([]byte, error) {})
		}
		w.Run(2 * time.Second)
		if load.Stop(); w.probes["a command lacked an input"] > 0 {
			w.Failf("too slow: %d commands lacked an input", w.probes["a command lacked an input"])
		}
	})
}

func TestKeysExpireThoughTheLeaderBorrowsThem(t *testing.T) {
	playSeeds(t, 2, newest(even(3, 0, replica.Tuning{})), func(w *World) {
		leader, _ := w.cast()
		leader.send("SET", "k", "v", "PX", "3000").Wait()
		leader.Spread(0)
		w.Run(time.Second)
		leader.Borrows, leader.KeeperDelay = share.Whole, 20*ms
		leader.Evict()
		w.Await("the key is cleared away", 4*time.Second, func() bool {
			_, found := leader.process.store.State.Get(nil, []byte("k"), 0, 1)
			return !found
		})
	})
}

// The first write is deferred, since it has met the switch. The second is stuck on its way to the leader.
func TestAWriteBehindADeferredOneIsRefusedWhenItsTimeIsUp(t *testing.T) {
	playSeeds(t, 2, newest(even(3, 0, replica.Tuning{})), func(w *World) {
		leader, others := w.cast()
		leader.offerSwitch(0)
		requests := others[0].Connect().SendInTwo([]string{"INCR a", "INCR b"}, 1, false, 5*ms)
		w.Run(3 * ms)
		w.Intercept(func(_, _ *Node, m *wire.Message) (drop bool, _ time.Duration) {
			submit, isSubmit := m.Body.(*wire.Submit)
			return isSubmit && len(submit.Writes) > 0 && m.From.Node == others[0].Name, 0
		})
		if requests[1].Wait(); requests[0].Outcome != history.Refused || requests[1].Outcome != history.Refused {
			w.Failf("wrong answer: %v", requests)
		}
	})
}

// As before, but the stall outlasts the command that resumes the connection, and a third write follows that.
// The second then comes back deferred, which says nothing of the third.
func TestAWriteBehindALateResumptionIsNotRefused(t *testing.T) {
	playSeeds(t, 2, newest(even(3, 0, replica.Tuning{})), func(w *World) {
		leader, others := w.cast()
		leader.offerSwitch(0)
		connection := others[0].Connect()
		requests := connection.SendInTwo([]string{"INCR a", "INCR second"}, 1, false, 5*ms)
		w.Run(3 * ms)
		letsSecondPass := false
		heal := w.Intercept(func(_, _ *Node, m *wire.Message) (drop bool, _ time.Duration) {
			submit, isSubmit := m.Body.(*wire.Submit)
			if !isSubmit || len(submit.Writes) == 0 || m.From.Node != others[0].Name {
				return false, 0
			}
			submit.Writes = submit.Writes[:1]
			return !letsSecondPass || !bytes.Contains(submit.Writes[0].Command, []byte("second")), 0
		})
		requests[1].Wait()
		w.Run(200 * ms)
		third := connection.Send("INCR third")[0]
		w.Run(100 * ms)
		letsSecondPass = true
		third.Wait()
		heal()
		w.Run(time.Second)
		if got := leader.Send("GET third").Wait(); got.Reply != "$1\r\n1\r\n" || third.Outcome == history.Refused {
			w.Failf("wrong answer: %v, and then %v", third, got)
		}
	})
}

func TestLargeInputsDoNotHoldUpTheLog(t *testing.T) {
	playSeeds(t, 2, newest(Options{Geography: "kestrel"}), func(w *World) {
		leader, others := w.cast()
		leader.set("large", megabyte)
		leader.Spread(0)
		w.Run(10 * time.Second) // so that nobody has its parcel
		bulk, start, parcels := w.countBulk(), w.Now(), 0
		w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			if _, isParcel := m.Body.(*wire.Parcel); isParcel && to == leader {
				parcels++
			}
			return false, 0
		})
		requests := others[0].Pipeline(slices.Repeat([]string{"APPEND large x"}, 6)...)
		if other := others[0].Send("INCR other").Wait(); !other.OK() || requests[0].Answered {
			w.Failf("too slow: %v has waited for the parcel", other)
		}
		if requests[5].Wait().Reply != ":1000006\r\n" || *bulk > 0 || parcels != 1 {
			w.Failf("too slow: it went in %d parcels and %d bytes of the log, and after %v the last got %q", parcels, *bulk, w.Now()-start, requests[5].Reply)
		}
	})
}

// Writers beside the leader could fill a half in less than the time that a far write takes to reach the log.
func TestHeavyWritersDoNotTurnTheWindowOverBeforeAFarWriteArrives(t *testing.T) {
	takesLong(t)
	playSeeds(t, 1, newest(Options{Geography: "kestrel"}), func(w *World) {
		const half, writers = 4 << 20, 400
		leader, others := w.spreadCast(half)
		value, written, isOver := strings.Repeat("v", 16<<10), 0, false
		var write func([]byte, error)
		write = func([]byte, error) {
			if written++; !isOver {
				key := fmt.Sprint("offender:", written)
				w.After(w.between(0, 20*ms), func() { leader.SendAs(offender, 0, []string{"SET", key, value}, write) })
			}
		}
		for range writers {
			write(nil, nil)
		}
		w.Run(2 * time.Second)
		began, before, load := w.now, written, w.StartLoad("other:", 50*ms, others)
		w.Run(3 * time.Second)
		isOver = true
		load.Stop()
		if far := load.Measure(began, w.now, others...); far.FailedWrites > 0 || far.WriteMax > 300*ms || (written-before)*len(value) < 4*half {
			w.Failf("too slow: %v, beside %d large writes", far, written-before)
		}
	})
}
