package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/data/migrate"
	"github.com/perchdb/perch/internal/machine"
)

// One record holds the entries that one slot has added to the stream. It is saved under the position
// of its last, so a seek finds the record with a given position.
//
//	+--------+-----------+----------+--------------------+-----------+-----------+---------------+
//	| format | offset:64 | count:32 | preceding hash:128 | latest:64 | closed:64 | entry, entry… |
//	+--------+-----------+----------+--------------------+-----------+-----------+---------------+
//
// offset is the size of all records before it. An entry's hash is the XXH3 of the one before and
// of its body, and readers work it out again. latest is the latest time of any entry before, and
// closed is the closed time (R33) at all of its own. Those two are there only in effectsFormat.
//
// Each part after the body is there only if it is flagged. All but the user follow their lengths:
//
//	+-------+------+--------+------------------+---------+------------------------+
//	| flags | body | result | the changed keys | user:32 | notes, for its effects |
//	+-------+------+--------+------------------+---------+------------------------+
const (
	streamFormat  = 1
	effectsFormat = 2 // from version.Effects on

	hashSize         = 16
	streamCountAt    = 1 + 8
	streamHeaderSize = streamCountAt + 4 + hashSize
	streamTimesSize  = 8 + 8
)

// The flags of an entry. One with neither of the first two has no result: see op.keepsResult.
// One with none of the next three changed no key.
const (
	resultIsOK byte = 1 << iota
	resultFollows
	changedOperand // the first after the command's name, and no other key
	changedEveryKey
	changedKeysFollow
	userFollows
	notesFollow
)

// maxResult bounds an entry's result. A few bytes of command may have megabytes of reply.
const maxResult = 1 << 10

// A write is what a command leaves in the stream.
type write struct {
	body    []byte
	operand []byte // the first in the body, or nil if that is not at hand
	result  []byte // its reply, or nil
	notes   []byte // nil unless its effects need any
	changes []change
	flushes bool
	user    machine.User
}

func (w *write) appendTo(record []byte) []byte {
	at := len(record)
	record = appendField(append(record, 0), w.body)
	var flags byte
	switch {
	case bytes.Equal(w.result, sharedOK):
		flags = resultIsOK
	case w.result != nil:
		flags = resultFollows
		record = appendField(record, shortResult(w.result))
	}
	switch {
	case w.flushes:
		flags |= changedEveryKey
	case len(w.changes) == 1 && bytes.Equal(w.changes[0].key, w.firstOperand()):
		flags |= changedOperand
	case len(w.changes) > 0:
		flags |= changedKeysFollow
		record = appendChangedKeys(record, w.changes)
	}
	if w.result != nil && w.user != 0 && w.user != machine.Unmetered {
		flags |= userFollows
		record = binary.BigEndian.AppendUint32(record, uint32(w.user))
	}
	if w.notes != nil {
		flags |= notesFollow
		record = appendField(record, w.notes)
	}
	record[at] = flags
	return record
}

// shortResult keeps the start of an error that is too long, and nothing of any other such reply.
func shortResult(reply []byte) []byte {
	switch {
	case len(reply) <= maxResult:
		return reply
	case reply[0] == '-':
		return append(bytes.Clone(reply[:maxResult-2]), "\r\n"...)
	}
	return nil
}

// timeOf returns the time in an entry's body.
func timeOf(body []byte) int64 {
	time, _ := cutTime(body)
	return int64(time)
}

func (w *write) firstOperand() []byte {
	if w.operand != nil {
		return w.operand
	}
	return firstOperand(w.body)
}

func firstOperand(body []byte) []byte {
	_, rest := cutTimeAndToken(body)
	_, rest, _ = cutField(rest)
	operand, _, _ := cutField(rest)
	return operand
}

func appendChangedKeys(record []byte, changes []change) []byte {
	var room [binary.MaxVarintLen64]byte
	size := 0
	for i := range changes {
		size += binary.PutUvarint(room[:], uint64(len(changes[i].key))) + len(changes[i].key)
	}
	record = binary.AppendUvarint(record, uint64(size))
	for i := range changes {
		record = appendField(record, changes[i].key)
	}
	return record
}

// A runningHash is that of the stream through some entry.
type runningHash struct {
	sum   [hashSize]byte
	input []byte // scratch
}

func (h *runningHash) add(body []byte) {
	if len(body) >= largeRecord { // A copy would cost more than a hasher does.
		long := xxh3.New()
		_, _ = long.Write(h.sum[:]) // It never fails.
		_, _ = long.Write(body)
		h.sum = long.Sum128().Bytes()
		return
	}
	h.input = append(append(h.input[:0], h.sum[:]...), body...)
	h.sum = xxh3.Hash128(h.input).Bytes()
}

// A savedEntry is an entry as it is read back. It points into its record.
type savedEntry struct {
	position uint64
	hash     runningHash
	body     []byte
	result   []byte // nil if it has none, and empty if that was too long

	flags byte
	keys  []byte       // if they follow
	user  machine.User // zero if it has none
	isOld bool         // an earlier release saved it, without any of those

	hasEffects bool // its record is of effectsFormat
	notes      []byte
	closed     int64

	// The latest time of the entries before it, and with it. Without hasEffects, they go back only to the start of its record.
	earlier, latest int64

	offset, end uint64 // the size of the stream before it, and through it
}

// scanEntries visits the saved entries from a position on. The oldest record may have some that are trimmed.
func scanEntries(state machine.Scanner, from uint64, visit func(*savedEntry) bool) {
	var e savedEntry
	scanRecords(state, recordEntry, from, func(last uint64, record []byte) bool {
		old, isOld := migrate.ParseStreamEntry(record)
		e.isOld, e.hasEffects, e.latest = isOld, record[0] == effectsFormat, 0
		if isOld {
			e.position, e.offset, e.hash.sum, e.body = last, old.Offset, old.Hash, old.Body
			e.end, e.latest = e.offset+uint64(len(record)), timeOf(e.body)
			return visit(&e)
		}
		entries := record[streamHeaderSize:]
		if e.hasEffects {
			e.latest, e.closed = int64(binary.BigEndian.Uint64(entries)), int64(binary.BigEndian.Uint64(entries[8:]))
			entries = entries[streamTimesSize:]
		}
		e.end = numberOf(record) + uint64(len(record)-len(entries))
		e.position = last - uint64(binary.BigEndian.Uint32(record[streamCountAt:]))
		e.hash.sum = [hashSize]byte(record[streamHeaderSize-hashSize:])
		for rest := entries; len(rest) > 0; {
			if rest = e.cutNext(rest); e.position >= from && !visit(&e) {
				return false
			}
		}
		return true
	})
}

// cutNext moves on to the entry at the start of some bytes, and returns those after it.
func (e *savedEntry) cutNext(b []byte) (rest []byte) {
	e.flags, e.result, e.keys, e.notes = b[0], nil, nil, nil
	e.body, rest, _ = cutField(b[1:])
	e.position++
	e.hash.add(e.body)
	e.earlier, e.latest = e.latest, max(e.latest, timeOf(e.body))
	if e.flags&resultIsOK != 0 {
		e.result = sharedOK
	}
	if e.flags&resultFollows != 0 {
		e.result, rest, _ = cutField(rest)
	}
	if e.flags&changedKeysFollow != 0 {
		e.keys, rest, _ = cutField(rest)
	}
	e.user = 0
	if e.flags&userFollows != 0 {
		e.user = machine.User(binary.BigEndian.Uint32(rest))
		rest = rest[4:]
	}
	if e.flags&notesFollow != 0 {
		e.notes, rest, _ = cutField(rest)
	}
	e.offset = e.end
	e.end += uint64(len(b) - len(rest))
	return rest
}

// changedKeys says every key for a FLUSHALL. It gives none for an entry that an earlier release saved.
func (e *savedEntry) changedKeys() (keys [][]byte, every bool) {
	if e.flags&changedOperand != 0 {
		keys = append(keys, firstOperand(e.body))
	}
	for rest := e.keys; len(rest) > 0; {
		var key []byte
		key, rest, _ = cutField(rest)
		keys = append(keys, key)
	}
	return keys, e.flags&changedEveryKey != 0
}
