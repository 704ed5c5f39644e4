package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sort"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	hashSize        = 16
	entryHeaderSize = 8 + hashSize

	// marksPerStream is the number of places at which a full stream can be cut.
	marksPerStream = 64
)

// The stream is the log as clients see it: the writes alone, numbered from 1.
// Each entry is saved under its position as
//
//	+-----------+----------+------+
//	| offset:64 | hash:128 | body |
//	+-----------+----------+------+
//
// where offset is the size of all entries before it, and hash is the XXH3 of the
// previous entry's hash and this body. So the last entry says all that is needed
// to go on, and no write has to save a counter too. It is never trimmed.
type stream struct {
	// The entries kept are first to last. Before the first write, that is 1 to 0.
	first, last uint64

	size uint64 // of all entries ever
	hash [hashSize]byte

	// slot is the last entry's, or zero if that was saved before Reload.
	slot wire.Slot

	// marks are some of the entries after first, in order. They differ between
	// nodes, and only suggest where to trim.
	marks []mark

	// ages do the same for trimming by age, and are in order too.
	ages []age
}

type mark struct{ position, offset uint64 }

// An age says that the entries before a position were there by some wall time.
type age struct {
	position uint64
	at       time.Duration
}

func loadStream(state machine.Scanner) stream {
	// seek finds the first entry at or after a position.
	seek := func(from uint64) (found mark, entry []byte) {
		scanRecords(state, recordEntry, from, func(position uint64, value []byte) bool {
			found, entry = mark{position, binary.BigEndian.Uint64(value)}, append(entry, value...)
			return false
		})
		return found, entry
	}
	first, entry := seek(0)
	if entry == nil {
		return stream{first: 1}
	}
	count := uint64(sort.Search(math.MaxInt, func(i int) bool {
		_, entry := seek(first.position + uint64(i))
		return entry == nil
	}))
	last, entry := seek(first.position + count - 1)
	s := stream{first: first.position, last: last.position, size: last.offset + uint64(len(entry)), hash: [hashSize]byte(entry[8:])}
	step := count/marksPerStream + 1
	for position := s.first + step; position <= s.last; position += step {
		found, entry := seek(position)
		var b body
		b.parse(entry[entryHeaderSize:])
		s.marks = append(s.marks, found)
		if b.time != 0 {
			s.ages = append(s.ages, age{position, time.Duration(b.time) * time.Millisecond})
		}
	}
	return s
}

// add gives a write the next position, and builds its entry in the empty buffer.
func (s *stream) add(entry []byte, slot wire.Slot, body []byte, limit uint64) []byte {
	entry = binary.BigEndian.AppendUint64(entry, s.size)
	entry = append(append(entry, s.hash[:]...), body...)
	s.hash = xxh3.Hash128(entry[8:]).Bytes()
	copy(entry[8:], s.hash[:])
	s.last, s.slot = s.last+1, slot
	if n := len(s.marks); s.last > s.first && (n == 0 || s.size-s.marks[n-1].offset >= limit/marksPerStream) {
		s.marks = append(s.marks, mark{s.last, s.size})
	}
	s.size += uint64(len(entry))
	return entry
}

// excess returns a position before which entries can go, leaving limit bytes.
func (s *stream) excess(limit uint64) (position uint64) {
	for _, m := range s.marks {
		if s.size-m.offset < limit {
			break
		}
		position = m.position
	}
	return position
}

// aged returns a position before which all entries are older than limit.
func (s *stream) aged(now, limit time.Duration) (position uint64) {
	if limit == 0 {
		return 0
	}
	for i := range s.ages {
		s.ages[i].at = min(s.ages[i].at, now) // a clock that was fast must not keep entries for ever
	}
	if n := len(s.ages); n == 0 || s.ages[n-1].position < s.last && now-s.ages[n-1].at >= limit/marksPerStream {
		s.ages = append(s.ages, age{s.last, now})
	}
	old := 0
	for old < len(s.ages) && now-s.ages[old].at >= limit {
		old++
	}
	if old == 0 {
		return 0
	}
	s.ages = s.ages[old-1:]
	return s.ages[0].position
}

// A tip is the end of the stream, for other goroutines.
type tip struct {
	position, slot atomic.Uint64

	// grown is closed and removed when the stream grows. It is nil while nobody waits.
	grown atomic.Pointer[chan struct{}]
}

// publish stores the slot first, so that one loaded after a position covers that.
func (t *tip) publish(s *stream) {
	t.slot.Store(uint64(s.slot))
	t.position.Store(s.last)
	if t.grown.Load() != nil {
		close(*t.grown.Swap(nil))
	}
}

// next returns a channel that is closed by the next publish, or by one in progress.
func (t *tip) next() <-chan struct{} {
	for {
		if grown := t.grown.Load(); grown != nil {
			return *grown
		}
		t.grown.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

var errXaddForm = errors.New("ERR the log gives its own ids and is trimmed as the cluster file says: use XADD " + StreamKey + " * field value")

func checkXadd(args [][]byte) error {
	switch {
	case !isStreamKey(args[1]):
		return errNotStream
	case string(args[2]) != "*":
		return errXaddForm
	case len(args)%2 == 0:
		return WrongArity("XADD")
	}
	return nil
}

// xadd does nothing but have an entry, as every write does. It runs once all before it
// are settled, so that entry is the next.
func xadd(c *call) error { return c.replyBulk(appendID(nil, c.op.machine.stream.last+1)) }

func appendID(dst []byte, position uint64) []byte {
	return append(strconv.AppendUint(dst, position, 10), "-0"...)
}

// trim is the chore that drops the oldest entries.
type trim struct {
	inert
	stream *stream
	before uint64
}

func (t trim) Settle(changes []machine.Mutation) []machine.Mutation {
	s, old := t.stream, t.stream.first
	s.first = max(old, min(t.before, s.last))
	if s.first == old {
		return changes
	}
	for len(s.marks) > 0 && s.marks[0].position <= s.first {
		s.marks = s.marks[1:]
	}
	return append(changes, dropRecords(recordEntry, old, s.first))
}

// A barrier starts a read of the stream or of all keys. Any write acknowledged before it began
// has an earlier slot, and it runs once all of those are settled.
type barrier struct {
	inert
	stream *stream
}

func (b barrier) Run(bool) []byte {
	reply := resp.AppendArray(nil, 3)
	for _, n := range []uint64{b.stream.first, b.stream.last, uint64(b.stream.slot)} {
		reply = resp.AppendInt(reply, int64(n))
	}
	return reply
}

// Bounds is what a barrier saw: the stream's ends, and the slot that must be saved for
// the disk to have them and every change to a key.
type Bounds struct {
	First, Last uint64
	Slot        wire.Slot
}

// ParseBounds reads a barrier's reply.
func ParseBounds(reply []byte) (b Bounds, err error) {
	if _, err := fmt.Sscanf(string(reply), "*3\n:%d\n:%d\n:%d\n", &b.First, &b.Last, &b.Slot); err != nil {
		return b, fmt.Errorf("ERR unreadable bounds of the stream: %w", err)
	}
	return b, nil
}
