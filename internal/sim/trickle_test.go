package sim

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/wire"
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
	playAll(t, 1, cmp.Or(*trialsFlag, effort(1, 1, 4)), func(seed uint64, trace io.Writer) Result {
		options := options
		options.Seed, options.Trace, options.Messages = seed, trace, *messagesFlag
		return Play(options, func(w *World) {
			c := newTrial(w, int(seed))
			c.load.Stop()
			c.load = w.StartLoad("k:", 50*ms, w.Nodes())
			w.Run(10 * time.Second) // No link is blamed in a ballot's first seconds.
			script(c)
		})
	})
}

func TestVoterGoesRoundALinkThatTrickles(t *testing.T) {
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

func TestReaderGoesRoundALinkThatTrickles(t *testing.T) {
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
				goesRound := func(n *Node) bool { return n.Status().Flags.Has(wire.GoingRound) }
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
