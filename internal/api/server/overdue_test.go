package server

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

// The first goes alone, since nothing has arrived behind it yet.
func TestQueuedReadsEndTheirOverdueKeysTogether(t *testing.T) {
	n := startNode(t, Options{}).raiseToMended()
	n.wall.Store(int64(time.Second))
	c := n.dial()
	c.send("SET a 1 PX 100; SET b 2 PX 100; SET c 3 PX 300; SET d 4 PX 100").expect("+OK", "+OK", "+OK", "+OK")
	n.wall.Add(int64(200 * time.Millisecond))
	n.manual.Store(true)

	c.send("GET a; GET b; GET c; GET d").sync()
	n.carryOut(n.nextCall())
	reads := []call{n.nextCall(), n.nextCall(), n.nextCall()}
	n.wall.Add(int64(200 * time.Millisecond)) // The read of c left before that key's time.
	for _, read := range reads {
		n.carryOutRead(read)
	}
	c.expect("$-1", "$-1", "3", "$-1")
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
	n.carryOut(n.nextCall())
	return c
}

func TestAQueuedReadGoesByTheTimeThatItsConnectionWasTold(t *testing.T) {
	for _, teller := range []string{"TIME", "EVAL_RO return(redis.call('TIME')) 0"} {
		queueBehindTheTime(t, teller, "GET k").expect("$-1")
		queueBehindTheTime(t, teller, "PTTL k").expect(":-2")
		queueBehindTheTime(t, teller, "EVAL_RO return(redis.call('GET',KEYS[1])) 1 k").expect("$-1")
	}
}
