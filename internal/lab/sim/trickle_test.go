package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// trickle is far less than one node's writes need, or the log.
const trickle = 1 << 10

// The ways in which a link can be of little use, though it is never silent.
var trickles = map[string]func(*World, Links) (mend func()){
	"narrow": func(w *World, links Links) func() { return w.narrowLinks(links, trickle) },
	"ever later": func(w *World, links Links) func() {
		mended := false
		var worsen func()
		worsen = func() {
			for _, l := range links {
				if !mended {
					l.Delay[wire.LogLane] = min(l.Delay[wire.LogLane]+5*ms, 20*time.Second)
				}
			}
			w.After(10*ms, worsen)
		}
		worsen()
		return func() { mended = true; links.Mend() }
	},
}

// detours lists who sends to whom by way of a third node.
func (w *World) detours() (found []string) {
	for _, n := range w.nodes {
		for _, p := range n.Status().Peers {
			if p.Via != "" {
				found = append(found, fmt.Sprintf("%s>%s>%s", n, p.Via, p.Node))
			}
		}
	}
	return found
}

// outlastTrickle demands that all nodes soon serve as usual, that they go on doing so for as long
// as the links are bad, and that they use those again afterwards.
func (c *trial) outlastTrickle(mend func()) {
	c.Run(15 * time.Second)
	c.start = c.Now()
	c.Run(70 * time.Second)
	mend()
	returned := c.Until(time.Minute, func() bool { return len(c.detours()) == 0 })
	c.Run(3 * time.Second)
	f := c.finish(c.Nodes())
	c.atMost("the slowest write", f.WriteMax, 600*ms)
	c.readsStayedLocal(f)
	if !returned {
		c.Failf("too slow: the links are mended, and still there are detours: %v", c.detours())
	}
}

func lightTrial(t *testing.T, options Options, script func(*trial)) {
	t.Helper()
	options.RoundTrip = 100 * ms
	t.Parallel()
	playAll(t, 1, cmp.Or(*trialsFlag, effort(1, 1, orAll(2, 4))), func(seed uint64, trace io.Writer) Result {
		options := options
		options.Seed, options.Trace, options.Messages = seed, trace, *messagesFlag
		return Play(options, func(w *World) {
			c := newTrial(w, int(seed))
			c.load.Stop()
			c.load = w.StartLoad("k:", 50*ms, w.Nodes())
			w.Run(10 * time.Second)    // No link is blamed in a ballot's first seconds.
			c.leader = c.AwaitLeader() // The lead may have moved meanwhile.
			script(c)
		})
	})
}

func TestVoterGoesRoundALinkThatTrickles(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for how, spoil := range trickles {
		for way, pick := range map[string]func(Links) Links{
			"in":   func(both Links) Links { return both[:1] },
			"out":  func(both Links) Links { return both[1:] },
			"both": func(both Links) Links { return both },
		} {
			for _, voters := range []int{3, 5} {
				t.Run(fmt.Sprintf("%s/%s/%d", how, way, voters), func(t *testing.T) {
					lightTrial(t, Options{Voters: voters}, func(c *trial) {
						c.outlastTrickle(spoil(c.World, pick(Between(c.leader, c.anotherVoter()))))
					})
				})
			}
		}
	}
}

// With three voters, the detour round the second link needs the first.
func TestOneLinkTricklesAfterAnother(t *testing.T) {
	takesLong(t)
	lightTrial(t, Options{Voters: 3}, func(c *trial) {
		voter := c.anotherVoter()
		third := c.Others(voter, c.leader)[0]
		first := Between(c.leader, voter)
		first.Slow(3*time.Second, wire.LogLane)
		c.Await("a detour", 10*time.Second, func() bool { return len(c.detours()) > 0 })
		first.Mend()
		c.outlastTrickle(c.narrowLinks(Between(c.leader, third), trickle))
	})
}

// Neighbours often share a cable to the leader, and each is the other's shortest detour.
func TestTwoVotersGoRoundWithoutEachOther(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		c.Run(10 * time.Second)
		c.mark()
		voter := c.anotherVoter()
		detour := func(via *Node) time.Duration { return c.RoundTrip(voter, via) + c.RoundTrip(via, c.leader) }
		neighbour := slices.MinFunc(c.Others(voter, c.leader), func(a, b *Node) int { return cmp.Compare(detour(a), detour(b)) })
		c.narrowLinks(From([]*Node{voter, neighbour}, []*Node{c.leader}), trickle)
		c.Run(15 * time.Second)
		c.mark()
		c.Run(3 * time.Second)
		f := c.finish(c.Nodes())
		c.atMost("the slowest write", f.WriteMax, 600*ms)
		return f
	})
}

// TestSeeds ends each run before a link could be blamed. Here the same faults strike while
// nodes go round links and come back to them, and what the old way held still arrives.
func TestSeedsWhileLinksTrickle(t *testing.T) {
	t.Parallel()
	results := playAll(t, *firstFlag, cmp.Or(*seedsFlag, effort(10, 40, 200)), func(seed uint64, trace io.Writer) Result {
		options := drawOptions(seed)
		options.Voters, options.Trace, options.Messages = max(options.Voters, 3), trace, *messagesFlag
		return Play(options, trickleAmidFaults)
	})
	wentRound := where(results, func(r Result) bool { return r.Probes["went round a trickle"] > 0 })
	t.Logf("%d of %d seeds went round a link", len(wentRound), len(results))
	if len(results) >= 10 && len(wentRound) < len(results)/4 {
		t.Error("too few did: teach the faults to reach it")
	}
}

func trickleAmidFaults(w *World) {
	w.Run(10 * time.Second)
	n := &nemesis{World: w, traffic: w.startTraffic()}
	leader := w.AwaitLeader()
	drained := w.Now() + 20*time.Second // Until its queue is empty, a link is not well again.
	for range pick(w, 1, 1, 2) {
		both := Between(leader, pick(w, w.Others(leader)...))
		links, mend := pick(w, both, both[:1], both[1:]), both.Mend
		if w.chance(0.5) {
			queue := w.narrowing(links, pick(w, trickle, 2*trickle, 4*trickle))
			mend = w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
				drop, delay := queue(from, to, m)
				return drop, min(delay, drained-w.Now())
			})
		} else {
			links.Slow(w.between(2500*ms, 8*time.Second), wire.LogLane)
		}
		w.After(w.between(3*time.Second, 12*time.Second), mend)
	}
	w.After(w.between(2*time.Second, 12*time.Second), n.start)
	w.Run(w.between(14*time.Second, 18*time.Second))
	n.stopped, n.traffic.stopped = true, true
	w.Heal()
	w.Await("no link is taken for one that trickles", time.Minute, func() bool {
		for _, member := range w.Members() {
			member.Start() // One that was leaving may have left only now.
		}
		return w.Now() > drained && !slices.ContainsFunc(w.Members(), goesRound)
	})
}

func goesRound(n *Node) bool { return n.Status().Flags.Has(wire.GoingRound) }

func TestReaderGoesRoundALinkThatTrickles(t *testing.T) {
	takesLong(t)
	t.Parallel()
	farReader := func(c *trial) *Node { return c.regionOf(c.anotherVoter())[1] }
	for name, pick := range map[string]func(*trial) Links{
		"from its feed": func(c *trial) Links { return Links{c.anotherVoter().Link(farReader(c))} },
		"to the leader": func(c *trial) Links { return Links{farReader(c).Link(c.leader)} },
		// The shortest detours are then no better.
		"all between two regions": func(c *trial) Links {
			here, there := c.regionOf(c.anotherVoter()), c.regionOf(c.leader)
			return append(From(here, there), From(there, here)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			lightTrial(t, Options{Voters: 3, Readers: 3}, func(c *trial) { c.outlastTrickle(c.narrowLinks(pick(c), trickle)) })
		})
	}
}

// A detour sends again all that is in flight, and puts the log on another link twice.
func TestNoDetourWhereItWouldNotHelp(t *testing.T) {
	takesLong(t)
	t.Parallel()
	burst := func(bytes, size int, nodes ...*Node) {
		for _, n := range nodes {
			for i := range bytes / size {
				n.send("SET", fmt.Sprint(n, i), strings.Repeat("v", size))
			}
		}
	}
	for name, begin := range map[string]func(*trial){
		"all links are full":    func(c *trial) { c.narrow(512 << 10); burst(2<<20, 64<<10, c.nodes...) },
		"one node fills them":   func(c *trial) { c.narrow(512 << 10); burst(4<<20, 64<<10, c.anotherVoter()) },
		"ballots fill them":     func(c *trial) { c.narrow(2 << 20); burst(8<<20, 64<<10, c.anotherVoter()) },
		"large values":          func(c *trial) { c.narrow(400 << 10); burst(3<<20, 1<<20, c.anotherVoter()) },
		"all links trickle":     func(c *trial) { c.narrow(64 << 10); burst(512<<10, 16<<10, c.leader) },
		"it is catching up":     func(c *trial) { c.narrowLinks(c.anotherVoter().Inbound(), 1<<20); burst(8<<20, 64<<10, c.leader) },
		"all its links trickle": func(c *trial) { c.narrowLinks(c.anotherVoter().Links(), trickle) },
		"one huge write": func(c *trial) {
			c.narrow(700 << 10)
			value := strings.Repeat("v", 1<<20)
			c.anotherVoter().send("MSET", "a", value, "b", value, "c", value)
		},
		"most disks are slow":  func(c *trial) { c.slowDisks(5*time.Second, c.Voters()...) },
		"it is hardly running": func(c *trial) { c.anotherVoter().Stutter(3*time.Second, 3100*ms) },
	} {
		t.Run(name, func(t *testing.T) {
			lightTrial(t, Options{Voters: 3, Readers: 1}, func(c *trial) {
				begin(c)
				if c.Until(20*time.Second, func() bool { return slices.ContainsFunc(c.nodes, goesRound) }) {
					c.Failf("too slow: %s took a link for one that trickles", where(c.nodes, goesRound))
				}
				c.load.Stop()
			})
		})
	}
}

func (*World) slowDisks(sync time.Duration, nodes ...*Node) {
	for _, n := range nodes {
		n.SyncTime = sync
	}
}
