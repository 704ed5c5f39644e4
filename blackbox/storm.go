package main

import (
	"sync"
	"syscall"
	"time"
)

// storm overlaps faults for 20 s, giving the cluster no time to recover from one before the next. Any number of nodes
// may be down at once, but only one voter ever gets an old disk.
func (c *cluster) storm() {
	forgetful := c.shuffledVoters()[0]
	c.kill(forgetful)
	c.must(copyFolder(forgetful.path(".old"), forgetful.path("")))
	c.start(forgetful)
	var orders sync.WaitGroup
	// An operator's order may fail in a storm, so only its effects are judged.
	order := func(args ...string) { orders.Go(func() { _, _ = perch(5*time.Second, operatorsFile(), args...) }) }
	for end := c.now() + 20*time.Second; c.now() < end; time.Sleep(c.upTo(1000)) {
		n := pick(c.rng, c.members())
		switch c.rng.IntN(12) {
		case 0:
			c.kill(n)
			c.start(n)
		case 1:
			c.kill(forgetful)
			c.must(copyFolder(forgetful.path(""), forgetful.path(".old")))
			c.start(forgetful)
		case 2:
			c.signal(syscall.SIGSTOP, n)
		case 3:
			c.setCut([]*node{n}, c.shuffledVoters()[c.tolerated():])
		case 4:
			c.setCut(c.shuffledVoters()[c.tolerated():], []*node{n})
		case 5, 6:
			order("leader", "move", c.shuffledVoters()[0].Name)
		case 7, 8:
			order("roster", "pin", c.Prefix+pick(c.rng, []string{"h", "hot:", "hot:3", "cold:1", ""}), n.Name)
		default:
			c.signal(syscall.SIGCONT, c.members()...)
			c.mend()
		}
	}
	c.signal(syscall.SIGCONT, c.members()...)
	c.mend()
	orders.Wait()
	c.must(c.await("/readyz", c.members()...))
	c.must(c.operate("roster", "unpin", c.Prefix))
}
