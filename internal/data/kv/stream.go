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

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// marksPerStream is the number of places at which a full stream can be cut.
const marksPerStream = 64

// The stream is the log as clients see it: the writes alone, numbered from 1, each with its result.
//
// The entries of one slot are saved as one record: see streamFormat. The last record says all that is
// needed to go on, so no write has to save a counter too. It is never trimmed. A trim drops whole
// records, and saves the position of the first entry to be shown under recordOldest.
type stream struct {
	// The entries kept are first to last. Before the first write, that is 1 to 0.
	first, last uint64

	start uint64 // about the offset of first
	size  uint64 // of all records ever, the open one included
	hash  runningHash

	// open is the record of the slot that is being applied, which has count entries so far.
	open  []byte
	count uint32
	era   era

	// latest is the latest time of any entry from version.Effects on. The times need not rise, but this does, and so can be searched for.
	latest int64

	// slot is that of the last entry or change to a group, or zero if that was saved before Reload.
	slot wire.Slot

	// marks are some of the entries after first, in order. They differ between
	// nodes, and only suggest where to trim.
	marks []mark

	// ages do the same for trimming by age, and are in order too.
	ages []age
}

// An era is what all entries of a record have in common.
type era struct {
	hasEffects bool
	closed     int64
}

type mark struct{ position, offset uint64 }

// An age says that the entries before a position were there by some wall time.
type age struct {
	position uint64
	at       time.Duration
}

func loadStream(state machine.Scanner) stream {
	s := stream{first: loadOldest(state)}
	count := uint64(sort.Search(math.MaxInt, func(i int) (isBeyond bool) {
		isBeyond = true
		scanRecords(state, recordEntry, s.first+uint64(i), func(uint64, []byte) bool {
			isBeyond = false
			return false
		})
		return isBeyond
	}))
	s.last = s.first + count - 1
	scanEntries(state, s.last, func(e *savedEntry) bool {
		s.size, s.hash.sum = e.end, e.hash.sum
		if e.hasEffects {
			s.latest = e.latest
		}
		return false
	})
	oldest, _ := entryAt(state, s.first)
	first := mark{s.first, oldest.offset}
	s.start = first.offset
	step := mark{count/marksPerStream + 1, (s.size-first.offset)/(marksPerStream/2) + 1}
	s.loadMarks(state, first, mark{s.last + 1, s.size}, step)
	return s
}

// loadMarks adds marks between two places until they are at most a step apart, both in entries and in bytes.
func (s *stream) loadMarks(state machine.Scanner, from, to, step mark) {
	entries := to.position - from.position
	if entries <= 1 || entries <= step.position && to.offset-from.offset <= step.offset {
		return
	}
	e, _ := entryAt(state, from.position+entries/2)
	middle, millis := mark{from.position + entries/2, e.offset}, e.time
	s.loadMarks(state, from, middle, step)
	s.marks = append(s.marks, middle)
	if millis != 0 {
		s.ages = append(s.ages, age{middle.position, time.Duration(millis) * time.Millisecond})
	}
	s.loadMarks(state, middle, to, step)
}

// loadOldest returns the first position that is not trimmed.
func loadOldest(state machine.Scanner) uint64 {
	position := uint64(1)
	scanRecords(state, recordOldest, 0, func(_ uint64, value []byte) bool {
		position = binary.BigEndian.Uint64(value)
		return false
	})
	scanEntries(state, position, func(e *savedEntry) bool { // Earlier releases' trims saved no position.
		position = e.position
		return false
	})
	return position
}

// addToStream gives a write the next position. It appends the record of the slot's earlier entries if this one needs another.
func (m *Machine) addToStream(changes []machine.Mutation, w *write) []machine.Mutation {
	s := &m.stream
	if present := (era{m.scripts.keepsEffects(), m.ClosedTime()}); present != s.era {
		changes = m.sealStream(changes)
		s.era = present
	}
	if now := m.scripts.clock.newest.Load(); s.count == 0 && s.latest-now > maxClockLag { // The clocks have been set back.
		s.latest = now
	}
	s.add(m.batch.slot, w, m.squeeze.least(&m.Retention))
	if len(m.fenceWatches.held) > 0 {
		changes = m.fenceWatches.noteEntry(changes, s.last, w.body)
	}
	return changes
}

func (s *stream) beginRecord() {
	s.open = appendNumber(s.open[:0], streamFormat, s.size)
	s.open = binary.BigEndian.AppendUint32(s.open, 0)
	s.open = append(s.open, s.hash.sum[:]...)
	if s.era.hasEffects {
		s.open[0] = effectsFormat
		s.open = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(s.open, uint64(s.latest)), uint64(s.era.closed))
	}
	s.size += uint64(len(s.open))
}

func (s *stream) add(slot wire.Slot, w *write, limit uint64) {
	if s.count == 0 {
		s.beginRecord()
	}
	if s.era.hasEffects {
		s.latest = max(s.latest, timeOf(w.body))
	}
	s.addMark(mark{s.last + 1, s.size}, limit)
	before := len(s.open)
	s.open = w.appendTo(s.open)
	s.size += uint64(len(s.open) - before)
	s.hash.add(w.body)
	s.count++
	s.last++
	s.slot = slot
}

// sealStream follows a slot's last command, and appends the record of its entries.
func (m *Machine) sealStream(changes []machine.Mutation) []machine.Mutation {
	s := &m.stream
	if s.count == 0 {
		return changes
	}
	record := s.open
	binary.BigEndian.PutUint32(record[streamCountAt:], s.count)
	if len(record) > keptScratch {
		s.open = nil
	} else {
		record = append(m.spare.take(len(record)), record...)
	}
	s.count = 0
	return append(changes, m.record(recordEntry, s.last, record))
}

// addMark does nothing if the last mark is near, for a stream that is trimmed to limit bytes. Groups may hold far more.
func (s *stream) addMark(m mark, limit uint64) {
	limit = max(limit, s.bytes()/marksPerStream)
	if n := len(s.marks); m.position > s.first && (n == 0 || m.offset-s.marks[n-1].offset >= limit/marksPerStream) {
		s.marks = append(s.marks, m)
	}
}

// bytes returns about the size of the entries that are kept.
func (s *stream) bytes() uint64 { return s.size - s.start }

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
	kept           atomic.Pointer[kept]

	// grown is closed and removed when the stream grows. It is nil while nobody waits.
	grown atomic.Pointer[chan struct{}]
}

// publish stores the slot first, so that one loaded after a position covers that.
func (t *tip) publish(s *stream) {
	if t.slot.Load() != uint64(s.slot) {
		t.slot.Store(uint64(s.slot))
	}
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

// xadd does nothing but have an entry, as every write does.
func xadd(c *call) error {
	if c.op.runsScripts {
		hidden := c.ownHidden()
		hidden.idStarts = append(hidden.idStarts, len(c.out))
	}
	return c.replyBulk(appendID(nil, c.op.machine.stream.last+1))
}

func appendID(dst []byte, position uint64) []byte {
	return append(strconv.AppendUint(dst, position, 10), "-0"...)
}

// A barrier starts a read of the stream or of all keys. Any write acknowledged before it began
// has an earlier slot, and it runs once all of those are settled.
type barrier struct {
	inert
	machine *Machine
}

func (b barrier) Run(bool) []byte {
	reply, s := resp.AppendArray(nil, 4), &b.machine.stream
	for _, n := range []int64{int64(s.first), int64(s.last), int64(s.slot), b.machine.countKeys()} {
		reply = resp.AppendInt(reply, n)
	}
	return reply
}

// Bounds is what a barrier saw: the stream's ends, and the slot that must be saved for
// the disk to have them and every change to a key.
type Bounds struct {
	First, Last uint64
	Slot        wire.Slot
	Keys        int64 // how many there were, or -1 if only a scan can tell
}

// ParseBounds reads a barrier's reply.
func ParseBounds(reply []byte) (b Bounds, err error) {
	if _, err := fmt.Sscanf(string(reply), "*4\n:%d\n:%d\n:%d\n:%d\n", &b.First, &b.Last, &b.Slot, &b.Keys); err != nil {
		return b, fmt.Errorf("ERR unreadable bounds of the stream: %w", err)
	}
	return b, nil
}
