package monitor

import (
	"log/slog"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/policy/leadership"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// among returns the monitor of a node that has yet to hear its peers. Each letter names one.
func among(names string) *Monitor {
	table := peers.New(wire.Peer{Node: "self"}, 0)
	for _, name := range names {
		table.GetOrAdd(wire.NodeID(name))
	}
	return New(table, &leadership.Adviser{}, &route.Router{}, slog.New(slog.DiscardHandler))
}

// hear takes a time since the start, on both clocks.
func hear(m *Monitor, from wire.NodeID, at time.Duration, writeRate float64) {
	now := awake.Start.Add(at)
	h := m.peers.Hear(&wire.Message{From: wire.Peer{Node: from}, Body: &wire.Report{}}, now, at)
	m.NoteMessage(now, at, h, Traffic{HasJoined: true, WriteRate: writeRate})
}

// lostInGaps returns a node's record after ten gaps, each ended by a message from its peer a. The others are silent.
func lostInGaps(names string, report *wire.Report) time.Duration {
	const gap = 300 * time.Millisecond
	m := among(names)
	m.peers.Get("a").Evidence.Hear(report)
	for i := range time.Duration(11) {
		hear(m, "a", i*gap, 0)
	}
	return m.LostToFreezes(10 * gap)
}

func TestACutAmongFiveNodesIsNoFreeze(t *testing.T) {
	if lost := lostInGaps("abcd", &wire.Report{}); lost > 0 {
		t.Errorf("the cut counts as %v of freezes", lost)
	}
}

func TestACutAmongThreeNodesIsNoFreeze(t *testing.T) {
	if lost := lostInGaps("ab", &wire.Report{}); lost > 0 {
		t.Errorf("the cut counts as %v of freezes", lost)
	}
}

func TestFreezesCountWhileMostPeersAreDown(t *testing.T) {
	if lostInGaps("abcd", &wire.Report{Silent: []wire.NodeID{"b", "c", "d"}}) == 0 {
		t.Error("the freezes pass for a cut")
	}
}

// Whether the peers' beats fall into step in the simulator is a matter of chance. Here they are.
func TestAQuietBeatIsNoFreezeWhileWritesAreFew(t *testing.T) {
	m := among("abcdefg")
	var now time.Duration
	hearOnceABeat := func(writeRate float64) time.Duration {
		for range 20 {
			for _, p := range m.peers.Others() {
				hear(m, p.Node, now, writeRate)
			}
			now += peers.Beat
		}
		return m.LostToFreezes(now)
	}
	if lost := hearOnceABeat(0); lost > 0 {
		t.Errorf("with no writes, it has lost %v", lost)
	}
	if hearOnceABeat(fewWrites) == 0 {
		t.Error("with many writes, it has lost nothing")
	}
}
