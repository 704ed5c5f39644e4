package server

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/lab/bubble"
)

// block sends commands, and returns once the node has so many waiters.
func (n *node) block(commands string, waiters int) *client {
	c := n.dial().send(commands)
	n.eventually("they wait", func() bool { return n.machine.Waiters().Len() == waiters })
	return c
}

// At one second for each, the test's patience would run out.
const manyWaiters = 100

func TestOnlookersHoldNoTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.block(strings.Repeat("TAGGED t AWAITKEYS jobs 0; ", manyWaiters)+"PING", manyWaiters)
		worker := n.block("BLPOP jobs 0", manyWaiters+1)
		n.dial().send("RPUSH jobs a").expect(":1")
		worker.expect("[jobs a]")
	})
}

func TestRotatingPopsAreAllServed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		var workers []*client
		for i := range manyWaiters {
			workers = append(workers, n.block("BLMOVE ring ring LEFT RIGHT 0", i+1))
		}
		n.dial().send("RPUSH ring a").expect(":1")
		for _, worker := range workers {
			worker.expect("a")
		}
	})
}

func TestAPopWaitsOnThroughAnotherType(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		forList, forSet := n.block("BLPOP k 0", 1), n.block("BZPOPMIN k 0", 2)
		n.dial().send("ZADD k 1 member").expect(":1")
		forSet.expect("[k member 1]")
		n.dial().send("RPUSH k a").expect(":1")
		forList.expect("[k a]")
	})
}

func TestANewPopGoesBehindThoseThatWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		waiter := n.block("BLPOP token 0", 1)
		holder := n.dial().send("RPUSH token a; BLPOP token 0")
		waiter.expect("[token a]")
		waiter.send("RPUSH token b").expect(":1")
		holder.expect(":1", "[token b]")
	})
}

func TestAPopBehindOthersGetsWhatNeedsNoTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n := startNode(t, Options{})
		n.block("BLPOP jobs 0", 1)
		c := n.dial()
		c.send("SET text a; RPUSH other b").expect("+OK", ":1")
		c.send("BLPOP jobs text 0").expect("-WRONGTYPE...")
		c.send("BLMOVE jobs taken UP DOWN 0; BLMPOP 0 1 jobs LEFT COUNT 0").expect("-ERR syntax...", "-ERR count...")
		c.send("BLPOP jobs other 0; BLPOP jobs 0.01").expect("[other b]", "*-1")
	})
}

func TestOnlyAUserWhoMayPopWaitsInLine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startGuarded(t).as("game")
		c.send("AWAITKEYS ent:jobs ban:jobs 0.001:1:false:name").expect("-NOPERM...")
		c.send("AWAITKEYS ent:jobs 0.001:1:false:name; AWAITKEYS ban:jobs 0.001").expect(":0", ":0")
	})
}
