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
