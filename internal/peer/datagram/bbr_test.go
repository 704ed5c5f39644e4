package datagram

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

// A bbr is a bulk flow of TCP with the first BBR, which is the one that Linux has. It paces at the
// best rate of its last ten round trips, tries a quarter more in one of eight, and heeds no loss.
type bbr struct {
	*end
	delivered, inFlight float64 // bytes
	deliveredAt         time.Duration

	rates    [10]float64 // the best of each round trip
	round    int
	roundEnd float64 // the round ends with a packet sent after this much was delivered

	leastTrip, leastAt time.Duration
	pausedUntil        time.Duration // it measures the round trip

	startRate   float64
	flatRounds  int // in which it has not grown. After three, the start is over.
	phase       int
	phaseEndsAt time.Duration
}

func (e *end) startBBR() *bbr {
	b := &bbr{end: e, leastTrip: 2 * e.delay, leastAt: e.now, deliveredAt: e.now}
	b.rates[0] = 10 * tcpPacket / b.leastTrip.Seconds()
	b.step()
	return b
}

func (b *bbr) gain() float64 {
	if b.flatRounds < 3 {
		return 2.89
	}
	if b.now >= b.phaseEndsAt {
		b.phase++
		b.phaseEndsAt = b.now + b.leastTrip
	}
	return [...]float64{1.25, 0.75, 1, 1, 1, 1, 1, 1}[b.phase%8]
}

func (b *bbr) step() {
	rate := slices.Max(b.rates[:])
	gain := b.gain()
	window := max(gain, 2) * rate * b.leastTrip.Seconds()
	if b.now < b.pausedUntil {
		window = 0
	}
	burst := max(int(gain*rate/1000/tcpPacket), 2) // Linux sends a millisecond's worth at once.
	for range burst {
		if b.inFlight < max(window, 4*tcpPacket) {
			b.sendPacket()
		}
	}
	gap := float64(burst) * tcpPacket / (gain * rate) * (0.9 + 0.2*b.rng.Float64())
	b.at(b.now+time.Duration(gap*1e9), b.step)
}

func (b *bbr) sendPacket() {
	sent, before, beforeAt := b.now, b.delivered, b.deliveredAt
	b.inFlight += tcpPacket
	leaves, arrives := b.enqueue(tcpPacket)
	if !arrives {
		leaves = b.freeAt
	}
	b.at(leaves+2*b.delay, func() {
		b.inFlight -= tcpPacket
		if arrives {
			b.delivered += tcpPacket
			b.deliveredAt = b.now
			b.noteRate(before, (b.delivered-before)/(b.now-beforeAt).Seconds())
			b.noteTrip(b.now - sent)
		}
	})
}

func (b *bbr) noteRate(deliveredBefore, rate float64) {
	if deliveredBefore >= b.roundEnd && b.now >= b.pausedUntil {
		b.flatRounds++
		if best := slices.Max(b.rates[:]); b.flatRounds <= 3 && best > 1.25*b.startRate {
			b.startRate = best
			b.flatRounds = 0
		}
		b.round++
		b.roundEnd = b.delivered
		b.rates[b.round%10] = 0
	}
	b.rates[b.round%10] = max(b.rates[b.round%10], rate)
}

func (b *bbr) noteTrip(trip time.Duration) {
	isStale := b.now > b.leastAt+10*time.Second
	if isStale {
		b.pausedUntil = b.now + trip + 200*ms
	}
	if isStale || trip < b.leastTrip {
		b.leastTrip = trip
		b.leastAt = b.now
	}
}

func TestABacklogSharesALinkWithBBR(t *testing.T) {
	tool.SkipIfShort(t)
	const rate = 50e6 / 8
	for _, queue := range []time.Duration{10 * ms, 25 * ms, 60 * ms, 250 * ms} {
		scenario(t, fmt.Sprint("a queue of ", queue), func(w *world) {
			w.a.rate, w.a.queue = rate, queue
			tcp := w.a.startBBR()
			w.run(10 * time.Second)
			w.a.flood(log)
			w.run(15 * time.Second)
			before := tcp.delivered
			w.measure(30 * time.Second)
			w.between("the log's share of the link, without parity or losses", float64(w.a.flows[log].bytes)/30/rate, 0.15, 0.8)
			w.between("TCP's share", (tcp.delivered-before)/30/rate, 0.2, 0.8)
		})
	}
}

// A link that has become narrow must not be taken for a wide one that others fill.
func TestALinkThatNarrowsIsNotFlooded(t *testing.T) {
	tool.SkipIfShort(t)
	for _, queue := range []time.Duration{10 * ms, 10 * time.Second} {
		for _, rate := range []float64{5e6 / 8, 15e6 / 8} {
			scenario(t, fmt.Sprint("a queue of ", queue, "/", rate*8/1e6, " Mbit"), func(w *world) {
				w.both(rough)
				w.a.rate, w.a.queue = 50e6/8, queue
				w.a.flood(log)
				w.run(5 * time.Second)
				w.a.rate = rate
				w.run(15 * time.Second)
				w.measure(30 * time.Second)
				w.between("bytes sent for each that fits", float64(w.a.bytesSent)/30/rate, 0.7, 1.2)
				w.atMost("reports p99", w.a.flows[control].quantile(0.99), 200*ms)
			})
		}
	}
}

func TestALogIsCarriedBesideBBR(t *testing.T) {
	tool.SkipIfShort(t)
	const rate = 100e6 / 8
	for _, queue := range []time.Duration{10 * ms, 60 * ms, 250 * ms} {
		scenario(t, fmt.Sprint("a queue of ", queue), func(w *world) {
			w.a.rate, w.a.queue = rate, queue
			w.a.stream(log, rate/8, 2*ms)
			w.run(3 * time.Second)
			tcp := w.a.startBBR()
			w.run(15 * time.Second)
			before := tcp.delivered
			w.measure(20 * time.Second)
			w.between("the share of the log that was delivered", float64(w.a.flows[log].bytes)/20/(rate/8), 0.9, 1.1)
			w.between("TCP's share", (tcp.delivered-before)/20/rate, 0.5, 1)
			w.atMost("the log's median", w.a.flows[log].quantile(0.5), time.Second)
		})
	}
}
