package monitor

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// The peer is near this node, so only its lag can show that its link from the leader is sick.
// Other guards hide this rule from the simulator's scenarios.
func TestNoDistanceExcusesAHopelessLag(t *testing.T) {
	m := among("ab")
	leader, p := m.peers.Get("a"), m.peers.Get("b")
	near := wire.Link{To: "self", RoundTrip: 60 * time.Millisecond}
	leader.SetSurvey(&wire.Survey{Links: []wire.Link{near}})
	p.SetSurvey(&wire.Survey{Links: []wire.Link{near, {To: leader.Node, RoundTrip: 4 * time.Second}}})
	v := View{Now: awake.Start, Lead: wire.Lead{Leader: leader.Peer}}
	for lag, isLate := range map[time.Duration]bool{900 * time.Millisecond: false, 1100 * time.Millisecond: true} {
		if m.lags(v, p, lag) != isLate {
			t.Errorf("a lag of %v is late: %v", lag, !isLate)
		}
	}
}
