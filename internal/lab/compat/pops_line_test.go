package compat

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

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

func TestANewPopGoesBehindAWaiterAtAnotherNode(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, "new-pop-passes-waiters-elsewhere", "the newcomer got the element", func(t *testing.T) {
		_, nodes := startCluster(t, 80, "use", "usw", "euw")
		connect(t, "tcp", nodes[0]).post("BLPOP jobs 0")
		connect(t, "tcp", nodes[0]).awaitBlocked(1)
		replies, err := connect(t, "tcp", nodes[1]).pipeline(time.Minute, []string{"RPUSH", "jobs", "a"}, []string{"BLPOP", "jobs", "2"})
		check(t, err)
		if replies[1].head == "*2" {
			t.Error("the newcomer got the element")
		}
	})
}
