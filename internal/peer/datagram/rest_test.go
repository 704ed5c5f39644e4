package datagram

import (
	"testing"
	"time"
)

// restingWorld has the heartbeats of a leader's link: 20 a second on the control lane each way, and 40 on the log's.
func restingWorld(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed, 100*ms)
	for _, e := range []*end{w.a, w.b} {
		e.stream(control, 3000, 50*ms)
		e.stream(log, 1200, 25*ms)
	}
	w.run(restAfterStart + time.Second)
	return w
}

func (w *world) packetRate() float64 {
	w.measure(5 * time.Second)
	return float64(w.a.packetsSent) / 5
}

func TestAnIdlePathSendsLittleMoreThanItsHeartbeats(t *testing.T) {
	w := restingWorld(t, 1)
	w.between("packets a second", w.packetRate(), 55, 90)
	for range 5000 {
		if w.run(ms); w.a.clock() >= w.a.OverdueAt() {
			t.Fatal("the path seems overdue")
		}
	}
}

func TestTheFirstLossOnARestingPathIsRepairedSoonAndEndsTheRest(t *testing.T) {
	for seed := range uint64(10) {
		w := restingWorld(t, seed)
		w.measure(0)
		w.a.blocked = true
		w.a.send(log, 200)
		w.a.blocked = false
		w.run(time.Second)
		w.atMost("the slowest message", w.a.flows[log].quantile(1), restingRepeatBy+w.a.jitter)

		w.a.loss = 0.02
		w.measure(20 * time.Second)
		w.atMost("p99 under loss", w.a.flows[log].quantile(0.99), repeatBy+w.a.jitter)

		w.a.loss = 0
		w.run(restAfterLoss + time.Second)
		w.between("packets a second once it is clean again", w.packetRate(), 55, 90)
	}
}

func TestWritesEndARestAtOnce(t *testing.T) {
	for seed := range uint64(10) {
		w := restingWorld(t, seed)
		w.a.send(log, 100)
		w.a.send(log, restingBytes)
		w.measure(0)
		w.a.blocked = true
		w.a.send(log, 200)
		w.a.blocked = false
		w.run(100 * ms)
		w.atMost("the slowest message", w.a.flows[log].quantile(1), repeatBy+w.a.jitter)
	}
}
