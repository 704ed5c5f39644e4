package replica

import (
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestLogsAgreeAsFarAsTheirErasKeptThem(t *testing.T) {
	from := func(parent wire.Ballot, tag uint64, kept wire.Slot) wire.Ballot {
		return wire.Ballot{Era: wire.NewEra(parent.Era.Tag(), tag), Kept: kept}
	}
	var first wire.Ballot
	child := from(first, 1, 10)
	sibling := from(first, 3, 12)
	grandchild := from(child, 5, 20)
	for name, c := range map[string]struct {
		a, b    wire.Ballot
		through wire.Slot
	}{
		"parent and child":     {first, child, 10},
		"siblings":             {child, sibling, 10},
		"child and grandchild": {child, grandchild, 20},
		"two generations":      {first, grandchild, 0}, // these take digests
		"uncle and nephew":     {sibling, grandchild, 0},
	} {
		for slot := wire.Slot(1); slot < 25; slot++ {
			if agree := keptAlike(c.a, c.b, slot); agree != (slot <= c.through) {
				t.Errorf("%s: agreement through slot %d is %t", name, slot, agree)
			}
			if keptAlike(c.a, c.b, slot) != keptAlike(c.b, c.a, slot) {
				t.Errorf("%s: agreement through slot %d depends on who asks", name, slot)
			}
		}
	}
}

// One process of the first release began two eras, and another process a third.
func TestErasOfTheFirstReleaseKeepTheirOrderAndTheirParents(t *testing.T) {
	const one, other = 0x14c84f, 0x14c851
	var parent wire.Era
	for _, saved := range []wire.Era{1<<48 | one, 2<<48 | one<<24 | one, 3<<48 | one<<24 | other} {
		era := saved.Upgraded()
		if era <= parent || era.Parent() != parent.Tag() || era.Tag() == parent.Tag() || era.Upgraded() != era {
			t.Errorf("%x became %x, and its parent %x", saved, era, parent)
		}
		parent = era
	}
}

// Logs of the first release have no authors, and so no digests.
func TestLogsWithoutAuthorsNeverMatch(t *testing.T) {
	unknown := []wire.Prefix{{Through: 12}}
	node := wire.Report{Chosen: 12, Prefixes: unknown}
	guide := wire.Report{Chosen: 12, Prefixes: unknown}
	guide.Lead.Ballot = wire.Ballot{Era: wire.NewEra(0, 1), Kept: 10}
	if contains(&guide, &node) {
		t.Error("two logs of which nothing is known were taken to be equal")
	}
}

func TestABranchVouchesOnlyForItsParent(t *testing.T) {
	parent := wire.NewEra(0, 1)
	guide := wire.Report{Chosen: 50, Branches: []wire.Branch{{Parent: parent.Tag(), Kept: 20}}}
	guide.Lead.Ballot = wire.Ballot{Era: wire.NewEra(100, 3), Kept: 40}
	for name, c := range map[string]struct {
		ballot wire.Ballot
		chosen wire.Slot
		want   bool
	}{
		"the parent":                   {wire.Ballot{Era: parent, Kept: 10}, 20, true},
		"the parent, further on":       {wire.Ballot{Era: parent, Kept: 10}, 21, false},
		"an attempt on the parent":     {wire.Ballot{Era: wire.NewEra(parent.Tag(), 5), Kept: 15}, 15, true},
		"one that has chosen its own":  {wire.Ballot{Era: wire.NewEra(parent.Tag(), 5), Kept: 15}, 16, false},
		"an era beside the parent too": {wire.Ballot{Era: wire.NewEra(0, 7), Kept: 10}, 15, false},
	} {
		node := wire.Report{Lead: wire.Lead{Ballot: c.ballot}, Chosen: c.chosen}
		if contains(&guide, &node) != c.want {
			t.Errorf("%s: contains is not %t", name, c.want)
		}
	}
}
