package main

import (
	"fmt"
	"slices"
	"time"
)

// outvoteClocks leaves a bare majority of voters running, among them the largest minority that may have wrong clocks.
// Those agree with each other: first an hour slow, which would date keys in the past, and then an hour fast and leading,
// which would end them. As in jumpClock, a clock is wrong from its node's start, and too far out for max_clock_offset to trust.
func (c *cluster) outvoteClocks() {
	voters, f := c.shuffledVoters(), c.tolerated()
	// Clocks that are seconds out already count towards the minority.
	slices.SortStableFunc(voters, func(a, b *node) int { return int(c.offset(b).Abs()/time.Second - c.offset(a).Abs()/time.Second) })
	wrong, absent, right := voters[:f], voters[f:2*f], voters[2*f]
	for _, round := range []struct {
		out    time.Duration
		leader *node
	}{{-time.Hour, right}, {time.Hour, wrong[0]}} {
		for _, n := range wrong {
			n.jump = round.out - c.offset(n)
		}
		c.crash(wrong...)
		c.must(c.await("/readyz", c.members()...))
		c.must(c.operate("leader", "move", round.leader.Name))
		c.doWithout(absent, wrong[0])
	}
	for _, n := range wrong {
		n.jump = 0
	}
	c.crash(wrong...)
}

func (c *cluster) offset(n *node) time.Duration {
	return time.Duration(c.geo.offsets[n.place]) * time.Millisecond
}

// doWithout keeps some voters down until their clocks must be forgotten. A node with a wrong clock must then still take
// plain writes. It may refuse a lifetime, but one that it gives must end, which the judge asks only in calm times.
func (c *cluster) doWithout(absent []*node, wrong *node) {
	key := fmt.Sprint("lifetime:", c.Prefix, c.now())
	c.kill(absent...)
	time.Sleep(14 * time.Second)
	c.must(persist(func() error { _, err := wrong.ask("SET", "plain:"+c.Prefix, "1"); return err }))
	_, _ = wrong.ask("SET", key, "1", "PX", "5000") // it outlasts the absence, or a fast leader would end it
	c.start(absent...)
	c.must(c.await("/readyz", c.members()...))
	c.must(persist(func() error {
		left, err := wrong.ask("EXISTS", key)
		if err == nil && left.text != "0" {
			err = fmt.Errorf("a key that %s gave 5 s to live does not end", wrong.Name)
		}
		return err
	}))
}
