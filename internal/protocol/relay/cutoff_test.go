package relay

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/profile"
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
	w.relay.ForgetCutOff()
	later := w.set()
	w.run(time.Second)
	w.expect(later, "+OK")
}

func TestAWriteThatTakesIsRefusedNearACutOffEvenIfItWouldGoAlone(t *testing.T) {
	for left, reply := range map[time.Duration]string{profile.TakingTime - ms: "-TRYAGAIN", profile.TakingTime + ms: "+OK"} {
		w := newWorld(t, 1)
		w.relay.CutOff(w.now.Add(left))
		write := w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 9"), Taggable: true, Takes: true})
		w.run(time.Second)
		w.expect(write, reply)
	}
}

func TestAPopThatQueuesBehindScansIsNotStartedLate(t *testing.T) {
	for scans, reply := range map[int]string{2: "+OK", 9: "-TRYAGAIN"} {
		w := pipelining(t)
		w.pace = 200 * ms
		w.relay.CutOff(w.now.Add(Timeout))
		w.set()
		for range scans {
			w.sendSpecial(Command{Kind: Read, Wire: []byte("GET"), Slow: true})
		}
		pop := w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 99"), IsPop: true})
		w.run(time.Minute)
		if w.expect(pop, reply); slices.Contains(w.log, 99) != (reply == "+OK") {
			t.Errorf("behind %d scans, the log has %v", scans, w.log)
		}
	}
}

// All but the last few would wait at the node, where they could not be refused any more.
func TestALongPipelineLeavesNoWriteInDoubtAtItsCutOff(t *testing.T) {
	w := pipelining(t)
	end := w.now.Add(4500 * ms)
	w.relay.CutOff(end)
	before := len(w.log)
	var writes []*sent
	for i := range 8000 {
		writes = append(writes, w.sendSpecial(Command{Kind: Write, Wire: fmt.Appendf(nil, "SET %d", i), Takes: true}))
	}
	w.run(end.Sub(w.now) + ms)
	if len(w.log) < 1500 {
		t.Fatalf("only %d have run", len(w.log))
	}
	for i, write := range writes {
		if i < len(w.log)-before {
			w.expect(write, "+OK")
		} else {
			w.expect(write, "-TRYAGAIN")
		}
	}
}

func TestAClientThatHasStatedItsTimeOutGetsMoreTimeForEachReply(t *testing.T) {
	for isPatient, reply := range map[bool]string{true: "+OK", false: "-UNKNOWN"} {
		w := pipelining(t)
		w.pace = 500 * ms
		w.relay.IsPatient = isPatient
		w.excusedUntil = w.now.Add(time.Minute)
		var last *sent
		for range 10 {
			last = w.set()
		}
		w.run(time.Minute)
		w.expect(last, reply)
	}
}

func TestReadsGetMoreTimeOnlyWithinAStatedTimeOut(t *testing.T) {
	for patience, answered := range map[time.Duration]int{Timeout: 5, 4400 * ms: 8, 0: 12} {
		w := pipelining(t)
		w.pace = 500 * ms
		w.relay.IsPatient, w.relay.Patience = true, patience
		w.excusedUntil = w.now.Add(time.Minute)
		var reads []*sent
		for range 12 {
			reads = append(reads, w.send(Read, "GET"))
		}
		w.run(cmp.Or(patience, time.Minute) + 10*ms)
		for _, read := range reads[:answered] {
			w.expect(read, ":")
		}
		if patience > 0 {
			w.expect(reads[11], "-NOLEASE")
		}
	}
}

// The refused writes are many enough to be shed, which would move the line.
func TestRefusalsAtACutOffLeaveTheWritesBeforeThemOnTheirLine(t *testing.T) {
	w := pipelining(t)
	w.replyDelay = 500 * ms
	w.relay.CutOff(w.now.Add(time.Second))
	write, line := w.set(), w.line
	for i := range 1000 {
		w.sendSpecial(Command{Kind: Write, Wire: fmt.Appendf(nil, "SET %d", 100+i), Takes: true})
	}
	w.run(400 * ms)
	if w.line != line {
		t.Error("the line has moved")
	}
	w.run(time.Second)
	w.expect(write, "+OK")
}
