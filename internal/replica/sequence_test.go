package replica

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/monitor"
)

// The leader and the ledger each keep a repeated write from running, so either hides a fault of the other.
var isInSequenceAfter5 = map[uint64]bool{4: false, 5: false, 6: true, 7: false}

func TestALeaderOrdersOnlyAnOriginsNextWrite(t *testing.T) {
	l := leader{ordered: map[wire.Incarnation]uint64{1: 5}}
	for seq, want := range isInSequenceAfter5 {
		if l.isNext(&wire.Write{Origin: 1, Seq: seq}) != want {
			t.Errorf("it orders write %d: %t", seq, !want)
		}
	}
}

func TestOnlyAnOriginsNextWriteTakesEffect(t *testing.T) {
	for seq, want := range isInSequenceAfter5 {
		l := newLedger(&wire.Checkpoint{
			Members:  []wire.Member{{Node: "a", Voter: true, Incarnation: 1}},
			Sessions: []wire.Session{{Origin: 1, Seq: 5}},
		})
		if l.apply(&wire.Entry{Slot: 1, Write: wire.Write{Origin: 1, Seq: seq}}) != want {
			t.Errorf("write %d takes effect: %t", seq, !want)
		}
	}
}

// The voters are heard, but the links cannot carry the writes that wait.
func TestAWriteThatIsLongUnchosenCountsAsStuck(t *testing.T) {
	r := &Replica{monitor: &monitor.Monitor{}}
	r.origin.unchosen = []*proposal{{}}
	for waited, isStuck := range map[time.Duration]bool{writeTimeout / 4: false, writeTimeout: true} {
		if r.now.Mono = waited; (r.stuckWrite() != nil) != isStuck {
			t.Errorf("after %v it is stuck: %t", waited, !isStuck)
		}
	}
}
