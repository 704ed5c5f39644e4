package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// castWithoutLease returns a reader of the leader's region that gets no grants, and its other neighbours.
func castWithoutLease(w *World) (leader, asker *Node, neighbours []*Node) {
	leader, others := w.cast()
	neighbours = where(others, func(n *Node) bool { return n.region == leader.region })
	asker = neighbours[0]
	withhold(asker, is[*wire.Grant])
	w.Await("the lease lapses", 5*time.Second, func() bool { return !asker.Leased() })
	w.Run(time.Second)
	return leader, asker, neighbours[1:]
}

// readSteadily sends a read on each of four connections, every millisecond.
func readSteadily(n *Node, d time.Duration) (reads []*Request) {
	connections := []*Connection{n.Connect(), n.Connect(), n.Connect(), n.Connect()}
	for range d / ms {
		for _, c := range connections {
			reads = append(reads, c.Send("GET k")...)
		}
		n.world.Run(ms)
	}
	return reads
}

func mustAllTakeUnder(w *World, limit time.Duration, reads []*Request) {
	for _, r := range reads {
		if took := time.Duration(r.Wait().Return - r.Call); !r.OK() || took > limit {
			w.Failf("too slow: %v took %v", r, took)
		}
	}
}

// countFrames counts those that each node gets from one.
func countFrames(from *Node) map[*Node]int {
	counts := map[*Node]int{}
	from.world.Intercept(func(sender, to *Node, m *wire.Message) (bool, time.Duration) {
		if sender == from && is[*wire.Query](m) {
			counts[to]++
		}
		return false, 0
	})
	return counts
}

func TestR36ReadsInOrderTakeOneRoundTripAndSpareTheLeader(t *testing.T) {
	scenario(t, even(3, 9, lenient), func(w *World) {
		leader, asker, neighbours := castWithoutLease(w)
		asker.Outbound().Slow(2*ms, wire.ReadLane)
		frames := countFrames(asker)
		mustAllTakeUnder(w, 2500*time.Microsecond, readSteadily(asker, 100*ms))
		if frames[leader] > 0 || frames[neighbours[0]] == 0 || frames[neighbours[1]] == 0 {
			w.Failf("too slow: the reads went to %v, and %s leads", frames, leader)
		}
	})
}

func TestR36ReadsLeaveAFrozenNeighbour(t *testing.T) {
	scenario(t, even(3, 9, lenient), func(w *World) {
		_, asker, neighbours := castWithoutLease(w)
		w.After(20*ms, neighbours[0].Pause)
		w.After(50*ms, neighbours[1].Crash)
		mustAllTakeUnder(w, 8*ms, readSteadily(asker, 100*ms))
	})
}

// The neighbour has acknowledged the read, which waits for its disk. So only a ping can show that it has frozen.
func TestR36AReadLeavesANeighbourThatFreezesWhileItWaits(t *testing.T) {
	scenario(t, even(3, 6, lenient), func(w *World) {
		leader, asker, neighbours := castWithoutLease(w)
		leader.set("k", "v")
		w.Run(100 * ms)
		neighbours[0].ReadTime = time.Second
		neighbours[0].Evict()
		w.After(20*ms, neighbours[0].Pause)
		mustAllTakeUnder(w, 35*ms, asker.Pipeline("GET k"))
	})
}

// coldPair leaves the keys "a" and "b" with old values, and some of them only on some nodes' disks.
func coldPair(leader *Node, nodes []*Node, readTime time.Duration, cold ...string) {
	leader.set("a", "old")
	leader.set("b", "old")
	leader.world.Run(100 * ms)
	for _, n := range nodes {
		n.ReadTime, n.SerialReads = readTime, true
		n.process.evicted = map[string]bool{}
		for _, key := range cold {
			n.process.evicted[key] = true
		}
	}
}

// overtakePair writes "b" and then "a", while a connection reads "a" and then "b".
func overtakePair(leader, asker *Node) {
	w := leader.world
	reads := asker.Pipeline("GET a", "GET b")
	w.Run(ms)
	leader.set("b", "new")
	leader.set("a", "new")
	if !strings.Contains(reads[0].Wait().Reply, "new") {
		w.Failf("too slow: the first read was not where the script had it wait: %v", reads[0])
	}
	if !strings.Contains(reads[1].Wait().Reply, "new") {
		w.Failf("wrong answer: %v came after %v", reads[1], reads[0])
	}
}

func TestR36AResponderKeepsTheOrderOfAStream(t *testing.T) {
	scenario(t, even(3, 6, lenient), func(w *World) {
		leader, asker, neighbours := castWithoutLease(w)
		coldPair(leader, neighbours, 200*ms, "a")
		overtakePair(leader, asker)
	})
}

// The first neighbour's replies come between the second's.
func TestR36RepliesFromBeforeAMoveAreVoid(t *testing.T) {
	scenario(t, even(3, 6, lenient), func(w *World) {
		leader, asker, neighbours := castWithoutLease(w)
		coldPair(leader, []*Node{leader}, 200*ms, "a", "b")
		Links{neighbours[0].Link(asker)}.Slow(300*ms, wire.ReadLane)
		overtakePair(leader, asker)
	})
}

// Each neighbour fails the first read, and the log answers it.
func TestR36ReadsBehindAFailedOneStartAgain(t *testing.T) {
	scenario(t, even(3, 6, lenient), func(w *World) {
		leader, asker, _ := castWithoutLease(w)
		coldPair(leader, nil, 0)
		unknown := "EVALSHA_RO " + strings.Repeat("0", 40) + " 1 a"
		reads := asker.Pipeline(slices.Concat([]string{unknown}, slices.Repeat([]string{"GET b"}, 100))...)
		reads[0].Wait()
		mustAllTakeUnder(w, 100*ms, reads[1:])
		if w.probes["a forwarded read was returned"] != 100 {
			w.Failf("wrong answer: %d reads started again", w.probes["a forwarded read was returned"])
		}
	})
}

func TestR36ReadsAreLocalAgainOnceTheLeaseIsBack(t *testing.T) {
	scenario(t, even(3, 3, lenient), func(w *World) {
		_, others := w.cast()
		asker := others[len(others)-1]
		asker.Outbound().Slow(5*ms, wire.ReadLane)
		grant := withhold(asker, is[*wire.Grant])
		w.Await("the lease lapses", 5*time.Second, func() bool { return !asker.Leased() })
		w.After(20*ms, grant)
		reads := readSteadily(asker, 500*ms)
		if first, last := reads[0], reads[len(reads)-1].Wait(); first.Path != Forwarded || last.Path != Local {
			w.Failf("too slow: the first read was %v, and the last %v", first.Path, last.Path)
		}
	})
}

// That is how a node answers beside an earlier release.
func TestWithoutTheLinkAPipelineGoesThroughTheLogTogether(t *testing.T) {
	scenario(t, even(3, 3, lenient), func(w *World) {
		_, asker, _ := castWithoutLease(w)
		asker.AsksNobody = true
		mustAllTakeUnder(w, 300*ms, asker.Pipeline(slices.Repeat([]string{"GET k"}, 48)...))
	})
}
