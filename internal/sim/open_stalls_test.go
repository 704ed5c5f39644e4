package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/wire"
)

// These tests hold promise 5 to cases in which it is not yet kept.

func TestLeaderPausesBehindALargeValue(t *testing.T) {
	knownbug.Shows(t, "large-value-breaks-promise-5", "too slow: resume", func(t *testing.T) {
		scenario(t, Options{Geography: "kestrel"}, func(w *World) {
			c := newColdTrial(w)
			c.Node("apn-1").send("SET", "large", strings.Repeat("v", 1_000_000))
			c.Run(50 * ms)
			c.mark()
			c.leader.Pause()
			c.mustResume(c.leader)
		})
	})
}

// The simulator's losses stop a lane for a round trip. They do not shrink its window, as real ones also do.
func TestLeaderPausesWhilePacketsAreLost(t *testing.T) {
	knownbug.Shows(t, "packet-loss-breaks-promise-5", "too slow: resume", func(t *testing.T) {
		playAll(t, 1, 12, func(seed uint64, trace io.Writer) Result {
			return Play(Options{Geography: "kestrel", Seed: seed, Trace: trace}, pauseLeadersAmidLosses)
		})
	})
}

func pauseLeadersAmidLosses(w *World) {
	c := newTrial(w, 0)
	c.Links().Set("2% packet loss", func(l *Link) { l.PacketLoss = 0.02 })
	for range 8 {
		c.Run(time.Second)
		c.atMost("resume", c.pauseLeader(), time.Second)
	}
	c.load.Stop()
}

func TestBackupPausesAsItTakesOverFarAway(t *testing.T) {
	knownbug.Shows(t, "takeover-with-a-second-sick-voter", "too slow: resume", func(t *testing.T) {
		scenario(t, Options{Geography: "wide"}, func(w *World) {
			c := newTrial(w, 0)
			backup := c.backup(0)
			c.leader.Pause()
			c.After(400*ms, backup.Pause)
			c.mustResume(c.leader, backup)
		})
	})
}

// The writes that waited for the cut to end must all be sent at once, and the links have little room for them.
func TestLinksThatAreNearlyFullAreCut(t *testing.T) {
	knownbug.Shows(t, "one-pause-stops-writes-for-minutes", "too slow: write stall", func(t *testing.T) {
		scenario(t, Options{Geography: "kestrel"}, func(w *World) {
			c := newNarrowTrial(w, 90)
			c.atMost("write stall after the links are mended", c.cutAllLinks(), time.Second)
		})
	})
}

// Only the leader's links are too narrow for the log, so a takeover mends it. Voters cannot tell that
// from a backlog on all links, which a takeover makes worse, and so they wait.
func TestOnlyTheLeadersLinksAreTooNarrow(t *testing.T) {
	knownbug.Shows(t, "one-pause-stops-writes-for-minutes", "no progress: at|too slow: write stall", func(t *testing.T) {
		scenario(t, Options{Geography: "kestrel"}, func(w *World) {
			c := newTrial(w, 0)
			c.lighten(100 * ms)
			c.keepSending(c.Node("euw-1"), 16<<10, 20*ms)
			c.Run(10 * time.Second)
			c.mark()
			c.narrowLinks(c.leader.Outbound(), 512<<10)
			c.keepsWriting(c.Others(c.leader), 10*time.Second, time.Second)
		})
	})
}

// A log that is late, but comes at its full rate, looks like a backlog on a full link. The gap with which
// the lateness begins would give it away, but the excuse for a large write covers that.
func TestALateLeaderHasABusyLogOfLargeValues(t *testing.T) {
	knownbug.Shows(t, "large-value-breaks-promise-5", "too slow: write stall", func(t *testing.T) {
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
	})
}

// The link passes the test with ballast, which asks for less than the log does. So the voter goes back to it.
func TestOneLinkCarriesMuchButLessThanTheLog(t *testing.T) {
	knownbug.Shows(t, "one-pause-stops-writes-for-minutes", "too slow: write stall", func(t *testing.T) {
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
	})
}

// mustResume holds the nodes that have not stopped to promise 5.
func (c *trial) mustResume(stopped ...*Node) {
	c.Run(3 * time.Second)
	c.atMost("resume", c.finish(c.Others(stopped...)).Resume, time.Second)
}

// This is a trial of TestDelaysTriple beyond those that CI plays. A change in the draws may hide the bug.
func TestAStepInAllDelaysFailsNoWrite(t *testing.T) {
	knownbug.MayShow(t, "delay-step-costs-a-takeover", "writes did not keep completing", func(t *testing.T) {
		playAll(t, 100, 1, func(seed uint64, trace io.Writer) Result {
			return Play(Options{Seed: seed, Geography: "far", Trace: trace}, func(w *World) { newTrial(w, int(seed)).tripleDelays() })
		})
	})
}
