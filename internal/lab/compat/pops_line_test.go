package compat

import (
	"testing"
	"time"
)

// timePings pings an address until the result is called, which returns the longest time between two replies.
func timePings(s session) (longest func() time.Duration) {
	result := make(chan time.Duration)
	go func() {
		var worst time.Duration
		for last := time.Now(); ; {
			_, _ = s.pipeline(time.Minute, []string{"PING"})
			worst = max(worst, time.Since(last))
			last = time.Now()
			select {
			case result <- worst:
				return
			case <-s.t.Context().Done():
				return
			case <-time.After(10 * time.Millisecond):
			}
		}
	}()
	return func() time.Duration { return <-result }
}

func TestAnEdgeServesItsWaitersInTurn(t *testing.T) {
	t.Parallel()
	_, nodes := startCluster(t, 0, "use")
	node, edge := connect(t, "tcp", nodes[0]), startEdge(t, nodes)
	first, second, newcomer := connect(t, "tcp", edge), connect(t, "tcp", edge), connect(t, "tcp", edge)
	awaitTaken := func() {
		await(t, "the element is taken", func() bool { return node.do("LLEN", "jobs").head == ":0" })
	}
	longestStall := timePings(connect(t, "tcp", edge))
	first.post("BLPOP jobs 0")
	node.awaitBlocked(1)
	time.Sleep(500 * time.Millisecond)
	second.post("BLPOP jobs 0")
	node.awaitBlocked(2)
	time.Sleep(750 * time.Millisecond) // Only the first has begun another round.
	node.do("RPUSH", "jobs", "a")
	awaitTaken()
	newcomer.post("RPUSH jobs b; BLPOP jobs 0")
	newcomer.expectNext(":1")
	awaitTaken()
	node.do("RPUSH", "jobs", "c")
	if stall := longestStall(); stall > 300*time.Millisecond {
		t.Skip("a waiter that is silent for a second loses its place, and the machine stalled for", stall)
	}
	first.expectNext("*2 $4 jobs $1 a")
	second.expectNext("*2 $4 jobs $1 b")
	newcomer.expectNext("*2 $4 jobs $1 c")
}

func TestAPopBehindOthersAtAnEdgeGetsWhatNeedsNoTurn(t *testing.T) {
	t.Parallel()
	_, nodes := startCluster(t, 0, "use")
	edge := startEdge(t, nodes)
	connect(t, "tcp", edge).post("BLPOP jobs 0")
	connect(t, "tcp", nodes[0]).awaitBlocked(1)
	c := connect(t, "tcp", edge)
	c.do("SET", "text", "x")
	c.post("BLPOP jobs text 0; BLPOP jobs 0.01; TAGGED t BLPOP jobs 0.01")
	c.expectNext("-WRONGTYPE Operation against a key holding the wrong kind of value", "*-1", "*2 $1 t *-1")
}
