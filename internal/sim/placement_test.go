package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestTheBestLeaderReturnsWithinThreeSeconds(t *testing.T) {
	stops := map[string]func(*Node){"paused": (*Node).Pause, "killed": (*Node).Crash}
	for _, readers := range []int{0, 10} {
		for how, stop := range stops {
			t.Run(fmt.Sprint(5+readers, "/", how), func(t *testing.T) {
				runTrials(t, Options{Geography: "kestrel", Readers: readers}, func(c *trial) Figures {
					usual := c.load.Measure(c.start-time.Second, c.start-500*ms, c.nodes...)
					stop(c.leader)
					c.Run([]time.Duration{2 * time.Second, 10 * time.Second}[c.number%2])
					c.Heal()
					woke := c.Now()
					c.Run(3 * time.Second)
					if leader := c.Leader(); leader != c.leader {
						c.Failf("too slow: %s still leads", leader)
					}
					c.Run(time.Second)
					end := c.Now()
					c.load.Stop()
					f := c.load.Measure(woke+3*time.Second, end, c.nodes...)
					c.atMost("write p99", f.WriteP99, usual.WriteP99+5*ms)
					return c.load.Measure(woke, end, c.Others(c.leader)...)
				})
			})
		}
	}
}

// Each takeover is a stall that a pause of any other node would not have cost.
func TestALeaderThatKeepsPausingIsNotHandedItsTurnBack(t *testing.T) {
	for _, rhythm := range []struct {
		frozen, period time.Duration
		takeovers      int // in two minutes
	}{
		{300 * ms, time.Second, 1},
		{2 * time.Second, 5 * time.Second, 2},
		{2 * time.Second, 10 * time.Second, 2},
		{2 * time.Second, 15 * time.Second, 2},
		{2 * time.Second, 35 * time.Second, 2}, // the next best is nearly as good
	} {
		t.Run(fmt.Sprint(rhythm.frozen, "_in_", rhythm.period), func(t *testing.T) {
			playSeeds(t, 1, Options{Geography: "kestrel"}, func(w *World) {
				c := newTrial(w, 0)
				c.load.Stop()
				c.load = c.StartLoad("k:", 200*ms, c.Others(c.leader))
				witness := c.anotherVoter()
				before := witness.Status().Counters
				c.leader.Stutter(rhythm.frozen, rhythm.period)
				c.Run(2 * time.Minute)
				c.load.Stop()
				after := witness.Status().Counters
				t.Logf("%d takeovers and %d handovers", after.Ballots-before.Ballots, after.Handovers-before.Handovers)
				if takeovers := int(after.Ballots - before.Ballots); takeovers > rhythm.takeovers {
					c.Failf("too soon: %d takeovers", takeovers)
				}
			})
		})
	}
}
