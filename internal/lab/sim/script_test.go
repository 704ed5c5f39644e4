package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/history"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// This file has the words in which scenarios are written. Most scenarios set up the
// one situation that a rule is there for, and package mutants shows that each fails
// without its rule.

// scenario plays a script with a few seeds. A script need not look for wrong
// answers: every run's record is checked at its end.
func scenario(t *testing.T, options Options, script func(*World)) {
	t.Helper()
	playSeeds(t, 4, options, script)
}

// raceScenario is for a script that reaches its race in only about one seed of four.
func raceScenario(t *testing.T, options Options, script func(*World)) {
	t.Helper()
	playSeeds(t, 32, options, script)
}

func playSeeds(t *testing.T, seeds int, options Options, script func(*World)) {
	t.Helper()
	t.Parallel()
	playAll(t, 1, effort(1, seeds, seeds), func(seed uint64, trace io.Writer) Result {
		options := options
		options.Seed, options.Trace, options.Messages = seed, trace, *messagesFlag
		return Play(options, script)
	})
}

var (
	// lenient keeps a holder's lease alive however far behind it is kept.
	lenient = replica.Tuning{Lenient: true}

	// longLeases also gives a script two seconds to use a lease that is not renewed.
	longLeases = replica.Tuning{Lenient: true, LeaseMargin: 2 * time.Second}
)

// even describes a cluster in which all regions are equally far apart.
func even(voters, readers int, tuning replica.Tuning) Options {
	return Options{Voters: voters, Readers: readers, RoundTrip: 20 * ms, Tuning: tuning}
}

// cast waits until the new cluster is at rest, and returns its leader and the other
// nodes, voters first.
func (w *World) cast() (leader *Node, others []*Node) {
	w.Run(1500 * ms)
	leader = w.AwaitLeader()
	return leader, w.Others(leader)
}

// set returns once a write is acknowledged.
func (n *Node) set(key, value string) {
	if r := n.send("SET", key, value).Wait(); !r.OK() {
		n.world.Failf("no progress: %v", r)
	}
}

func (n *Node) get(key string) *Request { return n.send("GET", key).Wait() }

func (n *Node) mustRefuse(key string) {
	if r := n.get(key); r.Outcome != history.Refused {
		n.world.Failf("wrong answer: %v should have been refused", r)
	}
}

// hunt writes a key for a while, and reads it on the victim after each acknowledgement.
func hunt(writer, victim *Node, key string) {
	w := writer.world
	for end := w.Now() + 3*time.Second; w.Now() < end; w.Run(20 * ms) {
		writer.send("SET", key, w.unique()).Then(func(r *Request) {
			if r.OK() {
				victim.send("GET", key)
			}
		})
	}
}

// poll reads a key a hundred times, over the given time.
func (n *Node) poll(key string, over time.Duration) {
	for range 100 {
		n.send("GET", key)
		n.world.Run(over / 100)
	}
}

func (n *Node) restart() {
	n.Crash()
	n.Start()
}

func (n *Node) restartOn(disk *Disk) {
	n.SwapDisk(disk)
	n.Start()
}

func (w *World) awaitNewLeader(old *Node) *Node {
	w.Await("another node leads", 5*time.Second, func() bool { return w.Leader() != nil && w.Leader() != old })
	return w.Leader()
}

// split cuts every link between two groups of nodes.
func split(a, b []*Node) Links {
	links := append(From(a, b), From(b, a)...)
	links.Cut(Drop)
	return links
}

// A match picks out messages.
type match = func(*wire.Message) bool

func is[B wire.Body](m *wire.Message) bool {
	_, ok := m.Body.(B)
	return ok
}

func anything(*wire.Message) bool { return true }

// sentBy matches those messages of some nodes that match.
func sentBy(matches match, nodes ...*Node) match {
	return func(m *wire.Message) bool {
		return matches(m) && slices.ContainsFunc(nodes, func(n *Node) bool { return n.Name == m.From.Node })
	}
}

// withhold drops the messages for a node that match, whichever way they travel.
func withhold(from *Node, matches match) (stop func()) {
	return from.world.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
		return m.To == from.Name && matches(m), 0
	})
}

// alter changes the messages of one kind that a node gets. Scripts use it to make
// messages say less, which is like losing some and delaying others.
func alter[B any, P interface {
	*B
	wire.Body
}](to *Node, change func(P)) (stop func()) {
	return withhold(to, func(m *wire.Message) bool {
		if body, ok := m.Body.(P); ok {
			changed := *body
			change(&changed)
			m.Body = P(&changed)
		}
		return false
	})
}

// starve keeps the log from a node.
func starve(n *Node) (stop func()) { return withhold(n, is[*wire.Append]) }

// keepInDoubt lets a node receive the log, and never hear what is chosen.
func keepInDoubt(n *Node) {
	alter(n, func(a *wire.Append) { a.Chosen = 0 })
	withhold(n, is[*wire.Report])
}

// hideReceipts keeps a node from releasing the writes for which another responds.
func hideReceipts(from, responder *Node) {
	withhold(from, sentBy(is[*wire.Report], responder))
	alter(from, func(r *wire.Report) { r.Released = 0 })
}

// record keeps the messages that match, and returns a way to deliver them again.
func (w *World) record(matches match) (replay func()) {
	var copies []func()
	stop := w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		if matches(m) {
			copies = append(copies, func() { from.Link(to).carry(m, 0) })
		}
		return false, 0
	})
	return func() {
		stop()
		if len(copies) == 0 {
			w.Failf("the script recorded no message")
		}
		for _, deliver := range copies {
			deliver()
		}
	}
}
