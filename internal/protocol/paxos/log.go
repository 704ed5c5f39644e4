// Package paxos orders writes: plain Multi-Paxos, which knows nothing of
// leases. It has an acceptor's log, the rule for when a slot is chosen, and a
// new leader's recovery of the tail.
//
// An acceptor is one incarnation of a voter, so no acceptor ever restarts or
// forgets. A restart is a change of membership, by a Join in the log, and the
// voters for each slot are those of the view that the slots before it lead to.
// Disks matter only when too few acceptors are left to choose that Join (R14).
package paxos

import (
	"fmt"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Log is the part of a node's log that is in memory, and how far each part of
// it can be trusted. Readers keep one too; their votes are simply not counted.
//
//	  base      chosen         received            highest
//	----|----------|---------------|-------------------|
//	disk   chosen     proposed at     left over from
//	only              this ballot     earlier ballots
//
// A new ballot moves received back to chosen, and then overwrites the slots
// beyond it one at a time. Nothing is ever truncated, because a leftover slot
// may be chosen, and even released, without this node knowing (R7).
//
// Misuse panics, in production too: a node that has lost track of its log must
// stop, not vote.
type Log struct {
	// ballot is the highest seen. It is at least as high as any ballot that
	// chose a slot through chosen: whoever tells of a chosen slot tells of its
	// own ballot too. That is why a slot received at ballot needs no second look
	// when anyone at all reports it chosen.
	ballot wire.Ballot

	base    wire.Slot
	highest wire.Slot
	pages   []*page // hold (base, highest]; the first has slot base+1, or would
	bytes   int     // in those entries

	chosen   wire.Slot
	received wire.Slot
	accepted wire.Slot // what received was at a save that is done, at this ballot or as chosen
	promised bool      // ballot is on disk

	unsaved  []wire.Entry
	lastSave int // its length, which the next is likely to have too

	displaced []wire.Entry // see TakeDisplaced
}

// A page is a run of slots that begins at a multiple of its size. One long slice
// would be copied whole whenever it grew, which takes milliseconds.
type page [pageSize]wire.Entry

const pageSize = 256

// NewLog returns the log of a node that has just started. Everything through
// base is chosen and applied, and entries follow it. Those through known are
// chosen too, and so count as received.
func NewLog(ballot wire.Ballot, base, known wire.Slot, entries []wire.Entry) *Log {
	l := &Log{ballot: ballot, base: base, highest: base, chosen: base}
	for _, e := range entries {
		l.put(e)
	}
	l.received = max(base, min(known, l.Highest()))
	l.accepted = l.received
	return l
}

// Ballot returns the highest ballot seen.
func (l *Log) Ballot() wire.Ballot { return l.ballot }

// Promised reports whether that ballot is on disk.
func (l *Log) Promised() bool { return l.promised }

// Base returns the last slot that has left memory.
func (l *Log) Base() wire.Slot { return l.base }

// Chosen returns the slot through which everything is known to be chosen.
func (l *Log) Chosen() wire.Slot { return l.chosen }

// Received returns the slot through which everything is chosen or proposed at
// the present ballot.
func (l *Log) Received() wire.Slot { return l.received }

// Accepted returns how much of what is received is on disk.
func (l *Log) Accepted() wire.Slot { return l.accepted }

// Highest returns the highest slot held at any ballot. It never falls.
func (l *Log) Highest() wire.Slot { return l.highest }

// MeanBytes returns the mean size of the entries in memory.
func (l *Log) MeanBytes() int { return l.bytes / int(max(l.highest-l.base, 1)) }

// At returns the entry of a slot in (Base, Highest], until the log next changes.
func (l *Log) At(slot wire.Slot) *wire.Entry {
	if slot <= l.base || slot > l.highest {
		panic(fmt.Sprintf("paxos: slot %d is outside (%d, %d]", slot, l.base, l.highest))
	}
	return &l.pages[slot/pageSize-(l.base+1)/pageSize][slot%pageSize]
}

// Adopt moves to a higher ballot, and so promises to accept nothing lower. What
// was received but not seen chosen no longer counts (R6).
func (l *Log) Adopt(ballot wire.Ballot) {
	if ballot.Compare(l.ballot) <= 0 {
		panic(fmt.Sprintf("paxos: ballot %v does not follow %v", ballot, l.ballot))
	}
	l.ballot, l.promised = ballot, false
	l.Doubt()
}

// Receive takes the slot after Received, as proposed at the present ballot.
func (l *Log) Receive(e wire.Entry) {
	if e.Slot != l.received+1 {
		panic(fmt.Sprintf("paxos: slot %d does not follow %d", e.Slot, l.received))
	}
	parts := e.Slot <= l.highest && differ(l.At(e.Slot).Author, e.Author)
	if parts {
		l.noteDisplaced(l.At(e.Slot))
	}
	e.Ballot = l.ballot
	l.put(e)
	l.received++
	if l.unsaved == nil {
		l.unsaved = make([]wire.Entry, 0, l.lastSave*5/4)
	}
	l.unsaved = append(l.unsaved, e)
	if parts {
		l.voidLeftovers(e.Slot + 1)
	}
}

func (l *Log) put(e wire.Entry) {
	if e.Slot <= l.chosen || e.Slot > l.Highest()+1 {
		panic(fmt.Sprintf("paxos: slot %d is outside (%d, %d]", e.Slot, l.chosen, l.Highest()+1))
	}
	l.bytes += e.Size()
	if e.Slot > l.Highest() {
		if l.highest++; len(l.pages) == 0 || e.Slot%pageSize == 0 {
			l.pages = append(l.pages, new(page))
		}
		*l.At(e.Slot) = e
		return
	}
	old := l.At(e.Slot)
	l.bytes -= old.Size()
	*old = e
}

// Choose records that the slot after Chosen is chosen, and returns its entry.
func (l *Log) Choose() *wire.Entry {
	if l.chosen >= l.received {
		panic(fmt.Sprintf("paxos: slot %d is not received", l.chosen+1))
	}
	l.chosen++
	return l.At(l.chosen)
}

// Progress is what a save will have made durable once it is done.
type Progress struct {
	ballot   wire.Ballot
	received wire.Slot
}

// Unsaved hands over the entries received since the last call. The caller must
// save them, and the ballot, and then pass the Progress to Saved.
func (l *Log) Unsaved() ([]wire.Entry, Progress) {
	entries := l.unsaved
	if l.unsaved = nil; entries != nil {
		l.lastSave = len(entries)
	}
	return entries, Progress{l.ballot, l.received}
}

// Saved records that a save is synced. Only now do its votes count.
func (l *Log) Saved(p Progress) {
	if p.ballot == l.ballot {
		l.promised = true
		l.accepted = max(l.accepted, p.received)
	}
}

// Slice returns a copy of the entries in (after, through], cut short once they
// pass limit bytes.
func (l *Log) Slice(after, through wire.Slot, limit int) []wire.Entry {
	last := after
	for last < through {
		last++
		if limit -= l.At(last).Size(); limit <= 0 {
			break
		}
	}
	entries := make([]wire.Entry, last-after)
	for i := range entries {
		entries[i] = *l.At(after + 1 + wire.Slot(i))
	}
	return entries
}

// Forget drops entries through saved from memory, oldest first, while more than
// keep of those, or more than limit bytes in all, are held.
func (l *Log) Forget(saved wire.Slot, keep, limit int) {
	for l.base < saved && (saved-l.base > wire.Slot(keep) || l.bytes > limit) {
		l.dropFirst()
	}
}

// Skip moves past a snapshot, which stands for all slots through the given one.
func (l *Log) Skip(through wire.Slot) {
	if through <= l.chosen {
		panic(fmt.Sprintf("paxos: a snapshot at %d is behind %d", through, l.chosen))
	}
	for l.base < through && l.base < l.highest {
		l.dropFirst()
	}
	if l.highest < through {
		l.highest, l.pages = through, nil
	}
	l.base, l.chosen = through, through
	l.received = max(l.received, through)
	l.accepted = max(l.accepted, through)
}

func (l *Log) dropFirst() {
	first := l.At(l.base + 1)
	l.bytes -= first.Size()
	*first = wire.Entry{}
	if l.base++; (l.base+1)%pageSize == 0 {
		l.pages[0], l.pages = nil, l.pages[1:]
	}
}
