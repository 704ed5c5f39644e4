package release

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestANoticeClearsOnlyWhatAReceiptWould(t *testing.T) {
	voter, holder := wire.Peer{Node: "voter", Incarnation: 1}, wire.Peer{Node: "holder", Incarnation: 2}
	audience := &roster.Audience{Voters: []wire.Peer{voter}, Responders: []wire.NodeID{holder.Node}}
	for name, c := range map[string]struct {
		process wire.Incarnation
		slot    wire.Slot
		notice  Notice
		want    bool
	}{
		"taken":                   {2, 10, Notice{7, 4}, true},
		"by another process":      {3, 10, Notice{7, 4}, false},
		"beyond the voter's slot": {2, 11, Notice{7, 4}, false},
		"of another origin":       {2, 10, Notice{8, 4}, false},
		"before the run":          {2, 10, Notice{7, 2}, false},
		"after the run":           {2, 10, Notice{7, 6}, false},
	} {
		evidence := Evidence{Report: func(node wire.NodeID) (wire.Incarnation, *wire.Report) {
			if node == voter.Node {
				return voter.Incarnation, &wire.Report{Flags: wire.Witness, Highest: 10, Owes: []wire.Peer{holder}}
			}
			return c.process, &wire.Report{Noticed: []wire.NoticeRun{{Origin: 7, From: 3, Through: 5}}}
		}}
		if got := evidence.clearedByNotice(audience, c.slot, c.notice); got != c.want {
			t.Errorf("%s: cleared is %v", name, got)
		}
	}
}
