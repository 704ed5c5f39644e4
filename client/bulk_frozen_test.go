package client

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/bubble"
	"github.com/perchdb/perch/internal/lab/fakeserver"
)

// Only a node that has been sent a PING can be found silent.
func TestANodeIsProbedWhileAWriteWaitsForANewConnectionToIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cluster := fakeserver.Start(t, "a")
		c := connect(t, cluster, Options{DisableHedging: true, DisableCache: true}) // The test probes in its place.
		cn := c.conns()[0]
		side := newConn(c, cn.addr, cn.link)
		side.isFirstDial = true
		side.queue(ping, c.newCall(t.Context(), ping, make(stepWaiter, 1)))
		cn.sides.Store(&[]*conn{side})
		defer cn.sides.Store(nil)
		cn.heard.Store(false)
		if cn.probe(time.Now()); cn.pingedAt.IsZero() {
			t.Error("it has sent no PING")
		}
	})
}
