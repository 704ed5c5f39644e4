package announce

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/lending"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/release"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// A run is reported for this long after it last grew.
	runMemory = 2 * time.Second

	// maxOvertaken bounds the slots that wait for their notices. One that is forgotten costs a sweep.
	maxOvertaken = 8192
)

// A Board holds the notices that one node has taken, until their writes have slots.
//
// What it reports is a promise: for as long as a notice can count, its keys have a mark here. A node need not take
// a notice. Writes then wait for its ordinary receipt.
type Board struct {
	gate   *gate.Gate
	lender *lending.Lender

	runs   []wire.NoticeRun // replaced, never changed, as reports share it
	grewAt map[wire.Incarnation]time.Duration

	standing  map[name]*posting
	postings  []*posting    // oldest first; all that stand, and some that have ended
	overtaken map[name]bool // their slots came first

	sweptAt    wire.Slot   // the last sweep seen chosen
	countsFrom wire.Slot   // no notice from before it counts either, since a peer may have ended its mark
	author     wire.Author // of the last ballot whose slot has ended the marks of earlier ones
}

type name struct {
	origin wire.Incarnation
	number uint64
}

type posting struct {
	name
	author  wire.Author
	after   wire.Slot
	takenAt time.Duration // on the monotonic clock
	mark    *gate.Early   // nil once it has ended
}

// NewBoard returns a board that puts its marks in a gate, and takes their keys back from its lender.
func NewBoard(g *gate.Gate, lender *lending.Lender) *Board {
	return &Board{
		gate:      g,
		lender:    lender,
		grewAt:    map[wire.Incarnation]time.Duration{},
		standing:  map[name]*posting{},
		overtaken: map[name]bool{},
	}
}

// Runs returns what this node may report.
func (b *Board) Runs() []wire.NoticeRun { return b.runs }

// Take marks the keys of a notice, if it is of this node's ballot.
func (b *Board) Take(now time.Duration, ballot wire.Ballot, origin wire.Incarnation, a *wire.Announced, stamp gate.Stamp) {
	if a.Author != lineage.AuthorOf(ballot) {
		return
	}
	n := name{origin, a.Number}
	if b.hasPassed(n) || b.standing[n] != nil {
		return
	}
	if !b.overtaken[n] && a.After >= b.sweptAt {
		p := &posting{name: n, author: a.Author, after: a.After, takenAt: now}
		if closes := a.Closes(); closes != 0 {
			p.mark = b.gate.MarkClosingEarly(closes, stamp)
		} else {
			p.mark = b.gate.MarkEarly(a.Keys, stamp)
		}
		b.standing[n] = p
		b.postings = append(b.postings, p)
	}
	delete(b.overtaken, n)
	if b.lender.TakeBack(now, a.Keys, stamp) > now { // R25: a cache may serve the keys beyond the stop time
		return
	}
	if closes := a.Closes(); closes != 0 && b.lender.TakeBackClosed(now, closes, stamp) > now {
		return
	}
	b.grewAt[origin] = now
	b.extendRun(n)
}

// hasPassed reports whether the run of a notice's origin has reached it.
func (b *Board) hasPassed(n name) bool {
	i := b.runOf(n.origin)
	return i >= 0 && n.number <= b.runs[i].Through
}

// extendRun adds a notice to its origin's run, or begins another after a gap.
func (b *Board) extendRun(n name) {
	b.runs = slices.Clone(b.runs)
	run := wire.NoticeRun{Origin: n.origin, From: n.number, Through: n.number}
	i := b.runOf(n.origin)
	if i < 0 {
		b.runs = append(b.runs, run)
		return
	}
	if n.number == b.runs[i].Through+1 {
		run.From = b.runs[i].From
	}
	b.runs[i] = run
}

func (b *Board) runOf(origin wire.Incarnation) int {
	return slices.IndexFunc(b.runs, func(run wire.NoticeRun) bool { return run.Origin == origin })
}

// Limit returns the stamp for the mark of an entry that is being received.
func (b *Board) Limit(e *wire.Entry, stamp gate.Stamp) gate.Stamp {
	if !isPlaced(e) {
		return stamp
	}
	if p := b.standing[name{e.Origin, e.Notice.Number}]; p != nil {
		stamp.From.Mono = min(stamp.From.Mono, p.takenAt+release.LongestStop)
	}
	return stamp
}

// Marked takes an entry whose slot has just got its mark.
func (b *Board) Marked(e *wire.Entry) {
	if !isPlaced(e) {
		return
	}
	n := name{e.Origin, e.Notice.Number}
	if p := b.standing[n]; p != nil {
		b.end(p, e.Slot)
		return
	}
	if b.hasPassed(n) {
		return
	}
	if len(b.overtaken) == maxOvertaken {
		clear(b.overtaken)
	}
	b.overtaken[n] = true
}

// Chosen takes each entry that this node sees chosen, in log order, and ends the marks that it makes void.
func (b *Board) Chosen(e *wire.Entry, ballot wire.Ballot, inSequence bool) {
	if isPlaced(e) && !inSequence { // Its early marks have ended, and the write may yet come again.
		b.countsFrom = e.Slot
	}
	if e.Sweep {
		b.sweptAt = e.Slot
		b.void(func(p *posting) bool { return p.after < e.Slot })
	}
	// A notice is taken only at its own ballot, and a node's ballot only rises. So any other is of a lower one.
	if e.Author != b.author && len(b.standing) > 0 && e.Author == lineage.AuthorOf(ballot) {
		b.author = e.Author
		b.void(func(p *posting) bool { return p.author != e.Author })
	}
}

// void ends marks whose writes no node has released, nor will without an ordinary receipt. Their reads need not wait.
func (b *Board) void(isVoid func(*posting) bool) {
	for _, p := range b.postings {
		if p.mark != nil && isVoid(p) {
			b.end(p, 0)
		}
	}
}

func (b *Board) end(p *posting, slot wire.Slot) {
	b.gate.Place(p.mark, slot)
	p.mark = nil
	delete(b.standing, p.name)
}

// SkipTo says that this node starts from a checkpoint, which may hide a sweep. Its early marks stay.
func (b *Board) SkipTo(slot wire.Slot) { b.countsFrom = slot }

// Review forgets the runs that have stopped growing, and returns for how long the oldest early mark has stood.
func (b *Board) Review(now time.Duration) (oldest time.Duration) {
	for i, run := range slices.Backward(b.runs) {
		if now > b.grewAt[run.Origin]+runMemory {
			delete(b.grewAt, run.Origin)
			b.runs = slices.Concat(b.runs[:i], b.runs[i+1:])
		}
	}
	b.postings = slices.DeleteFunc(b.postings, func(p *posting) bool { return p.mark == nil })
	if len(b.postings) == 0 {
		return 0
	}
	return now - b.postings[0].takenAt
}
