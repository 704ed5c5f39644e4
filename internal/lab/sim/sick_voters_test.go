package sim

import (
	"cmp"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// These tests have two sick nodes at once. They come from seeds of TestProgressWhileFaultsLast that failed.

// rankAs has the given voters hear this ranking of backups from their present leader.
func (c *trial) rankAs(voters []*Node, backups ...*Node) {
	var names []wire.NodeID
	for _, n := range backups {
		names = append(names, n.Name)
	}
	leader := c.leader
	c.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		if s, ok := m.Body.(*wire.Survey); ok && from == leader && slices.Contains(voters, to) && len(s.Backups) > 0 {
			changed := *s
			changed.Backups = names
			m.Body = &changed
		}
		return false, 0
	})
}

// byBallot sorts voters as their ballots of one round are, lowest first.
func byBallot(voters []*Node) []*Node {
	slices.SortFunc(voters, func(a, b *Node) int { return cmp.Compare(a.process.incarnation, b.process.incarnation) })
	return voters
}

// neverReplacesLeader lets time pass, and fails if any of the voters moves to another ballot.
func (c *trial) neverReplacesLeader(lasting time.Duration, voters []*Node) {
	leader := voters[0].Status().Lead.Ballot
	moved := func(n *Node) bool { return n.Status().Lead.Ballot != leader }
	if c.Until(lasting, func() bool { return slices.ContainsFunc(voters, moved) }) {
		c.Failf("too slow: a healthy leader was replaced")
	}
}

// The old leader hears seconds later that a majority suspects it. It has a ranking of its own, and passes over
// more of it than the others did, so the ballot that it would begin is higher than theirs. Seed 27020938 began so.
func TestOldSuspicionsUnseatNoNewLeader(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		c.lighten(100 * ms)
		down := c.backup(0)
		healthy := c.Others(c.leader, down)
		c.rankAs(healthy, append(slices.Clone(healthy), down)...)
		c.Run(time.Second)
		down.Crash()
		c.leader.Links().Slow(3 * time.Second)
		c.Run(2 * time.Second)
		c.neverReplacesLeader(6*time.Second, healthy)
		return c.finish(healthy)
	})
}

// The first backup is heard without a break, but all that it says and hears is seconds old.
func TestAVoterThatIsSecondsLateGetsNoTurn(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, lateFor := range map[string]time.Duration{"before_it_is_measured": 7 * time.Second, "afterwards": 12 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runTrials(t, Options{Geography: "far"}, func(c *trial) Figures {
				c.lighten(100 * ms)
				late := c.backup(0)
				healthy := c.Others(c.leader, late)
				c.rankAs(healthy, append([]*Node{late}, healthy...)...)
				late.Links().Slow(3 * time.Second)
				c.Run(lateFor)
				c.mark()
				c.leader.Pause()
				c.mustResume(c.leader, late)
				return Figures{}
			})
		})
	}
}

// The backup falls silent while its messages are on their longer way, and is heard again just as the leader is missed.
func TestLeaderPausesJustAfterItsBackupTurnedSlow(t *testing.T) {
	takesLong(t)
	playAll(t, 1, 6, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Geography: "kestrel", Seed: seed, Trace: trace}, func(w *World) {
			c := newTrial(w, 0)
			backup := c.backup(0)
			backup.Links().Slow(400 * ms) // each way
			c.Run(100*ms + time.Duration(seed)*50*ms)
			c.mark()
			c.leader.Pause()
			c.mustResume(c.leader, backup)
		})
	})
}

// Voters would split their promises if each passed over a backup on one sign of slowness alone.
func TestABackupThatOnlySeemsSlowKeepsItsTurn(t *testing.T) {
	for name, trouble := range map[string]func(c *trial, backup *Node){
		"barred_but_prompt": func(c *trial, backup *Node) {
			backup.Pause()
			c.Run(time.Second)
			backup.Wake()
		},
		"late_but_admitted": func(c *trial, backup *Node) {
			voter := c.Others(c.leader, backup)[0]
			c.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
				return from == backup && to == voter && is[*wire.Grant](m), 0
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
				backup := c.backup(0)
				healthy := c.Others(c.leader, backup)
				c.rankAs(c.Voters(), append([]*Node{backup}, healthy...)...)
				trouble(c, backup)
				c.leader.Pause()
				if next := c.awaitNewLeader(c.leader); next != backup {
					c.Failf("too slow: %s was passed over for %s", backup, next)
				}
				c.load.Stop()
				return Figures{}
			})
		})
	}
}

// The leader's last ranking reached only some voters. In one list each sick backup comes straight after
// the other, and a voter that is down between them makes that ballot the higher one.
func TestTwoRankingsDoNotKeepTheLeadBetweenSickVoters(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Voters: 9, RoundTrip: 40 * ms}, func(c *trial) Figures {
		c.lighten(100 * ms)
		others := c.Others(c.leader)
		a, b, down, healthy := others[0], others[1], others[2], others[3:]
		c.rankAs(healthy[:2], append([]*Node{a, down, b}, healthy...)...)
		c.rankAs(c.Others(healthy[:2]...), append([]*Node{b, down, a}, healthy...)...)
		c.Run(time.Second)
		c.mark()
		withhold(a, is[*wire.Promise])
		withhold(b, is[*wire.Promise])
		down.Crash()
		c.leader.Pause()
		return c.keepsWriting(healthy, 5*time.Second, 2*time.Second)
	})
}

// This is seed 27020938: the leader becomes 6.8 s late just after the log's lane of another voter has died.
func TestAVeryLateLeaderAndAVoterWithoutTheLog(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
		c.lighten(100 * ms)
		mute := c.backup(0)
		healthy := byBallot(c.Others(c.leader, mute))
		c.rankAs(c.Others(c.leader), append(slices.Clone(healthy), mute)...)
		c.Run(time.Second)
		c.dropLog(mute.Links())
		c.Run(200 * ms)
		c.leader.Links().Slow(6800 * ms)
		c.Run(2 * time.Second)
		c.neverReplacesLeader(20*time.Second, healthy)
		return c.keepsWriting(healthy, 0, 2500*ms)
	})
}

// This is the cause of seed 27020858. The leader hears nothing of the voter for a while, since their first detour
// is dead too. The voter is then a second behind, but that is only a few bytes.
func TestALightLogTakesADetourAtOnce(t *testing.T) {
	runTrials(t, Options{Geography: "far"}, func(c *trial) Figures {
		c.lighten(100 * ms)
		voter := c.anotherVoter()
		Between(c.leader, voter).Cut(Drop)
		mend := c.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			return m.Via != "" && m.From.Node == voter.Name, 0
		})
		c.After(time.Second, mend)
		c.Run(8 * time.Second)
		f := c.finish([]*Node{voter})
		c.atMost("write stall", f.Stall, 3*time.Second)
		return f
	})
}

// Half of the voters name one backup and half another, in the same round. The loser must not count as having failed.
func TestASplitRoundDoublesNoPatience(t *testing.T) {
	runTrials(t, Options{Voters: 7, RoundTrip: 40 * ms}, func(c *trial) Figures {
		c.lighten(100 * ms)
		others := byBallot(c.Others(c.leader))
		low, high, rest := others[0], others[1], others[2:]
		c.rankAs([]*Node{high}, append([]*Node{high, low}, rest...)...)
		c.rankAs(c.Others(high), append([]*Node{low, high}, rest...)...)
		c.Run(time.Second)
		c.leader.Pause()
		c.Await("the higher ballot wins", 2*time.Second, func() bool { return high.Status().Flags.Has(wire.Leading) })
		c.Run(100 * ms)
		high.Outbound().Slow(5*time.Second, wire.LogLane)
		if !c.Until(220*ms, func() bool { return low.Status().Lead.Leader.Node != high.Name }) {
			c.Failf("too slow: %s has grown more patient", low)
		}
		c.load.Stop()
		return Figures{}
	})
}

// This is seed 28021646. Two voters of five have long been asking for another leader when a third pauses.
func TestOldComplaintsCountWhenAThirdVoterPauses(t *testing.T) {
	runTrials(t, Options{Geography: "far"}, func(c *trial) Figures {
		c.lighten(100 * ms)
		c.Run(time.Second)
		unheard, third := []*Node{c.backup(1), c.backup(2)}, c.backup(0)
		c.narrowLinks(From(unheard, []*Node{c.leader}), trickle)
		c.Run(1300 * ms)
		c.mark()
		third.Pause()
		c.Await("the leader is replaced", 3*time.Second, func() bool { return c.Counters().Ballots > c.before.Ballots })
		c.atMost("the wait for a takeover", c.Now()-c.start, 900*ms)
		c.load.Stop()
		return Figures{}
	})
}

// All backups are equally good here.
func TestJitterDoesNotReorderTheBackups(t *testing.T) {
	scenario(t, Options{Geography: "far"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(500 * ms)
		c.Run(2 * time.Second)
		first := c.backup(0)
		if c.Until(5*time.Second, func() bool { return c.backup(0) != first }) {
			c.Failf("too soon: %s has lost its place to %s", first, c.backup(0))
		}
		c.load.Stop()
	})
}

// No voter hears that another suspects the backup.
func TestAStoppedBackupIsPassedWithoutAskingTheOthers(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		backup := c.backup(0)
		for _, n := range c.Voters() {
			alter(n, func(r *wire.Report) {
				if r.Lead.Leader.Node == backup.Name {
					r.Flags &^= wire.Suspects | wire.Misses
				}
			})
		}
		c.leader.Pause()
		c.After(200*ms, backup.Pause)
		c.mustResume(c.leader, backup)
	})
}
