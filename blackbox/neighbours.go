package main

import (
	"log"
	"strings"
	"syscall"
	"time"
)

// These faults aim at what the nodes of one region do for each other.

const noisySpell = 20 * time.Second

func (c *cluster) neighbours(n *node) []*node {
	return c.where(func(m *node) bool { return m.member && m != n && m.Region == n.Region })
}

// crowded returns the members that have two neighbours or more, or all if there are none. Half the time it keeps only
// the voters, since they feed the rest.
func (c *cluster) crowded() []*node {
	voterOnly := c.rng.IntN(2) == 0
	if nodes := c.where(func(n *node) bool { return n.member && len(c.neighbours(n)) > 1 && (n.voter || !voterOnly) }); len(nodes) > 0 {
		return nodes
	}
	return c.members()
}

func (n *node) sitsOut() bool {
	why, err := n.get("/readyz")
	return err != nil && strings.Contains(why, "freezing")
}

func (n *node) ready() bool {
	_, err := n.get("/readyz")
	return err == nil
}

// beNoisy freezes a node briefly every second or two, and reports whether it sits out at the end.
func (c *cluster) beNoisy(n *node) bool {
	out := false
	for end := c.now() + noisySpell; c.now() < end; {
		c.freeze(150*time.Millisecond+c.upTo(300), n)
		time.Sleep(time.Second + c.upTo(1000))
		out = n.sitsOut()
		if out && len(c.neighbours(n)) == 0 {
			c.upset("in %s: %s sits out, though it is alone in its region", c.fault.Name, n.Name)
		}
	}
	log.Printf("%6.1fs   %s, with %d neighbours, sits out: %t", c.now().Seconds(), n.Name, len(c.neighbours(n)), out)
	if len(c.neighbours(n)) > 1 {
		c.fault.Noisy = n.Name
	}
	if out {
		c.fault.Out = c.now()
		time.Sleep(3 * time.Second)
		c.fault.OutUntil = c.now()
	}
	return out
}

func (c *cluster) noise() {
	n := pick(c.rng, c.crowded())
	if c.beNoisy(n) {
		// Its last freeze ended at most 2 s before it was last seen out.
		c.clock(comesBack, n, c.fault.Out-2*time.Second, *patience, n.ready)
	}
}

// desert has a node sit out, and then fails all its neighbours, which have been answering its reads.
func (c *cluster) desert() {
	n := pick(c.rng, c.crowded())
	out, others := c.beNoisy(n) && n.sitsOut(), c.neighbours(n)
	fail, mend := func() { c.kill(others...) }, func() { c.start(others...) }
	switch c.rng.IntN(3) {
	case 0:
		fail, mend = func() { c.signal(syscall.SIGSTOP, others...) }, func() { c.signal(syscall.SIGCONT, others...) }
	case 1:
		fail, mend = func() { c.cutOff(inward|outward, others...) }, c.mend
	}
	failed := c.now()
	fail()
	if out {
		c.clock(stepsIn, n, failed, 5*time.Second, n.ready)
	}
	time.Sleep(failed + 5*time.Second - c.now())
	mend()
}

// partRegion keeps changing who in a region can speak for whom: one node loses its links to its neighbours, or to
// everyone else, in one direction, and meanwhile a neighbour may come back as a new incarnation.
func (c *cluster) partRegion() {
	first := pick(c.rng, c.crowded())
	region := append(c.neighbours(first), first)
	for range 8 {
		n := pick(c.rng, []*node{first, pick(c.rng, region)})
		from, to := []*node{n}, pick(c.rng, [][]*node{c.neighbours(n), c.besides(region...)})
		if c.rng.IntN(2) == 0 {
			from, to = to, from
		}
		c.setCut(from, to)
		if other := pick(c.rng, region); !other.voter && c.rng.IntN(2) == 0 {
			c.kill(other)
			c.start(other)
		}
		time.Sleep(300*time.Millisecond + c.upTo(1200))
		c.heal()
		time.Sleep(c.upTo(1000))
	}
}
