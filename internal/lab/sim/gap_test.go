package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	levels "github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/replica"
)

// These are for starts after which no running node has seen the clocks step (R41).

const day = 24 * time.Hour

// restartWithClocks stops all nodes, and starts each with its clock that far ahead.
func (w *World) restartWithClocks(outage time.Duration, ahead ...time.Duration) {
	for _, n := range w.nodes {
		n.Crash()
	}
	w.Run(outage)
	for i, n := range w.nodes {
		n.SetWallError(ahead[i])
		n.Start()
	}
}

func TestR41AStartWithWrongClocksAndNoWitnessEndsNoKey(t *testing.T) {
	for name, ahead := range map[string][]time.Duration{
		"a sole voter": {year},
		"all":          {year, year, year},
		"most":         {year, 0, year},
		"differently":  {year, 2 * year, 3 * year},
		"unequally":    {40 * day, 40 * day, 31 * day},
		"just short":   {30*day - 10*time.Second, 30*day - 10*time.Second, 30*day - 10*time.Second},
		"five":         {31 * day, 31 * day, 0, 31 * day, 0},
	} {
		t.Run(name, func(t *testing.T) {
			withBan(t, len(ahead), func(w *World, _ *Node, _ []*Node) {
				w.nodes[0].mustRun(strings.Fields("SET other x PX 3000000000")) // 35 days
				w.restartWithClocks(5*time.Second, ahead...)
				w.pester(12 * time.Second)
				setAllClocks(w, 0)
				w.mustStillHaveBan()
			})
		})
	}
}

func TestR41AKeyThatIsOnlyInTheLogOutlastsAStartWithWrongClocks(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, _ []*Node) {
		leader.mustRun(strings.Fields("DEL ban"))
		restartAll(w.nodes...)
		w.awaitTime(5 * time.Second)
		leader.mustRun(strings.Fields("SET ban cheating PX 2592000000"))
		for _, n := range w.nodes {
			n.disk.steps = n.disk.steps[:max(n.disk.firm, 1)] // A power cut takes back every checkpoint that it may.
		}
		w.restartWithClocks(time.Second, year, year, year)
		w.pester(8 * time.Second)
		setAllClocks(w, 0)
		w.mustStillHaveBan()
	})
}

func TestR41OneRightClockAtAStartSavesAShortLifetime(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, _ []*Node) {
		leader.mustRun(strings.Fields("SET ban cheating PX 600000"))
		w.Run(time.Second)
		w.restartWithClocks(5*time.Second, time.Hour, time.Hour, 0)
		w.pester(12 * time.Second)
		setAllClocks(w, 0)
		w.mustStillHaveBan()
	})
}

// The witness has taken the same wrong time, and can read no majority of the clocks until the others are back.
func TestR41AWitnessWithTheSameWrongClockComesFirst(t *testing.T) {
	withBan(t, 5, func(w *World, leader *Node, others []*Node) {
		leader.mustRun(strings.Fields("SET ban cheating PX 600000"))
		w.Run(4 * time.Second)
		restarting := append(others[:3:3], leader)
		for _, n := range restarting {
			n.Crash()
		}
		w.Run(time.Second)
		setAllClocks(w, time.Hour)
		for _, n := range restarting {
			n.Start()
		}
		w.pester(8 * time.Second)
		setAllClocks(w, 0)
		w.mustStillHaveBan()
	})
}

func TestR41NoKeyGetsItsDeadlineFromClocksThatStartBehindTheLog(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, _ []*Node) {
		w.restartWithClocks(5*time.Second, -year, -year, -year)
		for range 50 {
			w.Run(200 * ms)
			leader.Send("SET ban cheating PX 2592000000")
		}
		setAllClocks(w, 0)
		w.mustStillHaveBan()
	})
}

// To the nodes, clocks that are ahead look just like an outage of that length.
func TestR41AnOrdinaryOutageHoldsNothing(t *testing.T) {
	for name, ahead := range map[string][]time.Duration{
		"a night":         {12 * time.Hour, 12 * time.Hour, 12 * time.Hour},
		"one clock wrong": {time.Hour, time.Hour, -time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			withBan(t, 3, func(w *World, leader *Node, _ []*Node) {
				leader.mustRun(strings.Fields("SET session x PX 600000"))
				w.restartWithClocks(time.Second, ahead...)
				w.mustStillHaveBan()
				if r := leader.Send("EXISTS session").Wait(); r.Reply != ":0\r\n" || leader.loggedHold().Serial != 0 {
					w.Failf("no progress: the time is not believed: %v, %+v", r, leader.loggedHold())
				}
			})
		})
	}
}

func TestR41ALongOutageHoldsNothingIfAllLifetimesAreBrief(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, _ []*Node) {
		leader.mustRun(strings.Fields("PEXPIRE ban 600000"))
		w.restartWithClocks(time.Second, 7*day, 7*day, 7*day)
		w.awaitTime(8 * time.Second)
		leader.mustSeeBan(false)
		leader.mustHaveHeldNothing()
	})
}

// Each start moves the clocks on, and no client writes. Only the leader's dates keep the log within a day of them.
func TestR41AQuietSpellIsNoGap(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, _ []*Node) {
		for ahead := 20 * time.Hour; ahead < 3*day; ahead += 20 * time.Hour {
			w.restartWithClocks(time.Second, ahead, ahead, ahead)
			w.awaitTime(8 * time.Second)
			w.Run(time.Second)
		}
		leader.mustHaveHeldNothing()
	})
}

// A key is no reason to go on doubting, once the log has overruled the clock.
func TestR41OneSlowClockAtAStartCostsOneBriefHold(t *testing.T) {
	for _, slow := range []time.Duration{5200 * ms, 8 * time.Second} {
		t.Run(slow.String(), func(t *testing.T) {
			withBan(t, 3, func(w *World, leader *Node, _ []*Node) {
				w.restartWithClocks(time.Second, time.Hour, time.Hour, time.Hour-slow)
				w.Run(12 * time.Second)
				w.mustStillHaveBan()
				if hold := leader.loggedHold(); hold.Serial > 2 {
					w.Failf("no progress: the time was held again: %+v", hold)
				}
			})
		})
	}
}

func (n *Node) mustHaveHeldNothing() {
	if hold := n.loggedHold(); hold.Serial != 0 {
		n.world.Failf("no progress: the time was not believed: %+v", hold)
	}
}

func TestR41AnOperatorConfirmsALongOutage(t *testing.T) {
	withBan(t, 3, func(w *World, leader *Node, _ []*Node) {
		w.restartWithClocks(time.Second, year, year, year)
		w.pester(6 * time.Second)
		if err := leader.confirmStep(leader.loggedHold().Step()); err != nil {
			w.Failf("%v", err)
		}
		w.awaitTime(5 * time.Second)
		w.Run(3 * time.Second)
		for _, n := range w.nodes {
			n.mustSeeBan(false)
			n.mustRun(strings.Fields("SET lock x PX 500"))
		}
	})
}

func TestR41ClocksThatAllStartAnHourAheadEndNoKey(t *testing.T) {
	knownbug.Shows(t, "clocks-that-start-hours-ahead-end-keys", "wrong answer: the ban", func(t *testing.T) {
		withBan(t, 3, func(w *World, leader *Node, _ []*Node) {
			leader.mustRun(strings.Fields("SET ban cheating PX 600000"))
			w.restartWithClocks(5*time.Second, time.Hour, time.Hour, time.Hour)
			w.pester(8 * time.Second)
			setAllClocks(w, 0)
			w.mustStillHaveBan()
		})
	})
}

// upgradeAfterQuietDays has a cluster of level 4 with a ban take no write for three days. It must give a lock just after its upgrade.
func upgradeAfterQuietDays(t *testing.T, beforeRaise, afterRaise func(leader *Node)) {
	options := newest(even(3, 0, replica.Tuning{}))
	options.Build = Build{Newest: levels.Grown}
	scenario(t, options, func(w *World) {
		leader, _ := w.castWithExactClocks()
		leader.mustRun(strings.Fields("SET ban cheating PX 2592000000"))
		w.Run(time.Second)
		w.restartWithClocks(time.Second, 3*day, 3*day, 3*day)
		w.awaitTime(8 * time.Second)
		w.roll(levels.Build, w.nodes...)
		leader = w.AwaitLeader()
		beforeRaise(leader)
		w.raiseToNewest()
		w.Run(5 * time.Second)
		afterRaise(leader)
		if r := leader.Send("SET lock x PX 500").Wait(); !r.OK() {
			w.Failf("no progress: the upgrade has held the time: %v, %+v", r, leader.loggedHold())
		}
		leader.mustSeeBan(true)
	})
}

func TestR41TheUpgradeOfAQuietClusterHoldsNothing(t *testing.T) {
	nothing := func(*Node) {}
	t.Run("by itself", func(t *testing.T) {
		knownbug.Shows(t, "upgrade-of-a-quiet-cluster-holds-the-time", "the upgrade has held the time.*Verdict:1", func(t *testing.T) {
			upgradeAfterQuietDays(t, nothing, nothing)
		})
	})
	t.Run("after a write", func(t *testing.T) {
		upgradeAfterQuietDays(t, func(leader *Node) { leader.mustRun(strings.Fields("SET other x")) }, nothing)
	})
	t.Run("once confirmed", func(t *testing.T) {
		upgradeAfterQuietDays(t, nothing, func(leader *Node) {
			if err := leader.confirmStep(leader.loggedHold().Step()); err != nil {
				leader.world.Failf("%v", err)
			}
			leader.world.awaitTime(5 * time.Second)
		})
	})
}
