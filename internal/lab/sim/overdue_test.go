package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	levels "github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/replica"
)

func TestSeedsAtTheNewestLevel(t *testing.T) { sweepSeedsAt(t, levels.Build) }

// Clusters stay at these levels until they are raised, and the next can hide a broken guard of theirs.
func TestSeedsAtLevel2(t *testing.T) { sweepSeedsAt(t, Build{Newest: levels.Revised}) }
func TestSeedsAtLevel3(t *testing.T) { sweepSeedsAt(t, Build{Newest: levels.Timed}) }

// In these runs keys fall due while PERSIST, PEXPIRE and scripts race with reads at other nodes, in pipelines and in caches.
func sweepSeedsAt(t *testing.T, build Build) {
	t.Parallel()
	const usual = 60
	play := func(seed uint64, trace io.Writer, messages bool) Result {
		options := withChildren(drawOptions(seed))
		options.Newest = true
		options.Build = build
		options.Scripts = seed%3 == 0
		options.Collections = seed%3 == 1
		options.Edge = seed%5 == 0
		return chaos(options, trace, messages)
	}
	sweepSeeds(t, effort(8, usual, 150), usual, play, "cached answered", "EXPIRED in the log")
}

const lifetime = 600 * ms

// setExpiring gives "k" a lifetime by exact clocks, and returns when that ends.
func (w *World) setExpiring(at *Node) (due time.Duration) {
	due = w.Now() + lifetime
	at.mustRun([]string{"SET", "k", w.unique(), "PX", fmt.Sprint(lifetime.Milliseconds())})
	return due
}

func (w *World) castWithExactClocks() (leader *Node, others []*Node) {
	for _, n := range w.nodes {
		n.SetWallError(0)
	}
	return w.cast()
}

func newest(options Options) Options {
	options.Newest = true
	return options
}

// mustEndAt fails if a read sees a key although it began after its time, or misses it before.
func mustEndAt(due time.Duration) func(*Request) {
	const rounding = 3 * ms
	return func(r *Request) {
		isGone := r.Reply == "$-1\r\n"
		isEarly := isGone && time.Duration(r.Return) < due-rounding
		isLate := !isGone && time.Duration(r.Call) > due+rounding
		if !r.OK() || isEarly || isLate {
			r.node.world.Failf("wrong answer: the key ends at %v: %v", due, r)
		}
	}
}

func TestNoReadSeesAKeyAfterItsTime(t *testing.T) {
	withAndWithoutClosings(t, even(3, 1, alwaysLends), func(w *World) {
		leader, others := w.castWithExactClocks()
		for _, n := range w.nodes {
			due := w.setExpiring(leader)
			for w.Run(lifetime / 2); w.Now() < due+100*ms; w.Run(7 * ms) {
				n.Send("GET k").Then(mustEndAt(due))
			}
		}
		child := w.NewChild(others[0])
		due := w.setExpiring(leader)
		for child.cache("k"); w.Now() < due+100*ms; w.Run(ms) {
			child.send("GET", "k").Then(mustEndAt(due))
		}
	})
}

func TestANodeThatLagsShowsNoKeyAfterItsTime(t *testing.T) {
	for name, asksNobody := range map[string]bool{"forwarded": false, "logged": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, newest(even(3, 0, replica.Tuning{ChoreInterval: time.Hour})), func(w *World) {
				leader, others := w.castWithExactClocks()
				w.pinAndWait("k", leader, others[0])
				others[1].AsksNobody = asksNobody
				due := w.Now() + 2*ms
				leader.Send("SET k v PX 2")
				w.Run(8 * ms) // The write has not reached any other node.
				others[1].Send("GET k").Then(mustEndAt(due))
				w.Run(time.Second)
			})
		})
	}
}

// The audit finds a key that one read has missed and a later one has seen.
func TestAPersistInFlightBringsBackNoKey(t *testing.T) {
	withAndWithoutClosings(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.castWithExactClocks()
		outcomes := map[bool]int{}
		for ahead := ms; ahead < 30*ms; ahead += 3 * ms {
			w.Run(w.setExpiring(leader) - ahead - w.Now())
			persist := others[0].Send("GETEX k PERSIST")
			for range 50 {
				leader.Send("GET k")
				others[1].Send("GET k")
				w.Run(2 * ms)
			}
			outcomes[persist.Wait().Reply == "$-1\r\n"]++
		}
		if len(outcomes) != 2 {
			w.Failf("the race always went one way: %v", outcomes)
		}
	})
}
