package relay

import (
	"slices"
	"testing"
	"time"
)

func TestACutOffEndsEvenTheCommandsWhoseTimeIsRenewed(t *testing.T) {
	w := pipelining(t)
	w.outage = true
	w.relay.CutOff(w.now.Add(time.Second))
	write := w.set()
	w.run(time.Second - ms)
	w.relay.renew()
	w.run(2 * ms)
	w.expect(write, "-")
	w.run(time.Second)
	w.outage = false
	later := w.set()
	w.run(time.Second)
	w.expect(later, "+OK")
}

func TestAHurryYieldsToRenewalsAndBlockingReads(t *testing.T) {
	block := func(w *world) { w.sendSpecial(Command{Kind: Read, Wire: []byte("GET"), Slow: true, Blocks: true}) }
	for name, test := range map[string]struct {
		before, after func(*world)
		holds         bool
	}{
		"nothing":         {holds: true},
		"a renewal":       {after: func(w *world) { w.relay.renew() }},
		"an earlier read": {before: block},
		"a later read":    {after: block},
	} {
		w := pipelining(t)
		w.outage = true
		if test.before != nil {
			test.before(w)
		}
		at := w.now.Add(time.Second)
		if w.relay.Hurry(at); test.after != nil {
			test.after(w)
		}
		if w.relay.Deadline(w.now).Equal(at) != test.holds {
			t.Errorf("with %s, the deadline is in %v", name, w.relay.Deadline(w.now).Sub(w.now))
		}
	}
}

func TestAWriteThatTakesIsRefusedNearACutOffEvenIfItWouldGoAlone(t *testing.T) {
	for left, reply := range map[time.Duration]string{MinTakingTime - ms: "-TRYAGAIN", MinTakingTime + ms: "+OK"} {
		w := newWorld(t, 1)
		w.relay.Hurry(w.now.Add(left))
		write := w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 9"), Taggable: true, Takes: true})
		w.run(time.Second)
		w.expect(write, reply)
	}
}

func TestAPopThatQueuesBehindScansIsNotStartedLate(t *testing.T) {
	for scans, reply := range map[int]string{2: "+OK", 9: "-TRYAGAIN"} {
		w := pipelining(t)
		w.pace = 200 * ms
		w.set()
		for range scans {
			w.sendSpecial(Command{Kind: Read, Wire: []byte("GET"), Slow: true})
		}
		pop := w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 99"), IsPop: true, KeepsDeadline: true})
		w.run(time.Minute)
		if w.expect(pop, reply); slices.Contains(w.log, 99) != (reply == "+OK") {
			t.Errorf("behind %d scans, the log has %v", scans, w.log)
		}
	}
}
