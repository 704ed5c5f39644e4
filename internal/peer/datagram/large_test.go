package datagram

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

// allowLarge also gives the log the window that it has between nodes.
func (e *end) allowLarge() {
	const window = 65536
	e.out.streams[log].Window = window
	e.peer.in.streams[log].window = window
	e.AllowLarge(true)
	e.run(time.Second)
}

func (e *end) meanPacket() float64 { return float64(e.bytesSent) / float64(e.packetsSent) }

func TestTheFullLogTakesLargePackets(t *testing.T) {
	tool.SkipIfShort(t)
	for _, c := range []struct {
		name     string
		spoil    func(*conditions)
		p99      time.Duration
		overhead float64
	}{
		{"no loss", func(*conditions) {}, 3 * ms, 1.25},
		{"rough", rough, 10 * ms, 1.25},
		{"1%", func(c *conditions) { c.loss = 0.01 }, 8 * ms, 1.35},
		{"1% in bursts", func(c *conditions) { c.bursts = 0.01 }, 25 * ms, 2.45},
	} {
		scenario(t, c.name, func(w *world) {
			w.a.allowLarge()
			w.both(c.spoil)
			w.a.stream(log, fullLog, 2*ms)
			w.run(3 * time.Second)
			w.measure(2 * time.Second)
			f := &w.a.flows[log]
			w.between("the share that was delivered", float64(f.bytes)/2/fullLog, 0.95, 1.05)
			w.atMost("p99", f.quantile(0.99), c.p99)
			w.between("bytes for each of the payload's", float64(w.a.bytesSent)/float64(f.bytes), 1, c.overhead)
			w.between("bytes in a packet", w.a.meanPacket(), 6000, LargeSize)
		})
	}
}

// The tunnel takes as long for any packet. Small ones would get a quarter of the log through it.
func TestANewLeaderCarriesTheFullLogThroughATunnel(t *testing.T) {
	scenario(t, "10,000 packets a second", func(w *world) {
		w.a.packetTime = 100 * time.Microsecond
		w.a.allowLarge()
		w.a.Expect(fullLog)
		w.a.stream(log, fullLog, 2*ms)
		w.measure(2 * time.Second)
		w.between("the share that was delivered", float64(w.a.flows[log].bytes)/2/fullLog, 0.88, 1.05)
		w.atMost("the slowest message", w.a.flows[log].quantile(1), 100*ms)
	})
}

func TestALightLogKeepsToSmallPackets(t *testing.T) {
	scenario(t, "8,000 writes a second", func(w *world) {
		w.a.allowLarge()
		load := w.a.stream(log, 2*bundlingRate, 2*ms)
		w.run(time.Second)
		load.rate = 1.2e6
		w.run(time.Second)
		w.a.maxSize = MaxSize
		w.measure(3 * time.Second)
		if v := w.a.View(); !v.TakesLarge || v.Loss > 0 {
			w.t.Errorf("the path is %+v", v)
		}
	})
}

// Where packets are lost, a block needs several shards of parity, and large ones would outweigh its data.
func TestAMiddlingLogTakesLargePacketsOnlyOnACleanLink(t *testing.T) {
	const rate = 3.6e6
	for loss, packets := range map[float64][2]float64{0: {500, 1500}, 0.001: {3000, 6000}} {
		scenario(t, fmt.Sprint(loss), func(w *world) {
			w.a.allowLarge()
			w.a.loss = loss
			w.a.stream(log, rate, 2*ms)
			w.run(5 * time.Second)
			w.measure(3 * time.Second)
			w.between("packets a second", float64(w.a.packetsSent)/3, packets[0], packets[1])
			w.between("bytes for each of the payload's", float64(w.a.bytesSent)/3/rate, 1, 1.5)
		})
	}
}

func TestLargeProbesThatVanishCostNothing(t *testing.T) {
	scenario(t, "an MTU of 1,500", func(w *world) {
		w.a.maxSize = 1472
		w.a.allowLarge()
		w.a.stream(log, 1.5*bundlingRate, 2*ms)
		w.measure(3 * time.Second)
		w.atMost("the slowest message", w.a.flows[log].quantile(1), 10*ms)
		if v := w.a.View(); v.TakesLarge || v.Loss > 0 || v.Resent > 0 {
			w.t.Errorf("the path is %+v", v)
		}
	})
}

func TestABlackHoleForLargePacketsCostsOneResending(t *testing.T) {
	tool.SkipIfShort(t)
	for name, size := range map[string]int{"Ethernet": 1472, "one byte short": LargeSize - 1} {
		scenario(t, name, func(w *world) {
			const rate = 2 * bundlingRate
			w.a.allowLarge()
			w.a.Expect(rate)
			w.a.stream(log, rate, 2*ms)
			w.run(time.Second)
			w.a.maxSize = size
			w.measure(3 * time.Second)
			w.atMost("the slowest message", w.a.flows[log].quantile(1), 2*w.a.delay+60*ms)
			w.measure(time.Second)
			w.atMost("the slowest later", w.a.flows[log].quantile(1), 10*ms)

			w.a.maxSize = 0
			w.atMost("the return", w.until(time.Minute, func() bool { return w.a.View().TakesLarge }), 4*time.Second)
			w.measure(time.Second)
			w.between("bytes in a packet", w.a.meanPacket(), 5000, LargeSize)
			w.between("bytes for each of the payload's", float64(w.a.bytesSent)/rate, 1, 1.5)
		})
	}
}

func TestATunnelThatFragmentsOnALossyLinkGetsSmallPackets(t *testing.T) {
	scenario(t, "1%", func(w *world) {
		w.a.allowLarge()
		w.a.loss = 0.01
		w.a.fragments = true
		w.a.stream(log, 2*bundlingRate, 2*ms)
		w.atMost("the retreat", w.until(10*time.Second, func() bool { return !w.a.View().TakesLarge }), 5*time.Second)
	})
}

func TestAReplayedLargeProbeChangesNothing(t *testing.T) {
	tap := newTap()
	var batch Batch
	out := packer{sealer: &tap.sealer, batch: &batch, now: ms, spend: func(int) {}}
	out.addLargeProbe()
	for i, want := range []bool{true, false} {
		if got := tap.receiver.Receive(append([]byte(nil), batch.Data...), time.Duration(i)*time.Hour); got != want {
			t.Errorf("copy %d counts as new: %v", i, got)
		}
	}
	if numberOf(batch.Data) == numberOf(tap.chunk(0, "x")) {
		t.Error("a probe and a packet have one nonce")
	}
}
