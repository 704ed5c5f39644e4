package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// These tests hold the protocol to its promises about time. Each trial has its own
// jitter, clocks and phases, and each must pass by itself.

func TestLeaderStops(t *testing.T) {
	t.Parallel()
	pause := func(n *Node) { n.Pause() }
	for _, stop := range []struct {
		name  string
		lasts time.Duration
		begin func(*Node)
	}{
		{"paused_2s", 2 * time.Second, pause},
		{"paused_5s", 5 * time.Second, pause},
		{"paused_10s", 10 * time.Second, pause},
		{"killed", 2 * time.Second, (*Node).Crash},
		{"cut_off_dropping", 2 * time.Second, func(n *Node) { n.Links().Cut(Drop) }},
		{"cut_off_holding", 2 * time.Second, func(n *Node) { n.Links().Cut(Hold) }},
	} {
		onEachGeography(t, stop.name, func(c *trial) Figures {
			stop.begin(c.leader)
			c.Run(stop.lasts)
			c.Heal()
			back := c.Now()
			c.Run(2500 * ms)
			f := c.judgeStop(c.leader)
			// No write waits for a lease to run out, which takes at least 300 ms.
			second := c.load.Measure(back, back+2*time.Second, c.Others(c.leader)...)
			c.atMost("write stall after the old leader's return", second.Stall, c.Floor(c.Nodes())+300*ms)
			return f
		})
	}
}

func namesOf(nodes []*Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.String())
	}
	return names
}

func TestResponderPauses(t *testing.T) {
	takesLong(t)
	t.Parallel()
	onEachGeography(t, "3s", func(c *trial) Figures {
		paused := c.aResponder()
		others := c.Others(paused)
		c.leader.Pin("narrow:", namesOf(others)...).Must()
		narrow := c.StartLoad("narrow:", 2*loadGap, others)
		c.Run(time.Second)
		c.mark()
		paused.Pause()
		c.Run(3 * time.Second)
		paused.Wake()
		woke := c.Now()
		c.Run(2500 * ms)
		end := c.Now()
		narrow.Stop()
		f := c.judgeStop(paused)
		if own := c.load.Measure(woke+2*time.Second, end, paused); own.NotLocal() > 0 {
			c.Failf("%s has no local reads 2 s after waking: %v", paused, own)
		}
		// These are released behind the writes that wait for its lease to run out (R5), and no later.
		what := fmt.Sprintf("the slowest write to a range without %s", paused)
		usual := narrow.Measure(c.start-time.Second, c.start-500*ms, others...)
		during := narrow.Measure(c.start-500*ms, woke, others...)
		c.atMost(what, during.WriteMax, max(usual.WriteMax, f.WriteMax)+50*ms)
		after := narrow.Measure(c.start+time.Second, woke-500*ms, others...)
		c.atMost(what+", once its lease has run out,", after.WriteMax, usual.WriteMax+50*ms)
		return f
	})
}

// A write waits for the responders of earlier writes, and for no other node.
func TestANodePausesThatNoWriteNeeds(t *testing.T) {
	takesLong(t)
	onEachGeography(t, "3s", func(c *trial) Figures {
		c.load.Stop()
		paused := c.aResponder()
		others := c.Others(paused)
		c.leader.Pin("narrow:", namesOf(others)...).Must()
		c.load = c.StartLoad("narrow:", 2*loadGap, others)
		c.Run(time.Second)
		c.mark()
		paused.Pause()
		c.Run(3 * time.Second)
		usual := c.load.Measure(c.start-time.Second, c.start-500*ms, others...)
		f := c.finish(others)
		c.atMost(fmt.Sprintf("the slowest write to a range without %s", paused), f.WriteMax, usual.WriteMax+50*ms)
		return f
	})
}

// Every write waits behind those to a range for which one sick node responds (R5). That must cost
// the writes to other ranges no more than it would if that node responded for them too.
func TestTheSickResponderOfOneRangeStallsOthersOnlyOnce(t *testing.T) {
	takesLong(t)
	t.Parallel()
	const (
		oneLease = 750 * ms // with a write, as in judgeStop
		judging  = 600 * ms // how long R10 bears with a holder that is late, but goes on renewing
	)
	for name, illness := range map[string]struct {
		begin func(*Node)
		stall time.Duration
	}{
		"paused":                {func(n *Node) { n.Pause() }, oneLease},
		"deaf":                  {func(n *Node) { n.Inbound().Cut(Hold) }, oneLease},
		"frozen_300ms_a_second": {func(n *Node) { n.Stutter(300*ms, time.Second) }, oneLease},
		"starved":               {func(n *Node) { n.Stutter(95*ms, 100*ms) }, oneLease},
		"log_3s_late":           {func(n *Node) { n.Inbound().Slow(3*time.Second, wire.LogLane) }, judging + oneLease},
	} {
		t.Run(name, func(t *testing.T) {
			runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
				sick := c.aResponder()
				others := c.Others(sick)
				c.leader.Pin("k:", namesOf(others)...).Must()
				c.leader.Pin("own:", sick.String()).Must()
				own := c.StartLoad("own:", 2*loadGap, others[:1])
				c.Run(time.Second)
				c.mark()
				illness.begin(sick)
				c.Run(6 * time.Second)
				own.stopped = true
				end := c.Now()
				f := c.finish(others)
				c.atMost(fmt.Sprintf("with %s sick, write stall", sick), f.Stall, illness.stall)
				later := c.load.Measure(c.start+3*time.Second, end, others...)
				c.atMost(fmt.Sprintf("with %s sick, write p99", sick), later.WriteP99, c.floorUnder(c.leader, others)+50*ms)
				c.readsStayedLocal(f)
				return f
			})
		})
	}
}

// The leader alone responds for one range, so after it stops, all writes wait for its lease.
func TestALeaderStopsThatRespondsForOneRange(t *testing.T) {
	takesLong(t)
	onEachGeography(t, "paused", func(c *trial) Figures {
		others := c.Others(c.leader)
		c.leader.Pin("k:", namesOf(others)...).Must()
		c.leader.Pin("own:", c.leader.String()).Must()
		own := c.StartLoad("own:", 2*loadGap, others[:1])
		c.Run(time.Second)
		c.mark()
		c.leader.Pause()
		c.Run(3 * time.Second)
		own.stopped = true
		return c.judgeStop(c.leader)
	})
}

func TestSlowNode(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, illness := range []struct {
		name  string
		begin func(*Node)
	}{
		{"slow_fsync", func(n *Node) { n.SyncTime = 500 * ms }},
		{"frozen_300ms_a_second", func(n *Node) { n.Stutter(300*ms, time.Second) }},
		{"starved", func(n *Node) { n.Stutter(95*ms, 100*ms) }}, // as under a quota of 5% of a core
		{"deaf", func(n *Node) { n.Inbound().Cut(Hold) }},
		{"packet_loss", func(n *Node) { n.Links().loseOverTCP(0.02) }},
	} {
		for role, choose := range map[string]func(*trial) *Node{"leader": (*trial).theLeader, "responder": (*trial).aResponder} {
			t.Run(illness.name+"/"+role, func(t *testing.T) {
				runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
					ill := choose(c)
					illness.begin(ill)
					c.Run(3 * time.Second)
					c.start, c.before = c.Now(), c.Counters() // whether or not anyone leads
					c.Run(5 * time.Second)
					end, changes := c.Now(), c.leaderChanges()
					c.load.Stop()
					f := c.load.Measure(c.start, end, c.Others(ill)...)
					c.atMost(fmt.Sprintf("with %s ill, write p99", ill), f.WriteP99, c.Floor(c.Others(ill))+50*ms)
					if changes > 1 { // One may be the move to the best place that is left.
						c.Failf("with %s ill, leadership flaps: %d changes", ill, changes)
					}
					return f
				})
			})
		}
	}
}

func TestOneLinkCut(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		links := where(c.Links(), func(l *Link) bool { return l.from.index < l.to.index })
		link := links[c.number%len(links)]
		Between(link.from, link.to).Cut([]CutKind{Drop, Hold}[c.number/len(links)%2])
		c.Run(5 * time.Second)
		f := c.finish(c.Nodes())
		if f.FailedWrites > 0 {
			c.Failf("with %v cut, writes failed: %v", Links{link}, f)
		}
		c.atMost(fmt.Sprintf("with %v cut, write stall", Links{link}), f.Stall, time.Second)
		c.readsStayedLocal(f)
		return f
	})
}

func TestDistantLeaderIsReplaced(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		c.leader.Links().Slow(100 * ms) // each way
		c.Await("another node leads", 3*time.Second, func() bool { return c.Leader() != nil && c.Leader() != c.leader })
		c.Run(time.Second)
		return c.finish(c.Others(c.leader))
	})
}

func TestLeaderAndBackupPause(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		backups := slices.DeleteFunc(slices.Clone(c.leader.Status().Backups), func(n wire.NodeID) bool { return n == c.leader.Name })
		backup := c.Node(backups[0])
		c.leader.Pause()
		backup.Pause()
		c.Run(3 * time.Second)
		f := c.finish(c.Others(c.leader, backup))
		c.atMost("resume", f.Resume, time.Second)
		return f
	})
}

// keepsGoing demands that no write fails, and that reads end up local.
func (c *trial) keepsGoing() Figures {
	c.Run(10 * time.Second)
	end := c.Now()
	f := c.finish(c.Nodes())
	if f.FailedWrites > 0 {
		c.Failf("writes did not keep completing: %v", f)
	}
	c.readsStayedLocal(c.load.Measure(end-2*time.Second, end, c.Nodes()...))
	return f
}

func TestTinyPatience(t *testing.T) {
	takesLong(t)
	const tenth = 15 * ms // of the longest round trip from the best leader
	runTrials(t, Options{Geography: "kestrel", Tuning: replica.Tuning{Patience: tenth}}, (*trial).keepsGoing)
}

func TestDelaysTriple(t *testing.T) {
	takesLong(t)
	onEachGeography(t, "all", (*trial).tripleDelays)
}

func (c *trial) tripleDelays() Figures {
	c.Links().Set("delays triple", func(l *Link) {
		for lane := range l.Delay {
			l.Delay[lane] = c.RoundTrip(l.from, l.to)
		}
	})
	return c.keepsGoing()
}

func TestRollingRestart(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) (worst Figures) {
		const longestRoundTrip, inFlight = 260 * ms, 300 * ms
		usual := c.Floor(c.Nodes()) + 10*ms // for jitter, batching and the disk
		type period struct {
			node     *Node
			from, to time.Duration
		}
		var periods []period
		for _, n := range shuffled(c.World, c.Nodes()) {
			from := c.Now()
			n.Leave()
			c.Await(n.String()+" has left", leaveWithin-time.Second, func() bool { return !n.Up() })
			c.Run(c.between(50*ms, 500*ms))
			n.Start()
			c.Await(n.String()+" is back", 10*time.Second, n.Serving)
			c.Run(700 * ms)
			periods = append(periods, period{n, from - inFlight, c.Now() - inFlight})
		}
		c.load.Stop()
		for _, p := range periods {
			f := c.load.Measure(p.from, p.to, c.Others(p.node)...)
			c.atMost(fmt.Sprintf("while %s restarts, the slowest write", p.node), f.WriteMax, usual+longestRoundTrip)
			worst = Worst(worst, f)
		}
		return worst
	})
}

func TestQuietMinutes(t *testing.T) {
	t.Parallel()
	length := 10 * time.Minute
	if testing.Short() {
		length = 30 * time.Second
	}
	playAll(t, 1, 3, func(seed uint64, trace io.Writer) Result {
		options := Options{Seed: seed, Geography: []string{"far", "kestrel", "wide"}[seed%3], Trace: trace, Messages: *messagesFlag}
		return Play(options, func(w *World) {
			c := newTrial(w, 0)
			c.load.Stop()
			c.load = w.StartLoad("k:", 500*ms, w.Nodes())
			c.mark()
			for c.Now() < c.start+length {
				c.spike()
				c.Run(c.between(0, 2*time.Second))
			}
			if lapses := c.Counters().LeaseLapses - c.before.LeaseLapses; lapses > 0 || c.leaderChanges() > 0 {
				c.Failf("%d lapsed leases and %d changes of leader", lapses, c.leaderChanges())
			}
			c.readsStayedLocal(c.finish(c.Nodes()))
		})
	})
}

// spike delays a node, or some of its links, by 50 ms for a moment.
func (c *trial) spike() {
	n := pick(c.World, c.Nodes()...)
	if c.chance(0.3) {
		n.Pause()
		c.Run(50 * ms)
		n.Wake()
		return
	}
	links := pick(c.World, n.Inbound(), n.Outbound(), Links(some(c.World, n.Outbound())))
	links.Slow(50 * ms)
	c.Run(c.between(10*ms, 200*ms))
	links.Mend()
}

// A node that has been ill must not go on blaming the leader and its peers for it.
func TestIllnessesInTurnLeaveNoGrudge(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) (worst Figures) {
		for _, ill := range shuffled(c.World, c.Others(c.leader)) {
			start := c.Now()
			ill.Links().loseOverTCP(0.02)
			c.Run(7 * time.Second)
			ill.Links().Mend()
			f := c.load.Measure(start, c.Now()-time.Second, c.Others(ill)...)
			c.readsStayedLocal(f)
			c.Await(ill.String()+" is back", 30*time.Second, ill.Serving)
			c.Run(3 * time.Second)
			worst = Worst(worst, f)
		}
		if ballots := c.Counters().Ballots - c.before.Ballots; ballots > 0 {
			c.Failf("a healthy leader was replaced")
		}
		c.load.Stop()
		return worst
	})
}
