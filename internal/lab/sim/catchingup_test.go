package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// paceWithPauses lets the log's lane carry 600 KiB a second, and stops it for 400 ms after each 400 KiB.
// A sender of datagrams stops like that whenever it finds a queue, so that the queue can empty.
func (l *Link) paceWithPauses() {
	const rate, between, pause = 600 << 10, 400 << 10, 400 * ms
	w := l.from.world
	var freeAt time.Duration
	sent := 0
	w.Intercept(func(from, to *Node, m *wire.Message) (bool, time.Duration) {
		if from.Link(to) != l || m.Body.Lane() != wire.LogLane {
			return false, 0
		}
		begins := max(freeAt, w.Now())
		if sent += m.Weight(); sent > between {
			sent = 0
			begins += pause
		}
		freeAt = begins + time.Duration(m.Weight())*time.Second/rate
		l.occupy(begins, freeAt, m.Weight())
		w.After(freeAt-w.Now(), func() { l.carry(m, 0) })
		return true, 0
	})
}

func TestAVoterThatCatchesUpKeepsALinkThatPauses(t *testing.T) {
	takesLong(t)
	scenario(t, Options{Geography: "kestrel"}, func(w *World) {
		c := newTrial(w, 0)
		c.lighten(100 * ms)
		c.Run(9 * time.Second) // No busy link is blamed in a ballot's first seconds.
		behind := c.Node("apn-1")
		c.leader.Link(behind).paceWithPauses()
		for range 96 {
			c.leader.send("SET", "burst", strings.Repeat("v", 32<<10))
			c.Run(2 * ms)
		}
		if c.Until(7*time.Second, func() bool { return goesRound(behind) }) {
			c.Failf("too slow: %s gave up a link on which it was catching up", behind)
		}
		c.load.Stop()
	})
}
