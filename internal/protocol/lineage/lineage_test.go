package lineage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/perchdb/perch/internal/protocol/wire"
)

func of(authors []wire.Author) (l Lineage) {
	for i, author := range authors {
		l = l.Extend(wire.Slot(i+1), author)
	}
	return l
}

// With so few authors, logs often part and then go on alike.
func TestDigestsAreEqualJustWhereLogsAre(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() []wire.Author {
		log := make([]wire.Author, 8)
		for i := range log {
			log[i] = wire.Author(1 + random.IntN(2))
		}
		return log
	}
	for range 2000 {
		a, b := draw(), draw()
		for slot := 1; slot <= len(a); slot++ {
			same := of(a).Digest(wire.Slot(slot)) == of(b[:slot]).Digest(wire.Slot(slot))
			if same != slices.Equal(a[:slot], b[:slot]) {
				t.Fatalf("%v and %v: equality of digests through slot %d is %t", a, b, slot, same)
			}
		}
	}
}

func TestSlotsWithoutAuthorsHaveNoDigest(t *testing.T) {
	l := of([]wire.Author{0, 0, 7, 0, 8})
	for i, known := range []bool{false, false, true, false, true} {
		if digest := l.Digest(wire.Slot(i + 1)); (digest != 0) != known {
			t.Errorf("slot %d has digest %x", i+1, digest)
		}
	}
}

func TestOldRunsAreDroppedAndStillCount(t *testing.T) {
	log := make([]wire.Author, 3*maxRuns)
	for i := range log {
		log[i] = wire.Author(i + 1)
	}
	l, last := of(log), wire.Slot(len(log))
	if len(l) != maxRuns || l.Digest(last-maxRuns) != 0 || l.Digest(last-maxRuns+1) == 0 {
		t.Errorf("it keeps %d runs, from slot %d", len(l), l[0].First)
	}
	log[0] = 1000
	if of(log).Digest(last) == l.Digest(last) {
		t.Error("a difference in a dropped run went unnoticed")
	}
}

// Checkpoints share a lineage with the ledger that goes on extending it.
func TestExtendChangesNothingShared(t *testing.T) {
	shared := slices.Grow(of([]wire.Author{1}), 4)
	first := shared.Extend(2, 2)
	shared.Extend(2, 3)
	if first[1].Author != 2 {
		t.Error("one extension overwrote another")
	}
}

func TestAuthorNamesItsBallotAndEra(t *testing.T) {
	const era = wire.FirstNumberedEra + 0xfffff1
	seen := map[wire.Author]bool{0: true}
	for _, b := range []wire.Ballot{{}, {Round: 1}, {Owner: 1}, {Quorum: wire.Disks}, {Era: era}, {Era: era + 1<<wire.TagBits}} {
		author := AuthorOf(b)
		if seen[author] || author.Era() != b.Era.Tag() {
			t.Errorf("%v has author %x", b, author)
		}
		seen[author] = true
	}
}

func TestDiffers(t *testing.T) {
	var old Lineage // of a release that kept no authors
	shared := old.Extend(10, 1)
	forked := shared.Extend(20, 2)
	long := shared
	for i := range maxRuns {
		long = long.Extend(wire.Slot(30+i), wire.Author(3+i))
	}
	for name, c := range map[string]struct {
		a, b    Lineage
		through wire.Slot
		want    bool
	}{
		"before the fork":             {shared, forked, 19, false},
		"at the fork":                 {shared, forked, 20, true},
		"old slots":                   {old, shared, 9, false},
		"an old slot and a new one":   {old, shared, 10, true},
		"a run that one has dropped":  {shared, long, 29, false},
		"the oldest run that is kept": {shared, long, 30, true},
	} {
		if c.a.Differs(c.b, c.through) != c.want || c.b.Differs(c.a, c.through) != c.want {
			t.Errorf("%s: Differs is not %t both ways", name, c.want)
		}
	}
}

// Each has dropped the runs that would show it.
func TestLogsDifferByTheirMilestonesAlone(t *testing.T) {
	var old Lineage
	a, b := wire.ChosenLog{Milestones: old.Extend(10, 1)}, wire.ChosenLog{Milestones: old.Extend(10, 2)}
	if Differ(a, a, 10) || !Differ(a, b, 10) {
		t.Errorf("a log differs from itself: %t; from the other: %t", Differ(a, a, 10), Differ(a, b, 10))
	}
}
