package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/wire"
)

// secondOfLog returns about how many bytes a disk must save in a second of the trial's load.
func (c *trial) secondOfLog() int {
	const perWrite = 300
	return perWrite * max(*writesFlag, len(c.nodes)*int(time.Second/loadGap))
}

// outrun lets time pass until the node's backlog is full, which takes a second or two.
func (c *trial) outrun(n *Node) {
	n.MaxBacklog = c.secondOfLog()
	c.Await("the backlog is full", 5*time.Second, func() bool { return n.process.store.backlogReaches(1) })
}

// forbidWithholding fails the run if the node ever refuses the log while it holds a lease.
func (c *trial) forbidWithholding(n *Node) {
	if n.process.backlogged && n.Leased() {
		c.Failf("no progress: %s holds a lease and takes no log", n)
	}
	if !c.load.stopped {
		c.After(ms, func() { c.forbidWithholding(n) })
	}
}

func TestADiskFallsBehindTheLog(t *testing.T) {
	illnesses := map[string]func(*trial, *Node){
		"hung": func(_ *trial, n *Node) { n.DiskHangs = true },
		"slow": func(c *trial, n *Node) {
			n.DiskRate = c.secondOfLog() / 8
			n.SyncTime = 2 * time.Second
		},
	}
	for _, victim := range []struct {
		name    string
		readers int
		choose  func(*trial) *Node
	}{
		{"lone_leader", 0, (*trial).theLeader},
		{"lone_voter", 0, (*trial).anotherVoter},
		{"leader", 10, (*trial).theLeader},
		{"voter", 10, (*trial).anotherVoter},
		{"reader", 10, (*trial).aReader},
	} {
		for illness, begin := range illnesses {
			t.Run(victim.name+"/"+illness, func(t *testing.T) {
				runTrials(t, Options{Geography: "kestrel", Readers: victim.readers}, func(c *trial) Figures {
					ill := victim.choose(c)
					begin(c, ill)
					c.forbidWithholding(ill)
					c.outrun(ill)
					c.Run(2 * time.Second)
					if !ill.process.backlogged {
						c.Failf("unbounded: %s goes on taking the log", ill)
					}
					c.Heal()
					c.Await("it serves again", 5*time.Second, ill.Serving)
					c.Run(300 * ms)
					return c.judgeSteppingAside(ill)
				})
			})
		}
	}
}

// judgeSteppingAside allows for a handover, and for no wait on a lease or a new feed.
func (c *trial) judgeSteppingAside(ill *Node) Figures {
	f := c.finish(c.Others(ill))
	if f.FailedWrites > 0 {
		c.Failf("no progress: with the disk of %s behind, %v", ill, f)
	}
	c.atMost(fmt.Sprintf("with the disk of %s behind, write stall", ill), f.Stall, 380*ms)
	c.readsStayedLocal(f)
	if c.Counters().Ballots > c.before.Ballots {
		c.Failf("too slow: it took a new ballot")
	}
	return f
}

// The readers of apn are the farthest from any other feed.
func TestReadersLeaveAFeedWhoseDiskIsFullWithoutAGap(t *testing.T) {
	runTrials(t, Options{Geography: "kestrel", Readers: 10}, func(c *trial) Figures {
		feed := c.Node("apn-1")
		feed.DiskHangs = true
		c.outrun(feed)
		c.Run(2 * time.Second)
		f := c.judgeSteppingAside(feed)
		c.atMost("the slowest write", f.WriteMax, c.Floor(c.Nodes())+35*ms)
		return f
	})
}

// A node that runs no commands can answer no write, and no read that waits for one.
func TestANodeWhoseDiskIsFullKeepsNoClientWaiting(t *testing.T) {
	scenario(t, even(3, 0, replica.Tuning{}), func(w *World) {
		leader, others := w.cast()
		ill := others[0]
		ill.DiskHangs = true
		ill.MaxBacklog = 1
		leader.send("SET", "k", "v")
		w.Run(14 * ms) // until the key is marked there
		start := w.Now()
		if r := ill.get("k"); !r.OK() {
			w.Failf("no progress: %v", r)
		}
		w.atMost("a read that was held", w.Now()-start, 200*ms)
	})
}

// All origins refuse writes then, so a disk that is full soon has room again.
func TestALeaseOutlastsAFullDiskIfMostAreBehind(t *testing.T) {
	runTrials(t, Options{Voters: 3, RoundTrip: 20 * ms}, func(c *trial) Figures {
		for _, n := range c.nodes {
			n.SyncTime = 200 * ms
			n.MaxBacklog = c.secondOfLog()
		}
		c.leader.send("SET", "first", strings.Repeat("v", c.secondOfLog()/4))
		c.Run(50 * ms)
		c.leader.send("SET", "large", strings.Repeat("v", c.secondOfLog()))
		c.Run(2 * time.Second)
		if c.probes["a disk was backlogged"] == 0 {
			c.Failf("the script filled no disk")
		}
		c.readsStayedLocal(c.finish(c.nodes))
		return Figures{}
	})
}

// Here the other disks only seem to be behind, so writes keep coming.
func TestTheOverdraftOfAFullDiskIsBounded(t *testing.T) {
	runTrials(t, Options{Voters: 3, RoundTrip: 20 * ms, Tuning: replica.Tuning{FlightBytes: 32 << 10}}, func(c *trial) Figures {
		ill := c.anotherVoter()
		alter(ill, func(r *wire.Report) { r.Flags |= wire.DiskFilling })
		ill.DiskHangs = true
		c.forbidWithholding(ill)
		c.outrun(ill)
		if !c.Until(5*time.Second, func() bool { return ill.process.backlogged }) {
			c.Failf("unbounded: %s goes on taking the log", ill)
		}
		return c.judgeSteppingAside(ill)
	})
}

// A new leader's first seconds excuse lateness, but not that of a holder that was barred before.
func TestATakeoverReadmitsNoHolderThatIsFarBehind(t *testing.T) {
	playSeeds(t, 1, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		backups := c.leader.Status().Backups
		behind := c.Node(backups[len(backups)-1])
		starve(behind)
		c.Await("it is barred", 3*time.Second, func() bool { return !behind.Leased() })
		c.addWrites(12_000) // a heavy log earns the longest excuses
		c.Run(2 * time.Second)
		c.leader.Crash()
		for range 150 {
			c.Run(10 * ms)
			if c.Node(backups[0]).owes(behind) {
				c.Failf("too soon: %s was granted a lease without the log", behind)
			}
		}
		c.load.Stop()
	})
}

func (n *Node) owes(holder *Node) bool {
	return slices.ContainsFunc(n.Status().Peers, func(p replica.PeerStatus) bool { return p.Node == holder.Name && p.Owed })
}
