package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strconv"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
)

// prefixStream and then a prefix name the entries of the stream that changed a key with that prefix.
const prefixStream = StreamKey + ":"

const (
	// A read of a prefix ends once it has passed over so many entries, or read so many bytes.
	maxPassed     = 1 << 16
	maxSiftedSize = 16 << 20

	// It also ends before its reply would pass maxFoundSize, by savedEntry.replySize. That must get through an edge. But each
	// read takes a write's time, so a follower of 25,000 writes a second needs many more than 10,000 entries in one.
	maxFoundSize = 16 << 20

	// A quiet prefix gets a bookmark after so many milliseconds of other entries, so that its group does not seem to lag.
	maxPassedTime = 30_000

	// To seek costs about as much as to read so many entries.
	worthSeeking = 256
)

var errPrefixRead = errors.New("ERR only XREAD can follow a prefix")

// A sieve is the part of a cursor that follows a prefix.
//
// Its client goes on from the last id that it was given. If the prefix is quiet, that id would fall
// ever further behind, and at last be trimmed. So a read that has passed over many entries gives
// a bookmark: an entry without keys, whose id says how far it got.
type sieve struct {
	prefix []byte // nil for the whole stream

	from     uint64 // the first position that was wanted
	patience uint64 // how many may be passed over before a bookmark
	sifted   uint64 // bytes
	room     uint64 // for the entries that it finds

	found     positions // that are yet to be sent
	foundSize uint64
}

// positions is a queue of rising ones. Most take a byte, since thousands of reads may each hold tens of thousands.
type positions struct {
	count, first, last uint64
	gaps               []byte
}

func (p *positions) push(position uint64) {
	if p.count++; p.count == 1 {
		p.first = position
	} else {
		p.gaps = binary.AppendUvarint(p.gaps, position-p.last)
	}
	p.last = position
}

func (p *positions) pop() {
	gap, size := binary.Uvarint(p.gaps)
	p.count, p.first, p.gaps = p.count-1, p.first+gap, p.gaps[size:]
}

// replySize is a generous guess. A reply has names for its fields, and may repeat a key or a value.
func (e *savedEntry) replySize() uint64 { return 200 + 4*(e.end-e.offset) }

// Sifts reports whether the query follows prefixes.
func (q *Query) Sifts() bool { return q.form == asRead && q.prefixes[0] != nil }

// beginSifting follows each change to where a cursor starts.
func (c *cursor) beginSifting(bounds Bounds) {
	c.from, c.patience = c.next, maxPassed
	switch {
	case c.latest:
		c.patience = min(bounds.Last, 1)
	case bounds.First > 1:
		c.patience = min(maxPassed, (bounds.Last-bounds.First)/4+1)
	}
}

// Sift looks for each prefix's entries among the saved ones, up to a position or to the query's barrier, whichever is later.
// There is a skip for each, which returns the first position from the given one on that may concern that prefix.
// Sift may be called again until it has found something to send, or fails.
func (q *Query) Sift(state machine.Scanner, through uint64, skips ...func(uint64) uint64) (found bool, _ error) {
	for i, c := range q.cursors {
		if err := c.sift(state, through, skips[i]); err != nil {
			return false, err
		}
		found = found || c.hasMore()
	}
	if found && len(q.cursors) > 1 {
		q.keepToSize()
	}
	return found, nil
}

// keepToSize is needed since each prefix gets its first entry, however large. Those with the oldest entries go first, so none waits for ever.
func (q *Query) keepToSize() {
	var size uint64
	for _, c := range slices.SortedFunc(slices.Values(q.cursors), func(a, b *cursor) int { return cmp.Compare(a.found.first, b.found.first) }) {
		if size > 0 && size+c.foundSize > maxFoundSize {
			c.found = positions{}
		} else {
			size += c.foundSize
		}
	}
}

func (c *cursor) sift(state machine.Scanner, through uint64, skip func(uint64) uint64) error {
	c.last = max(c.last, through)
	if err := c.seekOn(state, c.last); err != nil {
		return err
	}
	isFirstLook := c.next == c.from
	for !c.isFull() && c.next <= c.last {
		c.next = min(skip(c.next), c.last+1)
		if c.next <= c.last && !c.siftRun(state, skip) {
			return c.trimmed()
		}
	}
	if c.found.count == 0 && (c.isFull() || c.next-c.from >= c.patience || isFirstLook && c.hasPassedLong(state)) {
		c.found.push(c.next - 1)
	}
	if c.found.count > 0 {
		c.next = c.found.first
	}
	return nil
}

func (c *cursor) isFull() bool {
	return c.found.count >= c.count || c.sifted >= maxSiftedSize || c.room == 0
}

// hasPassedLong reports whether the entries that were passed over span maxPassedTime.
func (c *cursor) hasPassedLong(state machine.Scanner) bool {
	if c.next <= c.from+1 {
		return false
	}
	first, _ := entryAt(state, c.from)
	last, _ := entryAt(state, c.next-1)
	return first.hasEffects && last.latest-first.latest >= maxPassedTime
}

// siftRun reads on from c.next for as long as that is quicker than to seek. It reports false if that
// entry has been trimmed, or does not say which keys it changed.
func (c *cursor) siftRun(state machine.Scanner, skip func(uint64) uint64) (ok bool) {
	start := c.next
	wanted := start
	scanEntries(state, start, func(e *savedEntry) bool {
		if c.oldest && c.next == c.from && !e.isOld { // A trim may have followed the barrier.
			c.next, wanted = e.position, e.position
		}
		if e.position != c.next || e.isOld {
			return false
		}
		c.next++
		c.sifted += e.end - e.offset
		if e.position == wanted {
			if keys, every := c.ownKeys(e); len(keys) > 0 || every {
				if c.found.count == 0 || e.replySize() <= c.room {
					c.found.push(e.position)
					c.foundSize += e.replySize()
				}
				c.room -= min(c.room, e.replySize())
			}
			wanted = skip(c.next)
		}
		return wanted <= c.last && wanted-c.next < worthSeeking && !c.isFull()
	})
	return c.next > start
}

func (s *sieve) ownKeys(e *savedEntry) (keys [][]byte, every bool) {
	keys, every = e.changedKeys()
	return slices.DeleteFunc(keys, s.isForeign), every
}

// isForeign is true of an import's spare keys for every prefix, since no export has them.
func (s *sieve) isForeign(key []byte) bool {
	return !bytes.HasPrefix(key, s.prefix) || bytes.HasPrefix(key, []byte(sparePrefix))
}

// appendPart gives as much of an entry as concerns the prefix alone.
func (s *sieve) appendPart(dst []byte, w *entryWriter, e *savedEntry) []byte {
	keys, every := s.ownKeys(e)
	w.text = resp.AppendCommand(w.text[:0], keys...)
	w.addPair("keys", w.text) // A part has none of an XADD's own fields.
	if len(keys) == 0 && !every {
		return w.finish(dst, e.position)
	}
	w.read(e)
	if string(w.args[0]) == reapCommand.Name {
		w.addWords(fieldCommand, append(w.args[:1:1], keys...))
	} else if s.mayShow(w.args) {
		w.addWords(fieldCommand, w.args)
		if !e.hasEffects { // Those of an SPOP are all that there are.
			w.addEffects()
		}
		w.addResult(e)
	}
	if e.hasEffects {
		w.text = e.appendEffects(w.text[:0], s.isForeign, w.args)
		w.add(fieldEffects, w.text)
		w.text = strconv.AppendInt(w.text[:0], e.closed, 10)
		w.addPair("closed", w.text)
	}
	w.addTime()
	w.addUser(e)
	return w.finish(dst, e.position)
}

// mayShow reports whether a command and its result tell nothing of other keys. Those of a script or a transaction may tell anything.
func (s *sieve) mayShow(args [][]byte) bool {
	command, err := Resolve(args)
	if err != nil || command.IsTransaction() || command.IsEvalOrScript() {
		return false
	}
	return !slices.ContainsFunc(command.Keys.Of(args), s.isForeign)
}

// ScanChanges visits the saved entries from a position on, with the keys that each changed.
// The keys are valid only during the call.
func ScanChanges(state machine.Scanner, from uint64, visit func(position uint64, keys [][]byte, every bool) bool) {
	scanEntries(state, from, func(e *savedEntry) bool {
		keys, every := e.changedKeys()
		return visit(e.position, keys, every || e.isOld)
	})
}
