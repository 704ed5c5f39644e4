package datagram

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
	"github.com/perchdb/perch/internal/lab/tool"
)

// A cubic is a bulk flow of TCP with Linux's default congestion control (RFC 9438), which shares an
// end's bottleneck. BenchmarkBesideTCP in lab/wan plays the same cases against the kernel's own.
type cubic struct {
	*end
	window, inFlight float64 // packets
	peak             float64 // the window at the last loss; zero in slow start
	reno             float64 // the window that Reno would have
	cutAt            time.Duration
	delivered        int // bytes
}

const (
	tcpPacket = 1500
	cubicC    = 0.4
	cubicBeta = 0.7
)

func (e *end) startTCP() *cubic {
	c := &cubic{end: e, window: 10}
	c.fill()
	return c
}

func (c *cubic) fill() {
	for ; c.inFlight < c.window; c.inFlight++ {
		sent := c.now
		leaves, ok := c.enqueue(tcpPacket)
		if !ok {
			leaves = c.freeAt
		}
		shake := time.Duration(c.rng.Int64N(int64(ms))) // or its packets would keep step with the queue
		c.at(leaves+2*c.delay+shake, func() { c.learn(sent, ok) })
	}
}

// learn takes the news of one packet.
func (c *cubic) learn(sent time.Duration, arrived bool) {
	c.inFlight--
	switch {
	case arrived:
		c.delivered += tcpPacket
		c.widen()
	case sent > c.cutAt:
		c.peak = c.window
		c.window = max(cubicBeta*c.window, 2)
		c.reno = c.window
		c.cutAt = c.now
	}
	c.fill()
}

func (c *cubic) widen() {
	if c.peak == 0 {
		c.window++
		return
	}
	plateau := math.Cbrt(c.peak * (1 - cubicBeta) / cubicC)
	target := c.peak + cubicC*math.Pow((c.now-c.cutAt).Seconds()-plateau, 3)
	c.reno += 3 * (1 - cubicBeta) / (1 + cubicBeta) / c.window
	c.window += min(max(target, c.reno)-c.window, c.window/2) / c.window
}

// Without rivals.go, TCP got 1 to 4% of a link whose queue held under 30 ms, and the log got 15 to
// 20% of a far one whose queue held 250.
func TestABacklogSharesALinkWithTCP(t *testing.T) {
	tool.SkipIfShort(t)
	for _, queue := range []time.Duration{10 * ms, 25 * ms, 60 * ms, 250 * ms} {
		scenario(t, fmt.Sprint("a queue of ", queue), func(w *world) { w.shareWithTCP(queue) })
	}
}

func TestABacklogSharesAFarLinkWithAShortQueue(t *testing.T) {
	tool.SkipIfShort(t)
	knownbug.Shows(t, "a-backlog-crowds-out-tcp-on-far-links", "its bytes for each of TCP's is", func(t *testing.T) {
		for seed := uint64(1); seed <= 10 && !t.Failed(); seed++ {
			w := newWorld(t, seed, 300*ms)
			w.chatter()
			w.shareWithTCP(10 * ms)
		}
	})
}

func (w *world) shareWithTCP(queue time.Duration) {
	const rate = 50e6 / 8
	w.a.rate, w.a.queue = rate, queue
	tcp := w.a.startTCP()
	w.run(10 * time.Second)
	w.a.flood(log)
	w.run(15 * time.Second)
	tcp.delivered = 0
	w.measure(40 * time.Second)
	ours, theirs := float64(w.a.bytesSent), float64(tcp.delivered)
	w.between("its bytes for each of TCP's", ours/theirs, 1.0/4, 4)
	w.between("the share of the link that they use", (ours+theirs)/40/rate, 0.85, 1.05)
}

func TestABacklogDoesNotTakeRandomLossForARival(t *testing.T) {
	scenario(t, "", func(w *world) {
		w.both(rough)
		w.a.loss = 0.01
		w.a.send(log, 40*mb)
		w.run(3 * time.Second)
		w.between("the capacity that it believes in", w.a.View().Capacity, 0, 0)
		w.between("megabytes delivered", float64(w.a.flows[log].bytes)/mb, 40, 40)
	})
}

func TestAFlowThatHeedsNoLossIsNotHandedTheLink(t *testing.T) {
	const rate = 50e6 / 8
	scenario(t, "", func(w *world) {
		w.a.rate, w.a.queue = rate, 25*ms
		w.a.flood(log)
		w.run(5 * time.Second)
		w.every(time.Second, func() bool { // It fills the queue over 0.3 s, whatever room it is left.
			for i := range time.Duration(70) {
				w.at(w.now+5*i*ms, func() { w.a.fillQueue(i * ms * 4 / 10) })
			}
			return true
		})
		w.run(15 * time.Second)
		w.measure(10 * time.Second)
		w.between("its share of the link", float64(w.a.bytesSent)/10/rate, 0.2, 1)
	})
}

// fillQueue adds others' packets to the bottleneck until it holds so much.
func (e *end) fillQueue(length time.Duration) { e.freeAt = max(e.freeAt, e.now+length+5*ms) }

// Packets are lost in most samples, and the delay swells just as the log is catching up. To slow
// down as TCP does would leave the log behind for many seconds.
func TestALinksUsualLossIsNoOverflow(t *testing.T) {
	scenario(t, "", func(w *world) {
		w.both(rough)
		w.a.stream(log, feedRate, 2*ms)
		w.run(5 * time.Second)
		w.a.send(log, 40*mb)
		for range 8 {
			w.run(sampleTime)
			w.a.delay += 2 * ms
		}
		w.run(2 * time.Second)
		w.between("the capacity that it believes in", w.a.View().Capacity, 0, 0)
	})
}
