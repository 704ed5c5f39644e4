package relay

import (
	"testing"
	"time"
)

func TestTidyClosesOnlyALineThatNothingNeeds(t *testing.T) {
	w := newWorld(t, 1)
	expect := func(tidyings int, isOpen bool, when string) {
		t.Helper()
		for range tidyings {
			w.relay.Tidy()
		}
		if (w.line != nil) != isOpen {
			t.Fatalf("%s, the line is open: %v", when, !isOpen)
		}
	}
	pipeline := func() {
		w.send(Read, "GET")
		w.send(Read, "GET")
		w.run(100 * ms)
	}
	for range 3 {
		pipeline()
		expect(1, true, "while it is in use")
	}
	w.line.busyUntil = w.now.Add(time.Second)
	pipeline()
	expect(3, true, "while it owes replies")
	w.run(2 * time.Second)
	expect(1, false, "once it is unused")

	watch := w.send(Watch, "WATCH")
	w.run(100 * ms)
	expect(3, true, "during a watch")
	w.send(Multi, "MULTI")
	step := w.send(Step, "SET")
	exec := w.send(ExecWrite, "EXEC")
	exec.writes, exec.watch = []int{step.number}, watch.number
	w.run(time.Second)
	expect(2, false, "after the transaction")
	w.judge()
}

func TestTidyingAtAnyMomentKeepsTheOrder(t *testing.T) {
	for seed := range uint64(600) {
		w := newWorld(t, seed)
		w.faulty = true
		for range 60 {
			w.act()
			w.relay.Tidy()
			w.run(time.Duration(w.IntN([]int{2, 50, 3000}[seed%3])) * ms)
			w.relay.Tidy()
			w.harm()
		}
		w.faulty = false
		w.run(10 * time.Minute)
		w.judge()
		if !w.relay.Idle() {
			w.failf("commands are left after the faults have ended")
		}
	}
}
