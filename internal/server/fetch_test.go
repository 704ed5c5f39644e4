package server

import (
	"testing"
	"time"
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
