package server

import (
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/roster"
)

func TestATaggedReadOfTheDiskHoldsUpNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.dial()
		c.send("SET cold 1; SET a 2").expect("+OK", "+OK")
		resume := n.stopDisk(func() { c.send("TAGGED t MGET a cold; TAGGED u GET a; GET a") })
		c.expect("[u 2]", "2")
		resume()
		c.expect("[t [2 1]]")
	})
}

func TestAKeyEvictedUnderAWorkerHoldsUpNoOtherConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	})
}

func TestAKeyEvictedWhileItsReadWaitsIsFetchedAside(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		c := n.dial()
		c.send("SET a 1; GET evicted").sync()
		resume := n.stopDisk(func() { n.nextCall().done([]byte("+OK\r\n"), nil) })
		c.expect("+OK")
		c.send("TAGGED t GET b").expect("[t $-1]")
		resume()
		c.expect("$-1")
	})
}

func TestUntaggedReadsGoToTheDiskSideBySide(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.dial()
		c.send("SET cold1 1; SET cold2 2; SET a 3").expect("+OK", "+OK", "+OK")
		before := n.state.reads.Load()
		resume := n.stopDisk(func() { c.send("MGET cold2 cold3; GET a; GET cold1; PING") })
		n.eventually("all three keys were asked for", func() bool { return n.state.reads.Load() == before+3 })
		resume()
		c.expect("[2 $-1]", "3", "1", "+PONG")
	})
}

func TestReadsThatArrivedWithoutALeaseGoToTheDiskSideBySide(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		c := n.dial()
		n.gate.Close()
		c.send("SET a 1; GET cold1; GET cold2; GET cold3").sync()
		n.gate.Open(time.Hour, roster.Keys{{}})
		before := n.state.reads.Load()
		resume := n.stopDisk(func() { n.nextCall().done([]byte("+OK\r\n"), nil) })
		n.eventually("all three keys were asked for", func() bool { return n.state.reads.Load() == before+3 })
		resume()
		c.expect("+OK", "$-1", "$-1", "$-1")
	})
}

func TestAWriteDoesNotPassAReadThatWaitsForTheDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.dial()
		c.send("SET a old").expect("+OK")
		resume := n.stopDisk(func() { c.send("MGET cold a; SET a new; GET a; TAGGED t GET a") })
		c.expect("[t old]")
		resume()
		c.expect("[$-1 old]", "+OK", "new")
	})
}

func TestALongPipelineIsSlowedByTheDiskAndNotRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const reads = 12_000 // more than a second's worth, until the loaders have measured the disk
		n := startNode(t, Options{})
		c := n.dial()
		resume := n.stopDisk(func() { c.send("GET cold") })
		var sending sync.WaitGroup
		sending.Go(func() { c.send(strings.Repeat("GET cold; ", reads-1) + "PING") })
		time.Sleep(100 * time.Millisecond) // for a server that takes them all to do so
		resume()
		for range reads {
			c.expect("$-1")
		}
		c.expect("+PONG")
		sending.Wait()
	})
}

func TestAnOverloadedDiskRefusesReadsWhileMemoryAnswers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.dial()
		n.stopDisk(func() { c.send("TAGGED t GET cold") })
		for sent, refused := 0, false; !refused; sent += 100 {
			if sent > 50_000 {
				t.Fatal("no read was refused")
			}
			c.send(strings.Repeat("TAGGED t GET cold; ", 100) + "TAGGED u GET a")
			for reply := c.reply(); reply != "[u $-1]"; reply = c.reply() {
				if refused = strings.HasPrefix(reply, "[t -TRYAGAIN"); !refused {
					t.Fatalf("got %q", reply)
				}
			}
		}
	})
}

func TestAStoppedDiskRefusesEvenAFewReads(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.gate.Open(time.Hour, roster.Keys{{}})
		c, late := n.dial(), n.dial()
		n.stopDisk(func() { c.send(strings.Repeat("TAGGED t GET cold; ", 8+2*runtime.GOMAXPROCS(0)) + "PING") })
		c.expect("+PONG")
		n.mono.Add(int64(2 * time.Second))
		late.send("GET cold; GET a").expect("-"+errDiskIsBusy.Error(), "$-1")
	})
}

func TestAFetchedReadStillPassesTheGate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		c := n.dial()
		resume := n.stopDisk(func() { c.send("TAGGED t GET cold") })
		n.gate.Close()
		resume()
		n.nextCall().done([]byte("$3\r\nfar\r\n"), nil)
		c.expect("[t far]")
	})
}
