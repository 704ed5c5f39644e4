package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// newNarrowTrial has links of 2 MB a second, of which the log takes the given share.
func newNarrowTrial(w *World, percent int) *trial {
	c := newTrial(w, 0)
	c.lighten(100 * ms)
	w.queueLinks(w.Links(), narrowRate)
	c.fillLinks(percent)
	return c
}

const narrowRate = 2 << 20

// fillLinks has all nodes write, so that the log takes the given share of narrowRate.
func (c *trial) fillLinks(percent int) {
	value := strings.Repeat("v", narrowRate*percent/100/len(c.nodes)/int(time.Second/loadGap))
	var write func()
	write = func() {
		for _, n := range c.nodes {
			n.send("SET", "bulk:"+n.String(), value)
		}
		if !c.load.stopped {
			c.After(loadGap, write)
		}
	}
	write()
	c.Run(2 * time.Second)
	c.mark()
}

// queueLinks is like narrow, but its queues come before the links, whose jitter then reorders nothing.
func (w *World) queueLinks(links Links, rate int) (mend func()) {
	queue := w.narrowing(links, rate)
	return w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		link := from.Link(to)
		drop, wait := queue(from, to, m)
		if drop || wait == 0 {
			return drop, 0
		}
		if link.cut != 0 {
			return false, 0
		}
		w.After(wait, func() { link.carry(m, 0) })
		return true, 0
	})
}

func TestAPauseOnNarrowLinksCostsNoTakeover(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newNarrowTrial(w, 70)
		paused := c.Node("sae-1")
		paused.Pause()
		c.After(3*time.Second, paused.Wake)
		c.keepsWriting(c.Others(paused), 12*time.Second, time.Second)
		if c.Counters().Ballots > c.before.Ballots {
			c.Failf("too slow: a healthy leader was replaced")
		}
	})
}

func TestNarrowLinksRecoverFromACutOfAll(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newNarrowTrial(w, 80)
		c.atMost("write stall after the links are mended", c.cutAllLinks(), 3*time.Second)
	})
}

// cutAllLinks does so for 3 s, and returns the longest stall of the writes that begin afterwards.
func (c *trial) cutAllLinks() time.Duration {
	c.Links().Cut(Hold)
	c.Run(3 * time.Second)
	c.Links().Mend()
	c.start = c.Now() + 500*ms // finish looks that far back
	c.Run(15 * time.Second)
	return c.finish(c.Nodes()).Stall
}

func TestLeaderPausesOnNarrowLinks(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newNarrowTrial(w, 70)
		c.leader.Pause()
		c.After(3*time.Second, c.leader.Wake)
		c.keepsWriting(c.Others(c.leader), 12*time.Second, 1500*ms)
	})
}

// The writes that waited for the cut to end must all be sent at once, and the links have little room for them.
func TestLinksThatAreNearlyFullAreCut(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newNarrowTrial(w, 90)
		c.atMost("write stall after the links are mended", c.cutAllLinks(), time.Second)
	})
}

// Only the leader's links are too narrow for the log, so a takeover mends it.
func TestOnlyTheLeadersLinksAreTooNarrow(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(100 * ms)
		c.keepSending(c.Node("euw-1"), 16<<10, 20*ms)
		c.Run(10 * time.Second)
		c.mark()
		c.narrowLinks(c.leader.Outbound(), 512<<10)
		c.keepsWriting(c.Others(c.leader), 10*time.Second, time.Second)
	})
}

// A log that is late, but comes at its full rate, looks like a backlog on a full link. The gap with which
// the lateness begins would give it away, but the excuse for a large write covers that.
func TestALateLeaderHasABusyLogOfLargeValues(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(100 * ms)
		sick := c.leader
		c.keepSending(sick, 44<<10, 200*ms)
		c.Run(time.Second)
		sick.Outbound().Slow(1200*ms, wire.LogLane)
		c.Run(15 * time.Second)
		c.mark()
		c.keepsWriting(c.Others(sick), 2*time.Second, time.Second)
	})
}

// The link returns the ballast within 2 s, but the voter must not go back to it.
func TestOneLinkCarriesMuchButLessThanTheLog(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(100 * ms)
		c.keepSending(c.Node("euw-1"), 16<<10, 20*ms)
		c.Run(10 * time.Second)
		behind := c.Node("apn-1")
		c.narrowLinks(Links{c.leader.Link(behind)}, 512<<10)
		c.Run(10 * time.Second) // It has gone round the link by now.
		c.mark()
		c.keepsWriting(c.Others(behind), 20*time.Second, time.Second)
	})
}

// newBulkTrial has a log of 800 KiB a second, under a leader whose ballot is still new.
func newBulkTrial(w *World) *trial {
	c := newTrial(w, 0)
	c.lighten(100 * ms)
	c.keepSending(c.Node("euw-1"), 16<<10, 20*ms)
	c.Run(2 * time.Second)
	c.mark()
	return c
}

// More is excused in a ballot's first seconds, but only if the next leader's links are no better.
func TestANewLeadersLinksAreTooNarrow(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newBulkTrial(w)
		c.queueLinks(c.leader.Outbound(), 512<<10)
		c.keepsWriting(c.Others(c.leader), 6*time.Second, time.Second)
	})
}

func TestABurstOnLinksThatAreAllNarrowCostsNoTakeover(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newNarrowTrial(w, 40)
		for range 64 {
			c.leader.send("SET", "burst", strings.Repeat("v", 32<<10))
		}
		c.keepsWriting(c.Nodes(), 3*time.Second, 1500*ms)
		if c.Counters().Ballots > c.before.Ballots {
			c.Failf("too slow: a healthy leader was replaced")
		}
	})
}

// The link loses and reorders nothing, so it never looks like one that trickles.
func TestAVoterGoesRoundALinkThatTheLogOutruns(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for rate, within := range map[int]time.Duration{512 << 10: 12 * time.Second, 720 << 10: 20 * time.Second} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel"}, func(w *World) {
				c := newBulkTrial(w)
				behind := c.Node("apn-1")
				mend := c.queueLinks(Links{c.leader.Link(behind)}, rate)
				if !c.Until(within, func() bool { return goesRound(behind) }) {
					c.Failf("too slow: %s has not got round its link", behind)
				}
				c.Await("it serves again", 5*time.Second, behind.Serving)
				mend()
				if !c.Until(15*time.Second, func() bool { return !goesRound(behind) }) {
					c.Failf("too slow: the link is mended, and %s still goes round it", behind)
				}
				c.load.Stop()
			})
		})
	}
}

// A detour would put all that the voter has missed ahead of a healthy voter's log.
func TestAVoterBehindABurstKeepsItsLink(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newBulkTrial(w)
		c.Run(8 * time.Second) // No busy link is blamed in a ballot's first seconds.
		behind := c.Node("apn-1")
		c.queueLinks(Links{c.leader.Link(behind)}, 1200<<10)
		for range 128 {
			c.leader.send("SET", "burst", strings.Repeat("v", 32<<10))
		}
		if c.Until(6*time.Second, func() bool { return goesRound(behind) }) {
			c.Failf("too slow: %s gave up a link on which it was catching up", behind)
		}
		c.load.Stop()
	})
}

// queueUplinks has each node's log lanes share one narrow way out.
func (w *World) queueUplinks(rate int) {
	freeAt := map[*Node]time.Duration{}
	w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		if !isBulk(m) {
			return false, 0
		}
		freeAt[from] = max(freeAt[from], w.Now()) + time.Duration(m.Weight())*time.Second/time.Duration(rate)
		w.After(freeAt[from]-w.Now(), func() { from.Link(to).carry(m, 0) })
		return true, 0
	})
}

// Any link but the leader's seems wide, since only the leader sends to all voters at once.
func TestAPauseOnNarrowUplinksCostsNoTakeover(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(100 * ms)
		c.queueUplinks(4 * narrowRate)
		c.fillLinks(70)
		paused := c.Node("sae-1")
		paused.Pause()
		c.After(3*time.Second, paused.Wake)
		c.keepsWriting(c.Others(paused), 8*time.Second, time.Second)
		if c.Counters().Ballots > c.before.Ballots {
			c.Failf("too slow: a healthy leader was replaced")
		}
	})
}

// sendBurst has the leader order as many small writes at once as a node has waiting after a pause of 3 s.
func (c *trial) sendBurst() {
	value := strings.Repeat("v", 2<<10)
	for range 400 {
		c.leader.send("SET", "burst", value)
	}
}

// A real queue that overflows drops packets of every lane, and over TCP each lane stops until they are sent again.
func TestABurstThatOverflowsTheLinksCostsNoTakeover(t *testing.T) {
	takesLong(t)
	overflowTheLinks(t, Links.blockUDP, 300*ms)
}

// The silence is the longest that datagram.TestABurstThatOverflowsALinkSilencesNoReports allows.
func TestABurstOfDatagramsThatOverflowsTheLinksCostsNoTakeover(t *testing.T) {
	takesLong(t)
	overflowTheLinks(t, func(Links) {}, 135*ms)
}

func overflowTheLinks(t *testing.T, arrange func(Links), silence time.Duration) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(100 * ms)
		arrange(c.Links())
		c.queueLinks(From(c.Others(c.leader), c.Nodes()), narrowRate)
		c.fillLinks(60)
		c.leader.Outbound().Slow(400*ms, wire.LogLane)
		c.sendBurst()
		c.Run(50 * ms)
		c.leader.Outbound().Cut(Hold)
		c.After(silence, c.leader.Outbound().Mend)
		c.keepsWriting(c.Nodes(), 3*time.Second, 1500*ms)
		if c.Counters().Ballots > c.before.Ballots {
			c.Failf("too slow: a healthy leader was replaced")
		}
	})
}

// A real link has one queue for all lanes, so a burst lengthens every round trip of the leader while it lasts.
func TestABurstOnNarrowLinksMovesNoLeader(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, keepTheLeadThroughABurst)
}

// Only the first backup tests its links, and an earlier release does not at all. The leader's backlog must suffice.
func TestABurstMovesNoLeaderThoughNoVoterSaysThatItsLinksAreNarrow(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			if report, ok := m.Body.(*wire.Report); ok {
				report.Flags &^= wire.Narrow
			}
			return false, 0
		})
		keepTheLeadThroughABurst(w)
	})
}

func keepTheLeadThroughABurst(w *World) {
	c := newNarrowTrial(w, 70)
	c.Run(8 * time.Second) // A leader that was handed its turn keeps it for a while anyway.
	for range 48 {
		c.leader.send("SET", "burst", strings.Repeat("v", 32<<10))
	}
	c.leader.Outbound().Slow(100*ms, wire.ControlLane)
	c.After(2500*ms, c.leader.Outbound().Mend)
	c.keepsWriting(c.Nodes(), 4*time.Second, 2*time.Second)
	if c.leaderChanges() > 0 {
		c.Failf("too slow: a well placed leader was moved")
	}
}

// The burst overflows one link, whose lanes stop until the lost packets are sent again. A detour
// would put the whole burst ahead of another voter's log, and the way back would send it a third time.
func TestABurstThatSilencesALinkIsNotSentRound(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		detoured := 0
		w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			if a, ok := m.Body.(*wire.Append); ok && m.Via != "" {
				detoured += len(a.Entries)
			}
			return false, 0
		})
		c := newNarrowTrial(w, 60)
		detoured = 0
		c.sendBurst()
		link := Links{c.leader.Link(c.Node("usw-1"))}
		link.Cut(Hold)
		c.After(300*ms, link.Mend)
		c.keepsWriting(c.Nodes(), 2*time.Second, time.Second)
		if detoured > 0 {
			c.Failf("too soon: %d entries took a detour", detoured)
		}
	})
}

// Once a wider link is known, a burst must not bring back the excuse for lost packets.
func TestABurstExcusesNoLeaderWhoseLinksAreNarrowest(t *testing.T) {
	takesLong(t)
	t.Parallel()
	t.Run("TCP", func(t *testing.T) { burstOnTheNarrowestLinks(t, Links.blockUDP) })
	t.Run("UDP", func(t *testing.T) { burstOnTheNarrowestLinks(t, func(Links) {}) })
}

func burstOnTheNarrowestLinks(t *testing.T, arrange func(Links)) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newBulkTrial(w)
		arrange(c.Links())
		c.queueLinks(c.leader.Outbound(), 512<<10)
		c.sendBurst()
		c.Await("the leader is replaced", 3*time.Second, func() bool { return c.Counters().Ballots > c.before.Ballots })
		c.atMost("the wait for a takeover", c.Now()-c.start, 460*ms)
		c.load.Stop()
	})
}

// The burst overflows the links, so the log's lanes stop until the lost packets have been sent again. Reports still pass.
// The log was light until then, and the burst is only a few slots.
func TestABurstOfFewSlotsCostsNoTakeover(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.queueLinks(c.Links(), narrowRate)
		c.leader.Outbound().Slow(400*ms, wire.LogLane)
		c.sendBurst()
		c.After(200*ms, c.leader.Outbound().Mend)
		c.keepsWriting(c.Nodes(), 2*time.Second, 1500*ms)
		if c.Counters().Ballots > c.before.Ballots {
			c.Failf("too slow: a healthy leader was replaced")
		}
	})
}
