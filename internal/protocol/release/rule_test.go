package release

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var (
	a, b, c = peer("a", 1), peer("b", 1), peer("c", 1) // the voters
	h, far  = peer("h", 1), peer("far", 1)             // readers

	// h responds in both audiences, and far in the wide one only.
	narrow = &roster.Audience{Voters: []wire.Peer{a, b, c}, Responders: []wire.NodeID{"h"}}
	wide   = &roster.Audience{Voters: narrow.Voters, Responders: []wire.NodeID{"far", "h"}}
)

const round = 5 // of the node that holds the evidence

func peer(node wire.NodeID, incarnation wire.Incarnation) wire.Peer {
	return wire.Peer{Node: node, Incarnation: incarnation}
}

type reports map[wire.Peer]*wire.Report

func (r reports) evidence() *Evidence {
	return &Evidence{Ballot: wire.Ballot{Round: round}, Report: func(node wire.NodeID) (wire.Incarnation, *wire.Report) {
		for from, report := range r {
			if from.Node == node {
				return from.Incarnation, report
			}
		}
		return 0, &wire.Report{}
	}}
}

// holds returns a witness's report. It has accepted nothing, which must not matter.
func holds(highest wire.Slot, owes ...wire.Peer) *wire.Report {
	return &wire.Report{Flags: wire.Witness, Highest: highest, Owes: owes}
}

// got returns the report of a holder that has seen slot 1 chosen.
func got(received wire.Slot, round uint64) *wire.Report {
	return &wire.Report{Lead: wire.Lead{Ballot: wire.Ballot{Round: round}}, Chosen: 1, Received: received, Highest: 99}
}

func TestCleared(t *testing.T) {
	for _, test := range []struct {
		name    string
		reports reports
		want    wire.Slot
	}{
		{"no reports", nil, 0},
		{"a minority", reports{a: holds(9)}, 0},
		{"a reader is no witness", reports{a: holds(9), h: holds(9)}, 0},
		{"a majority that owes nobody", reports{a: holds(9), b: holds(7)}, 7},
		{"the best majority", reports{a: holds(9), b: holds(7), c: holds(8)}, 8},

		{"R5: a silent holder", reports{a: holds(9), b: holds(9, h)}, 0},
		{"R5: a holder that is behind", reports{a: holds(9), b: holds(9, h), h: got(4, round)}, 4},
		{"R5: a holder that is ahead", reports{a: holds(9, h), b: holds(7, h), h: got(12, round)}, 7},
		{"R5: a holder that only a minority owes", reports{a: holds(9), b: holds(9, h), c: holds(8)}, 8},
		{"R5: a holder of other keys", reports{a: holds(9, far), b: holds(9, far, h), h: got(6, round)}, 6},

		{"R3: another incarnation's receipt", reports{a: holds(9), b: holds(9, h), peer("h", 2): got(9, round)}, 0},
		{"R3: both incarnations are owed", reports{a: holds(9), b: holds(9, h, peer("h", 2)), peer("h", 2): got(9, round)}, 0},
		{"R4: a voter that is unsure of its debts", reports{a: holds(9), b: {Flags: wire.HasJoined, Highest: 9}}, 0},
		{"R6: a receipt at an earlier ballot", reports{a: holds(9), b: holds(9, h), h: got(9, round-1)}, 1},
		{"R6: a receipt at a later ballot", reports{a: holds(9), b: holds(9, h), h: got(6, round+1)}, 6},
		{"R13: another incarnation than the slot's voter", reports{a: holds(9), peer("b", 2): holds(9)}, 0},
		{"R13: it counts as far as it has seen chosen", reports{a: holds(9), peer("b", 2): {Flags: wire.Witness, Highest: 9, Chosen: 6}}, 6},
		{"R13: and its debts count too", reports{a: holds(9), peer("b", 2): {Flags: wire.Witness, Chosen: 6, Owes: []wire.Peer{h}}}, 0},
	} {
		if got := test.reports.evidence().Cleared(narrow, test.want); got != test.want {
			t.Errorf("%s: cleared through %d, want %d", test.name, got, test.want)
		}
	}
}
