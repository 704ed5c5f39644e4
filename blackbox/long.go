package main

import (
	"log"
	"syscall"
	"time"
)

// A token is remembered for about 160 s, and a watch for 2 minutes. A long fault outlasts both.
const (
	minLong = 3 * time.Minute
	maxLong = 10 * time.Minute
)

var longFaults = []string{"long-pause", "long-cut", "long-outage"}

// longLength is how long the next long fault lasts.
func (c *cluster) longLength() time.Duration {
	length := *long
	if length == 0 {
		length = minLong + c.upTo(int((maxLong - minLong).Milliseconds()))
	}
	log.Printf("%6.1fs   for %v", c.now().Seconds(), length)
	return length
}

// longVictims returns a reader, and as many voters as can be spared. Half the time, the leader is among them.
func (c *cluster) longVictims() []*node {
	voters := c.minority()
	if c.rng.IntN(2) == 0 {
		voters = c.shuffledVoters()[:c.tolerated()]
	}
	return append(voters, pick(c.rng, c.readers()))
}

func (c *cluster) longPause() { c.freezeLong(c.longVictims()) }

// longOutage freezes a majority. Copies of one write pile up at all the other nodes, and are ordered minutes later.
func (c *cluster) longOutage() { c.freezeLong(c.shuffledVoters()[:c.tolerated()+1]) }

func (c *cluster) freezeLong(nodes []*node) {
	c.signal(syscall.SIGSTOP, nodes...)
	sleep(c.ctx, c.longLength())
	c.signal(syscall.SIGCONT, nodes...)
}

func (c *cluster) longCut() {
	nodes := c.longVictims()
	c.cutOff(inward|outward, nodes...)
	sleep(c.ctx, c.longLength())
	c.expectWaiting(nodes...)
	c.mend()
}
