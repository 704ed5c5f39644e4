package release

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/horizon"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The two holders' incarnations give them one place in the memo.
func TestAReceiptStandsForOneHolderAndOneAdvance(t *testing.T) {
	tracker := trackerOf(write(wide), write(wide), write(wide))
	for _, received := range []wire.Slot{1, 2} {
		voter := holds(3, h, far)
		evidence := reports{a: voter, b: voter, h: got(3, round), far: got(received, round)}.evidence()
		if tracker.Advance(evidence, 0, wire.Time{}, 0); tracker.Released() != received {
			t.Errorf("slot %d is released, and a holder has received %d", tracker.Released(), received)
		}
	}
	voter := holds(3, far)
	if tracker.Advance(reports{a: voter, b: voter, far: got(3, round)}.evidence(), 0, wire.Time{}, 0); tracker.Released() != 3 {
		t.Errorf("only slot %d is released, by an old receipt", tracker.Released())
	}
}

// Horizons release and prove five slots in each round, for which a far region's receipts have yet to come.
func BenchmarkARoundOfThirtyNodes(b *testing.B) {
	const nodes, voters, far, slots = 30, 5, 6, 5
	audience, ballot := new(roster.Audience), wire.Ballot{Round: round}
	var holders []wire.Peer
	heard, records := map[wire.NodeID]*wire.Report{}, map[wire.Peer]*horizon.Record{}
	incarnations := map[wire.NodeID]wire.Incarnation{}
	for i := range nodes {
		p := peer(wire.NodeID(fmt.Sprintf("node-%02d", i)), wire.Incarnation(i+1)*0x9e3779b97f4a7c15)
		holders, audience.Responders = append(holders, p), append(audience.Responders, p.Node)
		incarnations[p.Node] = p.Incarnation
	}
	audience.Voters = holders[:voters]
	for i, p := range holders {
		report := &wire.Report{Flags: wire.Witness, Lead: wire.Lead{Ballot: ballot}, Highest: 1 << 60, OwesTimed: holders, Clock: epoch + time.Second}
		report.Horizon = wire.Horizon{Until: epoch, Bound: ms, Held: wire.Holding{Ballot: ballot, Through: report.Highest}}
		if i < nodes-far {
			report.Received = report.Highest
		}
		heard[p.Node], records[p] = report, new(horizon.Record)
		records[p].Hear(report, time.Second, 0)
	}
	e := &Evidence{Ballot: ballot, Records: func(p wire.Peer) *horizon.Record { return records[p] }}
	e.Report = func(node wire.NodeID) (wire.Incarnation, *wire.Report) { return incarnations[node], heard[node] }
	tracker, last := NewTracker(0), wire.Slot(0)
	for b.Loop() {
		for range slots {
			last++
			tracker.Add(last, Needs{Audiences: []*roster.Audience{audience}, ByHorizons: true, Ballot: ballot})
		}
		if tracker.Advance(e, 0, wire.Time{Mono: 2 * time.Second, Wall: epoch + time.Second}, ms); tracker.Proved() != last {
			b.Fatalf("slot %d of %d is proved", tracker.Proved(), last)
		}
	}
}
