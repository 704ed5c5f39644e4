package replica

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// lostInACut returns a node's record after ten gaps, each ended by a message from the same peer. The others are silent.
func lostInACut(peers int) time.Duration { return lostInGaps(peers, &wire.Report{}) }

// lostInGaps is lostInACut, with the report of the peer that is heard.
func lostInGaps(peers int, report *wire.Report) time.Duration {
	r := among()
	for i := range peers {
		r.peers.GetOrAdd(wire.NodeID('a' + rune(i)))
	}
	r.peers.Get("a").Evidence.Hear(report)
	for range 10 {
		r.awake = r.awake.Add(300 * time.Millisecond)
		r.now.Mono += 300 * time.Millisecond
		hearFrom(r, r.peers.Get("a"))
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
	if lost := lostInACut(2); lost > 0 {
		t.Errorf("the cut counts as %v of freezes", lost)
	}
}

func TestFreezesCountWhileMostPeersAreDown(t *testing.T) {
	if lostInGaps(4, &wire.Report{Silent: []wire.NodeID{"b", "c", "d"}}) == 0 {
		t.Error("the freezes pass for a cut")
	}
}
