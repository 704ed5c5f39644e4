package datagram

import (
	"testing"
	"time"
)

const (
	healedLog    = 2e6   // bytes a second
	healedWrites = 330e3 // of one node
)

// onHealedLinks plays a script from the moment when a far link, which carried 1 Mbit/s for 5 s, is wide again.
// A backlog was sent into it, of which some may be left.
func onHealedLinks(t *testing.T, expected float64, backlog int, script func(*world)) {
	for seed := range uint64(3) {
		w := newWorld(t, seed, 300*ms)
		w.chatter()
		w.a.Expect(expected)
		w.run(3 * time.Second)
		healthy := w.a.conditions
		w.a.rate, w.a.queue = 125e3, 200*ms
		for range backlog / 50e3 {
			w.a.send(log, 50e3)
		}
		w.run(5 * time.Second)
		w.a.conditions = healthy
		script(w)
	}
}

// timeFor returns how long some more bytes of the log's lane take, beyond the link's delay.
func (e *end) timeFor(bytes int) time.Duration {
	e.send(log, bytes)
	f := &e.flows[log]
	return e.until(30*time.Second, func() bool { return f.next == f.written }) - e.delay
}

// Nothing is expected of a reader's link to a voter, until that voter stands by.
func TestAQuietLinkIsFoundToHaveWidened(t *testing.T) {
	onThreeSeeds(t, func(w *world) {
		w.a.rate, w.a.queue = 1e6, 200*ms
		w.a.timeFor(600e3)
		w.run(500 * ms)
		w.a.rate = 0
		w.run(4 * time.Second)
		w.atMost("the time for a backlog", w.a.timeFor(1e6), 300*ms)
	})
}

func TestABacklogSpeedsUpOnALinkThatHasWidened(t *testing.T) {
	onHealedLinks(t, 0, 6e6, func(w *world) {
		w.atMost("the time for the backlog", w.a.timeFor(1000), 5*time.Second)
	})
}

// The link stands by for a reader's writes, until the standby takes over.
func TestATakeoverDoesNotEndASounding(t *testing.T) {
	onHealedLinks(t, 0, 800e3, func(w *world) {
		w.run(2500 * ms)
		w.a.Expect(healedWrites)
		w.run(500 * ms)
		w.a.Expect(0)
		w.atMost("the time for a second of writes", w.a.timeFor(healedWrites), time.Second)
	})
}

// A follower's link to the leader does not stand by for the log, so nothing is expected of it.
func TestALinkToTheLeaderCarriesItsWritesOnceItHasWidened(t *testing.T) {
	w := newWorld(t, 0, 200*ms)
	w.chatter()
	writes := w.a.stream(log, 8*mb, 2*ms)
	w.run(2 * time.Second)
	healthy := w.a.conditions
	w.a.rate, w.a.queue = 200e3, 50*ms
	w.run(300 * ms)
	writes.rate = 200e3
	w.run(2700 * ms)
	w.a.conditions, writes.rate = healthy, 2*mb
	w.run(time.Second)
	w.measure(10 * time.Second)
	w.atMost("the slowest message", w.a.flows[log].quantile(1), time.Second)
}

// The backlog is half a second of the log.
func TestANewLeaderUsesALinkThatHasJustWidened(t *testing.T) {
	onHealedLinks(t, healedLog, 800e3, func(w *world) {
		w.run(500 * ms)
		w.atMost("the time for the backlog", w.a.timeFor(healedLog/2), 300*ms)
	})
}
