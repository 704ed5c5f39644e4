package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/machine"
)

func TestAConnectionOutlastsALongOutage(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed)
		w.outage = true
		for range 3000 {
			w.act()
			if w.run(100 * ms); w.hungUp || len(w.relay.queue) > 400 {
				w.failf("it has hung up: %t, and keeps %d commands", w.hungUp, len(w.relay.queue))
			}
		}
		w.outage = false
		for w.run(5 * time.Second); w.multi != nil || w.watch != 0; w.run(100 * ms) {
			w.act()
		}
		last := w.set()
		w.run(time.Second)
		w.expect(last, "+OK")
		w.judge()
	}
}

func (w *world) set() *sent {
	s := w.send(Write, "SET")
	s.writes = []int{s.number}
	return s
}

// Each would be in doubt too, and would have to be kept.
func TestNoNewWriteIsSentInALongOutage(t *testing.T) {
	w := newWorld(t, 1)
	w.outage = true
	for began := w.now; w.now.Sub(began) < time.Minute; w.run(100 * ms) {
		w.set()
	}
	for _, s := range w.commands[2*Timeout/(100*ms):] {
		if w.copied[s.name] {
			t.Fatalf("a node was sent %s", s.name)
		}
	}
}

// frozenWith returns a world whose first node wakes after ten seconds, and then runs a write and a transaction.
func frozenWithWrites(t *testing.T) (w *world, write, exec *sent) {
	w = pipelining(t)
	w.line.busyUntil = w.now.Add(10 * time.Second)
	write = w.set()
	w.send(Multi, "MULTI")
	step := w.send(Step, "SET")
	exec = w.send(ExecWrite, "EXEC")
	exec.writes = []int{step.number}
	return w, write, exec
}

func (w *world) expectToGoOn() {
	w.t.Helper()
	w.refusal = ""
	next := w.set()
	w.run(time.Second)
	w.expect(next, "+OK")
	if w.run(time.Minute); w.hungUp || !slices.Equal(w.log, []int{0, next.number}) {
		w.failf("it has hung up: %t, and the log has %v", w.hungUp, w.log)
	}
}

func TestAForbiddenWriteInDoubtIsForfeited(t *testing.T) {
	w, write, exec := frozenWithWrites(t)
	w.refusal = "-NOPERM User"
	w.relay.Lost()
	w.run(time.Second)
	w.expect(write, "-NOPERM")
	w.expect(exec, "-NOPERM")
	w.expectToGoOn()
}

func TestAWriteInDoubtDoesNotPassLaterOnesInANewLog(t *testing.T) {
	w, write, exec := frozenWithWrites(t)
	w.relay.LogChanged(true)
	w.expect(write, "-UNKNOWN")
	w.expect(exec, "-UNKNOWN")
	w.expectToGoOn()
}

func TestANewLogEndsAConnectionWhoseWritesCannotBeForfeited(t *testing.T) {
	w, _, _ := frozenWithWrites(t)
	w.lacksForfeit = true
	w.relay.LogChanged(true)
	next := w.set()
	if w.run(time.Second); !w.hungUp || w.copied[next.name] {
		t.Errorf("it has hung up: %t, and has sent a later write: %t", w.hungUp, w.copied[next.name])
	}
}

func TestAWriteInDoubtHoldsUpNoReadsWhileDisksAreFull(t *testing.T) {
	w, _, _ := frozenWithWrites(t)
	w.refusal = "-TRYAGAIN " + machine.ErrDisksFull.Error()
	w.relay.Lost()
	w.run(5 * time.Second)
	read := w.send(Read, "GET")
	w.run(time.Second)
	w.expect(read, ":0")
	w.expectToGoOn()
}
