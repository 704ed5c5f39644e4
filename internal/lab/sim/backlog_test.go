package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// secondOfLog returns about how many bytes a disk must save in a second of the trial's load.
func (c *trial) secondOfLog() int {
	const perWrite = 300
	return perWrite * len(c.nodes) * int(time.Second/loadGap)
}

// A node whose backlog is full takes no more of the log, so by then nobody may depend on it.
func TestADiskFallsBehindTheLog(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for _, victim := range []struct {
		name    string
		readers int
		choose  func(*trial) *Node
	}{
		{"leader", 0, (*trial).theLeader},
		{"voter", 0, (*trial).anotherVoter},
		{"voter_with_readers", 5, (*trial).anotherVoter},
		{"reader", 5, (*trial).aReader},
	} {
		// A backlog that fills at once gives no warning.
		for name, room := range map[string]struct {
			seconds int
			stall   time.Duration
		}{"slowly": {3, 380 * ms}, "at_once": {0, 600 * ms}} {
			t.Run(victim.name+"/"+name, func(t *testing.T) {
				runTrials(t, Options{Geography: "kestrel", Readers: victim.readers}, func(c *trial) Figures {
					ill := victim.choose(c)
					ill.DiskHangs = true
					ill.MaxBacklog = max(room.seconds*c.secondOfLog(), 1<<10)
					c.Await("the backlog is full", 15*time.Second, func() bool { return ill.process.store.backlogReaches(1) })
					c.Run(2 * time.Second)
					c.Heal()
					c.Await("it serves again", 5*time.Second, ill.Serving)
					f := c.keepsWriting(c.Others(ill), 300*ms, room.stall)
					c.readsStayedLocal(f)
					return f
				})
			})
		}
	}
}

// All origins refuse writes then, so a disk that is full soon has room again.
func TestALeaseOutlastsAFullDiskIfMostAreBehind(t *testing.T) {
	runTrials(t, Options{Voters: 3, RoundTrip: 20 * ms}, func(c *trial) Figures {
		for _, n := range c.nodes {
			n.DiskRate = 100 * c.secondOfLog()
			n.SyncTime = 200 * ms
			n.MaxBacklog = c.secondOfLog()
		}
		for i, size := range []int{c.secondOfLog() / 4, c.secondOfLog()} {
			c.leader.send("SET", fmt.Sprint("large", i), strings.Repeat("v", size))
			c.Run(50 * ms)
		}
		c.Run(2 * time.Second)
		if c.probes["a disk was backlogged"] == 0 {
			c.Failf("the script filled no disk")
		}
		c.readsStayedLocal(c.finish(c.nodes))
		return Figures{}
	})
}
