package datagram

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

// heavyLog is the log at 100,000 writes a second.
const heavyLog = 15e6

// offer is stream for an owner that holds nothing back.
func (e *end) offer(lane int, rate float64) {
	e.every(2*ms, func() bool {
		e.send(lane, int(rate*(2*ms).Seconds()))
		return true
	})
}

// A host's network has twice what the log needs, but now and then only two thirds. No sender can deliver a message
// sooner than the link's own arithmetic allows, which is a third of the dip's length late.
func TestADipEndsWhenTheLinkHasRoomAgain(t *testing.T) {
	tool.SkipIfShort(t)
	for _, queue := range []time.Duration{5 * ms, 40 * ms, 5 * time.Second} {
		for _, dip := range []time.Duration{300 * ms, 1500 * ms} {
			scenario(t, fmt.Sprint("a queue of ", queue, "/", dip), func(w *world) {
				w.a.allowLarge()
				w.a.rate, w.a.queue = 2*heavyLog, queue
				w.a.offer(log, heavyLog)
				w.run(3 * time.Second)
				for range 2 {
					w.a.rate = heavyLog * 2 / 3
					w.at(w.now+dip, func() { w.a.rate = 2 * heavyLog })
					w.measure(dip + 2*time.Second + 16*w.a.delay)
					limit := dip/3 + 3*w.a.delay + 100*ms
					if queue < time.Second { // What is lost takes round trips more.
						limit += 4*w.a.delay + 800*ms
					}
					w.atMost("the slowest message", w.a.flows[log].quantile(1), limit)
					w.atMost("the slowest report", w.a.flows[control].quantile(0.99), 200*ms+2*w.a.delay)
					w.measure(500 * ms)
					w.atMost("the slowest message afterwards", w.a.flows[log].quantile(1), 30*ms)
				}
			})
		}
	}
}

// leaderOfKestrel returns the sending ends of four links that share one bottleneck.
func leaderOfKestrel(t *testing.T, seed uint64) (*world, []*end) {
	w := newWorld(t, seed, 150*ms)
	links := []*end{w.a}
	for _, roundTrip := range []time.Duration{65 * ms, 80 * ms, 120 * ms} {
		e, _ := w.addLink(roundTrip)
		e.shares = w.a
		links = append(links, e)
	}
	for _, e := range links {
		e.stream(control, 22000, 5*ms)
		e.peer.stream(control, 22000, 5*ms)
	}
	return w, links
}

// For a while the leader's machine runs for 30% of each 12 ms, and its network carries that share of twice the log.
// Every write waits for every link, so the links must share what there is evenly, however long each is.
func TestLinksShareAHostThatIsShortOfTime(t *testing.T) {
	tool.SkipIfShort(t)
	const rate, share = heavyLog / 3, 0.3
	for _, queue := range []time.Duration{15 * ms, 60 * ms, 5 * time.Second} {
		t.Run(fmt.Sprint("a queue of ", queue), func(t *testing.T) {
			t.Parallel()
			w, links := leaderOfKestrel(t, 1)
			wide := 2.2 * rate * float64(len(links))
			w.a.rate, w.a.queue = wide, queue
			for _, e := range links {
				e.offer(log, rate)
			}
			w.run(3 * time.Second)
			for _, dip := range []time.Duration{1500 * ms, 300 * ms, 800 * ms, 1500 * ms} {
				for _, e := range links {
					e.flows[log].latencies, e.flows[control].latencies = nil, nil
				}
				w.a.rate = share * wide
				for start := w.now; w.now < start+dip; w.run(12 * ms) {
					for _, e := range links {
						e.freeze(8400 * time.Microsecond)
					}
				}
				w.a.rate = wide
				w.run(1500 * ms)
				for _, e := range links {
					limit := dip*45/100 + 200*ms
					if queue < time.Second {
						limit += 1400 * ms
					}
					w.atMost("the slowest message", e.flows[log].quantile(1), limit)
					w.atMost("the slowest report", e.flows[control].quantile(0.99), 250*ms)
				}
			}
		})
	}
}

// The tunnel is one thread with a queue of 500 packets, and is now and then not run for a while. It pays for each packet.
func TestATunnelThatStallsKeepsItsLargePackets(t *testing.T) {
	tool.SkipIfShort(t)
	w, links := leaderOfKestrel(t, 1)
	const packetTime = 50 * time.Microsecond
	w.a.packetTime, w.a.queue = packetTime, 500*packetTime
	for _, e := range links {
		e.allowLarge()
	}
	for _, e := range links {
		e.offer(log, heavyLog)
	}
	w.run(2 * time.Second)
	w.every(700*ms, func() bool {
		w.a.fillQueue(time.Duration(w.rng.Int64N(int64(150 * ms))))
		return true
	})
	w.measure(8 * time.Second)
	w.between("bytes in a packet", w.a.meanPacket(), 5500, LargeSize)
	w.between("bytes for each of the payload's", float64(w.a.bytesSent)/8/heavyLog, 1, 1.45)
	w.atMost("the log's p99", w.a.flows[log].quantile(0.99), 600*ms)
}
