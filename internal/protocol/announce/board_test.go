package announce

import (
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/lending"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/release"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/sublease"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const origin wire.Incarnation = 7

var (
	first  = wire.Ballot{Round: 1}
	second = wire.Ballot{Round: 2}
	now    = wire.Time{Mono: time.Second, Wall: time.Hour}
	keys   = [][]byte{[]byte("k")}
)

func newBoard() *Board {
	g := gate.New(func() wire.Time { return now }, 4)
	g.Open(time.Hour, roster.Keys{{}})
	lender := lending.New(g, 1)
	lender.Permit(time.Hour, roster.Keys{{}})
	return NewBoard(g, lender)
}

// entry returns slot 10 as a ballot ordered it, with the first notice that the origin made under that ballot.
func entry(ballot wire.Ballot) *wire.Entry {
	author := lineage.AuthorOf(ballot)
	notice := &wire.Notice{Number: 1, Author: author, After: 5, StopTime: time.Hour, ClockBound: time.Second}
	return &wire.Entry{Slot: 10, Author: author, StopTime: time.Hour, ClockBound: time.Second, Write: wire.Write{Origin: origin, Notice: notice}}
}

func (b *Board) takeAt(ballot wire.Ballot, e *wire.Entry) {
	b.Take(now.Mono, ballot, origin, &wire.Announced{Notice: *e.Notice, Keys: keys}, gate.Stamp{})
}

func (b *Board) holdsReads() bool { return b.gate.Try(now, keys, gate.NoLook) == gate.Held }

func TestANoticeCountsOnlyUnderAStampThatOutlastsIt(t *testing.T) {
	if !newBoard().Counts(entry(first), first) {
		t.Error("an equal stamp does not do")
	}
	for name, weaken := range map[string]func(*wire.Entry){
		"an earlier stop time":  func(e *wire.Entry) { e.StopTime-- },
		"a smaller bound":       func(e *wire.Entry) { e.ClockBound-- },
		"another kind of clock": func(e *wire.Entry) { e.TrueTime = true },
	} {
		e := entry(first)
		weaken(e)
		if newBoard().Counts(e, first) {
			t.Errorf("it counts under %s", name)
		}
	}
}

// A third ballot may recover the first one's slot behind one that the second has ordered, which has ended the marks.
func TestANoticeDoesNotCountForARecoveredSlot(t *testing.T) {
	if newBoard().Counts(entry(first), second) {
		t.Error("it counts")
	}
}

func TestANoticeDoesNotCountForASecondCopy(t *testing.T) {
	b := newBoard()
	b.Chosen(entry(first), first, false)
	again := entry(first)
	again.Slot++
	if b.Counts(again, first) {
		t.Error("it counts")
	}
}

func TestOnlyALaterBallotsSlotEndsAMark(t *testing.T) {
	b := newBoard()
	b.takeAt(second, entry(second))
	b.Chosen(&wire.Entry{Slot: 6, Author: lineage.AuthorOf(first)}, second, true)
	b.Chosen(&wire.Entry{Slot: 7, Author: lineage.AuthorOf(second)}, second, true)
	if !b.holdsReads() {
		t.Error("the mark has ended under its own ballot")
	}
	third := wire.Ballot{Round: 3}
	b.Chosen(&wire.Entry{Slot: 8, Author: lineage.AuthorOf(third)}, third, true)
	if b.holdsReads() {
		t.Error("the mark outlasts its ballot")
	}
}

func TestANoticeOfAnotherBallotIsNotReported(t *testing.T) {
	b := newBoard()
	b.takeAt(first, entry(second))
	if len(b.Runs()) > 0 {
		t.Errorf("it reports %v", b.Runs())
	}
}

func TestASlotIsNotIgnoredForLongerThanItsNoticeCouldBe(t *testing.T) {
	b, e := newBoard(), entry(first)
	b.takeAt(first, e)
	stamp := b.Limit(e, gate.Stamp{From: wire.Time{Mono: time.Hour, Wall: 2 * time.Hour}})
	if stamp.From.Mono != now.Mono+release.LongestStop {
		t.Errorf("its mark takes effect %v after the notice", stamp.From.Mono-now.Mono)
	}
}

func TestNothingIsLeftOfAWriteThatHasASlot(t *testing.T) {
	for _, slotFirst := range []bool{false, true} {
		b, e := newBoard(), entry(first)
		if !slotFirst {
			b.takeAt(first, e)
		}
		b.Marked(e)
		b.takeAt(first, e)
		if b.holdsReads() || len(b.Runs()) != 1 {
			t.Errorf("slot first: %v; reads are held: %v; runs: %v", slotFirst, b.holdsReads(), b.Runs())
		}
		oldest := b.Review(time.Minute)
		if left := len(b.runs) + len(b.grewAt) + len(b.standing) + len(b.overtaken); oldest > 0 || left > 0 {
			t.Errorf("slot first: %v; the board still has %+v", slotFirst, b)
		}
	}
}

// lend gives a cache a sub-lease and the key.
func (b *Board) lend(t *testing.T) (*lending.Account, sublease.Position) {
	t.Helper()
	user := b.lender.Account("user", []string{""})
	user.Grant(now.Mono, sublease.Position{})
	loan, lent := user.Lend(keys)
	if !lent {
		t.Fatal("the key was not lent")
	}
	return user, loan
}

func TestANoticeEndsTheLoansOfItsKeys(t *testing.T) {
	b := newBoard()
	user, loan := b.lend(t)
	stamp := gate.Stamp{From: gate.From(now, now.Wall+2*lending.FullTerm, release.LongestStop)}
	b.Take(now.Mono, first, origin, &wire.Announced{Notice: *entry(first).Notice, Keys: keys}, stamp)
	if tags := user.Grant(now.Mono, loan).Tags; len(tags) != 1 || len(b.Runs()) != 1 {
		t.Errorf("the next grant has the tags %v, and the node reports %v", tags, b.Runs())
	}
	if _, lent := user.Lend(keys); lent {
		t.Error("the key was lent again")
	}
}

func TestANoticeIsNotReportedIfACacheMayOutlastIt(t *testing.T) {
	for _, slotFirst := range []bool{false, true} {
		b, e := newBoard(), entry(first)
		b.lend(t)
		if slotFirst {
			b.lender.Receive(now.Mono, e.Slot, keys, gate.Stamp{})
			b.Marked(e)
		}
		b.takeAt(first, e)
		if len(b.Runs()) > 0 {
			t.Errorf("slot first: %v; the node reports %v", slotFirst, b.Runs())
		}
	}
}
