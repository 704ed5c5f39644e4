package edge

import (
	"io"
	"math/bits"
	"sync/atomic"

	"github.com/perchdb/perch/internal/api/outbox"
	"github.com/perchdb/perch/internal/sys/spare"
)

// allowance is what each of a connection's buffers may hold when the edge's memory is
// spent, so that no connection can starve another.
const allowance = outbox.Allowance

// A budget counts bytes of memory against a limit. Any goroutine may use it.
type budget struct {
	limit   int64
	reserve int64 // beyond the limit
	used    atomic.Int64
	short   atomic.Bool // somebody has found no room

	overdrafts atomic.Int32 // inboxes that may grow whatever the limit
	waiting    atomic.Int64 // what is used by those that wait for room, with part of the reply to a read
}

// add counts bytes that are taken whatever the limit, or given back.
func (b *budget) add(bytes int) { b.used.Add(int64(bytes)) }

func (b *budget) hasRoom(bytes int) bool {
	if b.used.Load()+int64(bytes) <= b.limit {
		return true
	}
	b.short.Store(true)
	return false
}

// hasReserve reports whether the bytes fit for a pipeline that must not wait.
func (b *budget) hasReserve(bytes int) bool { return b.used.Load()+int64(bytes) <= b.limit+b.reserve }

// hasRoomForReader reports whether the bytes fit for a client that is known to take its large replies. It gets
// a little more than the limit, so that it need not wait until those that take none have been evicted.
func (b *budget) hasRoomForReader(bytes int) bool {
	return b.hasRoom(bytes) || b.used.Load()+int64(bytes) <= b.limit+min(b.limit, b.reserve)/2
}

// isPlentiful reports whether memory may be spent on what could also wait.
func (b *budget) isPlentiful() bool { return b.used.Load() < b.limit/2 }

// isJammed is for one who finds no room. It reports whether that is for parts of replies that wait too, which no eviction would free.
func (b *budget) isJammed() bool { return b.used.Load()-b.waiting.Load() < b.limit/4 }

// An inbox is what has been read from a socket and not yet used. It grows for a large
// command or reply, at the edge's expense, and shrinks after it.
type inbox struct {
	memory     *budget
	hasRoom    func(bytes int) bool
	buffer     []byte
	start, end int
	overdraws  bool // it has a turn, for the reply that begins the buffer
}

func newInbox(memory *budget) *inbox {
	return &inbox{memory: memory, hasRoom: memory.hasRoom, buffer: make([]byte, allowance)}
}

func (in *inbox) unused() []byte { return in.buffer[in.start:in.end] }

func (in *inbox) isFull() bool { return in.end-in.start == len(in.buffer) }

func (in *inbox) isGrown() bool { return len(in.buffer) > allowance }

// use takes bytes off the start of those that are unused.
func (in *inbox) use(bytes int) {
	if in.start += bytes; in.start > 0 {
		in.endOverdraft()
	}
}

// overdraw grows a full inbox beyond the edge's limit, if it gets a turn. Parts of replies could otherwise fill
// the memory, and all wait for each other. The turn is for one reply, so the inbox ends it itself, in use or release.
func (in *inbox) overdraw(most int) bool {
	assert(in.isFull(), "only a reply that fills its inbox gets a turn")
	if count := in.memory.overdrafts.Load(); !in.overdraws && count < maxOverdrafts {
		in.overdraws = in.memory.overdrafts.CompareAndSwap(count, count+1)
	}
	return in.overdraws && in.growIf(min(2*len(in.buffer), most), func(int) bool { return true })
}

// breakJam is overdraw for a read. It leaves half of the turns to writes.
func (in *inbox) breakJam(most int) bool {
	return (in.overdraws || in.memory.isJammed() && in.memory.overdrafts.Load() < maxOverdrafts/2) && in.overdraw(most)
}

// drawOnReserve grows the inbox beyond the edge's limit, in small steps, and reports whether there was room for that.
func (in *inbox) drawOnReserve(most int) bool {
	return in.growIf(min(len(in.buffer)+len(in.buffer)/4, most), in.memory.hasReserve)
}

func (in *inbox) endOverdraft() {
	if in.overdraws {
		in.overdraws = false
		assert(in.memory.overdrafts.Add(-1) >= 0, "a turn is given back once")
	}
}

// fill reads more. The inbox must not be full.
func (in *inbox) fill(from io.Reader) (int, error) {
	assert(!in.overdraws || in.start == 0, "a turn ends with its reply")
	switch {
	case in.isGrown() && len(in.unused()) < allowance:
		in.shrink()
	case in.start > 0:
		in.moveTo(in.buffer)
	}
	n, err := from.Read(in.buffer[in.end:])
	in.end += n
	return n, err
}

// grow reports whether there was room for that, within a limit.
func (in *inbox) grow(limit int) bool { return in.growIf(min(2*len(in.buffer), limit), in.hasRoom) }

func (in *inbox) growIf(size int, fits func(bytes int) bool) bool {
	if size == len(in.buffer) || !fits(size-len(in.buffer)) {
		return false
	}
	in.resize(size)
	return true
}

// shrink gives back the room that the unused bytes do not need.
func (in *inbox) shrink() {
	size := max(allowance, 1<<bits.Len(uint(len(in.unused()))))
	if size < len(in.buffer) {
		in.resize(size)
	}
}

func (in *inbox) resize(size int) {
	old := in.buffer
	in.memory.add(size - len(old))
	in.moveTo(spare.Get(size)[:size])
	spare.Put(old)
}

func (in *inbox) moveTo(buffer []byte) {
	in.end = copy(buffer, in.unused())
	in.start = 0
	in.buffer = buffer
}

func (in *inbox) release() {
	in.endOverdraft()
	in.memory.add(allowance - len(in.buffer))
}
