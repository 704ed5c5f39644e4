package server

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/gate"
)

// These tests are where the order of a connection's commands meets the limits on work and memory.

// The gate lets the MGET through, but it is too costly for the loop and goes to another node.
// Meanwhile the write to b is acknowledged, and is followed by the one to c.
func TestAHeldReadThatIsSentElsewhereVoidsTheTicketsBehindIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		held := n.receiveWrite("a", gate.Stamp{})
		c := n.dial().send("MGET c a" + strings.Repeat(" evicted", cheapHeldKeys) + "; GET b")
		c.sync()
		earlier := n.receiveWrite("b", gate.Stamp{})
		held.carryOut("new")
		forwarded := n.nextCall()
		n.set("c", "new") // as the other node has it
		n.carryOut(forwarded)
		c.expect("[new new ...")
		c.sync()
		earlier.carryOut("new")
		c.expect("new")
	})
}

// startCrampedNode refuses its first write, and has no memory left while fillsMemory is pending.
func startCrampedNode(t *testing.T) (n *node, fillsMemory string) {
	var refused atomic.Bool
	n = startNode(t, Options{MaxBuffered: 100 << 10, Full: func(admission.User) bool { return !refused.Swap(true) }})
	return n, "SET big " + strings.Repeat("v", 60<<10)
}

func TestAWithheldReplyDoesNotHoldUpTheRestOfItsPipeline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, fillsMemory := startCrampedNode(t)
		n.dial().send(fillsMemory+"; INCR n").expect("-TRYAGAIN ...", "-TRYAGAIN ...")
	})
}

func TestARefusalStandsWhileItsConnectionIsNotRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, fillsMemory := startCrampedNode(t)
		mark := n.mark("a")
		c := n.dial()

		// The rest comes once the first write has ended, or the GET would go through the log beside it.
		pipeline := packet("INCR n; GET a; " + fillsMemory + "; INCR n")
		_, err := c.Write(pipeline[:100])
		check(t, err)
		c.expect("-TRYAGAIN ...")
		_, err = c.Write(pipeline[100:])
		check(t, err)
		time.Sleep(1500 * time.Millisecond)
		n.gate.Finish(mark)
		c.expect("$-1", "-TRYAGAIN ...", "-TRYAGAIN ...")
	})
}

func TestACommandRefusedOnArrivalTakesItsPipelineEvenBehindAFailure(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{MaxBuffered: 100 << 10})
		n.gate.Close()
		n.manual.Store(true)
		c := n.dial().send("GET a; SET big " + strings.Repeat("v", 200<<10))
		c.sync()
		read := n.nextCall()
		n.manual.Store(false)

		last := packet("INCR n")
		_, err := c.Write(last[:5])
		check(t, err)
		read.done(nil, machine.ErrNoLease)
		c.expect("-NOLEASE ...")
		_, err = c.Write(last[5:])
		check(t, err)
		c.expect("-TRYAGAIN ...", "-TRYAGAIN ...")
	})
}

// Each round takes a quarter of the account.
func TestAnExecWithTooManyKeysReleasesItsWatch(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.dial()
		watch := "WATCH"
		for i := range 512 {
			watch += fmt.Sprintf(" %04000d", i)
		}
		for range 5 {
			c.send(watch).expect("+OK")
			mark := n.mark("a")
			c.send("GET a; MULTI; DEL" + strings.Repeat(" k", kv.MaxWrittenKeys+1) + "; EXEC").sync()
			n.gate.Finish(mark)
			c.expect("$-1", "+OK", "+QUEUED", "-ERR a write may name at most...")
		}
	})
}
