package main

import (
	"fmt"
	"os"
	"regexp"
	"syscall"
	"time"
)

// The faults here come again before the cluster has forgotten the last one.

// turnFault names one pause of pauseLeadersInTurn in the record.
const turnFault = "leader-in-turn"

// pauseLeadersInTurn freezes the leader until a write succeeds elsewhere, and the next leader about 0.7 s later, once
// all voters are ready again. Each pause is timed by itself.
func (c *cluster) pauseLeadersInTurn() {
	for range 8 {
		leader := c.leader()
		turn := Fault{Name: turnFault, Start: c.now(), Stopped: []string{leader.Name}}
		witness := pick(c.rng, c.where(func(n *node) bool { return n.member && n != leader }))
		c.signal(syscall.SIGSTOP, leader)
		c.must(persist(func() error {
			_, err := witness.ask("SET", "probe:"+c.Prefix, "1")
			return err
		}))
		c.signal(syscall.SIGCONT, leader)
		// A node that takes no write at all is timed until the turn's end, so that must be over the limit.
		time.Sleep(max(700*time.Millisecond, turn.Start+1100*time.Millisecond-c.now()))
		turn.End = c.now()
		c.Faults = append(c.Faults, turn)
		c.must(c.await("/readyz", c.voters()...))
	}
}

// flap cuts one node off and mends that, about twice a second.
func (c *cluster) flap() {
	n := []*node{pick(c.rng, append(c.members(), c.leader()))}
	for range 20 {
		c.split(n)
		time.Sleep(50*time.Millisecond + c.upTo(600))
		if c.rng.IntN(4) == 0 {
			c.reset()
		}
		c.heal()
		time.Sleep(c.upTo(350))
	}
}

// crashLoop kills a minority again within a second of each start.
func (c *cluster) crashLoop() {
	nodes := c.minority()
	for range 12 {
		c.kill(nodes...)
		c.start(nodes...)
		time.Sleep(c.upTo(1000))
	}
}

// rollClockBound does what an operator would about a clock that is 200 ms slow. It raises max_clock_offset one node at
// a time, beginning with the node that complains. Then it mends the clock, and lowers the bound in the same way.
func (c *cluster) rollClockBound() {
	if c.geo.promise == "" {
		return
	}
	leader := c.leader()
	slow := pick(c.rng, c.where(func(n *node) bool { return n.member && n != leader }))
	others := c.where(func(n *node) bool { return n.member && n != slow })
	slow.jump = -200*time.Millisecond - c.offset(slow)
	c.restartWithBound("300ms", slow)
	time.Sleep(8 * time.Second)
	c.restartWithBound("300ms", others...)
	time.Sleep(3 * time.Second)
	slow.jump = 0
	c.restartWithBound(c.geo.promise, slow)
	time.Sleep(3 * time.Second)
	c.restartWithBound(c.geo.promise, others...)
}

var boundLine = regexp.MustCompile(`max_clock_offset = .*`)

func (c *cluster) restartWithBound(bound string, nodes ...*node) {
	for _, n := range nodes {
		text, err := os.ReadFile(n.path(".toml"))
		c.must(err)
		text = boundLine.ReplaceAll(text, fmt.Appendf(nil, "max_clock_offset = %q", bound))
		c.must(os.WriteFile(n.path(".toml"), text, 0o644))
		c.signal(syscall.SIGTERM, n)
		c.must(c.awaitExit(n, 0))
		c.start(n)
		c.must(c.await("/readyz", c.members()...))
	}
}
