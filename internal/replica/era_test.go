package replica

import (
	"testing"

	"github.com/perchdb/perch/internal/wire"
)

func TestLogsAgreeAsFarAsTheirErasKeptThem(t *testing.T) {
	from := func(parent wire.Ballot, tag uint64, kept wire.Slot) wire.Ballot {
		return wire.Ballot{Era: wire.NewEra(parent.Era.Tag(), tag), Kept: kept}
	}
	var first wire.Ballot
	child := from(first, 1, 10)
	sibling := from(first, 3, 12)
	grandchild := from(child, 5, 20)
	stranger := from(from(first, 7, 10), 9, 20) // its parent is not known
	known := ancestry{}
	known.note(child)
	for name, c := range map[string]struct {
		a, b    wire.Ballot
		through wire.Slot
	}{
		"parent and child":     {first, child, 10},
		"siblings":             {child, sibling, 10},
		"child and grandchild": {child, grandchild, 20},
		"two generations":      {first, grandchild, 10},
		"uncle and nephew":     {sibling, grandchild, 10},
		"unknown parent":       {first, stranger, 0},
	} {
		for slot := wire.Slot(1); slot < 25; slot++ {
			if agree := known.source(c.a, slot) == known.source(c.b, slot); agree != (slot <= c.through) {
				t.Errorf("%s: agreement through slot %d is %t", name, slot, agree)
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
