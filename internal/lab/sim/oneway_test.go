package sim

import (
	"io"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// cutWithItsAcknowledgements cuts a link as a real transport feels it. The way
// back still passes reports, but its other lanes stop for want of acknowledgements.
func (l *Link) cutWithItsAcknowledgements() {
	Links{l}.Cut(Drop)
	l.from.world.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		return from == l.to && to == l.from && m.Body.Lane() != wire.ControlLane, 0
	})
}

func TestALinkThatIsCutOneWayIsLeftBothWays(t *testing.T) {
	takesLong(t)
	t.Parallel()
	for name, link := range map[string]func(*trial) *Link{
		"from the leader": func(c *trial) *Link { return c.leader.Link(c.aResponder()) },
		"to the leader":   func(c *trial) *Link { return c.aResponder().Link(c.leader) },
	} {
		t.Run(name, func(t *testing.T) {
			runTrials(t, Options{Geography: "kestrel"}, func(c *trial) Figures {
				link(c).cutWithItsAcknowledgements()
				f := c.keepsWriting(c.Nodes(), 4*time.Second, time.Second)
				c.readsStayedLocal(f)
				return f
			})
		})
	}
}

// Each of the other voters is in turn a relay that passes only reports, on either hop and in either direction.
func TestADetourAvoidsASecondLinkThatIsCutOneWay(t *testing.T) {
	takesLong(t)
	t.Parallel()
	playAll(t, 1, 12, func(seed uint64, trace io.Writer) Result {
		return Play(Options{Geography: "kestrel", Seed: seed, Trace: trace}, func(w *World) {
			c := newTrial(w, 0)
			voter := c.Node("usw-1")
			relay := c.Others(c.leader, voter)[seed%3]
			hops := append(Between(c.leader, relay), Between(relay, voter)...)
			c.leader.Link(voter).cutWithItsAcknowledgements()
			hops[seed%4].cutWithItsAcknowledgements()
			c.keepsWriting(c.Nodes(), 3*time.Second, time.Second)
		})
	})
}
