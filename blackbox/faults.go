package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"
)

// Each fault stays within what docs/guarantees.md assumes, and mends what it broke before it returns.
var faults = map[string]func(*cluster){
	"calm":            func(*cluster) {},
	"pause-leader":    func(c *cluster) { c.pause(3*time.Second, c.leader()) },
	"pause-member":    func(c *cluster) { c.pause(3*time.Second, pick(c.rng, c.members())) },
	"pause-majority":  func(c *cluster) { c.pause(5*time.Second, c.shuffledVoters()[:c.tolerated()+1]...) },
	"stutter":         (*cluster).stutter,
	"kill-minority":   func(c *cluster) { c.crash(c.minority()...) },
	"kill-all":        func(c *cluster) { c.crash(c.members()...) },
	"kill-slow-clock": (*cluster).killSlowClock,
	"terminate":       (*cluster).terminate,
	"cut-member":      func(c *cluster) { c.isolate(inward|outward, pick(c.rng, c.members())) },
	"cut-minority":    func(c *cluster) { c.isolate(inward|outward, append(c.minority(), c.readers()[0])...) },
	"deafen":          func(c *cluster) { c.isolate(inward, c.minority()...) },
	"mute":            func(c *cluster) { c.isolate(outward, c.minority()...) },
	"wake-cut-off":    (*cluster).wakeCutOff,
	"links":           (*cluster).breakLinks,
	"empty-disks":     (*cluster).emptyDisks,
	"old-disk":        func(c *cluster) { c.forget(oldDisk, false) },
	"old-disk-all":    func(c *cluster) { c.forget(oldDisk, true) },
	"empty-disk":      func(c *cluster) { c.forget(emptyDisk, false) },
	"spoil-disk":      func(c *cluster) { c.forget(anyHarm, false); c.awaitScrub(c.members()...) },
	"spoil-disk-all":  (*cluster).spoilOneOfAll,
	"spoil-disks":     (*cluster).spoilDisks,
	"rot":             (*cluster).rot,
	"fail-disks":      func(c *cluster) { c.failDisks(c.minority()...) },
	"break-snapshot":  (*cluster).interruptCatchUp,
	"pause-region":    func(c *cluster) { c.pause(3*time.Second, c.region()...) },
	"kill-region":     func(c *cluster) { c.crash(c.region()...) },
	"jump-clock":      (*cluster).jumpClock,
	"ghost":           (*cluster).ghost,
	"grow":            (*cluster).grow,
	"backup":          (*cluster).backUp,
	"import":          (*cluster).importThroughTakeover,
	"overload":        (*cluster).overload,
	"recover":         (*cluster).recoverBare,
	"replace":         (*cluster).replace,
	"move-leader":     (*cluster).moveLeader,
	"storm":           (*cluster).storm,
	"noise":           (*cluster).noise,
	"desert":          (*cluster).desert,
	"part-region":     (*cluster).partRegion,
	"drip-snapshot":   (*cluster).dripSnapshot,
	"drip-leader":     (*cluster).dripLeader,
	"pins":            (*cluster).pins,
	"outvote-clocks":  (*cluster).outvoteClocks,
	"leaders-in-turn": (*cluster).pauseLeadersInTurn,
	"flap":            (*cluster).flap,
	"crash-loop":      (*cluster).crashLoop,
	"roll-bound":      (*cluster).rollClockBound,
	"long-pipelines":  (*cluster).longPipelines,
	"lose-region":     func(c *cluster) { c.spellOnRegion(weather{loss: pick(c.rng, []float64{0.05, 0.1, 0.3})}) },
	"bursts":          func(c *cluster) { c.spellOnAll(weather{bursts: 0.03, blackouts: true}) },
	"scramble":        func(c *cluster) { c.spellOnAll(weather{loss: 0.01, reorder: 0.2, duplicate: 0.2}) },
	"block-udp":       func(c *cluster) { c.spellOnAll(weather{noUDP: true}) },
	"flicker-udp":     (*cluster).flickerUDP,
	"black-hole":      func(c *cluster) { c.spellOnRegion(weather{largestUDP: pick(c.rng, []int{576, 1200, 1280, 1400})}) },
	"narrow":          func(c *cluster) { c.spellOnRegion(weather{mbit: 1 + c.rng.IntN(10)}) },
	"long-pause":      (*cluster).longPause,
	"long-cut":        (*cluster).longCut,
	"long-outage":     (*cluster).longOutage,
}

// newestFaults come after the shuffled ones, so that the seeds in the journal keep their order.
var newestFaults = []string{
	"drip-leader", "leaders-in-turn", "flap", "crash-loop", "roll-bound", "long-pipelines",
	"lose-region", "bursts", "scramble", "block-udp", "flicker-udp", "black-hole", "narrow",
}

// round returns the names of one round's faults.
func (c *cluster) round(last bool) []string {
	names := strings.Split(*faultList, ",")
	if *faultList == "" {
		names = append(slices.Sorted(maps.Keys(faults)), "pause-leader", "pause-leader")
		unshuffled := slices.Concat(newestFaults, longFaults)
		names = slices.DeleteFunc(names, func(name string) bool { return slices.Contains(unshuffled, name) })
		c.rng.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		names = append(names, newestFaults...)
	}
	wantsLong := *long > 0 || *rounds > 1
	if last && wantsLong && *faultList == "" {
		names = append(names, longFaults...)
	}
	return names
}

func (c *cluster) injectFaults(ctx context.Context) error {
	for i := range *rounds {
		for _, name := range c.round(i == *rounds-1) {
			if !sleep(ctx, 3*time.Second) {
				return ctx.Err()
			}
			if err := c.inject(name); err != nil {
				return err
			}
		}
	}
	// A node that joined in the last fault must also have enough reads without one for a median.
	sleep(ctx, 10*time.Second)
	return ctx.Err()
}

func (c *cluster) inject(name string) error {
	if faults[name] == nil {
		return fmt.Errorf("no fault is called %q; there are %v", name, slices.Sorted(maps.Keys(faults)))
	}
	c.fault = Fault{Name: name, Start: c.now()}
	faults[name](c)
	mended := c.now()
	err := c.await("/readyz", c.members()...)
	c.fault.End = c.now()
	for _, n := range c.members() {
		c.checkMemory(n)
	}
	c.fault.Stopped = slices.Compact(slices.Sorted(slices.Values(c.fault.Stopped)))
	c.Faults = append(c.Faults, c.fault)
	log.Printf("%6.1fs %-14s %v: all ready %.1f s after it was mended",
		c.fault.Start.Seconds(), name, c.fault.Stopped, (c.fault.End - mended).Seconds())
	if err != nil {
		return fmt.Errorf("the cluster did not recover from %s: %w", name, err)
	}
	return nil
}

// pause is a freeze from whose start the fault is timed.
func (c *cluster) pause(d time.Duration, nodes ...*node) {
	c.fault.Start = c.now()
	c.freeze(d, nodes...)
}

func (c *cluster) freeze(d time.Duration, nodes ...*node) {
	c.signal(syscall.SIGSTOP, nodes...)
	time.Sleep(d)
	c.signal(syscall.SIGCONT, nodes...)
}

func (c *cluster) upTo(ms int) time.Duration { return time.Duration(c.rng.IntN(ms)) * time.Millisecond }

// stutter freezes nodes for about as long as a lease or a takeover, so that they wake in the middle of one.
func (c *cluster) stutter() {
	for range 12 {
		c.freeze(100*time.Millisecond+c.upTo(600), pick(c.rng, append(c.members(), c.leader())))
		time.Sleep(c.upTo(200))
	}
}

func (c *cluster) crash(nodes ...*node) {
	c.kill(nodes...)
	time.Sleep(c.upTo(3000))
	c.start(nodes...)
}

// killSlowClock restarts the node whose wall clock is farthest behind, which must not shorten the lifetimes that it gives.
func (c *cluster) killSlowClock() {
	c.crash(slices.MinFunc(c.members(), func(a, b *node) int { return c.geo.offsets[a.place] - c.geo.offsets[b.place] }))
}

func (c *cluster) terminate() {
	n := c.leader()
	c.signal(syscall.SIGTERM, n)
	c.must(c.awaitExit(n, 0))
	c.start(n)
}

// ways says which of some nodes' links are cut.
type ways int

const (
	inward ways = 1 << iota
	outward
)

func (c *cluster) cutOff(cut ways, nodes ...*node) {
	if cut&inward != 0 {
		c.setCut(c.besides(nodes...), nodes)
	}
	if cut&outward != 0 {
		c.setCut(nodes, c.besides(nodes...))
	}
	c.fault.Cut, c.fault.Isolated = c.now(), namesOf(nodes)
}

func (c *cluster) mend() {
	c.fault.Healed = c.now()
	if c.rng.IntN(2) == 0 {
		c.reset()
	}
	c.heal()
}

func (c *cluster) isolate(cut ways, nodes ...*node) {
	c.cutOff(cut, nodes...)
	if cut&inward != 0 {
		for _, n := range nodes {
			c.clock(leaderless, n, c.fault.Cut, 5*time.Second, n.namesNoLeader)
		}
	}
	time.Sleep(c.fault.Cut + 5*time.Second - c.now())
	c.expectWaiting(nodes...)
	c.mend()
}

// wakeCutOff wakes a node with a queue of reads and no way to learn what it has missed.
func (c *cluster) wakeCutOff() {
	n := pick(c.rng, append(c.members(), c.leader()))
	c.signal(syscall.SIGSTOP, n)
	c.cutOff(inward|outward, n)
	c.pause(3*time.Second, n)
	time.Sleep(2 * time.Second)
	c.mend()
}

// breakLinks cuts a changing third of the links, each one way.
func (c *cluster) breakLinks() {
	for range 6 {
		for _, from := range c.members() {
			for _, to := range c.members() {
				if c.rng.IntN(3) == 0 {
					c.setCut([]*node{from}, []*node{to})
				}
			}
		}
		time.Sleep(300*time.Millisecond + c.upTo(1500))
		c.mend()
	}
}

func (c *cluster) emptyDisks() {
	nodes := append(c.minority(), c.readers()[0])
	c.kill(nodes...)
	for _, n := range nodes {
		c.must(os.RemoveAll(n.path("")))
	}
	c.start(nodes...)
}

// dripLeader has the link from the leader to another voter trickle, with a minute's worth waiting on it. That voter
// has other links, so it must take writes and be ready again while this one is still bad.
func (c *cluster) dripLeader() {
	leader, key := c.leader(), "ballast:"+c.Prefix
	n := pick(c.rng, c.where(func(n *node) bool { return n.member && n.voter && n != leader }))
	log.Printf("%6.1fs   from %s to %s", c.now().Seconds(), leader.Name, n.Name)
	c.setDripFrom(leader, n)
	c.must(persist(func() error { _, err := leader.ask("SET", key, "1~600000"); return err }))
	c.clock(goesRound, n, c.fault.Start, 40*time.Second, func() bool {
		_, err := n.ask("SET", key, "1")
		return err == nil && n.ready()
	})
	time.Sleep(5 * time.Second)
	c.setDrip(nil)
}
