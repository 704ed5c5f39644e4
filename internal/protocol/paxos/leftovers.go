package paxos

import (
	"sort"

	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Within an era, ballots alone say which of two entries to believe. Across eras they may not
// (R14). An old disk forgets its promises, so a recovery that failed can have a higher ballot than
// the one that then chose writes. And what a lost log left behind was made for that log: a change of
// members, say, that builds on one which the cluster never saw.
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
var void = wire.Ballot{Quorum: wire.Forced}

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

// voidFrom voids the leftovers of other eras, from a slot on. Ballots only fall along the leftovers,
// so those lie between the ones of this era and the ones that are void already.
func (l *Log) voidFrom(first wire.Slot) {
	ofThisEra := sort.Search(int(l.highest+1-first), func(i int) bool {
		e := l.At(first + wire.Slot(i))
		return e.Ballot.Era != l.ballot.Era || IsVoid(e)
	})
	for slot := first + wire.Slot(ofThisEra); slot <= l.highest && !IsVoid(l.At(slot)); slot++ {
		e := l.At(slot)
		l.noteDisplaced(e)
		e.Ballot = void
		l.unsaved = append(l.unsaved, *e)
	}
}

func (l *Log) noteDisplaced(e *wire.Entry) {
	if !IsVoid(e) && !e.Ballot.Era.SameLog(l.ballot.Era) {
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

// VoidLeftovers voids all that is left over from other eras.
func (l *Log) VoidLeftovers() { l.voidFrom(l.received + 1) }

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
