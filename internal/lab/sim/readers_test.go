package sim

import (
	"fmt"
	"testing"
	"time"
)

// These tests give each region two readers besides its voter.

func withReaders(t *testing.T, name string, script func(*trial) Figures) {
	for _, geography := range geographies() {
		t.Run(name+"/"+geography, func(t *testing.T) { runTrials(t, Options{Geography: geography, Readers: 10}, script) })
	}
}

func (w *World) regionOf(n *Node) []*Node {
	return where(w.nodes, func(other *Node) bool { return other.Region == n.Region })
}

// The limits apply to every other node, so also to the readers that it fed (R12).
func TestOneNodeOfARegionStops(t *testing.T) {
	takesLong(t)
	t.Parallel()
	roles := map[string]func(*trial) *Node{"leader": (*trial).theLeader, "voter": (*trial).anotherVoter, "reader": (*trial).aReader}
	for role, choose := range roles {
		for how, stop := range map[string]func(*Node){"paused": (*Node).Pause, "killed": (*Node).Crash} {
			withReaders(t, role+"_"+how, func(c *trial) Figures {
				stopped := choose(c)
				stop(stopped)
				c.Run(2 * time.Second)
				c.Heal()
				c.Run(2 * time.Second)
				return c.judgeStop(stopped)
			})
		}
	}
}

func TestWholeRegionIsLost(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for role, choose := range map[string]func(*trial) *Node{"leader": (*trial).theLeader, "voter": (*trial).anotherVoter} {
		for how, lose := range map[string]func(region, rest []*Node){
			"killed": func(region, _ []*Node) {
				for _, n := range region {
					n.Crash()
				}
			},
			"cut_off": func(region, rest []*Node) { append(From(region, rest), From(rest, region)...).Cut(Hold) },
		} {
			withReaders(t, role+"_"+how, func(c *trial) Figures {
				region := c.regionOf(choose(c))
				lose(region, c.Others(region...))
				c.Run(2 * time.Second)
				c.Heal()
				c.Run(2 * time.Second)
				return c.judgeStop(region...)
			})
		}
	}
}

// Nobody else may notice: no write waits for a lease to run out, and no read leaves its node.
func TestReadersJoinAndLeave(t *testing.T) {
	takesLong(t)
	runTrials(t, Options{Geography: "kestrel", Readers: 10}, func(c *trial) Figures {
		readers := shuffled(c.World, c.Others(c.Voters()...))
		leaving, removed := readers[0], readers[1]
		staying := c.Others(leaving, removed)

		added := c.NewNode(removed.Region)
		c.leader.AddMember(added).Must()
		c.Await(added.String()+" serves", 5*time.Second, added.Serving)
		servesFrom, own := c.Now(), c.StartLoad("k:", loadGap, []*Node{added})

		leaving.Leave()
		c.Await(leaving.String()+" has left", time.Second, func() bool { return !leaving.Up() })
		c.leader.RemoveMember(removed).Must()
		c.Await(removed.String()+" has halted", 5*time.Second, func() bool { return !removed.Up() })
		leaving.Start()
		c.Await(leaving.String()+" is back", 5*time.Second, leaving.Serving)
		c.Run(time.Second)

		own.stopped = true
		end := c.Now()
		f := c.finish(staying)
		f = Worst(f, own.Measure(servesFrom, end, added))
		c.readsStayedLocal(f)
		c.atMost("the slowest write", f.WriteMax, c.Floor(c.Nodes())+50*ms)
		return f
	})
}

// A region takes the log once, through a reader if its voter is gone.
func TestTheLogCrossesEachOceanOnce(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, readers := range []int{0, 10, 25} {
		t.Run(fmt.Sprint(readers, "_readers"), func(t *testing.T) {
			runTrials(t, Options{Geography: "kestrel", Readers: readers}, func(c *trial) Figures {
				c.demandOneCopy()
				gone := c.anotherVoter()
				gone.Crash()
				c.Run(1500 * ms)
				c.demandOneCopy()
				c.load.Stop()
				return Figures{}
			})
		})
	}
}

func (c *trial) demandOneCopy() {
	first := c.leader.Status().Received
	m := c.meter(time.Second)
	ordered := int(c.leader.Status().Received - first)
	for _, region := range c.regions {
		// A reader passes on what was ordered a moment earlier, hence the margin.
		if got := m.entriesInto[region]; got > ordered*11/10 {
			c.Failf("%d entries were sent into %s while %d were ordered", got, region, ordered)
		}
	}
	if m.entriesUnsent > ordered*11/10 {
		c.Failf("%d entries were addressed to a node that is down while %d were ordered", m.entriesUnsent, ordered)
	}
}
