package compat

import (
	"testing"
	"time"
)

func TestAnEdgeServesItsWaitersInTurn(t *testing.T) {
	t.Parallel()
	_, nodes := startCluster(t, 0, "use")
	node, edge := connect(t, "tcp", nodes[0]), startEdge(t, nodes)
	first, second, newcomer := connect(t, "tcp", edge), connect(t, "tcp", edge), connect(t, "tcp", edge)
	first.post("BLPOP jobs 0")
	node.awaitBlocked(1)
	time.Sleep(500 * time.Millisecond)
	second.post("BLPOP jobs 0")
	node.awaitBlocked(2)
	time.Sleep(750 * time.Millisecond) // Only the first has begun another round.
	node.do("RPUSH", "jobs", "a")
	first.expectNext("*2 $4 jobs $1 a")

	newcomer.post("RPUSH jobs b; BLPOP jobs 0")
	second.expectNext("*2 $4 jobs $1 b")
	first.post("SET text x; BLPOP jobs text 0; BLPOP jobs 0.01; TAGGED t BLPOP jobs 0.01")
	first.expectNext("+OK", "-WRONGTYPE Operation against a key holding the wrong kind of value", "*-1", "*2 $1 t *-1")
	node.do("RPUSH", "jobs", "c")
	newcomer.expectNext(":1", "*2 $4 jobs $1 c")
}
