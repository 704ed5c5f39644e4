package server

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/protocol/gate"
)

func TestAHungDiskHoldsNoLargeReadOfMemory(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{MaxBuilders: 1})
		c, value := n.dial(), strings.Repeat("v", 2*ownRoom)
		c.send("SET big "+value+"; GET big").expect("+OK", value)
		inOrder, tagged := n.dial(), n.dial()
		resume := n.stopDisk(func() { inOrder.send("MGET big cold; SET a 1") })
		tagged.send("TAGGED t MGET big cold2")
		c.send("GET big").expect(value)

		refusal := "-" + errDiskIsBusy.Error()
		inOrder.expect(refusal, "-TRYAGAIN "+inbox.ErrBehindRefusal.Error())
		tagged.expect("[t " + refusal + "]")
		if reads := n.state.reads.Load(); reads != 1 {
			t.Errorf("%d goroutines wait for the disk", reads)
		}
		resume()
		n.eventually("the late read ends", func() bool { return n.lateRead.unfinished() == nil })
		c.send("MGET big cold").expect("[" + value + " $-1]")
	})
}

func TestALargeReadOutwaitsASlowDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{MaxBuilders: 1})
		c, value := n.dial(), strings.Repeat("v", 2*ownRoom)
		c.send("SET big " + value).expect("+OK")
		slow := &diskRead{began: time.Now().Add(time.Hour), done: make(chan struct{})} // It never counts as hung.
		n.lateRead.Store(slow)
		c.send("MGET big cold")
		n.dial().send("GET big").expect(value)
		close(slow.done)
		c.expect("[" + value + " $-1]")
	})
}

func TestAHeldReadKeepsTheLoopFromTheDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.manual.Store(true)
		held := n.receiveWrite("a", gate.Stamp{})
		c := n.dial().send("MGET a evicted")
		c.sync()
		held.carryOut("new")
		if n.state.reads.Load() > 0 {
			t.Fatal("the release of a write waited for the disk")
		}
		n.carryOut(n.nextCall())
		c.expect("[new $-1]")
	})
}

func TestABlockedPopGivesUpOnAHungDisk(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.dial().send("BLPOP cold 0")
		n.lateRead.Store(&diskRead{began: time.Now().Add(-hungDiskTime), done: make(chan struct{})})
		c.expect("-TRYAGAIN ...")
	})
}
