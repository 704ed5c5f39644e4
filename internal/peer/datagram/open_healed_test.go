package datagram

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// A follower's link to the leader does not stand by for the log, so nothing is expected of it.
func TestALinkToTheLeaderCarriesItsWritesOnceItHasWidened(t *testing.T) {
	knownbug.Shows(t, "former-leader-is-throttled-after-its-links-heal", "the slowest message", func(t *testing.T) {
		w := newWorld(t, 0, 200*ms)
		w.chatter()
		writes := w.a.stream(log, 8*mb, 2*ms)
		w.run(2 * time.Second)
		healthy := w.a.conditions
		w.a.rate, w.a.queue = 200e3, 50*ms
		w.run(300 * ms)
		writes.rate = 200e3
		w.run(2700 * ms)
		w.a.conditions, writes.rate = healthy, 2*mb
		w.run(time.Second)
		w.measure(10 * time.Second)
		w.atMost("the slowest message", w.a.flows[log].quantile(1), time.Second)
	})
}

// The backlog is half a second of the log.
func TestANewLeaderUsesALinkThatHasJustWidened(t *testing.T) {
	knownbug.Shows(t, "takeover-is-slow-after-a-narrow-link-heals", "the time for the backlog", func(t *testing.T) {
		onHealedLinks(t, healedLog, 800e3, func(w *world) {
			w.run(500 * ms)
			w.atMost("the time for the backlog", w.a.timeFor(healedLog/2), 300*ms)
		})
	})
}
