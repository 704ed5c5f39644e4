package server

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

func TestQueuedReadsWaitForTheirOverdueKeysTogether(t *testing.T) {
	n := startNode(t, Options{}).raiseToMended()
	n.wall.Store(int64(time.Second))
	c := n.dial()
	c.send("SET a 1 PX 100; SET b 2 PX 100; SET c 3 PX 300").expect("+OK", "+OK", "+OK")
	n.wall.Add(int64(200 * time.Millisecond))
	n.manual.Store(true)

	c.send("GET a; GET c; GET b; GET b")
	first, second := n.nextCall(), n.nextCall()
	n.wall.Add(int64(200 * time.Millisecond)) // The read of c came before that key's time.
	n.carryOut(second)
	n.carryOut(first)
	c.expect("$-1", "3", "$-1", "$-1")
	n.noCall()
}

func TestReadsOfAnOverdueKeyShareOneEnding(t *testing.T) {
	n := startNode(t, Options{}).raiseToMended()
	n.wall.Store(int64(time.Second))
	c := n.dial()
	c.send("SET a 1 PX 100").expect("+OK")
	n.wall.Add(int64(time.Second))
	n.manual.Store(true)

	const reads = "TAGGED t GET a; TAGGED t MGET b a; PING"
	c.send(reads).expect("+PONG")
	n.nextCall().done(nil, machine.ErrNoLease)
	c.expect("[t -NOLEASE...", "[t -NOLEASE...")

	c.send(reads).expect("+PONG")
	n.carryOut(n.nextCall())
	c.expect("[t $-1]", "[t [$-1 $-1]]")
	n.noCall()
}

func TestANodeInDoubtShowsNoKeyThatSeemsOverdue(t *testing.T) {
	n := startNode(t, Options{}).raiseToMended()
	n.wall.Store(int64(time.Second))
	c := n.dial()
	c.send("SET a 1 PX 100; SET b 2 PX 5000").expect("+OK", "+OK")
	n.wall.Add(int64(time.Second))
	n.inDoubt.Store(true)
	c.send("GET b; KEYS *").expect("2", "-NOLEASE...")
	if !n.has("a") {
		t.Error("a guess has ended the key")
	}
	n.manual.Store(true)
	c.send("GET a")
	n.nextCall().done(nil, machine.ErrDeadlineInDoubt)
	c.expect("-NOLEASE...")
}
