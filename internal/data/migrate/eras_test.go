package migrate

import (
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func TestLogsAgreeAsFarAsTheirErasKeptThem(t *testing.T) {
	from := func(parent wire.Ballot, tag uint64, kept wire.Slot) wire.Ballot {
		return wire.Ballot{Era: wire.Era(parent.Era.Tag())<<wire.TagBits | wire.Era(tag+1), Kept: kept}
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
			if agree := KeptAlike(c.a, c.b, slot); agree != (slot <= c.through) {
				t.Errorf("%s: agreement through slot %d is %t", name, slot, agree)
			}
			if KeptAlike(c.a, c.b, slot) != KeptAlike(c.b, c.a, slot) {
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
		era := upgraded(saved)
		if era <= parent || Parent(era) != parent.Tag() || era.Tag() == parent.Tag() || upgraded(era) != era {
			t.Errorf("%x became %x, and its parent %x", saved, era, parent)
		}
		parent = era
	}
}

func TestAnUnfinishedRecoveryOpensSealed(t *testing.T) {
	ballot := wire.Ballot{Era: 1<<logBits | 12, Kept: 4, Round: 3, Quorum: forced}
	disk := func(promised wire.Ballot, chosen wire.Slot) wire.Vote {
		return Boot(machine.Boot{
			Vote: wire.Vote{Promised: promised, Chosen: chosen}, Checkpoint: &wire.Checkpoint{Slot: 4},
			Entries: []wire.Entry{{Slot: 5, Ballot: ballot, Author: lineage.AuthorOf(ballot)}},
		}).Vote
	}
	if vote := disk(ballot, 0); !vote.Sealed || vote.Attempt != ballot.Era {
		t.Errorf("a disk with only a proposal has %+v", vote)
	}
	if disk(ballot, 5).Sealed {
		t.Error("a disk that has seen the recovery's slot chosen is sealed")
	}
	if disk(wire.Ballot{Round: 3}, 0).Sealed {
		t.Error("a disk that has been in no recovery is sealed")
	}
}
