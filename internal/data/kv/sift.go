package kv

import (
	"bytes"
	"errors"
	"slices"
	"strconv"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
)

// prefixStream and then a prefix name the entries of the stream that changed a key with that prefix.
const prefixStream = StreamKey + ":"

const (
	// A read of a prefix ends once it has found or passed over so many entries, or read so many bytes.
	maxFound      = 1 << 10
	maxPassed     = 1 << 16
	maxSiftedSize = 16 << 20

	// To seek costs about as much as to read so many entries.
	worthSeeking = 256
)

var errPrefixRead = errors.New("ERR only XREAD can follow a prefix")

// A sieve is the part of a Query that follows a prefix.
//
// Its client goes on from the last id that it was given. If the prefix is quiet, that id would fall
// ever further behind, and at last be trimmed. So a read that has passed over many entries gives
// a bookmark: an entry without keys, whose id says how far it got.
type sieve struct {
	prefix []byte // nil for the whole stream

	from     uint64 // the first position that was wanted
	patience uint64 // how many may be passed over before a bookmark
	sifted   uint64 // bytes

	found []uint64 // the positions that are yet to be sent
}

// Prefix returns what all keys begin with that the query can show. It is nil for the whole stream.
func (q *Query) Prefix() []byte { return q.prefix }

// Sift looks for the prefix's entries among the saved ones, up to a position or to the query's barrier,
// whichever is later. skip returns the first position from the given one on that may concern the prefix.
// It may be called again until it has found something to send, or fails.
func (q *Query) Sift(state machine.Scanner, through uint64, skip func(uint64) uint64) (found bool, _ error) {
	q.last = max(q.last, through)
	for !q.isFull() && q.next <= q.last {
		q.next = min(skip(q.next), q.last+1)
		if q.next <= q.last && !q.siftRun(state, skip) {
			return false, q.trimmed()
		}
	}
	if len(q.found) == 0 && (q.isFull() || q.next-q.from >= q.patience) {
		q.found = append(q.found, q.next-1)
	}
	if len(q.found) == 0 {
		return false, nil
	}
	q.next = q.found[0]
	return true, nil
}

func (q *Query) isFull() bool {
	return uint64(len(q.found)) >= min(q.count, maxFound) || q.sifted >= maxSiftedSize
}

// siftRun reads on from q.next for as long as that is quicker than to seek. It reports false if that
// entry has been trimmed, or does not say which keys it changed.
func (q *Query) siftRun(state machine.Scanner, skip func(uint64) uint64) (ok bool) {
	start := q.next
	wanted := start
	scanEntries(state, start, func(e *savedEntry) bool {
		if e.position != q.next || e.isOld {
			return false
		}
		q.next++
		q.sifted += e.end - e.offset
		if e.position == wanted {
			if keys, every := q.ownKeys(e); len(keys) > 0 || every {
				q.found = append(q.found, e.position)
			}
			wanted = skip(q.next)
		}
		return wanted <= q.last && wanted-q.next < worthSeeking && !q.isFull()
	})
	return q.next > start
}

func (s *sieve) ownKeys(e *savedEntry) (keys [][]byte, every bool) {
	keys, every = e.changedKeys()
	return slices.DeleteFunc(keys, s.isForeign), every
}

func (s *sieve) isForeign(key []byte) bool { return !bytes.HasPrefix(key, s.prefix) }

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
		w.text = e.appendEffects(w.text[:0], s.prefix, w.args)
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
