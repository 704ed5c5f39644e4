package sim

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// sampleClosely has writes fall due so often that no stall can hide between two of them.
func (c *trial) sampleClosely() {
	c.load.Stop()
	c.load = c.StartLoad("k:", 8*ms, c.Voters())
	c.Run(600*ms + c.between(0, 20*ms))
	c.mark()
}

// countFarCopies returns how often each slot passes from one region to another, while do runs.
func (c *trial) countFarCopies(do func()) float64 {
	entries, before := 0, c.leader.Status().Highest
	stop := c.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		if a, ok := m.Body.(*wire.Append); ok && from.region != to.region {
			entries += len(a.Entries)
		}
		return false, 0
	})
	do()
	stop()
	return float64(entries) / float64(c.leader.Status().Highest-before)
}

// Four trials go once round the voters.
func TestAFrozenFeedIsReplaced(t *testing.T) {
	runTrials(t, threeARegion, func(c *trial) Figures {
		c.sampleClosely()
		usual := c.countFarCopies(func() { c.Run(300 * ms) })
		feed := c.anotherVoter()
		feed.Pause()
		c.Run(1500 * ms)
		c.Heal()
		c.Run(700 * ms)
		f := c.finish(where(c.Voters(), func(n *Node) bool { return n != feed }))
		c.atMost("with "+feed.String()+" frozen, write stall", f.Stall, 430*ms)
		c.readsStayedLocal(f)
		if usual > 4.2 {
			c.Failf("unbounded: a healthy cluster sends %.1f copies of the log to four regions", usual)
		}
		return f
	})
}

// Each hiccup brings a second feed for a moment, and no longer.
func TestAFeedThatHiccupsCostsFewBytes(t *testing.T) {
	runTrials(t, threeARegion, func(c *trial) Figures {
		feed := c.anotherVoter()
		feed.Stutter(35*ms, time.Second)
		copies := c.countFarCopies(func() { c.Run(3 * time.Second) })
		if copies > 4.3 {
			c.Failf("unbounded: %.2f copies of the log went to four regions", copies)
		}
		t.Logf("with %s freezing, %.2f copies", feed, copies)
		f := c.finish(c.Others(feed))
		c.atMost("the slowest write", f.WriteMax, 320*ms)
		return f
	})
}

func TestReadersLeaveADeafLeader(t *testing.T) {
	runTrials(t, threeARegion, func(c *trial) Figures {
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

// A real process takes a while to catch up, and until then believes that the log is reaching it.
func TestReadersDoNotGoBackToAFeedThatIsBehind(t *testing.T) {
	runTrials(t, threeARegion, func(c *trial) Figures {
		feed := c.anotherVoter()
		feed.Pause()
		resume := starve(feed)
		c.Run(1500 * ms)
		c.mark()
		feed.Wake()
		c.Run(500 * ms)
		resume()
		c.Run(time.Second)
		f := c.finish(c.Others(feed))
		c.atMost("the slowest write", f.WriteMax, 310*ms)
		return f
	})
}
