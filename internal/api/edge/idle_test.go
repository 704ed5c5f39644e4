package edge

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
	"github.com/perchdb/perch/internal/protocol/logid"
)

// It has no login of its own, so it could no longer follow the members.
func TestAnIdleEdgeKeepsOneClientThroughAnOutage(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a", "a")
		cluster.Log.Store(&logid.ID{Name: "prod", Cluster: 1})
		h := startAt(t, cluster, Options{})
		h.dial().say("AUTH game secret; QUIT").expect("+OK", "+OK")
		for _, n := range h.cluster.Nodes {
			bubble.NetworkOf(t).Cut(n.Host, bubble.NetworkOf(t).Local)
		}
		time.Sleep(2 * upstreamLinger)
		bubble.NetworkOf(t).Heal()
		time.Sleep(2 * upstreamLinger)
		h.upstreams.mu.Lock()
		defer h.upstreams.mu.Unlock()
		if len(h.upstreams.open) != 1 {
			t.Errorf("it has %d clients", len(h.upstreams.open))
		}
	})
}
