package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// In these tests no allowance for slow links may outlast promise 5.

// threeTrials plays as many seeds under -short, so that no open bug shows by one draw alone.
func threeTrials(t *testing.T, script func(*trial)) {
	playAll(t, 1, 3, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Geography: "kestrel", Seed: seed, Trace: trace}, func(w *World) { script(newTrial(w, int(seed))) })
	})
}

func TestALeaderThatTurnsDeafBehindALargeWriteIsReplaced(t *testing.T) {
	t.Parallel()
	threeTrials(t, func(c *trial) {
		c.leader.send("SET", "large", strings.Repeat("v", 50_000))
		c.mustReplaceDeafLeader()
	})
}

func TestALeaderThatTurnsDeafBehindABurstIsReplaced(t *testing.T) {
	takesLong(t)
	t.Parallel()
	threeTrials(t, func(c *trial) {
		c.lighten(100 * ms)
		c.queueLinks(c.Links(), narrowRate)
		c.sendBurst()
		c.mustReplaceDeafLeader()
	})
}

func (c *trial) mustReplaceDeafLeader() {
	c.leader.Inbound().Cut(Drop)
	c.Run(3 * time.Second)
	c.atMost("write stall", c.finish(c.Others(c.leader)).Stall, time.Second)
}

func TestLeaderPausesBesideAStandbyThatCannotCarryTheLog(t *testing.T) {
	takesLong(t)
	t.Parallel()
	threeTrials(t, func(c *trial) {
		standby, _ := c.narrowTheStandby()
		c.leader.Pause()
		c.Run(4 * time.Second)
		c.atMost("write stall", c.finish(c.Others(c.leader, standby)).Stall, time.Second)
	})
}

func (c *trial) narrowTheStandby() (standby *Node, mend func()) {
	c.lighten(100 * ms)
	standby = c.backup(0)
	mend = c.queueLinks(standby.Outbound(), narrowRate*30/100)
	c.fillLinks(50)
	return standby, mend
}

func TestAStandbyRegainsItsPlaceWhenItsLinksAreMended(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		standby, mend := c.narrowTheStandby()
		c.Await("it has lost its place", time.Second, func() bool { return c.backup(0) != standby })
		mend()
		c.Await("it has its place again", 11*time.Second, func() bool { return c.backup(0) == standby })
		c.load.Stop()
	})
}

// The voter has the best place, and follows well.
func TestTheLeadIsNotHandedToAVoterThatCannotCarryTheLog(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		narrow, _ := c.narrowTheStandby()
		c.leader.Leave()
		if c.Until(15*time.Second, func() bool { return c.Leader() == narrow }) {
			c.Failf("too slow: %s leads", narrow)
		}
		c.load.Stop()
	})
}

func TestALargeWriteDoesNotWaitForAVoterThatWasSentNoParcel(t *testing.T) {
	t.Parallel()
	threeTrials(t, func(c *trial) {
		c.leader.Pause()
		c.Run(240 * ms)
		c.After(10*ms, c.leader.Wake)
		c.mustWriteAMegabyte(c.anotherVoter())
	})
}

func TestALargeWriteDoesNotWaitForAParcelThatIsLost(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, lose := range map[string]func(c *trial, from, to *Node){
		"in_a_cut": func(_ *trial, from, to *Node) { Links{from.Link(to)}.Cut(Drop) },
		"in_a_brief_cut": func(c *trial, from, to *Node) {
			Links{from.Link(to)}.Cut(Drop)
			c.After(200*ms, from.Links().Mend)
		},
		"or_the_word_of_it": func(_ *trial, from, to *Node) { Links{to.Link(from)}.Cut(Drop) },
		"in_a_restart": func(c *trial, _, to *Node) {
			c.Intercept(func(_, n *Node, m *wire.Message) (bool, time.Duration) { return n == to && is[*wire.Parcel](m), 0 })
			to.Crash()
			c.After(20*ms, to.Start)
		},
	} {
		t.Run(name, func(t *testing.T) {
			threeTrials(t, func(c *trial) {
				from := c.anotherVoter()
				lose(c, from, c.Others(c.leader, from)[0])
				c.mustWriteAMegabyte(from)
			})
		})
	}
}

func (c *trial) mustWriteAMegabyte(at *Node) {
	if !at.send("SET", "large", megabyte).Wait().OK() {
		c.Failf("no progress: the large write failed")
	}
	c.atMost("the large write", c.Now()-c.start, time.Second)
	c.load.Stop()
}
