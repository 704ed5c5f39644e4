package relay

import (
	"slices"
	"testing"
	"time"
)

// The write stands for an attempt of a pop, whatever its time-out.
func TestAPopLosesNothingInAnOutageThatOutlastsIt(t *testing.T) {
	w := pipelining(t)
	w.outage = true
	pop := w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 9"), Taggable: true, IsPop: true})
	w.run(2 * time.Hour)
	w.outage = false
	w.run(time.Second)
	w.expect(pop, "+OK")
}

func (w *world) pop() *sent {
	s := w.sendSpecial(Command{Kind: Write, Wire: []byte("SET 99"), IsPop: true})
	s.name = "SET 99"
	s.Token = s
	return s
}

func TestAPopKeepsItsReplyThroughARecovery(t *testing.T) {
	for isSameCluster, reply := range map[bool]string{true: "+OK", false: "-UNKNOWN"} {
		w := pipelining(t)
		w.outage = true
		pop := w.pop()
		w.run(time.Minute)
		w.outage = false
		w.relay.LogChanged(isSameCluster)
		w.run(time.Second)
		if w.expect(pop, reply); !slices.Equal(w.log, []int{0, 99}) {
			t.Errorf("the log has %v", w.log)
		}
	}
}

func TestNoWritePassesAPopThatFollowsARecovery(t *testing.T) {
	w, write, _ := frozenWithWrites(t)
	pop := w.pop()
	w.relay.LogChanged(true)
	w.run(time.Minute)
	w.expect(write, "-UNKNOWN")
	if w.expect(pop, "+OK"); !slices.Equal(w.log, []int{0, 99}) {
		t.Errorf("the log has %v", w.log)
	}
}

func TestAPopEndsBehindAWriteThatCannotBeForfeited(t *testing.T) {
	w, _, _ := frozenWithWrites(t)
	pop := w.pop()
	w.lacksForfeit = true
	w.refusal = "-NOPERM User"
	w.relay.Lost()
	w.run(2 * time.Second)
	last := w.set()
	w.run(2 * time.Second)
	w.expect(pop, "-UNKNOWN")
	if w.expect(last, "-TRYAGAIN"); !w.hungUp {
		t.Error("the connection stays open")
	}
}
