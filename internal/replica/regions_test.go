package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// votersIn takes names such as "use-1", which begin with their region.
func votersIn(names string) (members []wire.Member) {
	for name := range strings.FieldsSeq(names) {
		region, _, _ := strings.Cut(name, "-")
		members = append(members, wire.Member{Node: wire.NodeID(name), Region: region, Voter: true})
	}
	return members
}

func TestCheckpointsRememberTheRegionsThatHadAMember(t *testing.T) {
	l := newLedger(&wire.Checkpoint{Members: votersIn("apn-1 euw-1 use-1 use-2"), Roster: roster.Default()})
	changeAndRestart := func(names string) {
		l.apply(&wire.Entry{Write: wire.Write{Members: &wire.MemberChange{Base: l.view.Version, Members: votersIn(names)}}})
		saved, err := codec.ParseCheckpoint(codec.AppendCheckpoint(nil, l.checkpoint(1, wire.Ballot{})))
		if err != nil {
			t.Fatal(err)
		}
		l = newLedger(saved)
	}
	for _, step := range []struct{ members, former string }{
		{"apn-1 euw-1 use-1", ""},
		{"euw-1 use-1", "apn"},
		{"use-1", "apn euw"},
		{"apn-2 use-1", "euw"},
	} {
		changeAndRestart(step.members)
		if got := strings.Join(l.formerRegions, " "); got != step.former {
			t.Errorf("with %s, the former regions are %q, want %q", step.members, got, step.former)
		}
	}
	for i := range 2 * maxFormerRegions {
		changeAndRestart(fmt.Sprintf("use-1 r%d-1", i))
	}
	latest := fmt.Sprint("r", 2*maxFormerRegions-2)
	if len(l.formerRegions) != maxFormerRegions || !slices.Contains(l.formerRegions, latest) {
		t.Errorf("after many changes: %v", l.formerRegions)
	}
}
