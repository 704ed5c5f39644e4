package server

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/sys/poll"
)

func TestATaggedReadOfTheDiskHoldsUpNothing(t *testing.T) {
	n := startNode(t, Options{})
	c := n.dial()
	c.send("SET cold 1; SET a 2").expect("+OK", "+OK")
	resume := n.stopDisk(func() { c.send("TAGGED t MGET a cold; TAGGED u GET a; GET a") })
	c.expect("[u 2]", "2")
	resume()
	c.expect("[t [2 1]]")
}

func TestAKeyEvictedUnderAWorkerHoldsUpNoOtherConnection(t *testing.T) {
	n := startNode(t, Options{})
	c, other := n.dial(), n.dial()
	for range 3 {
		c.sync()
		other.sync()
		time.Sleep(10 * time.Millisecond) // for the receivers to lend their sockets
		resume := n.stopDisk(func() { c.send("GET evicted; PING") })
		other.send("GET a").expect("$-1")
		resume()
		c.expect("$-1", "+PONG")
	}
}

// lent is a socket that keeps what is written to it.
type lent struct {
	poll.Lender
	out []byte
}

func (*lent) HurryWrites(bool) {}

func (l *lent) Write(b []byte) (int, error) {
	l.out = append(l.out, b...)
	return len(b), nil
}

func TestAGuestLeavesAnEvictedKeyToTheReceiver(t *testing.T) {
	n, socket := startNode(t, Options{}), new(lent)
	n.dial().send("SET a 1; SET evicted 2").expect("+OK", "+OK")
	g, before := guest{newConn(n.Server, socket, 0)}, n.state.reads.Load()
	g.arrived(copy(g.input.space(), packet("GET a; MGET evicted a")))
	if g.hurry(true); g.takeQuickly() || n.state.reads.Load() != before {
		t.Error("the guest answered, or went to the disk")
	}
	g.hurry(false)
	if g.serve(0); string(socket.out) != "$1\r\n1\r\n*2\r\n$1\r\n2\r\n$1\r\n1\r\n" {
		t.Errorf("the replies are %q", socket.out)
	}
}

func TestReadsAreFetchedOnlyWhileTheDiskIsSlow(t *testing.T) {
	n := startNode(t, Options{})
	c := n.dial()
	c.send("TAGGED t GET cold").expect("[t $-1]") // in no time
	c.send("TAGGED t GET cold; TAGGED u GET a").expect("[t $-1]", "[u $-1]")

	resume := n.stopDisk(func() { c.send("TAGGED t GET cold") })
	n.mono.Add(int64(10 * time.Millisecond))
	resume()
	c.expect("[t $-1]")
	resume = n.stopDisk(func() { c.send("TAGGED t GET cold; TAGGED u GET a") })
	c.expect("[u $-1]")
	resume()
	c.expect("[t $-1]")
}

func TestAFetchedReadStillPassesTheGate(t *testing.T) {
	n := startNode(t, Options{})
	n.manual.Store(true)
	c := n.dial()
	resume := n.stopDisk(func() { c.send("TAGGED t GET cold") })
	n.gate.Close()
	resume()
	n.nextCall().done([]byte("$3\r\nfar\r\n"), nil)
	c.expect("[t far]")
}
