package paxos

import (
	"sort"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A recovery on an old disk may go on without slots that another node holds (R14). What that lost log
// left behind was made for it: a change of members, say, that builds on one which the cluster never saw.
//
// So a leftover of another era counts only as long as its log agrees with the cluster's:
//
//	slot        7  8  9  10  11  12
//	cluster     a  a  b  b               the letters are authors
//	leftovers   a  a  x  x   x   x       void from slot 9 on
//
// With good disks this drops nothing that was chosen. Slots are chosen in order, so a ballot that
// holds a chosen value has also proposed the chosen values of all the slots before it.
//
// The slot that shows the difference is soon overwritten, or covered by a snapshot. So a log voids its
// own leftovers when that happens, and phase 1 looks for the differences that it can still see.

// void is the ballot of an entry that no phase 1 takes. The entry stays, for its marks (R7).
var void = wire.Ballot{Quorum: wire.Disks + 1}

// certain is the ballot that a promise gives to an entry that is known to be chosen.
var certain = wire.Ballot{Era: ^wire.Era(0)}

// IsVoid reports whether an entry only holds its slot's place.
func IsVoid(e *wire.Entry) bool { return e.Ballot == void }

// Vouch makes the entries through a slot, which must be chosen, outrank all others in a phase 1.
func Vouch(entries []wire.Entry, chosen wire.Slot) {
	for i := 0; i < len(entries) && entries[i].Slot <= chosen; i++ {
		entries[i].Ballot = certain
	}
}

// differ reports whether the authors of two entries show that they are different values. An entry of a
// release that kept no authors has none however often it is proposed again, so it differs from any that has one.
func differ(a, b wire.Author) bool { return a != b }

// hasParted reports whether a chosen log is known to have another value in an entry's slot.
func hasParted(chosen lineage.Lineage, e *wire.Entry) bool {
	author := chosen.Author(e.Slot)
	return author != 0 && differ(e.Author, author)
}

// voidLeftovers voids the leftovers of other eras, from a slot on. Ballots only fall along the leftovers,
// so those lie between the ones of this era and the ones that are void already.
func (l *Log) voidLeftovers(first wire.Slot) {
	ofThisEra := sort.Search(int(l.highest+1-first), func(i int) bool {
		e := l.At(first + wire.Slot(i))
		return e.Ballot.Era != l.ballot.Era || IsVoid(e)
	})
	l.voidFrom(first + wire.Slot(ofThisEra))
}

func (l *Log) voidFrom(first wire.Slot) {
	for slot := first; slot <= l.highest && !IsVoid(l.At(slot)); slot++ {
		e := l.At(slot)
		l.noteDisplaced(e)
		e.Ballot = void
		l.unsaved = append(l.unsaved, *e)
	}
}

func (l *Log) noteDisplaced(e *wire.Entry) {
	if !IsVoid(e) && e.Ballot.Era != l.ballot.Era {
		l.displaced = append(l.displaced, *e)
	}
}

// TakeDisplaced hands over the leftovers of other eras that were overwritten by another value, or
// voided, since the last call. After a recovery on an old disk, they may have been chosen.
func (l *Log) TakeDisplaced() []wire.Entry {
	displaced := l.displaced
	l.displaced = nil
	return displaced
}

// Doubt makes what was received, and not seen chosen, count as left over. Within a ballot, only a node that
// has stopped voting may call it.
func (l *Log) Doubt() {
	l.received = l.chosen
	l.accepted = min(l.accepted, l.chosen)
}

// Overrule makes way for the chosen value of the slot after Chosen, whatever was proposed for it. If the
// log holds another, none of its later slots can have been chosen. It is called as Doubt is.
func (l *Log) Overrule(e *wire.Entry) {
	l.Doubt()
	if e.Slot <= l.highest && differ(l.At(e.Slot).Author, e.Author) {
		l.voidFrom(e.Slot)
	}
}

// Compare voids the leftovers that a chosen log, which ends at the given slot, has parted from.
func (l *Log) Compare(chosen lineage.Lineage, through wire.Slot) {
	for slot := l.received + 1; slot <= min(through, l.highest); slot++ {
		if hasParted(chosen, l.At(slot)) {
			l.voidFrom(slot)
			return
		}
	}
}

// A merger goes through the slots of several promises in order, and picks an entry for each.
type merger struct {
	promises []*wire.Promise
	parted   []bool // from the log so far
}

// newMerger begins after the given chosen slot. No promise may begin later.
func newMerger(promises []*wire.Promise, log lineage.Lineage, chosen wire.Slot) *merger {
	m := &merger{promises, make([]bool, len(promises))}
	for i, p := range promises {
		for j := 0; j < len(p.Entries) && p.Entries[j].Slot <= chosen && !m.parted[i]; j++ {
			m.parted[i] = hasParted(log, &p.Entries[j])
		}
	}
	return m
}

// pick returns the entry that counts and has the highest ballot, or nil.
func (m *merger) pick(slot wire.Slot) (best *wire.Entry) {
	for i := range m.promises {
		if e := m.entry(i, slot); e != nil && (best == nil || e.Ballot.Compare(best.Ballot) > 0) {
			best = e
		}
	}
	for i := range m.promises {
		if e := m.entry(i, slot); e != nil && differ(e.Author, best.Author) {
			m.parted[i] = true
		}
	}
	return best
}

// entry returns what a promise holds for a slot, if that counts.
func (m *merger) entry(promise int, slot wire.Slot) *wire.Entry {
	p := m.promises[promise]
	i := slot - p.After - 1
	if i >= wire.Slot(len(p.Entries)) {
		return nil
	}
	e := &p.Entries[i]
	if IsVoid(e) || (m.parted[promise] && e.Ballot.Era != p.Ballot.Era) {
		return nil
	}
	return e
}

// Merge returns the log that a phase 1 would find after a chosen slot, if these promises were a quorum.
func Merge(promises []*wire.Promise, log lineage.Lineage, chosen wire.Slot) (tail []wire.Entry) {
	m := newMerger(promises, log, chosen)
	for e := m.pick(chosen + 1); e != nil; e = m.pick(e.Slot + 1) {
		tail = append(tail, *e)
	}
	return tail
}

// Losers returns the promises that part from their own merge.
func Losers(promises []*wire.Promise, log lineage.Lineage, chosen wire.Slot) (lost []*wire.Promise) {
	m := newMerger(promises, log, chosen)
	slot := chosen + 1
	for m.pick(slot) != nil {
		slot++
	}
	for i, p := range promises {
		if m.parted[i] {
			lost = append(lost, p)
		}
	}
	return lost
}
