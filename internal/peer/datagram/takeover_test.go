package datagram

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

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
}

// The log fills only a third of the link.
func TestANewLeaderDoesNotFloodALinkThatWasNeverFull(t *testing.T) {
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
}

// A node gives up a source that sends under 32 MiB in 30 s.
func TestASnapshotUsesAWideLinkThatLosesPackets(t *testing.T) {
	tool.SkipIfShort(t)
	for _, loss := range []float64{0.05, 0.07, 0.1, 0.15, 0.2} {
		onThreeSeeds(t, func(w *world) {
			w.a.loss = loss
			w.a.flood(bulk)
			w.until(30*time.Second, func() bool { return w.a.flows[bulk].bytes >= 32*mb })
			if got := w.a.flows[bulk].bytes / mb; got < 32 {
				t.Errorf("at a loss of %v, only %d MiB arrived", loss, got)
			}
			t.Logf("at a loss of %v, it took %v", loss, w.now-time.Second)
		})
	}
}

// The backlog is half a second of the log, which fills a third of the link.
func TestANewLeaderFillsANarrowLinkAtOnce(t *testing.T) {
	for _, rate := range []float64{200e3, 1e6, 4e6} {
		for _, queue := range []time.Duration{10 * ms, 30 * ms, 100 * ms} {
			scenario(t, fmt.Sprint(rate, "/", queue), func(w *world) {
				w.a.rate, w.a.queue = 3*rate, queue
				w.a.Expect(rate)
				w.run(5 * time.Second)
				w.a.takeOver(int(rate))
				w.measure(2 * time.Second)
				limit := 300 * ms
				if queue <= 10*ms && rate < 4e6 { // A burst can overflow the queue, and what is lost takes a round trip more.
					limit += 2 * w.a.delay
				}
				w.atMost("the slowest message", w.a.flows[log].quantile(1), limit)
			})
		}
	}
}

func TestAFaultThatHasEndedDoesNotThrottleANewLeader(t *testing.T) {
	tool.SkipIfShort(t)
	const rate = 8 * mb
	for name, spoil := range map[string]func(*conditions){
		"12% loss":      func(c *conditions) { c.loss = 0.12 },
		"50% loss":      func(c *conditions) { c.loss = 0.5 },
		"80% loss":      func(c *conditions) { c.loss = 0.8 },
		"reordering":    func(c *conditions) { c.overtake, c.overtakenBy = 0.2, 30*ms },
		"a narrow link": func(c *conditions) { c.rate, c.queue = 200e3, 50*ms },
		"a long queue":  func(c *conditions) { c.rate, c.queue = 200e3, 500*ms },
		"a cut":         func(c *conditions) { c.blocked = true },
	} {
		for _, carried := range []float64{300e3, rate} { // The second is a leader that then hands over.
			scenario(t, fmt.Sprint(name, "/", carried), func(w *world) {
				w.a.Expect(rate)
				before := w.a.stream(relayed, carried, 2*ms)
				w.run(time.Second)
				healthy := w.a.conditions
				spoil(&w.a.conditions)
				w.run(2 * time.Second)
				w.a.conditions, before.rate = healthy, 50e3
				w.run(5 * time.Second)
				w.atMost("the time for the backlog", w.until(5*time.Second, w.a.takeOver(rate))-w.a.delay, 300*ms)
			})
		}
	}
}

func TestSteadyLossDoesNotThrottleTheLog(t *testing.T) {
	for name, spoil := range map[string]func(*conditions){
		"12% loss":   func(c *conditions) { c.loss = 0.12 },
		"20% loss":   func(c *conditions) { c.loss = 0.2 },
		"reordering": func(c *conditions) { c.overtake, c.overtakenBy = 0.2, 30*ms },
	} {
		scenario(t, name, func(w *world) {
			w.both(spoil)
			w.a.Expect(feedRate)
			w.run(5 * time.Second)
			w.a.takeOver(feedRate)
			w.measure(10 * time.Second)
			w.atMost("the slowest message", w.a.flows[log].quantile(1), 300*ms+4*w.a.delay)
			w.between("the share of the log that arrived", float64(w.a.flows[log].bytes)/10.5/feedRate, 0.9, 1.1)
		})
	}
}

func TestSoundingsAreCheap(t *testing.T) {
	for _, width := range []float64{0, 2 * feedRate} {
		scenario(t, fmt.Sprint(width), func(w *world) {
			w.a.rate = width
			w.measure(time.Minute)
			without := w.a.bytesSent
			w.a.Expect(feedRate)
			w.measure(time.Minute)
			w.between("their share of the log's rate", float64(w.a.bytesSent-without)/60/feedRate, 0.001, 0.015)
			w.atMost("the slowest report", w.a.flows[control].quantile(1), 30*ms)
			w.atMost("reports p99", w.a.flows[control].quantile(0.99), 5*ms)
		})
	}
}

func TestNoiseDoesNotMakeAWideLinkSeemNarrow(t *testing.T) {
	for name, disturb := range map[string]func(*world){
		"jitter":            func(w *world) { w.a.jitter = 20 * ms },
		"a host stalls":     func(w *world) { w.a.stalledUntil = w.now + time.Duration(w.rng.Int64N(int64(100*ms))) },
		"the peer freezes":  func(w *world) { w.b.freeze(time.Duration(w.rng.Int64N(int64(100 * ms)))) },
		"the route changes": func(w *world) { w.a.delay = 30*ms + time.Duration(w.rng.Int64N(int64(50*ms))) },
	} {
		scenario(t, name, func(w *world) {
			w.a.Expect(feedRate)
			w.every(500*ms, func() bool { disturb(w); return true })
			slow := 0.0
			for range 1000 {
				if w.run(100 * ms); w.a.out.pacer.firm.rate < catchUpGain*feedRate {
					slow++
				}
			}
			w.between("the share of the time in which a backlog would be slow", slow/1000, 0, 0.01)
		})
	}
}

func TestALinkTooNarrowForWhatIsExpectedIsNotFloodedAndIsUsedOnceItWidens(t *testing.T) {
	const rate = 2e6 / 8
	for _, queue := range []time.Duration{30 * ms, 250 * ms} {
		scenario(t, fmt.Sprint("a queue of ", queue), func(w *world) {
			w.a.Expect(feedRate)
			w.a.stream(log, feedRate, 2*ms)
			w.run(2 * time.Second)
			w.a.rate, w.a.queue = rate, queue
			w.run(10 * time.Second)
			w.measure(20 * time.Second)
			w.between("bytes sent for each that fits", float64(w.a.bytesSent)/20/rate, 0.7, 1.3)
			w.atMost("reports p99", w.a.flows[control].quantile(0.99), 260*ms)
			w.a.rate = 0
			w.run(3 * time.Second)
			w.measure(time.Second)
			w.atMost("the slowest message afterwards", w.a.flows[log].quantile(1), 10*ms)
		})
	}
}

func TestALinkThatWasAmpleIsSoundedAgainOnceTheLogGrows(t *testing.T) {
	scenario(t, "", func(w *world) {
		const rate = 1e6
		w.a.rate, w.a.queue = 3*rate, 30*ms
		w.a.Expect(rate / 30)
		w.run(2 * time.Second)
		w.a.Expect(rate)
		w.run(3 * time.Second)
		w.a.takeOver(rate)
		w.measure(2 * time.Second)
		w.atMost("the slowest message", w.a.flows[log].quantile(1), 350*ms)
	})
}
