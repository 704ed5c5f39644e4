package datagram

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// These tests show where the pacer still guesses a link's capacity wrongly.

func onThreeSeeds(t *testing.T, script func(*world)) {
	for seed := range uint64(3) {
		w := newWorld(t, seed, 200*ms)
		w.chatter()
		script(w)
	}
}

// takeOver sends what a new leader does: half a second of the log at once, and then the log.
func (e *end) takeOver(rate int) (backlogHasArrived func() bool) {
	const messages = 20
	for range messages {
		e.send(log, rate/2/messages)
	}
	e.stream(log, float64(rate), 10*ms)
	return func() bool { return e.flows[log].next >= messages }
}

func TestLossThatHasEndedDoesNotThrottleANewLeader(t *testing.T) {
	knownbug.Shows(t, "brief-loss-throttles-the-next-leader", "the time for the backlog is", func(t *testing.T) {
		onThreeSeeds(t, func(w *world) {
			const rate = 8 * mb
			w.a.Expect(rate)
			reads := w.a.stream(relayed, 300e3, 20*ms)
			w.a.loss = 0.2
			w.run(2 * time.Second)
			w.a.loss, reads.rate = 0, 0
			w.run(15 * time.Second)
			w.a.Expect(rate)
			w.atMost("the time for the backlog", w.until(5*time.Second, w.a.takeOver(rate)), 500*ms)
		})
	})
}

// The log fills only a third of the link.
func TestANewLeaderDoesNotFloodALinkThatWasNeverFull(t *testing.T) {
	knownbug.Shows(t, "first-takeover-floods-its-links", "the multiple of the link's room that it sent is", func(t *testing.T) {
		onThreeSeeds(t, func(w *world) {
			const rate, queue, watched = 1e6, 30 * ms, 50 * ms
			w.a.rate, w.a.queue = 3*rate, queue
			w.a.Expect(rate)
			w.run(time.Second)
			before := w.a.bytesSent
			w.a.takeOver(rate)
			w.run(watched)
			room := w.a.rate * (watched + queue).Seconds()
			w.between("the multiple of the link's room that it sent", float64(w.a.bytesSent-before)/room, 0, 1.2)
		})
	})
}

// A node gives up a source that sends under 32 MiB in 30 s.
func TestASnapshotUsesAWideLinkThatLosesPackets(t *testing.T) {
	knownbug.Shows(t, "snapshot-crawls-on-a-lossy-link", `only \d+ MiB arrived`, func(t *testing.T) {
		onThreeSeeds(t, func(w *world) {
			w.a.loss = 0.1
			w.a.flood(bulk)
			w.until(30*time.Second, func() bool { return w.a.flows[bulk].bytes >= 32*mb })
			if got := w.a.flows[bulk].bytes / mb; got < 32 {
				t.Errorf("only %d MiB arrived", got)
			}
		})
	})
}
