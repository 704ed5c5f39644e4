package replica

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/knownbug"
)

// lostInACut returns a node's record after ten gaps, each ended by a message from the same peer. The others are silent.
func lostInACut(peers int) time.Duration {
	r := &Replica{awake: time.Hour}
	r.life.joined = true
	for range peers {
		r.peers = append(r.peers, &peer{silent: true})
	}
	for range 10 {
		r.awake += 300 * time.Millisecond
		r.now.Mono += 300 * time.Millisecond
		r.peers[0].heard = r.awake
		r.peers[0].silent = false
		if r.life.heardAwake == 0 { // The first gap has no beginning.
			r.life.heardAwake = r.awake
		}
		r.noteHearing()
	}
	return r.life.record.Lost(r.now.Mono)
}

func TestACutAmongFiveNodesIsNoFreeze(t *testing.T) {
	if lost := lostInACut(4); lost > 0 {
		t.Errorf("the cut counts as %v of freezes", lost)
	}
}

func TestACutAmongThreeNodesIsNoFreeze(t *testing.T) {
	knownbug.Shows(t, "a-cut-passes-for-freezes", "the cut counts as", func(t *testing.T) {
		if lost := lostInACut(2); lost > 0 {
			t.Errorf("the cut counts as %v of freezes", lost)
		}
	})
}
