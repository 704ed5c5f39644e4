package main

import (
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

// seesFenced reports whether a node's metrics say that another is fenced.
func (n *node) seesFenced(other *node) bool {
	metrics, _ := n.get("/metrics")
	return strings.Contains(metrics, "\nperch_peer_fenced{peer=\""+other.Name+"\"} 1\n")
}

func (n *node) ready() bool {
	_, err := n.get("/readyz")
	return err == nil
}

// beNoisy freezes a node briefly every second or two. If it has two neighbours, they must fence it
// even so at the end, and it must then be back at once.
func (c *cluster) beNoisy(n *node) (guarded bool) {
	for end := c.now() + noisySpell; c.now() < end; {
		c.freeze(150*time.Millisecond+c.upTo(300), n)
		time.Sleep(time.Second + c.upTo(1000))
	}
	neighbours := c.neighbours(n)
	if len(neighbours) < 2 {
		return false
	}
	frozen := c.now()
	c.signal(syscall.SIGSTOP, n)
	c.clock(isFenced, n, frozen, time.Second, func() bool { return neighbours[0].seesFenced(n) })
	c.signal(syscall.SIGCONT, n)

	c.fault.Noisy, c.fault.Woke = n.Name, c.now()
	c.clock(comesBack, n, c.fault.Woke, *patience, n.ready)
	time.Sleep(c.fault.Woke + 3*time.Second - c.now())
	c.fault.CalmUntil = c.now()
	return true
}

func (c *cluster) noise() { c.beNoisy(pick(c.rng, c.crowded())) }

// desert fails all the neighbours of a noisy node, which have been backing its lease.
func (c *cluster) desert() {
	n := pick(c.rng, c.crowded())
	guarded, others := c.beNoisy(n), c.neighbours(n)
	fail, mend := func() { c.kill(others...) }, func() { c.start(others...) }
	switch c.rng.IntN(3) {
	case 0:
		fail, mend = func() { c.signal(syscall.SIGSTOP, others...) }, func() { c.signal(syscall.SIGCONT, others...) }
	case 1:
		fail, mend = func() { c.cutOff(inward|outward, others...) }, c.mend
	}
	failed := c.now()
	fail()
	if guarded {
		time.Sleep(200 * time.Millisecond) // until their last local grants have run out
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
