package server

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/machine"
)

func TestAWorkerTakesAShortPipelineOfWritesButNotALongOne(t *testing.T) {
	var byWorker atomic.Int64
	var n *node
	n = newNode(t, Options{SubmitAll: func(all []Submission) {
		if n.connections(everyClient)[0].hurried {
			byWorker.Add(int64(len(all)))
		}
		submitEachTo(n)(all)
	}})
	c := n.serveOn(listenPolled(t)).dial()
	c.sync()
	if n.connections(everyClient)[0].lender == nil {
		t.Skip("this system has no workers")
	}
	sum := 0
	takenByWorker := func(writes int) int {
		byWorker.Store(0)
		c.send(strings.Join(slices.Repeat([]string{"INCR a"}, writes), "; "))
		for range writes {
			sum++
			c.expect(fmt.Sprint(":", sum))
		}
		return int(byWorker.Load())
	}
	for range 10 {
		n.eventually("a worker takes them all", func() bool { return takenByWorker(maxQuickWrites) == maxQuickWrites })
		if taken := takenByWorker(batchSize); taken > 1 {
			t.Fatalf("a worker took %d writes of a long pipeline", taken)
		}
	}
}

func TestAWorkerLeavesAWriteThatMustWaitForTheInbox(t *testing.T) {
	var level atomic.Uint32
	n := startNode(t, Options{Inbox: func(machine.User) inbox.Level { return inbox.Level(level.Load()) }})
	n.manual.Store(true)
	client := n.dial().send("SET a " + strings.Repeat("v", allowance))
	first := n.nextCall()
	g := guest{n.connections(everyClient)[0]}
	takesWrite := func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return g.isQuick(&request{command: kv.Lookup([]byte("SET"))})
	}
	if !takesWrite() {
		t.Error("it leaves a write although the inbox is clear")
	}
	level.Store(uint32(inbox.Crowded))
	if takesWrite() {
		t.Error("it takes a write although the inbox is crowded")
	}
	level.Store(uint32(inbox.Clear))
	n.carryOut(first)
	client.expect("+OK")
}

// The INCR has waited for its turn, so the server's time is up before the backend's.
func TestTheLateReplyToAWriteThatWasGivenUpAnswersNoOther(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		c := n.dial()
		watch := n.beginOutage(c, "WATCH k; INCR a")
		c.sync()
		n.mono.Add(int64(longestWait))
		n.carryOut(watch)
		late := n.nextCall()
		c.expect("+OK", "-UNKNOWN...")
		c.send("INCRBY b 5")
		next := n.nextCall()
		n.carryOut(late)
		n.carryOut(next)
		c.expect(":5")
	})
}
