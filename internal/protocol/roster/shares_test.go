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

func TestNoOrderOfWritesLeavesAReplicaWithoutABin(t *testing.T) {
	before := voterAndReader()
	promotion := &wire.Write{Members: &wire.MemberChange{Members: []wire.Member{{Node: "a", Voter: true}, {Node: "b", Voter: true}}}}
	if v := joining(before, "b", half); v.WithMembership(promotion) != v {
		t.Error("a reader was promoted, although it had joined with a share meanwhile")
	}
	if v := before.WithMembership(promotion); len(v.Voters) != 2 || joining(v, "b", half) != v {
		t.Error("a voter has joined with a share, and no keeper")
	}
}

func TestAJoinNamesTheKeepersThatItsReplicaNeeds(t *testing.T) {
	part := func(n, of uint16) share.Share { return share.Share{Part: n, Of: of} }
	v := New(0, []wire.Member{
		{Node: "a", Region: "x", Voter: true},
		{Node: "b", Region: "y", Share: part(2, 2), Incarnation: 2},
		{Node: "c", Region: "x", Share: part(2, 2)},
		{Node: "d", Region: "x", Share: part(4, 4), Incarnation: 2},
	}, Default())
	expect := func(want ...wire.NodeID) {
		t.Helper()
		var names []wire.NodeID
		for _, m := range v.Replica("a") {
			names = append(names, m.Node)
		}
		if !slices.Equal(names, want) {
			t.Fatalf("the replica is %v, and should be %v", names, want)
		}
	}
	if joining(v, "a", half) != v {
		t.Fatal("a keeper is in another region, or has never joined")
	}
	v = joining(v, "c", part(2, 2))
	stale := &wire.Write{Members: &wire.MemberChange{Members: v.Members}}
	v = joining(v, "a", half)
	expect("a", "c")
	if joining(v, "c", part(4, 4)) != v {
		t.Fatal("a keeper has dropped bins that its replica has nowhere else")
	}
	v = joining(v, "c", part(3, 4))
	expect("a", "c", "d")

	v = joining(v, "c", part(2, 2))
	stale.Members.Members[2].Completes = "a"
	if v.WithMembership(stale) != v {
		t.Fatal("a change from before a join has dropped the keeper that it named")
	}
	v = joining(v, "a", share.Whole)
	expect("a")
}
