package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// These tests hold promise 5 to its hardest cases. Those that are marked are not yet kept.

// The lanes here start with small windows, as on a system without BBR. Package lab/takeover tests them with it.
func TestLeaderPausesBehindALargeValue(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) { pauseLeaderBehindAValue(w, 1_000_000) })
}

func TestLeaderPausesWhilePacketsAreLost(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playLosses(t, "kestrel", func(ls Links) { ls.lose(0.02) })
}

func TestFarLeaderPausesWhileFewPacketsAreLost(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playLosses(t, "far", func(ls Links) { ls.lose(0.003) })
}

// The simulator's losses stop a lane for a round trip. They do not shrink its window, as real ones do without BBR.
// Nor does it send copies of control messages, as the transport does. Real processes miss the limit at 1% even so.
func TestLeaderPausesWhileTCPLosesPackets(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for geography, share := range map[string]float64{"kestrel": 0.02, "far": 0.003} {
		t.Run(geography, func(t *testing.T) {
			knownbug.Shows(t, "packet-loss-breaks-promise-5", "too slow: resume", func(t *testing.T) {
				playLosses(t, geography, func(ls Links) { ls.loseOverTCP(share) })
			})
		})
	}
}

func TestLossesOnAllLinksUnseatNoLeaderOverTCP(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.Links().loseOverTCP(0.01)
		c.Run(10 * time.Second)
		c.Links().lose(0.001)
		c.Run(time.Second)
		if unleased := where(c.Nodes(), func(n *Node) bool { return !n.Leased() }); len(unleased) > 0 {
			c.Failf("too slow: %v have no lease", unleased)
		}
		c.keepsWriting(c.Nodes(), 0, 1500*ms)
		if c.Counters().Ballots > c.before.Ballots {
			c.Failf("too slow: a healthy leader was replaced")
		}
	})
}

// A link with little room is slow to drain the last of a burst.
func TestTheQueueThatABurstLeavesCostsNoTakeover(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(100 * ms)
		c.fillLinks(30)
		c.sendBurst()
		c.leader.Outbound().Slow(90*ms, wire.LogLane)
		c.After(2500*ms, c.leader.Outbound().Mend)
		c.keepsWriting(c.Nodes(), 3*time.Second, time.Second)
		if c.Counters().Ballots > c.before.Ballots {
			c.Failf("too slow: a healthy leader was replaced")
		}
	})
}

// A real transport sends the log again only once a report has told it of the loss.
func TestTheLogThatFollowsACutIsNotTakenForASickLeader(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(100 * ms)
		c.fillLinks(30)
		c.cutAllAndDelayTheLog(c.Links())
		if c.Counters().Ballots > c.before.Ballots {
			c.Failf("too slow: a healthy leader was replaced")
		}
	})
}

func TestACutIsNotHeldAgainstALink(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(100 * ms)
		isTested := false
		c.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) {
			isTested = isTested || is[*wire.Sounding](m)
			return false, 0
		})
		c.cutAllAndDelayTheLog(Between(c.leader, c.anotherVoter()))
		if isTested {
			c.Failf("too soon: a link was taken for one that trickles")
		}
	})
}

func (c *trial) cutAllAndDelayTheLog(late Links) {
	c.Links().Cut(Hold)
	c.Run(3 * time.Second)
	for _, l := range late {
		l.clearAt[wire.LogLane] = c.Now() + 500*ms
	}
	c.Links().Mend()
	c.Run(2 * time.Second)
	c.load.Stop()
}

func playLosses(t *testing.T, geography string, spoil func(Links)) {
	playAll(t, 1, 12, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Geography: geography, Seed: seed, Trace: trace}, func(w *World) { pauseLeadersAmidLosses(w, spoil) })
	})
}

func pauseLeadersAmidLosses(w *World, spoil func(Links)) {
	c := newTrial(w, 0)
	spoil(c.Links())
	for range 8 {
		c.Run(time.Second)
		c.atMost("resume", c.pauseLeader(), time.Second)
	}
	c.load.Stop()
}

func TestFarLeaderPausesJustAfterItsBackupWasCutOff(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 1, 20, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Geography: "far", Seed: seed, Trace: trace}, func(w *World) {
			c := newTrial(w, 0)
			links := c.backup(0).Links()
			links.Cut(Drop)
			c.Run(2 * time.Second)
			links.Mend()
			c.Run(time.Duration(seed) * 15 * ms)
			c.mark()
			c.leader.Pause()
			c.mustResume(c.leader)
		})
	})
}

func TestBackupPausesAsItTakesOverFarAway(t *testing.T) {
	t.Parallel()
	for _, later := range []time.Duration{300 * ms, 400 * ms} {
		t.Run(later.String(), func(t *testing.T) {
			knownbug.Shows(t, "takeover-with-a-second-sick-voter", "too slow: resume", func(t *testing.T) {
				scenario(t, Options{Geography: "wide"}, func(w *World) {
					c := newTrial(w, 0)
					backup := c.backup(0)
					c.leader.Pause()
					c.After(later, backup.Pause)
					c.mustResume(c.leader, backup)
				})
			})
		})
	}
}

// The nodes freeze so often that the leader's silence is excused for as long as can be.
// The simulator's messages cost no processor time, so this leaves out the wait behind the backlog.
func TestLeaderPausesWhileOverloadedVotersKeepFreezing(t *testing.T) {
	takesLong(t)
	knownbug.Shows(t, "overload-breaks-promise-5", "too slow: resume", func(t *testing.T) {
		playHot(t, overloadOptions("kestrel"), 1, func(c *trial) Figures {
			const freeze = 200 * ms
			origin := c.aResponder()
			stop := c.overload(origin)
			for i, n := range c.Nodes() {
				c.After(time.Duration(i)*130*ms, func() { n.Stutter(freeze, 700*ms) })
			}
			c.Run(2 * time.Second)
			leader := c.AwaitLeader()
			leader.Steady()
			c.Run(freeze)
			c.mark()
			leader.Pause()
			c.Run(2 * time.Second)
			stop()
			f := c.finish(c.Others(leader, origin))
			c.atMost("resume", f.Resume, time.Second)
			return f
		})
	})
}

// The backup is not late enough to be barred in time, so it takes over, and every trip of that is longer.
func TestFarLeaderPausesJustAfterItsBackupTurnedALittleSlow(t *testing.T) {
	playAll(t, 1, 3, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Geography: "wide", Seed: seed, Trace: trace}, func(w *World) {
			c := newTrial(w, 0)
			backup := c.backup(0)
			backup.Links().Slow(150 * ms) // each way
			c.Run(time.Duration(seed) * 50 * ms)
			c.mark()
			c.leader.Pause()
			c.mustResume(c.leader, backup)
		})
	})
}

func TestLeaderPausesBehindABurstOnNarrowLinks(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, pauseLeaderBehindABurst)
}

// Voters take the silence for lost packets at first.
func TestLeaderPausesBehindABurstOverTCP(t *testing.T) {
	knownbug.Shows(t, "one-pause-stops-writes-for-minutes", "too slow: resume", func(t *testing.T) {
		scenario(t, Options{Geography: "kestrel"}, func(w *World) {
			w.Links().blockUDP()
			pauseLeaderBehindABurst(w)
		})
	})
}

// The burst goes on arriving for 300 ms after the leader has stopped. One lost packet could explain a silence of 350.
func TestAQueuedLogDelaysNoTakeoverOverTCP(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		w.Links().blockUDP()
		c := newPauseBehindABurst(w)
		c.Await("the leader is replaced", 3*time.Second, func() bool { return c.Counters().Ballots > c.before.Ballots })
		c.atMost("the wait for a takeover", c.Now()-c.start, 460*ms)
		c.load.Stop()
	})
}

func pauseLeaderBehindABurst(w *World) {
	c := newPauseBehindABurst(w)
	c.mustResume(c.leader)
}

func newPauseBehindABurst(w *World) *trial {
	c := newNarrowTrial(w, 60)
	c.sendBurst()
	c.Run(300 * ms)
	c.mark()
	c.leader.Pause()
	return c
}

// The log shows no progress until a whole entry has come. The detour is as narrow, and carries the entry again.
func TestOneHugeWriteCostsNoDetour(t *testing.T) {
	lightTrial(t, Options{Voters: 3}, func(c *trial) {
		voter := c.anotherVoter()
		c.narrowLinks(voter.Links(), 700<<10)
		value := strings.Repeat("v", 1<<20)
		c.leader.send("MSET", "a", value, "b", value, "c", value)
		if c.Until(10*time.Second, func() bool { return goesRound(voter) }) {
			c.Failf("too slow: %s took a link for one that trickles", voter)
		}
		c.load.Stop()
	})
}

// mustResume holds the nodes that have not stopped to promise 5.
func (c *trial) mustResume(stopped ...*Node) {
	c.Run(3 * time.Second)
	c.atMost("resume", c.finish(c.Others(stopped...)).Resume, time.Second)
}

// The links are between voters that do not lead. On wide, their shortest detours run through the leader.
// On far, the detour's length leaves no time to spare.
func TestLeaderPausesWhileOtherLinksAreCut(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, cut := range []struct {
		name, geography string
		links           [][2]wire.NodeID
	}{
		{"two_links_of_euw", "wide", [][2]wire.NodeID{{"euw-1", "aps-1"}, {"euw-1", "syd-1"}}},
		{"two_links_of_aps", "wide", [][2]wire.NodeID{{"aps-1", "euw-1"}, {"aps-1", "syd-1"}}},
		{"one_far_link", "far", [][2]wire.NodeID{{"euw-1", "sae-1"}}},
	} {
		t.Run(cut.name, func(t *testing.T) {
			playAll(t, 1, 3, func(seed uint64, trace io.Writer) Result {
				return Play(Options{Geography: cut.geography, Seed: seed, Trace: trace}, func(w *World) {
					c := newTrial(w, 0)
					for _, link := range cut.links {
						Between(c.Node(link[0]), c.Node(link[1])).Cut(Drop)
					}
					c.Run(3 * time.Second)
					c.mark()
					c.leader.Pause()
					c.mustResume(c.leader)
				})
			})
		})
	}
}

// Whoever takes over, some write needs two detours.
func TestFarLeaderPausesWhileTwoOtherLinksAreCut(t *testing.T) {
	knownbug.Shows(t, "detour-through-the-paused-leader", "too slow: resume", func(t *testing.T) {
		scenario(t, Options{Geography: "far"}, func(w *World) {
			c := newTrial(w, 0)
			others := c.Others(c.leader)
			Between(others[0], others[1]).Cut(Drop)
			Between(others[2], others[3]).Cut(Drop)
			c.Run(3 * time.Second)
			c.mark()
			c.leader.Pause()
			c.mustResume(c.leader)
		})
	})
}

// One voter has all its links. Writes then make six trips of 150 ms, where any other leader would need seven.
func TestTheVoterWithAllItsLinksTakesOver(t *testing.T) {
	runTrials(t, Options{Geography: "far"}, func(c *trial) Figures {
		cutOff := c.pauseLeaderBesideTwoCutsAtOneVoter()
		c.mustResume(c.leader, cutOff)
		// This holds only that the seventh trip is saved. The next test holds that voter to promise 5.
		f := c.finish([]*Node{cutOff})
		c.atMost("resume behind the cuts", f.Resume, 7*150*ms)
		return f
	})
}

// About one trial in five misses, by under 20 ms.
func TestTheVoterBehindTwoCutsResumesWithinASecond(t *testing.T) {
	knownbug.Shows(t, "detour-through-the-paused-leader", "too slow: resume behind the cuts", func(t *testing.T) {
		for seed := uint64(1); seed <= 200 && !t.Failed(); seed++ {
			playAll(t, seed, 1, func(seed uint64, trace io.Writer) Result {
				return Play(Options{Geography: "far", Seed: seed, Trace: trace}, func(w *World) {
					c := newTrial(w, 0)
					cutOff := c.pauseLeaderBesideTwoCutsAtOneVoter()
					c.Run(3 * time.Second)
					c.atMost("resume behind the cuts", c.finish([]*Node{cutOff}).Resume, time.Second)
				})
			})
		}
	})
}

func (c *trial) pauseLeaderBesideTwoCutsAtOneVoter() (cutOff *Node) {
	cutOff, whole := c.backup(0), c.backup(3)
	Between(cutOff, c.backup(1)).Cut(Drop)
	Between(cutOff, c.backup(2)).Cut(Drop)
	c.Run(3 * time.Second)
	c.mark()
	c.leader.Pause()
	if next := c.awaitNewLeader(c.leader); next != whole {
		c.Failf("too slow: %s took over, and not %s", next, whole)
	}
	return cutOff
}

// The backup is then 600 ms from everyone.
func TestLeaderPausesBesideAVeryFarBackup(t *testing.T) {
	scenario(t, Options{Geography: "far"}, func(w *World) { pauseLeaderBesideAFarVoter(w, 0, 150*ms, 2*time.Second) })
}

func TestLeaderPausesBesideAVoterThatHasLongBeenFar(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for geography, eachWay := range map[string]time.Duration{"far": 100 * ms, "wide": 200 * ms} {
		t.Run(geography, func(t *testing.T) {
			scenario(t, Options{Geography: geography}, func(w *World) { pauseLeaderBesideAFarVoter(w, 1, eachWay, 8*time.Second) })
		})
	}
}

func pauseLeaderBesideAFarVoter(w *World, place int, eachWay, lasting time.Duration) {
	c := newTrial(w, 0)
	far := c.backup(place)
	far.Links().Slow(eachWay)
	c.Run(lasting)
	c.mark()
	c.leader.Pause()
	c.mustResume(c.leader, far)
}

// Over datagrams these values would get no parcel. The largest takes these connections six round trips.
func TestLeaderPausesBehindAMiddlingValueOverTCP(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, size := range []int{40_000, 50_000, 150_000, 400_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			scenario(t, Options{Geography: "kestrel"}, func(w *World) { pauseLeaderBehindAValue(w, size) })
		})
	}
}

func TestLeaderPausesBehindSeveralMiddlingValuesOverTCP(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) { pauseLeaderBehindAValue(w, 400_000, 400_001, 400_002) })
}

// A node sends only 4 MiB ahead.
func TestLeaderPausesBehindFiveLargeValuesOverTCP(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) { pauseLeaderBehindAValue(w, slices.Repeat([]int{1_000_000}, 5)...) })
}

// Ten megabytes are over twice what a node sends ahead.
func TestLeaderPausesAmidABurstOfLargeValues(t *testing.T) {
	takesLong(t)
	for _, after := range []time.Duration{300 * ms, 600 * ms, 900 * ms, 1200 * ms} {
		t.Run(after.String(), func(t *testing.T) { pauseLeaderAmidABurst(t, Options{Geography: "kestrel"}, 10, after) })
	}
}

// Near voters need the turns too.
func TestANearLeaderPausesAmidABurstOfLargeValues(t *testing.T) {
	takesLong(t)
	for _, after := range []time.Duration{10 * ms, 50 * ms, 150 * ms, 300 * ms} {
		t.Run(after.String(), func(t *testing.T) { pauseLeaderAmidABurst(t, Options{Voters: 5, RoundTrip: 28 * ms}, 10, after) })
	}
}

// Values that would otherwise time out go at once.
func TestLeaderPausesAmidTheLargestBurst(t *testing.T) {
	knownbug.Shows(t, "large-value-breaks-promise-5", "too slow: resume", func(t *testing.T) {
		pauseLeaderAmidABurst(t, Options{Geography: "kestrel"}, 16, 1200*ms)
	})
}

// The links carry what a quiet one is first paced at.
func pauseLeaderAmidABurst(t *testing.T, options Options, megabytes int, after time.Duration) {
	scenario(t, options, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(100 * ms)
		w.narrow(datagram.FirstRate * 3 / 4)
		c.Run(time.Second)
		var sizes []int
		for i := range megabytes {
			sizes = append(sizes, 1_000_000+i)
		}
		origin := c.Others(c.leader)[0]
		if options.Geography == "kestrel" {
			origin = c.Node("apn-1")
		}
		pauseLeaderAfterValues(c, origin, after, sizes...)
	})
}

// The values beyond those that go ahead take turns, but none waits for so long that it fails.
func TestABurstOfLargeValuesIsAllWritten(t *testing.T) {
	takesLong(t)
	for _, geography := range []string{"kestrel", "far"} {
		t.Run(geography, func(t *testing.T) {
			scenario(t, Options{Geography: geography}, func(w *World) {
				c := newTrial(w, 0)
				c.lighten(100 * ms)
				w.narrow(datagram.FirstRate * 3 / 4)
				var writes []*Request
				for i := range 10 {
					writes = append(writes, c.Others(c.leader)[0].send("SET", "large", strings.Repeat("v", 1_000_000+i)))
				}
				c.Run(4 * time.Second)
				for i, write := range writes {
					if !write.OK() {
						w.Failf("value %d was not written", i)
					}
				}
				c.load.Stop()
			})
		})
	}
}

func pauseLeaderBehindAValue(w *World, sizes ...int) {
	c := newColdTrial(w)
	pauseLeaderAfterValues(c, c.Node("apn-1"), 50*ms, sizes...)
}

func pauseLeaderAfterValues(c *trial, origin *Node, after time.Duration, sizes ...int) {
	for _, size := range sizes {
		origin.send("SET", "large", strings.Repeat("v", size))
	}
	c.Run(after)
	c.mark()
	c.leader.Pause()
	c.mustResume(c.leader)
}
