package lease

import (
	"slices"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

var x, y, z = voter("x"), voter("y"), voter("z") // neighbours of the holder

func TestBackedLease(t *testing.T) { // R18
	ballot, earlier := wire.Ballot{Round: 2}, wire.Ballot{Round: 1}
	backing := func(sent time.Duration, floor wire.Slot) *wire.LocalGrant {
		return &wire.LocalGrant{Holder: holder.Incarnation, Sent: sent, Length: 50, Floor: floor, Ballot: ballot}
	}
	type local = map[wire.Peer]*wire.LocalGrant
	at := Progress{Chosen: 4, Received: Position{ballot, 8}}
	behind := Progress{Chosen: 4, Received: Position{earlier, 8}}
	ahead := Progress{Chosen: 4, Received: Position{wire.Ballot{Round: 3}, 4}, Before: Position{ballot, 8}}
	caughtUp := Progress{Chosen: 4, Received: Position{ballot, 4}, Before: Position{earlier, 8}}
	for _, c := range []struct {
		name  string
		local local
		at    Progress
		want  time.Duration
	}{
		{"no local grant", nil, at, 0},
		{"the first guardian", local{x: backing(20, 0)}, at, 70},
		{"the guardian that lasts longer", local{x: backing(20, 0), y: backing(30, 0)}, at, 80},
		{"no longer than the voter's grant", local{y: backing(290, 0)}, at, 310},
		{"a refusal", local{x: {Holder: holder.Incarnation, Sent: 20}}, at, 0},
		{"a neighbour that is not named", local{z: backing(20, 0)}, at, 0},
		{"the guardian's next incarnation", local{{Node: "x", Incarnation: 2}: backing(20, 0)}, at, 0},
		{"for another incarnation", local{x: {Holder: 2, Sent: 20, Length: 50}}, at, 0},
		{"the floor is received", local{x: backing(20, 8)}, at, 70},
		{"short of the floor", local{x: backing(20, 9)}, at, 0},
		{"received at another ballot", local{x: backing(20, 5)}, behind, 0},
		{"received before a new ballot", local{x: backing(20, 8)}, ahead, 70},
		{"received before the guardian's ballot", local{x: backing(20, 8)}, caughtUp, 0},
		{"seen chosen at another ballot", local{x: backing(20, 4)}, behind, 70},
	} {
		h := NewHolder(holder.Incarnation)
		h.Granted(voters[0], &wire.Grant{Holder: holder.Incarnation, Sent: 10, Length: 300, Terms: wire.Terms{x, y}})
		for guardian, g := range c.local {
			h.GrantedLocally(guardian, g)
		}
		if got := h.Until(voters[:1], c.at); got != c.want {
			t.Errorf("%s: the lease ends at %d, want %d", c.name, got, c.want)
		}
	}
}

func TestAChangeOfTermsLapsesNoLease(t *testing.T) {
	h := NewHolder(holder.Incarnation)
	h.Granted(voters[0], grantOf(10, 300, 0))
	h.Granted(voters[0], &wire.Grant{Holder: holder.Incarnation, Sent: 60, Length: 300, Floor: 7, Terms: wire.Terms{x, y}})
	if until := h.Until(voters[:1], Progress{Chosen: 5}); until != 310 {
		t.Errorf("the lease ends at %d, want 310", until)
	}
}

func TestLocalDebtOutlastsItsLongestGrant(t *testing.T) {
	var g Guardian
	g.Grant(0, holder.Incarnation, 400*ms, Position{})
	g.Grant(ms, holder.Incarnation, 100*ms, Position{})
	reported := g.Guards(412*ms - 1)
	if got := g.Guards(412 * ms); len(got) > 0 {
		t.Errorf("it still guards %v", got)
	}
	if !slices.Equal(reported, []wire.Incarnation{holder.Incarnation}) {
		t.Errorf("the last report before the end says %v", reported)
	}
}

func TestLocalFloorIsFromTheStartOfTheRun(t *testing.T) {
	var g Guardian
	for _, step := range []struct {
		name           string
		at             time.Duration
		holder         wire.Incarnation
		highest, floor wire.Slot
	}{
		{"the first grant", 0, 1, 5, 5},
		{"a renewal", 10 * ms, 1, 6, 5},
		{"another incarnation", 20 * ms, 2, 7, 7},
		{"the first is still owed", 30 * ms, 1, 8, 5},
		{"after a break", 100 * ms, 1, 9, 9},
	} {
		g.Guards(step.at)
		at := func(slot wire.Slot) Position { return Position{wire.Ballot{Round: uint64(slot)}, slot} }
		if _, floor := g.Grant(step.at, step.holder, 50*ms, at(step.highest)); floor != at(step.floor) {
			t.Errorf("%s: the floor is %v, want %d", step.name, floor, step.floor)
		}
	}
}
