package relay

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

var disksFull = "-TRYAGAIN " + machine.ErrDisksFull.Error()

func TestAWriteThatFindsTheDisksFullHoldsUpNothing(t *testing.T) {
	w := newWorld(t, 1)
	w.refusal = disksFull
	w.send(Unwatch, "UNWATCH")
	first, between, second, last := w.set(), w.send(Read, "GET"), w.set(), w.send(Read, "GET")
	w.run(100 * ms)
	w.expect(first, disksFull)
	w.expect(between, ":0")
	w.expect(second, disksFull)
	w.expect(last, ":0")
	w.expectToGoOn()
}

func TestOneNodesWordThatTheDisksAreFullRefusesNoWrite(t *testing.T) {
	w := newWorld(t, 1)
	w.refusal = disksFull
	w.send(Unwatch, "UNWATCH")
	write := w.set()
	for w.relay.trouble.lastRefusal == nil {
		w.run(ms)
	}
	w.refusal = ""
	w.run(time.Second)
	w.expect(write, "+OK")
}

func TestCommandsTakeEffectOnceAndInOrderWhileDisksFillAndEmpty(t *testing.T) {
	for seed := range uint64(2000) {
		w := newWorld(t, seed)
		w.faulty = true
		for range 60 {
			if w.chance(0.15) {
				w.refusal = []string{"", disksFull}[w.IntN(2)]
			}
			w.act()
			w.run(time.Duration(w.IntN([]int{2, 50, 3000}[seed%3])) * ms)
			w.harm()
		}
		w.faulty, w.refusal = false, ""
		w.run(10 * time.Minute)
		if w.judge(); !w.relay.Idle() {
			w.failf("commands are left after the faults have ended")
		}
	}
}
