package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// These tests demand that the healthy nodes go on writing while a fault lasts.

// dropLog stops the log's lane of some links, and lets the small messages of the others through.
func (w *World) dropLog(links Links) {
	w.Logf("the log's lane is dead: %v", links)
	w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		return m.Body.Lane() == wire.LogLane && slices.Contains(links, from.Link(to)), 0
	})
}

// backup returns the voter that the leader has ranked in the given place, counting from zero.
func (c *trial) backup(place int) *Node { return c.Node(c.leader.Status().Backups[place]) }

// keepsWriting lets time pass, and demands that no write of the given nodes fails or waits too long.
func (c *trial) keepsWriting(nodes []*Node, lasting, limit time.Duration) Figures {
	c.Run(lasting)
	f := c.finish(nodes)
	if f.FailedWrites > 0 {
		c.Failf("no progress: at %v, %v", nodes, f)
	}
	c.atMost("write stall", f.Stall, limit)
	return f
}

// lighten replaces the load by one with a longer gap, which makes a long trial cheap.
func (c *trial) lighten(gap time.Duration) {
	c.load.Stop()
	c.load = c.StartLoad("k:", gap, c.Nodes())
	c.mark()
}

func TestALateNodeStopsNoWrites(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for role, choose := range map[string]func(*trial) *Node{
		"leader": (*trial).theLeader,
		"voter":  (*trial).anotherVoter,
		"reader": (*trial).aReader,
	} {
		t.Run(role, func(t *testing.T) {
			runTrials(t, Options{Voters: 3, Readers: 3, RoundTrip: 60 * ms}, func(c *trial) Figures {
				c.lighten(100 * ms)
				late := choose(c)
				late.Outbound().Slow(3500 * ms)
				return c.keepsWriting(c.Others(late), 20*time.Second, time.Second)
			})
		})
	}
}

// With no writes nobody is behind, so only its round trip shows that the node is late.
func TestALateNodeIsNotOwedInAnIdleCluster(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		others[0].Outbound().Slow(3500 * ms)
		w.Run(15 * time.Second)
		start := w.Now()
		leader.set("k", "v")
		w.atMost("a write", w.Now()-start, 100*ms)
	})
}

func TestLeaderPausesWhileAVoterIsLate(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		c.lighten(100 * ms)
		late := c.anotherVoter()
		late.Links().Slow(400 * ms) // each way
		c.Run(8 * time.Second)
		c.mark()
		c.leader.Pause()
		return c.keepsWriting(c.Others(c.leader, late), 2*time.Second, time.Second)
	})
}

// On this geography the leader and its first backup rank each other first.
func TestTwoSickVotersDoNotKeepTheLead(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, spoil := range map[string]func(*trial, *Node){
		"their_log_is_lost": func(c *trial, n *Node) { c.dropLog(n.Outbound()) },
		"their_log_is_late": func(_ *trial, n *Node) { n.Outbound().Slow(5*time.Second, wire.LogLane) },
	} {
		t.Run(name, func(t *testing.T) {
			runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
				sick := []*Node{c.leader, c.backup(0)}
				for _, n := range sick {
					spoil(c, n)
				}
				return c.keepsWriting(c.Others(sick...), 6*time.Second, 1500*ms)
			})
		})
	}
}

// Each of the two gets its probes back from the other. Once a healthy voter leads, its log does not
// reach them, so writes wait for two takeovers and then for two leases to end.
func TestTwoVotersThatHearOnlyEachOtherDoNotKeepTheLead(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		sick := []*Node{c.leader, c.backup(0)}
		c.dropLog(From(c.Others(sick...), sick))
		return c.keepsWriting(c.Others(sick...), 6*time.Second, 2800*ms)
	})
}

// Neither backup ever leads, so neither replaces the ranking that names them first.
func TestTwoBackupsThatCannotTakeOverArePassed(t *testing.T) {
	runTrials(t, Options{Voters: 7, RoundTrip: 40 * ms}, func(c *trial) Figures {
		first, second := c.backup(0), c.backup(1)
		withhold(first, is[*wire.Promise])
		withhold(second, is[*wire.Promise])
		c.leader.Pause()
		return c.keepsWriting(c.Others(c.leader, first, second), 4*time.Second, 1500*ms)
	})
}

func TestALeaderThatReachesNoMajorityIsReplaced(t *testing.T) {
	for voters, down := range map[int]int{4: 0, 5: 1} {
		t.Run(fmt.Sprint(voters, "_voters"), func(t *testing.T) {
			runTrials(t, Options{Voters: voters, RoundTrip: 40 * ms}, func(c *trial) Figures {
				others := shuffled(c.World, c.Others(c.leader))
				for _, n := range others[:down] {
					n.Crash()
				}
				c.Run(time.Second)
				c.mark()
				healthy := others[down:]
				c.dropLog(From([]*Node{c.leader}, healthy[:2]))
				return c.keepsWriting(healthy, 4*time.Second, time.Second)
			})
		})
	}
}

// The leader goes on choosing the writes of the rest, so only some voters' own writes are at stake.
func TestAHealthyVoterGetsPastASickLeader(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, spoil := range map[string]func(c *trial) (sick []*Node){
		"in_a_new_ballot": func(c *trial) []*Node {
			c.dropLog(Links{c.backup(3).Link(c.leader)})
			return nil
		},
		"log_is_late": func(c *trial) []*Node {
			Between(c.leader, c.backup(3)).Slow(1900*ms, wire.LogLane)
			return nil
		},
		"half_are_unheard": func(c *trial) []*Node {
			down := c.backup(1)
			down.Crash()
			c.dropLog(From([]*Node{c.backup(2), c.backup(3)}, []*Node{c.leader}))
			return []*Node{down}
		},
		"nearest_detour_is_dead": func(c *trial) []*Node {
			voter, nearest := c.Node("apn-1"), c.Node("usw-1")
			c.dropLog(From([]*Node{c.leader, nearest}, []*Node{voter}))
			return []*Node{nearest}
		},
		"the_leaders_detour_is_dead": func(c *trial) []*Node {
			c.dropLog(c.Node("use-2").Links())
			c.leader.Link(c.Node("euw-1")).cut = Drop
			return nil
		},
		"detour_is_dead_further_on": func(c *trial) []*Node {
			voter, reader := c.Node("euw-1"), c.Node("use-2")
			c.dropLog(From([]*Node{voter, reader}, []*Node{c.leader}))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTrials(t, Options{Geography: "kestrel", Readers: 1}, func(c *trial) Figures {
				c.lighten(100 * ms)
				voters := where(c.Voters(), func(n *Node) bool { return n != c.leader })
				sick := spoil(c)
				c.Run(10 * time.Second)
				f := c.finish(where(voters, func(n *Node) bool { return !slices.Contains(sick, n) }))
				limit := 3500 * ms
				if len(sick) > 0 {
					limit += 2 * time.Second // The first link that it tries may be the sick node's.
				}
				c.atMost("write stall", f.Stall, limit)
				return f
			})
		})
	}
}

// When the link's first messages come at last, a detour has long overtaken them.
func TestALinkThatIsSecondsLateIsNotGoneBackTo(t *testing.T) {
	runTrials(t, Options{Voters: 3, RoundTrip: 40 * ms}, func(c *trial) Figures {
		c.lighten(100 * ms)
		Between(c.leader, c.anotherVoter()).Slow(4 * time.Second)
		return c.keepsWriting(c.Nodes(), 10*time.Second, time.Second)
	})
}

func TestWaysAreReadyWhenTheFirstBackupIsDown(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, earlier := range map[string]time.Duration{"long_before": 3 * time.Second, "together": 0} {
		t.Run(name, func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel"}, func(w *World) {
				c := newBusyTrial(w)
				backup := c.backup(0)
				backup.Crash()
				c.Run(earlier)
				c.mark()
				c.leader.Pause()
				c.Run(2 * time.Second)
				c.atMost("resume", c.finish(c.Others(c.leader, backup)).Resume, time.Second)
			})
		})
	}
}

// The log reaches the old leader late, as it does over connections that start slowly.
func TestAWokenLeaderIsNotOwedUntilItHasCaughtUp(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newBusyTrial(w)
		old := c.leader
		old.Pause()
		starve(old)
		c.Run(time.Second)
		old.Wake()
		c.neverOwed(old, 2*time.Second)
		c.load.Stop()
	})
}

// A new ballot starts the measure of lag afresh, and so would hide one that is older.
func TestATakeoverReadmitsNoHolderThatIsFarBehind(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newBusyTrial(w)
		behind := c.backup(3)
		starve(behind)
		c.Run(2 * time.Second)
		c.leader.Crash()
		c.neverOwed(behind, 1500*ms)
		c.load.Stop()
	})
}

// A voter that regains its own lease pardons all holders. One instant without a measure of lag would then readmit this one.
func TestATakeoverReadmitsNoPardonedHolderThatIsBehind(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		behind := others[3]
		starve(behind)
		leader.set("k", "v")
		w.Run(time.Second)
		grantor := others[0]
		stop := withhold(grantor, is[*wire.Grant])
		w.Await("its lease lapses", time.Second, func() bool { return !grantor.Leased() })
		stop()
		w.awaitServing(grantor)
		leader.Crash()
		w.neverOwed(behind, 3*time.Second)
	})
}

// neverOwed lets time pass, and fails if another voter grants the holder a lease meanwhile.
func (w *World) neverOwed(holder *Node, lasting time.Duration) {
	owed := func(p replica.PeerStatus) bool { return p.Node == holder.Name && p.Owed }
	for end := w.Now() + lasting; w.Now() < end; w.Run(10 * ms) {
		for _, n := range w.Others(holder) {
			if slices.ContainsFunc(n.Status().Peers, owed) {
				w.Failf("too soon: %s granted %s a lease, though it lacks the log", n, holder)
			}
		}
	}
}

// newColdTrial has a light load, over connections that have never carried much.
func newColdTrial(w *World) *trial {
	c := newTrial(w, 0)
	c.lighten(100 * ms)
	c.Links().Set("slow start", func(l *Link) { l.FirstWindow = 14 << 10 })
	c.Run(time.Second)
	c.mark()
	return c
}

func TestOneLargeValueUnseatsNoLeader(t *testing.T) { unseatsNoLeader(t, 1_000_000) }

// This one gets a parcel only because the links use TCP.
func TestOneMiddlingValueUnseatsNoLeader(t *testing.T) { unseatsNoLeader(t, 500_000) }

func unseatsNoLeader(t *testing.T, valueSize int) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newColdTrial(w)
		c.Node("apn-1").set("large", strings.Repeat("v", valueSize))
		c.keepsWriting(c.Nodes(), time.Second, 2500*ms)
		if c.Counters().Ballots > c.before.Ballots {
			c.Failf("too slow: a healthy leader was replaced")
		}
	})
}

// Long grants are counted only in part, which must leave enough to spare.
func TestTwoSpikesAtOnceCostNoLease(t *testing.T) {
	scenario(t, Options{Geography: "far"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(500 * ms)
		for _, n := range c.Nodes() {
			n.Outbound().Slow(50 * ms)
			c.Run(150 * ms)
			n.Outbound().Mend()
			n.Inbound().Slow(50 * ms)
			c.Run(150 * ms)
			n.Inbound().Mend()
			c.Run(time.Second)
		}
		c.load.Stop()
		if lapses := c.Counters().LeaseLapses - c.before.LeaseLapses; lapses > 0 {
			c.Failf("too slow: %d leases lapsed", lapses)
		}
	})
}

// keepSending has a node write a value of the given size again and again, for as long as the load lasts.
func (c *trial) keepSending(n *Node, size int, gap time.Duration) {
	value := strings.Repeat("v", size)
	var write func()
	write = func() {
		n.send("SET", "bulk", value)
		if !c.load.stopped {
			c.After(gap, write)
		}
	}
	write()
}

// The leader's log is late by less than one large write is excused, and such a write is always unchosen.
func TestAStreamOfLargeValuesKeepsNoSickLeader(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(100 * ms)
		sick := c.leader
		c.keepSending(sick, 44<<10, 700*ms) // too little to fill a link
		sick.Outbound().Slow(1200*ms, wire.LogLane)
		c.Run(7 * time.Second)
		c.mark()
		c.keepsWriting(c.Others(sick), 2*time.Second, 500*ms)
	})
}

func TestAStreamOfLargeValuesUnseatsNoLeader(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newColdTrial(w)
		c.keepSending(c.leader, 100<<10, 50*ms)
		c.keepsWriting(c.Nodes(), 8*time.Second, 2500*ms)
		if c.Counters().Ballots > c.before.Ballots {
			c.Failf("too slow: a healthy leader was replaced")
		}
	})
}

// Each voter has its turn, over connections that start slowly.
func TestMovingTheLeaderUnderLoadFailsNoWrite(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newBusyTrial(w)
		for _, n := range c.Others(c.leader) {
			c.AwaitLeader().MoveLeader(n).Must()
			c.Run(time.Second)
		}
		c.keepsWriting(c.Nodes(), 0, time.Second)
	})
}

// Voters that hold different rankings promise to different backups, which costs a takeover another trip.
func TestAnOvertakenSurveyChangesNoRanking(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, _ := w.cast()
		first := w.Node(leader.Status().Backups[0])
		recording := true
		replay := w.record(func(m *wire.Message) bool { return recording && sentBy(is[*wire.Survey], leader)(m) })
		w.Run(250 * ms)
		recording = false
		withhold(first, is[*wire.Grant]) // It loses its lease, and with that its place.
		ranksItselfFirst := func() bool { return first.Status().Backups[0] == first.Name }
		w.Await("the ranking changes", 2*time.Second, func() bool { return !ranksItselfFirst() })
		replay()
		if w.Until(100*ms, ranksItselfFirst) {
			w.Failf("too slow: %s went back to an older ranking", first)
		}
	})
}

// The voters have named the backup by the time that it stops.
func TestBackupPausesJustAfterTheLeader(t *testing.T) {
	for _, later := range []time.Duration{200 * ms, 280 * ms, 320 * ms} {
		t.Run(later.String(), func(t *testing.T) {
			runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
				backup := c.backup(0)
				c.leader.Pause()
				c.After(later, backup.Pause)
				c.Run(3 * time.Second)
				f := c.finish(c.Others(c.leader, backup))
				c.atMost("resume", f.Resume, time.Second)
				return f
			})
		})
	}
}

// This is a trial of TestDelaysTriple that once failed. The next test is its scenario.
func TestAStepInAllDelaysFailsNoWrite(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 100, 1, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Seed: seed, Geography: "far", Trace: trace}, func(w *World) { newTrial(w, int(seed)).tripleDelays() })
	})
}

// For 350 ms no message arrives anywhere. No other leader would be heard either.
func TestAStepInAllDelaysCostsNoTakeover(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "far"}, func(c *trial) Figures {
		c.Links().Slow(350 * ms)
		if c.Until(3*time.Second, func() bool { return c.Counters().Ballots > c.before.Ballots }) {
			c.Failf("too slow: a healthy leader was replaced")
		}
		return c.keepsGoing()
	})
}

// A voter whose probes are stuck tests another link before it takes a detour. The nearest is no good here.
func TestASickNeighbourDoesNotDelayADetour(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		c.lighten(100 * ms)
		voter, nearest := c.Node("apn-1"), c.Node("usw-1")
		c.dropLog(nearest.Inbound())
		c.Run(3 * time.Second)
		c.mark()
		c.dropLog(Links{voter.Link(c.leader)})
		return c.keepsWriting([]*Node{voter}, 6*time.Second, 3*time.Second)
	})
}

// Each leader that stops takes its own lease with it, so the second is counted anew.
func TestWritesResumeWithinASecondOfTheBackupPausing(t *testing.T) {
	takesLong(t)
	for _, later := range []time.Duration{200 * ms, 300 * ms, 400 * ms, 500 * ms} {
		t.Run(later.String(), func(t *testing.T) {
			scenario(t, Options{Geography: "wide"}, func(w *World) {
				c := newTrial(w, 0)
				backup := c.backup(0)
				c.leader.Pause()
				c.Run(later)
				c.start = c.Now()
				backup.Pause()
				c.mustResume(c.leader, backup)
			})
		})
	}
}

// The answers that wait for a paused node are as old as its pause. Taken for round trips, they
// would make it ask for long grants, and every write would wait for those if it paused again.
func TestANodeDoesNotTakeItsOwnPauseForDistance(t *testing.T) {
	scenario(t, Options{Geography: "far"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(500 * ms)
		n := c.anotherVoter()
		var longest time.Duration
		c.Intercept(func(from, _ *Node, m *wire.Message) (bool, time.Duration) {
			if renew, ok := m.Body.(*wire.Renew); ok && from == n {
				longest = max(longest, renew.Length)
			}
			return false, 0
		})
		c.Run(time.Second)
		usual := longest
		n.Stutter(500*ms, 600*ms) // Every exchange spans a pause.
		c.Run(10 * time.Second)
		n.Steady()
		c.load.Stop()
		c.atMost("the longest grant that it asked for", longest, usual+100*ms)
	})
}

// No peer has answered a woken voter for as long as it was paused. If it took that for a delay of
// the whole network, it would excuse the leader until a round trip had shown otherwise.
func TestAWokenVoterSuspectsAStoppedLeaderPromptly(t *testing.T) {
	scenario(t, Options{Geography: "far", Voters: 3}, func(w *World) {
		c := newTrial(w, 0)
		n := c.anotherVoter()
		n.Pause()
		c.Run(2 * time.Second)
		c.leader.Pause()
		c.Run(200 * ms) // Its last messages arrive.
		n.Wake()
		if !c.Until(250*ms, func() bool { return n.Status().Flags.Has(wire.Suspects) }) {
			c.Failf("too slow: %s does not suspect the leader", n)
		}
		c.load.Stop()
	})
}

// A leader that hears nothing does not learn that it has been replaced, and its readers still hear it.
func TestReadersLeaveADeafLeader(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "kestrel", Readers: 10}, func(c *trial) Figures {
		deaf := c.leader
		deaf.Inbound().Cut(Drop)
		c.Run(3 * time.Second)
		f := c.finish(c.Others(deaf))
		if f.FailedWrites > 0 {
			c.Failf("no progress: with %s deaf, %v", deaf, f)
		}
		c.atMost("resume", f.Resume, time.Second)
		c.readsStayedLocal(c.load.Measure(c.start+1500*ms, c.start+3*time.Second, c.Others(deaf)...))
		return f
	})
}

// The leader's log reaches two voters of five, itself included. One of the others is deaf, and does not complain.
func TestADeafVoterMakesNoMajorityForTheLeader(t *testing.T) {
	runTrials(t, Options{Voters: 5, RoundTrip: 40 * ms}, func(c *trial) Figures {
		others := shuffled(c.World, c.Others(c.leader))
		deaf, healthy := others[0], others[1:]
		deaf.Inbound().Cut(Drop)
		c.Run(time.Second)
		c.mark()
		c.dropLog(From([]*Node{c.leader}, healthy[:2]))
		return c.keepsWriting(healthy, 4*time.Second, time.Second)
	})
}

// With no writes, the deaf voter is not behind, so only its own reports show what ails it.
func TestALeaderDoesNotHandOverToADeafVoter(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.load.Stop()
		deaf := c.backup(0)
		deaf.Inbound().Cut(Drop)
		c.Run(500 * ms)
		c.leader.Leave()
		named := func() bool {
			return slices.ContainsFunc(c.Others(c.leader, deaf), func(n *Node) bool { return n.Status().Lead.Leader.Node == deaf.Name })
		}
		if c.Until(time.Second, named) {
			c.Failf("too slow: the lead went to %s, which is deaf", deaf)
		}
	})
}

func TestACutOfAllLinksCostsNoTakeover(t *testing.T) {
	runTrials(t, Options{Geography: "far"}, (*trial).keepsLeaderThroughCut)
}

// When the cut ends, every voter's first reports say that it is deaf. Here they are
// still the latest when the first answers come, which end the excuse for a general delay.
func TestReportsOfDeafnessAfterACutCostNoTakeover(t *testing.T) {
	runTrials(t, Options{Geography: "far"}, func(c *trial) Figures {
		c.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			if is[*wire.Report](m) && c.Now() >= c.start+2*time.Second {
				return false, 60 * ms
			}
			return false, 0
		})
		return c.keepsLeaderThroughCut()
	})
}

// The two followers are nearer to each other than to the leader, so each has a majority again before it hears the leader.
func TestACutOfAllLinksUnseatsNoFarLeader(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel", Voters: 3}, func(c *trial) Figures {
		far := c.Node("euw-1")
		if c.leader != far {
			c.leader.MoveLeader(far).Must()
			c.Run(500 * ms)
			c.mark()
		}
		return c.keepsLeaderThroughCut()
	})
}

// A leader that pauses just after a cut is heard for a while longer, by detours, so only its overdue probes give it
// away in time. Here it is heard throughout. The takeover itself needs 400 ms more of promise 5.
func TestACutOfAllLinksHardlyDelaysAFarTakeover(t *testing.T) {
	runTrials(t, Options{RoundTrip: 300 * ms}, func(c *trial) Figures {
		c.Links().Cut(Drop)
		c.Run(2 * time.Second)
		c.Links().Mend()
		c.leader.Outbound().Slow(5*time.Second, wire.LogLane)
		mended := c.Now()
		c.Await("the leader is replaced", 3*time.Second, func() bool { return c.Counters().Ballots > c.before.Ballots })
		c.atMost("the wait for a takeover", c.Now()-mended, 600*ms)
		c.load.Stop()
		return Figures{}
	})
}

// All links stop again and again, as under heavy loss. No stop may start the wait for a takeover afresh.
func TestLinksThatKeepStoppingKeepNoPausedLeader(t *testing.T) {
	for name, links := range map[string]struct{ delay, stop, work time.Duration }{
		"long_stops": {0, 400 * ms, 100 * ms},
		"late_links": {500 * ms, 200 * ms, 700 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			runTrials(t, Options{Voters: 3, RoundTrip: 300 * ms}, func(c *trial) Figures {
				c.lighten(200 * ms)
				c.Links().Slow(links.delay)
				c.Run(6 * time.Second)
				c.mark()
				c.leader.Pause()
				for c.Now() < c.start+8*time.Second {
					c.Links().Cut(Hold)
					c.Run(links.stop)
					c.Links().resume()
					c.Run(links.work)
				}
				if c.Counters().Ballots == c.before.Ballots {
					c.Failf("no progress: the paused leader was not replaced")
				}
				c.load.Stop()
				return Figures{}
			})
		})
	}
}

// resume ends a cut that holds, and leaves the links' other faults.
func (ls Links) resume() {
	ls.Set("resume", func(l *Link) {
		for _, m := range l.held {
			l.carry(m, 0)
		}
		l.cut = 0
		l.held = nil
	})
}

func (c *trial) keepsLeaderThroughCut() Figures {
	c.Links().Cut(Hold)
	c.Run(2 * time.Second)
	c.Links().Mend()
	if c.Until(3*time.Second, func() bool { return c.Counters().Ballots > c.before.Ballots }) {
		c.Failf("too slow: a healthy leader was replaced")
	}
	return c.finish(c.Nodes())
}

// The voter's writes are overdue by the time that it gives up the detour, which is no reason to stay on it.
func TestADetourThatTricklesIsLeftAtOnce(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures { return c.leavesBadDetour(0) })
}

// Small writes never wait to change their way. These are enough to count as a backlog.
func TestADetourThatTricklesIsLeftWithABacklog(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		return c.leavesBadDetour(16)
	})
}

func (c *trial) leavesBadDetour(largeWrites int) Figures {
	c.lighten(100 * ms)
	voter, nearest := c.Node("apn-1"), c.Node("usw-1")
	c.dropLog(Links{voter.Link(nearest)})
	Links{voter.Link(c.leader)}.Cut(Drop)
	for range largeWrites {
		c.After(time.Second, func() { voter.send("SET", "bulk", strings.Repeat("v", 16<<10)) })
	}
	c.Run(8 * time.Second)
	f := c.finish([]*Node{voter})
	c.atMost("write stall", f.Stall, 3500*ms)
	return f
}

func TestNoDetourLeadsThroughANodeWhoseDiskIsFull(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		voter, nearest := c.Node("apn-1"), c.Node("usw-1")
		nearest.DiskHangs = true
		nearest.MaxBacklog = 4 << 10
		c.Run(2 * time.Second)
		c.mark()
		Links{voter.Link(c.leader)}.Cut(Drop)
		c.Run(5 * time.Second)
		f := c.finish([]*Node{voter})
		c.atMost("write stall", f.Stall, time.Second)
		return f
	})
}

// A reader never says that it suspects the leader, so only its word about its disk keeps the detour away from it.
func TestNoDetourLeadsThroughAReaderWhoseDiskIsFull(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "kestrel", Readers: 1}, func(c *trial) Figures {
		voter, nearest := c.Node("euw-1"), c.Node("use-2")
		nearest.DiskHangs = true
		nearest.MaxBacklog = 4 << 10
		c.Run(2 * time.Second)
		c.mark()
		Links{voter.Link(c.leader)}.Cut(Drop)
		c.Run(5 * time.Second)
		f := c.finish([]*Node{voter})
		c.atMost("write stall", f.Stall, time.Second)
		return f
	})
}

// The leader's nearest way to the voter is dead for the log. The voter has chosen another, and can blame only that.
func TestALeaderAnswersByTheVotersDetour(t *testing.T) { answersByTheVotersDetour(t, time.Second) }

// This soon after the first cut, the leader has not measured it, and still takes that way for the shortest.
func TestALeaderAnswersByTheVotersDetourSoonAfterACut(t *testing.T) {
	answersByTheVotersDetour(t, 400*ms)
}

func answersByTheVotersDetour(t *testing.T, betweenCuts time.Duration) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		c.lighten(100 * ms)
		voter, nearest := c.Node("apn-1"), c.Node("usw-1")
		c.dropLog(Links{nearest.Link(voter)})
		Links{nearest.Link(c.leader)}.Cut(Drop)
		c.Run(betweenCuts)
		c.mark()
		Between(voter, c.leader).Cut(Drop)
		return c.keepsWriting([]*Node{voter}, 6*time.Second, 1500*ms)
	})
}

// The nearest way to the voter leads through another that the log has long ceased to reach.
func TestALeaderTakesNoDetourThroughAVoterThatItMisses(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		c.lighten(100 * ms)
		voter, nearest := c.Node("apn-1"), c.Node("usw-1")
		c.dropLog(nearest.Inbound())
		c.Run(3 * time.Second)
		c.mark()
		Links{c.leader.Link(voter)}.Cut(Drop)
		return c.keepsWriting([]*Node{voter}, 4*time.Second, 1500*ms)
	})
}

// The first backup hears the writes of only one other voter. Two that it does not hear are too few to replace it.
func TestANewLeaderThatServesNoMajorityGoesSoon(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "far"}, func(c *trial) Figures {
		c.lighten(100 * ms)
		backup := c.backup(0)
		unheard := c.Others(c.leader, backup)[:2]
		c.dropLog(From(unheard, []*Node{backup}))
		c.leader.Crash()
		c.Await("the backup leads", 2*time.Second, func() bool { return backup.Status().Flags.Has(wire.Leading) })
		if !c.Until(1500*ms, func() bool { return backup.Status().Lead.Leader.Node != backup.Name }) {
			c.Failf("too slow: %s still leads", backup)
		}
		c.load.Stop()
		return Figures{}
	})
}
