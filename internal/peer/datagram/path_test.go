package datagram

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

var seedsFlag = flag.Int("seeds", 20, "how many seeds TestRandomFaults plays")

// feedRate is the log at 25,000 writes a second.
const feedRate = 3.1e6

// scenario runs a test on a link of middling length. In CI it does so on a near and a far one too.
func scenario(t *testing.T, name string, script func(*world)) {
	roundTrips := []time.Duration{65 * ms, 150 * ms, 300 * ms}
	if testing.Short() || os.Getenv("CI") == "" {
		roundTrips = roundTrips[1:2]
	}
	for _, roundTrip := range roundTrips {
		t.Run(fmt.Sprint(name, "/", roundTrip), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, uint64(roundTrip), roundTrip)
			w.chatter()
			script(w)
		})
	}
}

func TestALostPacketCostsMilliseconds(t *testing.T) {
	tool.SkipIfShort(t)
	for _, c := range []struct {
		name      string
		spoil     func(*conditions)
		p99, p999 time.Duration
		overhead  float64
	}{
		{"no loss", func(*conditions) {}, 4 * ms, 5 * ms, 1.5},
		{"0.1%", func(c *conditions) { c.loss = 0.001 }, 9 * ms, 11 * ms, 1.5},
		{"1%", func(c *conditions) { c.loss = 0.01 }, 11 * ms, 15 * ms, 1.5},
		{"5%", func(c *conditions) { c.loss = 0.05 }, 12 * ms, 25 * ms, 3},
		{"1% in bursts", func(c *conditions) { c.bursts = 0.01 }, 25 * ms, 350 * ms, 2.7},
		{"50 ms in every 5 s", func(c *conditions) { c.blackout = 50 * ms }, 60 * ms, 65 * ms, 2.6},
		{"reordered and repeated", func(c *conditions) { c.overtake, c.duplicate = 0.05, 0.05 }, 13 * ms, 14 * ms, 1.5},
	} {
		scenario(t, c.name, func(w *world) {
			w.both(c.spoil)
			w.a.stream(log, feedRate, 2*ms)
			w.b.stream(log, feedRate/50, 3*ms)
			w.run(6 * time.Second)
			w.measure(30 * time.Second)
			for name, f := range map[string]*flow{"feed": &w.a.flows[log], "light log": &w.b.flows[log], "reports": &w.a.flows[control]} {
				w.atMost(name+" p99", f.quantile(0.99), c.p99)
				w.atMost(name+" p99.9", f.quantile(0.999), c.p999)
			}
			w.between("bytes for each of the payload's", float64(w.a.bytesSent)/float64(w.a.flows[log].bytes+w.a.flows[control].bytes), 1, c.overhead)
		})
	}
}

func TestABusyHostCostsNoLateRepair(t *testing.T) {
	tool.SkipIfShort(t)
	scenario(t, "", func(w *world) {
		w.both(func(c *conditions) { c.bursts = 0.01 })
		w.a.stream(log, feedRate, 3*ms)
		w.every(time.Second, func() bool { // A host on the way falls behind for a moment.
			w.a.rate = 2 * feedRate
			w.at(w.now+70*ms, func() { w.a.rate = 0 })
			return true
		})
		w.run(5 * time.Second)
		w.measure(30 * time.Second)
		w.atMost("feed p99", w.a.flows[log].quantile(0.99), 45*ms)
	})
}

func TestABurstThatOverflowsAQueueIsNoOutage(t *testing.T) {
	scenario(t, "", func(w *world) {
		w.a.rate, w.a.queue = FirstRate/8, 10*ms
		w.a.send(log, 2*mb)
		w.run(5 * time.Second)
		if view := w.a.View(); view.Resent == 0 || view.LateDelay != 0 {
			t.Errorf("%+v", view)
		}
	})
}

func TestABurstOnAQuietLinkFindsItsCapacity(t *testing.T) {
	const rate = 50e6 / 8
	for _, queue := range []time.Duration{2 * ms, 10 * ms} {
		for phase := time.Duration(0); phase < sampleTime; phase += 4 * ms {
			scenario(t, fmt.Sprint("a queue of ", queue, "/", phase), func(w *world) {
				w.a.rate, w.a.queue = rate, queue
				w.run(2*time.Second + phase)
				w.a.send(log, mb)
				w.run(5 * time.Second)
				w.between("the share of the link that it believes in", w.a.View().Capacity/rate, 0.5, 1.1)
			})
		}
	}
}

func TestAQuietLinkCarriesABacklogAtOnce(t *testing.T) {
	scenario(t, "", func(w *world) {
		w.run(10 * time.Second)
		w.a.send(log, mb)
		w.a.stream(log, feedRate, 2*ms)
		w.measure(time.Second)
		w.atMost("the slowest message", w.a.flows[log].quantile(1), 70*ms)
	})
}

func TestTheRateGrowsBeyondTheFirst(t *testing.T) {
	scenario(t, "", func(w *world) {
		w.a.stream(log, 1.5*FirstRate, ms)
		w.run(1500 * ms)
		w.measure(500 * ms)
		w.atMost("the slowest message", w.a.flows[log].quantile(1), 10*ms)
	})
}

func TestALinkTooNarrowForTheLogIsFilledButNotFlooded(t *testing.T) {
	tool.SkipIfShort(t)
	for _, queue := range []time.Duration{10 * ms, 250 * ms, 10 * time.Second} {
		scenario(t, fmt.Sprint("a queue of ", queue), func(w *world) {
			const rate = 15e6 / 8
			w.a.rate, w.a.queue = rate, queue
			feed := w.a.stream(log, feedRate, 2*ms)
			w.run(5 * time.Second)
			w.measure(30 * time.Second)
			w.between("the log's share of the link", float64(w.a.flows[log].bytes)/30/rate, 0.6, 1)
			w.between("bytes sent for each that fits", float64(w.a.bytesSent)/30/rate, 0.8, 1.2)
			w.atMost("reports p99", w.a.flows[control].quantile(0.99), 130*ms)

			feed.rate = rate / 4
			w.run(3 * time.Second)
			w.measure(5 * time.Second)
			w.atMost("log p99, once the load has fallen", w.a.flows[log].quantile(0.99), 30*ms)
		})
	}
}

func TestAShortLinkWithAShortQueueIsNotFlooded(t *testing.T) {
	const rate = 2e6 / 8
	w := newWorld(t, 1, 10*ms)
	w.chatter()
	w.a.rate, w.a.queue = rate, 10*ms
	w.a.stream(log, feedRate, 2*ms)
	w.run(5 * time.Second)
	w.measure(15 * time.Second)
	w.between("bytes sent for each that fits", float64(w.a.bytesSent)/15/rate, 0.7, 1.4)
}

func TestAPoorPathIsSeldomTried(t *testing.T) {
	scenario(t, "", func(w *world) {
		w.a.rate, w.a.queue = 20e3, 100*ms // something polices UDP
		w.a.stream(log, feedRate/3, 2*ms)
		falls := 0
		for w.now < 2*time.Minute {
			if w.run(300 * ms); w.a.InDoubt(w.a.clock()) {
				w.a.Abandon(w.a.clock())
				falls++
			}
		}
		w.between("times that it was abandoned", float64(falls), 1, 7)
	})
}

func TestLateRepairsGiveWayOnAFullLink(t *testing.T) {
	tool.SkipIfShort(t)
	scenario(t, "", func(w *world) {
		w.a.rate = 50e6 / 8
		w.both(func(c *conditions) { c.bursts = 0.001 })
		w.a.stream(log, feedRate, 2*ms)
		w.run(15 * time.Second)
		w.measure(30 * time.Second)
		w.atMost("log p90", w.a.flows[log].quantile(0.9), 20*ms)
	})
}

func TestASnapshotTakesWhatTheLogLeaves(t *testing.T) {
	tool.SkipIfShort(t)
	for _, rate := range []float64{50e6 / 8, 200e6 / 8} {
		for _, loss := range []float64{0, 0.001} {
			scenario(t, fmt.Sprint(rate*8/1e6, " Mbit/loss ", loss), func(w *world) {
				w.a.rate = rate
				w.both(func(c *conditions) { c.loss = loss })
				w.a.stream(log, feedRate, 2*ms)
				w.run(2 * time.Second)
				w.measure(3 * time.Second)
				before, left := w.a.flows[log].quantile(0.99), rate-float64(w.a.bytesSent)/3
				w.a.flood(bulk)
				w.measure(10 * time.Second)
				w.atMost("what it adds to the log's p90 as it starts", w.a.flows[log].quantile(0.9)-before, 20*ms)
				w.measure(20 * time.Second)
				w.between("its share of what is left", float64(w.a.flows[bulk].bytes)/20/left, 0.7, 1.1)
				w.atMost("what it adds to the log's p99", w.a.flows[log].quantile(0.99)-before, 20*ms)
			})
		}
	}
}

func TestASnapshotSoonFillsAWideLink(t *testing.T) {
	scenario(t, "", func(w *world) {
		w.a.flood(bulk)
		w.atMost("the time for 50 MB", w.until(time.Minute, func() bool { return w.a.flows[bulk].bytes > 50*mb }), 7*time.Second)
	})
}

func TestRelayedTrafficWaitsForTheLog(t *testing.T) {
	scenario(t, "", func(w *world) {
		w.a.rate = 50e6 / 8
		w.a.stream(log, feedRate/2, 2*ms)
		w.a.stream(relayed, 2*feedRate, 2*ms)
		w.run(5 * time.Second)
		w.measure(10 * time.Second)
		w.atMost("the log's median", w.a.flows[log].quantile(0.5), 50*ms)
		w.between("the log's share of its load", float64(w.a.flows[log].bytes)/10/(feedRate/2), 0.95, 1.05)
	})
}

func TestOnlyAQueueIsTakenForCongestion(t *testing.T) {
	tool.SkipIfShort(t)
	for name, disturb := range map[string]func(*world){
		"the receiver freezes": func(w *world) { w.b.freeze(time.Duration(w.rng.Int64N(int64(time.Second)))) },
		"the sender freezes":   func(w *world) { w.a.freeze(time.Duration(w.rng.Int64N(int64(time.Second)))) },
		"a host stalls":        func(w *world) { w.a.stalledUntil = w.now + time.Duration(w.rng.Int64N(int64(300*ms))) },
		"the route changes":    func(w *world) { w.a.delay = 30*ms + time.Duration(w.rng.Int64N(int64(150*ms))) },
		"the link goes dark": func(w *world) {
			w.a.blocked = true
			w.at(w.now+500*ms, func() { w.a.blocked = false })
		},
	} {
		scenario(t, name, func(w *world) {
			w.a.stream(log, feedRate, 2*ms)
			for range 8 {
				w.run(2 * time.Second)
				disturb(w)
			}
			w.run(2 * time.Second)
			w.between("the capacity that it believes in", w.a.View().Capacity, 0, 0)
			w.measure(time.Second)
			w.atMost("the slowest message afterwards", w.a.flows[log].quantile(1), 5*ms)
		})
	}
}

func TestASilentPeerIsNotFlooded(t *testing.T) {
	scenario(t, "", func(w *world) {
		w.a.stream(log, feedRate, 2*ms)
		w.run(time.Second)
		w.b.freeze(5 * time.Second)
		w.atMost("the time until it doubts", w.until(time.Second, func() bool { return w.a.InDoubt(w.a.clock()) }), 3*w.a.delay+silence+20*ms)
		w.measure(4 * time.Second)
		w.between("bytes a second to a frozen peer", float64(w.a.bytesSent)/4, 1, 60e3)
	})
}

func TestReportsDoNotWaitForThoseThatWereLost(t *testing.T) {
	scenario(t, "", func(w *world) {
		w.run(500 * ms)
		w.a.blocked = true
		w.run(200 * ms)
		w.a.blocked = false
		lost := w.a.flows[control].written
		w.atMost("the wait for a report", w.until(time.Second, func() bool { return w.a.flows[control].next > lost })-w.a.delay, 15*ms)
	})
}

func TestAReceiverThatTakesNothingHoldsOneWindow(t *testing.T) {
	scenario(t, "", func(w *world) {
		w.b.deaf[relayed] = true
		w.a.flood(relayed)
		w.measure(3 * time.Second)
		w.between("bytes held", float64(len(w.b.in.streams[relayed].ready)), mb, float64(testLanes[relayed].Window*maxChunk))
		w.atMost("the slowest report", w.a.flows[control].quantile(1), 5*ms)
		if w.a.InDoubt(w.a.clock()) {
			t.Error("it doubts the path")
		}
		w.b.deaf[relayed] = false
		w.measure(time.Second)
		w.between("windows delivered afterwards", float64(w.a.flows[relayed].bytes)/float64(testLanes[relayed].Window*maxChunk), 1.2, 20)
	})
}

func TestABlockedPathIsDoubtedAndReturns(t *testing.T) {
	tool.SkipIfShort(t)
	for name, block := range map[string]func(w *world, on bool){
		"outward":   func(w *world, on bool) { w.a.blocked = on },
		"backward":  func(w *world, on bool) { w.b.blocked = on },
		"both ways": func(w *world, on bool) { w.both(func(c *conditions) { c.blocked = on }) },
		"large packets": func(w *world, on bool) {
			w.a.maxSize = map[bool]int{true: 1000}[on]
		},
	} {
		scenario(t, name, func(w *world) {
			w.a.stream(log, feedRate, 2*ms)
			w.a.stream(control, 100e3, 2*ms) // more than the rate to which heavy loss will bring it
			w.run(time.Second)
			block(w, true)
			w.atMost("the time until it doubts", w.until(time.Minute, func() bool { return w.a.InDoubt(w.a.clock()) }), 2*time.Second)
			w.a.Abandon(w.a.clock())
			if w.until(10*time.Second, w.a.Works) != Never {
				t.Fatal("it returned to a path that is still blocked")
			}
			block(w, false)
			w.atMost("the time until it returns", w.until(time.Minute, w.a.Works), 3*time.Second)
			w.run(2 * time.Second)
			w.measure(time.Second)
			w.atMost("log p99 afterwards", w.a.flows[log].quantile(0.99), 5*ms)
		})
	}
}

// Whatever happens, each lane delivers what was written, once and in order. The world checks that.
func TestRandomFaults(t *testing.T) {
	tool.SkipIfShort(t)
	for seed := range uint64(*seedsFlag) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed, time.Duration(2+seed%10*33)*ms)
			loads := w.chatter()
			for _, e := range []*end{w.a, w.b} {
				for lane := log; lane <= bulk; lane++ {
					loads = append(loads, e.stream(lane, pick(w, 1e3, 1e5, 1e6), pick(w, ms, 20*ms, 300*ms)))
				}
			}
			for range 25 {
				w.misbehave(pick(w, w.a, w.b))
				w.run(pick(w, 10*ms, 200*ms, time.Second))
			}
			w.both(func(c *conditions) { *c = conditions{delay: c.delay} })
			for _, l := range loads {
				l.rate = 0
			}
			w.a.deaf, w.b.deaf = nil, nil
			w.a.takeAll()
			w.b.takeAll()
			if w.until(time.Minute, func() bool { return w.a.hasDeliveredAll() && w.b.hasDeliveredAll() }) == Never {
				t.Fatalf("not all was delivered; the views are %+v and %+v", w.a.View(), w.b.View())
			}
			w.run(time.Second)
			w.measure(time.Second)
			w.between("bytes sent when there is nothing to say", float64(w.a.bytesSent+w.b.bytesSent), 0, 0)
		})
	}
}

func pick[T any](w *world, options ...T) T { return options[w.rng.IntN(len(options))] }

func (w *world) misbehave(e *end) {
	pick(w,
		func() { e.loss = pick(w, 0, 0.001, 0.05, 0.5) },
		func() { e.bursts = pick(w, 0, 0.01, 0.2) },
		func() { e.overtake, e.duplicate = pick(w, 0, 0.3), pick(w, 0, 0.3) },
		func() { e.rate = pick(w, 0, 1e5, 2e6) },
		func() { e.blocked = w.rng.IntN(3) == 0 },
		func() { e.maxSize = pick(w, 0, 0, 600) },
		func() { e.deaf[w.rng.IntN(len(testLanes))] = w.rng.IntN(2) == 0 },
		func() { e.freeze(pick(w, 20*ms, 300*ms, 3*time.Second)) },
		func() { e.send(pick(w, log, relayed, bulk), mb) },
		func() { e.out.sealer.keySince -= timePerKey },
		func() {
			e.Abandon(e.clock())
			e.pump()
		},
		e.connect,
		func() { // a restart
			e.connect()
			e.peer.connect()
		},
	)()
}

func (e *end) hasDeliveredAll() bool {
	for lane := range e.flows {
		if f := &e.flows[lane]; uint64(len(f.latencies)) != f.written || e.Unacknowledged(lane) > 0 {
			return false
		}
	}
	return e.Works()
}
