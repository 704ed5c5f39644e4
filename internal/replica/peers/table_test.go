package peers

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

func threeVoters() *Table {
	t := New(wire.Peer{Node: "a", Incarnation: 1}, 0)
	t.SetView(1, roster.New(0, []wire.Member{{Node: "a", Voter: true}, {Node: "b", Voter: true}, {Node: "c", Voter: true}}, roster.Default()))
	return t
}

func from(node wire.NodeID, process wire.Incarnation) *wire.Message {
	return &wire.Message{Cluster: 1, From: wire.Peer{Node: node, Incarnation: process}, Body: &wire.Report{}}
}

func TestAVoterCountsUntilItIsSilent(t *testing.T) {
	table := threeVoters()
	if table.HasMajority(Any) {
		t.Error("it has a majority before it has heard anyone")
	}
	table.Hear(from("b", 2), awake.Start, time.Second)
	if missed := table.FindSilent(awake.Start.Add(Silence)); !table.HasMajority(Any) || !slices.Equal(missed, []wire.NodeID{"c"}) {
		t.Errorf("it counts %d voters, and misses %v", table.CountVoters(Any), missed)
	}
	if table.FindSilent(awake.Start.Add(Silence + 1)); table.HasMajority(Any) {
		t.Error("a silent voter counts")
	}
}

func TestANewProcessInheritsNothingAndOutlivesTheOld(t *testing.T) {
	table := threeVoters()
	p := table.Hear(from("b", 2), awake.Start, time.Second).From
	p.Evidence.Hear(&wire.Report{Seq: 1, Flags: wire.Leased})
	p.HearGrant(&wire.Grant{Sent: 2 * time.Second})
	if h := table.Hear(from("b", 3), awake.Start, 3*time.Second); !h.IsNewProcess || p.Is(wire.Leased) || p.AliveAt() != 0 {
		t.Errorf("the new process is leased: %t, and alive at %v", p.Is(wire.Leased), p.AliveAt())
	}
	p.HearGrant(&wire.Grant{Sent: 4 * time.Second})
	if h := table.Hear(from("b", 2), awake.Start, 5*time.Second); h.From != nil || p.Incarnation != 3 {
		t.Errorf("a late message has brought back process %d", p.Incarnation)
	}
}

func TestStrangersAreBoundedAndLeaveNoStateBehind(t *testing.T) {
	table := threeVoters()
	var notes Each[string]
	*notes.Of(table.Get("b")) = "a member's"
	now := awake.Start
	for round := range 3 {
		var last *Peer
		for i := range 2 * Max {
			if p := table.Hear(from(wire.NodeID(fmt.Sprint(round, "-", i)), 1), now, time.Second).From; p != nil {
				if last = p; *notes.Of(p) != "" {
					t.Fatalf("%s begins with the note %q", p.Node, *notes.Of(p))
				}
				*notes.Of(p) = string(p.Node)
			}
		}
		now = now.Add(strangerMemory + 1)
		if forgotten := table.ForgetStrangers(now); len(forgotten) != Max-2 || len(table.Others()) != 2 || *notes.Of(last) != "" {
			t.Fatalf("it forgot %d, and has %d left", len(forgotten), len(table.Others()))
		}
	}
	if len(notes.entries) > Max+1 || *notes.Of(table.Get("b")) != "a member's" {
		t.Errorf("there are %d notes, and the member's is %q", len(notes.entries), *notes.Of(table.Get("b")))
	}
}
