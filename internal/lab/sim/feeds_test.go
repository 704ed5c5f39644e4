package sim

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

var hasty = replica.Tuning{HastyFeeds: true}

// feedTrial plays a script on kestrel, with three nodes in each region, while all of them write.
func feedTrial(t *testing.T, tuning replica.Tuning, script func(*trial)) {
	t.Helper()
	tuning.LargeCluster = cmp.Or(tuning.LargeCluster, 1)
	playSeeds(t, 2, Options{Geography: "kestrel", Readers: 10, Tuning: tuning}, func(w *World) {
		c := newTrial(w, int(w.options.Seed))
		script(c)
		c.load.Stop()
	})
}

// longestHunger runs for a while, and returns the longest time for which one of some nodes received no slot.
func (w *World) longestHunger(nodes []*Node, over time.Duration) (longest time.Duration) {
	received, fedAt := map[*Node]wire.Slot{}, map[*Node]time.Duration{}
	for end := w.Now() + over; w.Now() < end; w.Run(2 * ms) {
		for _, n := range nodes {
			if slot := n.Status().Received; slot > received[n] {
				received[n], fedAt[n] = slot, w.Now()
			}
			longest = max(longest, w.Now()-fedAt[n])
		}
	}
	return longest
}

// logBytes counts the bytes of entries that each link has carried.
type logBytes map[*Link]int

func (w *World) countLog() logBytes {
	counts := logBytes{}
	w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		if a, ok := m.Body.(*wire.Append); ok {
			for i := range a.Entries {
				counts[from.Link(to)] += a.Entries[i].Size()
			}
		}
		return false, 0
	})
	return counts
}

func (counts logBytes) over(links Links) (bytes float64) {
	for _, l := range links {
		bytes += float64(counts[l])
	}
	return bytes
}

// countTurns counts how often each node names another upstream. One that never does has no entry.
func (w *World) countTurns() map[*Node]int {
	turns, last := map[*Node]int{}, map[*Node]*wire.Report{}
	w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
		if r, ok := m.Body.(*wire.Report); ok && m.From.Node == from.Name {
			if last[from] != nil && last[from].Feed != r.Feed {
				turns[from]++
			}
			last[from] = r
		}
		return false, 0
	})
	return turns
}

// into returns the links that enter a node's region.
func (w *World) into(n *Node) Links { return From(w.Others(w.regionOf(n)...), w.regionOf(n)) }

func (w *World) nearestVoter(to *Node) (best *Node) {
	for _, v := range w.Voters() {
		if v != to && (best == nil || w.RoundTrip(to, v) < w.RoundTrip(to, best)) {
			best = v
		}
	}
	return best
}

// The readers lack the log for a round trip to the nearest voter, and then never again: not when their voter
// counts as silent, not when they turn to a quicker way, and not when it wakes. Their region takes one copy.
func TestReadersOfAFrozenVoterFindTheLogInOneRoundTrip(t *testing.T) {
	feedTrial(t, hasty, func(c *trial) {
		voter := c.Node([]wire.NodeID{"sae-1", "apn-1", "euw-1", "usw-1"}[c.number%4])
		readers, counts := c.readersBeside(voter), c.countLog()
		roundTrip := c.RoundTrip(voter, c.nearestVoter(voter))
		voter.Pause()
		c.atMost("the readers' first hunger", c.longestHunger(readers, 300*ms), roundTrip+45*ms)
		c.After(2700*ms, voter.Wake)
		c.atMost("their later hunger", c.longestHunger(readers, 4*time.Second), 30*ms)
		log := counts.over(Links{c.leader.Link(voter)})
		if copies := counts.over(From(c.Others(c.regionOf(voter)...), readers)) / log; copies > 1 {
			c.Failf("too slow: the readers took %.1f copies of the log from other regions", copies)
		}
		clear(counts)
		if c.Run(time.Second); counts.over(From(c.Others(c.regionOf(voter)...), readers)) > 0 {
			c.Failf("too slow: the readers did not come back to %s", voter)
		}
	})
}

// Over TCP a quiet link starts slowly, so the nearest voter keeps its link to the first reader ready.
func TestTheLinkFromTheNearestVoterIsReadyForTheLog(t *testing.T) {
	takesLong(t)
	playSeeds(t, 7, Options{Geography: "kestrel", Readers: 5, Tuning: hasty}, func(w *World) {
		c, voter, nearest, reader := newTrial(w, 0), w.Node("apn-1"), w.Node("usw-1"), w.Node("apn-2")
		nearest.Link(reader).FirstWindow = 14 << 10
		c.writeMuch()
		c.Run(time.Second)
		voter.Pause()
		c.After(400*ms, voter.Wake)
		c.Run(50 * ms)
		wanted := nearest.Status().Received
		c.Await("the reader has what the nearest voter had", 100*ms, func() bool { return reader.Status().Received >= wanted })
		c.load.Stop()
	})
}

// The voter asks one other, and keeps to that. Its readers hear that it is running, and stay with it until it suspects the leader.
func TestAVoterThatIsCutFromTheLeaderFindsTheLogInOneRoundTrip(t *testing.T) {
	feedTrial(t, hasty, func(c *trial) {
		voter, turns := c.Node("apn-1"), c.countTurns()
		limit := c.RoundTrip(voter, c.Node("usw-1")) + 50*ms
		Between(c.leader, voter).Cut(Drop)
		c.After(180*ms, func() {
			for _, n := range c.readersBeside(voter) {
				if turns[n] > 0 {
					c.Failf("too slow: %s passed %s by", n, voter)
				}
			}
		})
		c.atMost("the region's hunger", c.longestHunger(c.regionOf(voter), time.Second), limit)
		if turns[voter] > 2 {
			c.Failf("too slow: %s changed its upstream %d times", voter, turns[voter])
		}
	})
}

// The leader's last slots reach one voter. The rest have them a single trip later.
func TestVotersPassOnATornTail(t *testing.T) {
	feedTrial(t, hasty, func(c *trial) {
		lucky := c.Node("usw-1")
		From([]*Node{c.leader}, c.Others(lucky)).Cut(Drop)
		c.Run(15 * ms)
		c.leader.Pause()
		c.Run(c.OneWay(c.leader, lucky) + 3*ms)
		last, deprived := lucky.Status().Received, c.Node("sae-1")
		within := c.OneWay(lucky, deprived) + 22*ms
		c.Await("the farthest voter has the last slot", within, func() bool { return deprived.Status().Received >= last })
	})
}

func TestHasteChangesNothingInAHealthyCluster(t *testing.T) {
	feedTrial(t, hasty, func(c *trial) {
		turns := c.countTurns()
		c.Run(time.Second)
		c.load.Stop()
		c.load = c.StartLoad("sparse:", time.Second, c.nodes)
		if c.Run(2 * time.Second); len(turns) > 0 {
			c.Failf("too slow: nodes changed their upstreams: %v", turns)
		}
	})
}

// writeMuch has the nodes write 5 MiB a second in all.
func (c *trial) writeMuch() {
	c.load.Stop()
	value := strings.Repeat("v", 20<<10)
	c.load = &Load{world: c.World, requests: map[*Node][]*Request{}}
	for _, n := range c.nodes {
		c.load.poisson(n, 256/float64(len(c.nodes)), func() []string { return []string{"SET", n.String(), c.unique() + value} })
	}
}

func TestAHeavyLogTakesANarrowTree(t *testing.T) {
	takesLong(t)
	playSeeds(t, 1, Options{Voters: 3, RoundTrip: 80 * ms, Readers: 15, Tuning: replica.Tuning{HeavyLog: 1}}, func(w *World) {
		c := newTrial(w, 0)
		voter, counts := c.anotherVoter(), c.countLog()
		c.Run(500 * ms)
		for _, n := range c.regionOf(voter) {
			if copies := counts.over(n.Outbound()) / counts.over(Links{c.leader.Link(voter)}); copies > 2.2 {
				c.Failf("too slow: %s sent %.1f copies of the log", n, copies)
			}
		}
		c.load.Stop()
	})
}

// The way to all the readers beside the leader is slow, so each of them sees only late neighbours.
func TestTheLeaderSendsItsRegionTwoCopiesOfAHeavyLogAtMost(t *testing.T) {
	takesLong(t)
	playSeeds(t, 1, Options{Voters: 3, RoundTrip: 80 * ms, Readers: 15, Tuning: replica.Tuning{HeavyLog: 1}}, func(w *World) {
		c := newTrial(w, 0)
		readers := c.readersBeside(c.leader)
		From([]*Node{c.leader}, readers).Slow(300*ms, wire.LogLane)
		c.Run(500 * ms)
		counts := c.countLog()
		c.Run(2 * time.Second)
		log := counts.over(Links{c.leader.Link(c.anotherVoter())})
		if copies := counts.over(From([]*Node{c.leader}, readers)) / log; copies > 2.5 {
			c.Failf("too slow: the leader sent %.1f copies of the log to its region", copies)
		}
		c.load.Stop()
	})
}

// narrowLeader has all the log that the leader sends pass one queue, at so many bytes a second.
func (c *trial) narrowLeader(rate float64) {
	var freeAt time.Duration
	c.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		if from != c.leader || m.Body.Lane() != wire.LogLane {
			return false, 0
		}
		freeAt = max(freeAt, c.Now()) + time.Duration(float64(m.Weight())/rate*float64(time.Second))
		c.After(freeAt-c.Now(), func() { from.Link(to).carry(m, 0) }) // A filter's own delay would reorder the lane.
		return true, 0
	})
}

// playFullLeader makes two voters late, so that their regions each ask the leader for another copy of the log.
// It returns after some seconds, in the last two of which the leader must have sent each region only one.
func playFullLeader(t *testing.T, begin func(c *trial, mend func()), end func(*trial)) {
	takesLong(t)
	options := goodClocks.withReaders(10)
	options.Tuning.Patience = 5 * time.Second // as in an overload, which another leader would not mend
	playSeeds(t, 1, options, func(w *World) {
		c := newTrial(w, 0)
		c.writeMuch()
		c.Run(2 * time.Second)
		counts, late := c.countLog(), From([]*Node{c.leader}, []*Node{w.Node("euw-1"), w.Node("sae-1")})
		late.Slow(170*ms, wire.LogLane)
		begin(c, func() { late.Slow(0, wire.LogLane) })
		c.Run(5 * time.Second)
		clear(counts)
		c.mark()
		c.Run(2 * time.Second)
		if copies := counts.over(c.leader.Outbound()) / counts.over(Links{c.leader.Link(w.Node("usw-1"))}); copies > 5.2 {
			c.Failf("too slow: the leader still sent %.1f copies of the log", copies)
		}
		end(c)
	})
}

func TestAFullLeaderSendsEachRegionOneCopy(t *testing.T) {
	playFullLeader(t, func(c *trial, _ func()) { c.narrowLeader(6 * (5 << 20)) }, func(c *trial) { c.load.Stop() })
}

// A copy by way of another voter would slow every write by about 60 ms.
func TestAFullLeaderLeavesNoBlameOnVoters(t *testing.T) {
	begin := func(c *trial, mend func()) {
		c.narrowLeader(6 * (5 << 20))
		c.After(time.Second, mend)
	}
	playFullLeader(t, begin, func(c *trial) {
		counts := c.countLog()
		if c.Run(100 * ms); counts.over(Links{c.Node("euw-1").Link(c.Node("euw-2"))}) == 0 {
			c.Failf("too slow: a reader still passes its voter by")
		}
		c.atMost("write p99", c.finish(c.Nodes()).WriteP99, c.Floor(c.Nodes())+100*ms)
	})
}

func TestALeaderSendsEachRegionOneCopyWhileWritesAreHeldBack(t *testing.T) {
	begin := func(c *trial, _ func()) {
		c.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			if report, ok := m.Body.(*wire.Report); ok && m.From.Node == from.Name {
				holding := *report
				holding.Flags |= wire.Refusing
				m.Body = &holding
			}
			return false, 0
		})
	}
	playFullLeader(t, begin, func(c *trial) { c.load.Stop() })
}

// The leader's network carries 1.3 times its five copies, and for a second only a fifth of that. The log is then
// late everywhere. Nodes that turned to the leader for it would keep it so.
func TestALateLogBringsNoStampedeOnTheLeader(t *testing.T) {
	takesLong(t)
	playSeeds(t, 1, Options{Geography: "kestrel", Readers: 15, Newest: true, MaxClockOffset: ms}, func(w *World) {
		c := newTrial(w, 0)
		c.writeMuch()
		c.Run(2 * time.Second)
		const usual = 1.3 * 5 * (5 << 20)
		rate, freeAt := usual, time.Duration(0)
		c.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			if from != c.leader || m.Body.Lane() != wire.LogLane {
				return false, 0
			}
			freeAt = max(freeAt, c.Now()) + time.Duration(float64(m.Weight())/rate*float64(time.Second))
			return false, freeAt - c.Now()
		})
		counts := c.countLog()
		rate /= 5
		c.After(time.Second, func() { rate = usual })
		c.Run(4 * time.Second)
		for _, v := range c.Voters() {
			if fed := where(c.readersBeside(v), func(n *Node) bool { return counts.over(From(c.Others(c.regionOf(v)...), []*Node{n})) > 0 }); len(fed) > 1 {
				c.Failf("too slow: %s all took the log from afar", fed)
			}
		}
		c.load.Stop()
	})
}

// The horizons allow for about 120 ms. A voter that is steadily much later counts as behind. In the last case another is far behind as well.
func TestARegionGetsRoundASlowVoter(t *testing.T) {
	takesLong(t)
	for _, late := range [][2]time.Duration{{60 * ms, 0}, {170 * ms, 0}, {400 * ms, 900 * ms}} {
		t.Run(fmt.Sprint(late), func(t *testing.T) {
			playSeeds(t, 1, goodClocks.withReaders(10), func(w *World) {
				c, voter := newTrial(w, 0), w.Node("apn-1")
				c.writeMuch()
				c.Run(time.Second)
				From(c.Others(voter), []*Node{voter}).Slow(late[0], wire.LogLane)
				From(c.Others(w.Node("euw-1")), []*Node{w.Node("euw-1")}).Slow(late[1], wire.LogLane)
				c.Run(1500 * ms)
				for _, n := range c.regionOf(voter) {
					c.atMost(fmt.Sprint("the time for which reads were slow at ", n), c.watchColdReads(n, 500*ms), 0)
				}
				c.load.Stop()
			})
		})
	}
}

// Each spell is over by the time that the region has left the voter for being behind.
func TestARegionGetsRoundAVoterThatIsOftenLate(t *testing.T) {
	takesLong(t)
	playSeeds(t, 1, goodClocks.withReaders(5), func(w *World) {
		c, voter := newTrial(w, 0), w.Node("apn-1")
		c.writeMuch()
		c.Run(time.Second)
		for i := range 14 {
			late := []time.Duration{170 * ms, 0}[i%2]
			c.After(time.Duration(i)*400*ms, func() { From(c.Others(voter), []*Node{voter}).Slow(late, wire.LogLane) })
		}
		c.Run(2500 * ms)
		for _, n := range c.regionOf(voter) {
			c.atMost(fmt.Sprint("the time for which reads were slow at ", n), c.watchColdReads(n, 800*ms), 0)
		}
		c.load.Stop()
	})
}

// A second copy would come too late for such a freeze, and would then cost the leader for seconds.
func TestOneFreezeBringsNoLastingSecondCopy(t *testing.T) {
	playTrials(t, 1, goodClocks.withReaders(5), func(c *trial) {
		voter := c.Node("apn-1")
		voter.Pause()
		c.Run(300 * ms)
		voter.Wake()
		c.Run(2 * time.Second)
		counts := c.countLog()
		c.Run(500 * ms)
		if c.load.Stop(); counts.over(From(c.Others(c.regionOf(voter)...), c.readersBeside(voter))) > 0 {
			c.Failf("too slow: the reader beside %s takes the log from afar", voter)
		}
	})
}

// The short freezes make the reader more patient, and must not leave it to wait for a silence.
func TestShortFreezesLeaveHasteForALongOne(t *testing.T) {
	takesLong(t)
	playSeeds(t, 2, Options{Geography: "kestrel", Readers: 2, Tuning: hasty}, func(w *World) {
		c, voter := newTrial(w, 0), w.Node("usw-1")
		c.writeMuch()
		voter.Stutter(30*ms, 250*ms)
		c.Run(4*time.Second + 200*ms)
		voter.Steady()
		voter.Pause()
		c.atMost("the reader's hunger", c.longestHunger(c.readersBeside(voter), 400*ms), c.RoundTrip(voter, c.leader)+90*ms)
		voter.Wake()
		c.load.Stop()
	})
}

// Each voter keeps freezing, for too short a time to count as silent. Without an allowance, every region takes the log twice.
func TestHasteDoesNotFloodNoisyMachines(t *testing.T) {
	takesLong(t)
	playSeeds(t, 1, Options{Geography: "kestrel", Readers: 10, Tuning: hasty}, func(w *World) {
		c := newTrial(w, 0)
		c.writeMuch()
		for i, v := range c.Voters() {
			v.Stutter(40*ms, 300*ms+time.Duration(i)*17*ms)
		}
		c.Run(4 * time.Second) // The allowance starts full.
		counts := c.countLog()
		c.Run(6 * time.Second)
		var sent float64
		for _, v := range c.Voters() {
			sent += counts.over(c.into(v))
		}
		log := counts.over(Links{c.leader.Link(c.readersBeside(c.leader)[0])})
		if copies := sent / log; copies > 5 {
			c.Failf("too slow: %.1f copies of the log went between five regions", copies)
		}
		for _, n := range c.nodes {
			if copies := counts.over(n.Inbound()) / log; copies > 1.6 {
				c.Failf("too slow: %s was sent %.1f copies", n, copies)
			}
		}
		c.load.Stop()
	})
}

// Each region has ten nodes. One region's voter goes down halfway through.
func TestNoNodeSendsMoreThanFiveCopies(t *testing.T) {
	takesLong(t)
	playSeeds(t, 1, Options{Voters: 3, RoundTrip: 80 * ms, Readers: 27}, func(w *World) {
		leader, others := w.cast()
		load := w.StartLoad("k:", 200*ms, w.Nodes())
		gathered := map[*Node]int{}
		w.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			if r, ok := m.Body.(*wire.Report); ok {
				gathered[from] = len(r.Gathered)
			}
			return false, 0
		})
		judge := func(mostFromLeader float64) {
			w.Run(1500 * ms)
			counts := w.countLog()
			w.Run(time.Second)
			log := counts.over(Links{leader.Link(others[0])})
			for _, n := range w.Nodes() {
				if copies := counts.over(n.Outbound()) / log; copies > 5.5 || (n == leader && copies > mostFromLeader+0.5) {
					w.Failf("too slow: %s sent %.1f copies of the log", n, copies)
				}
			}
		}
		judge(3)
		for _, v := range w.Voters() {
			if gathered[v] != len(w.readersBeside(v)) {
				w.Failf("too slow: %s gathers the receipts of only %d readers", v, gathered[v])
			}
		}
		others[1].Crash()
		judge(4)
		load.Stop()
	})
}

// The first reader beside the leader feeds the second.
func TestChildrenOfAFrozenReaderFindTheLogAtOnce(t *testing.T) {
	feedTrial(t, hasty, func(c *trial) {
		parent := c.Node("use-2")
		parent.Pause()
		c.After(500*ms, parent.Wake)
		c.atMost("the child's hunger", c.longestHunger([]*Node{c.Node("use-3")}, 1500*ms), 35*ms)
	})
}

// The region has no voter. While its first reader waits for another upstream, the second must not take it for frozen, and ask for another copy.
func TestAReaderThatLacksTheLogKeepsItsChildren(t *testing.T) {
	ungathered := hasty // An aggregator has other things to tell its readers.
	ungathered.LargeCluster = 100
	feedTrial(t, ungathered, func(c *trial) {
		c.Node("apn-1").Crash()
		c.Run(2500 * ms)
		counts := c.countLog()
		Between(c.leader, c.Node("apn-2")).Cut(Drop)
		if c.Run(250 * ms); counts.over(From(c.Voters(), []*Node{c.Node("apn-3")})) > 0 {
			c.Failf("too slow: apn-3 took the log from afar")
		}
	})
}

func TestALateReaderCostsItsChildrenNoLeaseForLong(t *testing.T) {
	feedTrial(t, replica.Tuning{}, func(c *trial) {
		Links{c.leader.Link(c.Node("use-2"))}.Slow(60*ms, wire.LogLane)
		c.Run(3 * time.Second)
		if without := c.watchLeases(2 * time.Second)[c.Node("use-3")]; without > 0 {
			c.Failf("too slow: use-3 had no lease for %v", without)
		}
	})
}

// A voter whose nearest peer is the leader, or the first reader beside the leader, misses 12 s of a log of 8 MiB a second.
// The leader may have sent it a window of 16 MiB, by a detour and then directly, before the node has found a tutor.
func TestANodeCatchesUpFromAnotherThanTheLeader(t *testing.T) {
	takesLong(t)
	t.Parallel()
	value := strings.Repeat("v", 128<<10)
	for name, readers := range map[wire.NodeID]int{"euw-1": 0, "use-2": 6} {
		t.Run(string(name), func(t *testing.T) {
			playSeeds(t, 1, Options{Geography: "kestrel", Readers: readers}, func(w *World) {
				c, absent := newTrial(w, 0), w.Node(name)
				c.load.Stop()
				load := &Load{world: w, requests: map[*Node][]*Request{}}
				load.poisson(c.leader, 64, func() []string { return []string{"SET", "k", c.unique() + value} })
				c.Run(time.Second)
				absent.Crash()
				c.Run(12 * time.Second)
				missed, resent := c.leader.Status().Received, 0
				c.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
					if a, ok := m.Body.(*wire.Append); ok && from == c.leader && to == absent && a.After < missed {
						resent += m.Weight()
					}
					return false, 0
				})
				counts := c.countLog()
				absent.Start()
				c.Run(500 * ms)
				if sent := counts.over(absent.Inbound()) / (1 << 20); sent > 80 {
					c.Failf("too soon: it was sent %.0f MiB in half a second", sent)
				} else if sent < 24 { // The pace is 64 MiB a second.
					c.Failf("too slow: it was sent %.0f MiB in half a second", sent)
				}
				c.Await("it serves again", 5*time.Second, absent.Serving)
				if resent > 34<<20 {
					c.Failf("too slow: the leader sent it %d MiB of what it had missed", resent>>20)
				}
				load.Stop()
			})
		})
	}
}
