package sim

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// Promise 5 holds for the twentieth leader as it does for the first. One node is frozen at a
// time. The trials differ in the gap between pauses, and in whether the last leader has its
// lease back by the next.
func TestLeadersPauseInTurn(t *testing.T) {
	takesLong(t)
	for _, geography := range []string{"local", "kestrel", "wide", "far"} {
		for _, voters := range []int{3, 5} {
			t.Run(fmt.Sprint(geography, "/", voters), func(t *testing.T) {
				runTrials(t, Options{Geography: geography, Voters: voters}, (*trial).pauseInTurn)
			})
		}
	}
}

// This trial once took 1,075 ms. TestAnOvertakenSurveyChangesNoRanking has its cause as a scenario.
func TestLeadersPauseInTurnWithASeedThatFailed(t *testing.T) {
	t.Parallel()
	playAll(t, 358, 1, func(seed uint64, trace io.Writer) Result {
		options := Options{Geography: "far", Voters: 3, Seed: seed, Trace: trace, Messages: *messagesFlag}
		return Play(options, func(w *World) { newTrial(w, int(seed)).pauseInTurn() })
	})
}

func (c *trial) pauseInTurn() (worst Figures) {
	c.load.Stop()
	gaps := []time.Duration{700 * ms, 700 * ms, 0, 300 * ms, 1500 * ms}
	gap := gaps[(c.number-1)%len(gaps)]
	for turn := range 20 {
		resume := c.pauseLeader()
		c.atMost(fmt.Sprintf("resume after pause %d", turn+1), resume, time.Second)
		worst.Resume = max(worst.Resume, resume)
		c.Run(gap)
		if c.number%2 == 1 {
			c.Await("all nodes serve", recoverWithin, func() bool { return all(c.nodes, (*Node).Serving) })
		}
	}
	return worst
}

// pauseLeader freezes the leader until every other node has had a write acknowledged, and
// returns how long the slowest took.
func (w *World) pauseLeader() (resume time.Duration) {
	leader := w.AwaitLeader()
	leader.Pause()
	var writes []*Request
	for _, n := range w.Others(leader) {
		writes = append(writes, n.send("SET", "k:"+n.String(), w.unique()))
	}
	for _, r := range writes {
		if !r.Wait().OK() {
			w.Failf("too slow: with %s paused, %v", leader, r)
		}
		resume = max(resume, time.Duration(r.Return-r.Call))
	}
	leader.Wake()
	return resume
}

// Only probes show that a leader is deaf, and their patience must not have grown meanwhile.
func TestPausesLeaveNoPatienceForADeafLeader(t *testing.T) {
	takesLong(t)
	scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		w.cast()
		for range 10 {
			w.pauseLeader()
			w.Run(500 * ms)
		}
		leader, start := w.AwaitLeader(), w.Now()
		leader.Inbound().Cut(Drop)
		w.Until(5*time.Second, func() bool { return w.Leader() != leader })
		w.atMost("replacing a deaf leader", w.Now()-start, 500*ms)
	})
}

// Ballots fail while the log's lane carries nothing, and patience grows to many seconds.
// The outages end at different ages of a ballot, since voters soon give up on an old one anyway.
func TestLeaderPausesAfterPatienceHasGrown(t *testing.T) {
	for _, outage := range []time.Duration{18 * time.Second, 20 * time.Second} {
		t.Run(outage.String(), func(t *testing.T) {
			scenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
				_, others := w.cast()
				mend := w.Intercept(func(_, _ *Node, m *wire.Message) (bool, time.Duration) { return m.Body.Lane() == wire.LogLane, 0 })
				w.Run(outage)
				mend()
				others[0].set("k", "v")
				w.Run(500 * ms)
				w.atMost("resume", w.pauseLeader(), time.Second)
			})
		})
	}
}

// A long tail can keep each new leader too busy to speak. Patience must outgrow that.
func TestLeadersThatFreezeAsTheyTakeOver(t *testing.T) {
	raceScenario(t, even(5, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		frozenAt := map[wire.Ballot]bool{}
		w.Intercept(func(_, to *Node, m *wire.Message) (bool, time.Duration) {
			if p, ok := m.Body.(*wire.Promise); ok && !frozenAt[p.Ballot] {
				frozenAt[p.Ballot] = true
				to.Stall()
				w.After(600*ms, to.Wake)
			}
			return false, 0
		})
		leader.Crash()
		w.Await("writes resume", 2*time.Second, func() bool { return others[0].Send("SET k v").Wait().OK() })
	})
}

func TestBackupWithoutALeaseIsPassedOver(t *testing.T) {
	scenario(t, even(5, 0, replica.Tuning{}), starveTheFirstBackup)
}

// Among equal distances, jitter alone may take the backup's place from it.
func TestBestPlacedBackupWithoutALeaseIsPassedOver(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, starveTheFirstBackup)
}

func starveTheFirstBackup(w *World) {
	leader, _ := w.cast()
	ill := w.Node(leader.Status().Backups[0])
	starve(ill)
	leader.set("k", "v")
	w.Run(time.Second)
	leader.Pause()
	if w.awaitNewLeader(leader) == ill {
		w.Failf("too slow: %s is behind and holds no lease, and was made the leader", ill)
	}
}

// Every voter misses the leader, but none has lost patience.
func TestAShortFreezeUnseatsNoLeader(t *testing.T) {
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.leader.Pause()
		c.After(120*ms, c.leader.Wake)
		c.neverReplacesLeader(time.Second, c.Voters())
		c.load.Stop()
	})
}
