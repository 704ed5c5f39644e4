package roster

import (
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var half = share.Share{Part: 1, Of: 2}

func joining(v *View, node wire.NodeID, part share.Share) *View {
	m, _ := v.Member(node)
	return v.WithMembership(&wire.Write{Join: &wire.Join{Peer: wire.Peer{Node: node, Incarnation: m.Incarnation + 2}, Replaces: m.Incarnation, Share: part}})
}

func voterAndReader() *View {
	return New(0, []wire.Member{{Node: "a", Voter: true}, {Node: "b"}}, Default())
}

func TestAMembersShareIsThatOfItsLastJoin(t *testing.T) {
	before := voterAndReader()
	addition := &wire.Write{Members: &wire.MemberChange{Members: append(slices.Clone(before.Members), wire.Member{Node: "c", Share: share.None})}}
	v := joining(before, "b", half).WithMembership(addition)
	if v.Members[1].Share != half || v.Members[2].Share != share.None {
		t.Errorf("after a join and an addition: %v", v.Members)
	}
	if v = joining(v, "b", share.Whole); !v.Members[1].Share.IsWhole() {
		t.Errorf("after a rebuild: %v", v.Members)
	}
}

func TestNoOrderOfWritesGivesAVoterAShare(t *testing.T) {
	before := voterAndReader()
	promotion := &wire.Write{Members: &wire.MemberChange{Members: []wire.Member{{Node: "a", Voter: true}, {Node: "b", Voter: true}}}}
	if v := joining(before, "b", half); v.WithMembership(promotion) != v {
		t.Error("a reader was promoted, although it had joined with a share meanwhile")
	}
	if v := before.WithMembership(promotion); len(v.Voters) != 2 || joining(v, "b", half) != v {
		t.Error("a voter has joined with a share")
	}
}
