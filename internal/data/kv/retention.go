package kv

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file decides how much of the stream is kept. Only the leader's decision counts, and it takes effect by a trim.
//
// Every node stores all of the stream, and a full disk refuses writes. So beyond Retention.StreamBytes the stream grows
// only into a share of its room: what the fullest node would have to spare without it. A snapshot has a second copy.
const (
	// At 25,000 short writes a second, these keep 3 hours, and a day for a group.
	mostByDefault     = 16 << 30
	mostHeldByDefault = 128 << 30

	usualShare, heldShare = 8, 3

	// Each snapshot and full backup has the stream. Unless a group needs more, it is at most half of one.
	stateShare = 2
)

// streamLimits are the sizes down to which the stream is trimmed, where no group needs it, and where one does.
type streamLimits struct{ usual, held uint64 }

func (m *Machine) streamLimits() streamLimits {
	r := &m.Retention
	m.squeeze.review(r)
	least := m.squeeze.limit(r)
	if m.squeeze.squeezed || !m.scripts.keepsEffects() {
		return streamLimits{least, least}
	}
	usual, held := least, cmp.Or(r.HeldBytes, mostHeldByDefault)
	if r.SpareDisk == nil {
		return streamLimits{usual, max(usual, held)}
	}
	if now, forGroups := r.SpareDisk(); now != 0 {
		room := func(spare int64) uint64 { return uint64(max(spare+2*int64(m.stream.bytes()), 0)) }
		if held = min(held, room(forGroups)/heldShare); r.GrowsWithDisks {
			usual = max(least, min(room(now)/usualShare, r.StateBytes()/stateShare, mostByDefault))
		}
	}
	return streamLimits{usual, max(usual, held)}
}

// trimChore returns nil if there is nothing to trim.
func (m *Machine) trimChore(now wire.Time) []byte {
	s, limits := &m.stream, m.streamLimits()
	m.tip.kept.Store(&kept{first: s.first, last: s.last, end: s.size, limits: limits})
	t := trim{before: s.excess(limits.held), unlessHeld: s.excess(limits.usual)}
	if now.Wall != 0 {
		t.before = max(t.before, s.aged(now.Wall, m.Retention.StreamAge))
	}
	switch {
	case t.target(m) <= s.first:
		return nil
	case t.before <= s.first && t.target(m) < s.marks[0].position: // A group has moved only a little, and each trim leaves a tombstone.
		return nil
	case t.unlessHeld <= t.before:
		return appendNumber(nil, formTrim, t.before)
	}
	return binary.BigEndian.AppendUint64(appendNumber(nil, formTrim, t.before), t.unlessHeld)
}

// trim is the chore that drops the oldest entries. It meets the groups at its own place in the log,
// since one may have been created or set back while it was on its way.
//
//	formTrim | before:64 | unlessHeld:64, from version.Effects on, if it is more
type trim struct {
	inert
	machine            *Machine
	before, unlessHeld uint64
}

func (m *Machine) parseTrim(command []byte) trim {
	t := trim{machine: m, before: numberOf(command)}
	if len(command) > numberSize {
		t.unlessHeld = binary.BigEndian.Uint64(command[numberSize:])
	}
	return t
}

func (t trim) target(m *Machine) uint64 {
	return max(t.before, min(t.unlessHeld, m.groups.firstNeeded(m.stream.first)))
}

func (t trim) Settle(changes []machine.Mutation) []machine.Mutation {
	s, old := &t.machine.stream, t.machine.stream.first
	s.first = max(old, min(t.target(t.machine), s.last))
	if s.first == old {
		return changes
	}
	for len(s.marks) > 0 && s.marks[0].position <= s.first {
		s.start, s.marks = s.marks[0].offset, s.marks[1:]
	}
	oldest := machine.Mutation{Space: machine.Records, Key: appendNumber(nil, recordOldest, 0), Value: binary.BigEndian.AppendUint64(nil, s.first)}
	return append(changes, dropRecords(recordEntry, old, s.first), oldest)
}

// kept is what the last round of chores saw of the stream.
type kept struct {
	first, last, end uint64
	limits           streamLimits
}

// A StreamReport is for an operator.
type StreamReport struct {
	Entries, Bytes uint64
	Oldest         time.Time // zero if there is no entry with a time

	// The limits, as this node would set them if it led.
	MaxBytes, MaxHeldBytes uint64
	MaxAge                 time.Duration

	Groups []GroupReport
}

// A GroupReport says how far a group is behind the stream's last entry.
type GroupReport struct {
	Stream, Name   string
	IsLost         bool
	Entries, Bytes uint64
	Time           time.Duration
}

// ReportStream reads a few entries from the disk, and one for each group. Any goroutine may call it.
func (m *Machine) ReportStream(state machine.Scanner) (r StreamReport) {
	k := m.tip.kept.Load()
	if k == nil {
		return r
	}
	r = StreamReport{Entries: k.last + 1 - k.first, MaxBytes: k.limits.usual, MaxHeldBytes: k.limits.held, MaxAge: m.Retention.StreamAge}
	bytesFrom := func(s stamp) uint64 { return k.end - min(s.offset, k.end) }
	if oldest, found := entryAt(state, k.first); found {
		if r.Bytes = bytesFrom(oldest); oldest.latest != 0 {
			r.Oldest = time.UnixMilli(oldest.latest)
		}
	}
	var next []uint64
	scanGroups(state, func(name groupName, g group) {
		r.Groups = append(r.Groups, GroupReport{Stream: name.stream, Name: name.name, IsLost: g.isLost(k.first), Entries: k.last - min(g.position, k.last)})
		next = append(next, g.position+1)
	})
	newest, isSaved := entryAt(state, k.last)
	if !isSaved { // It is as good as new.
		newest.latest = m.scripts.clock.newest.Load()
	}
	for i := range r.Groups {
		if waiting, found := entryAt(state, next[i]); found {
			r.Groups[i].Bytes = bytesFrom(waiting)
			r.Groups[i].Time = time.Duration(max(newest.latest-waiting.latest, 0)) * time.Millisecond
		}
	}
	return r
}
