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

// queueBehindTheTime sends a command behind one that tells the time. The key k falls due while both wait.
func queueBehindTheTime(t *testing.T, teller, command string) *client {
	n := startNode(t, Options{}).raiseToMended()
	n.wall.Store(int64(time.Second))
	c := n.dial()
	c.send("SET k v PX 100").expect("+OK")
	c.send(teller).expect("[...")
	n.manual.Store(true)
	c.send("SET other 1; " + teller + "; " + command + "; TAGGED t GET absent").expect("[t $-1]")
	write := n.nextCall()
	n.wall.Add(int64(200 * time.Millisecond))
	n.carryOut(write)
	c.expect("+OK", "[1 200000]")
	last := n.nextCall()
	if last.read {
		last.command = n.machine.PrepareRead(last.command, true) // It then ends what is overdue by its date.
	}
	n.carryOut(last)
	return c
}

func TestAQueuedReadGoesByTheTimeThatItsConnectionWasTold(t *testing.T) {
	for _, teller := range []string{"TIME", "EVAL_RO return(redis.call('TIME')) 0"} {
		queueBehindTheTime(t, teller, "GET k").expect("$-1")
		queueBehindTheTime(t, teller, "PTTL k").expect(":-2")
		queueBehindTheTime(t, teller, "EVAL_RO return(redis.call('GET',KEYS[1])) 1 k").expect("$-1")
	}
}
