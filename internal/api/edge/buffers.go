package edge

import (
	"io"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/slowreader"
	"github.com/perchdb/perch/internal/sys/poll"
)

// allowance is what each of a connection's buffers may hold when the edge's memory is
// spent, so that no connection can starve another.
const allowance = 16 << 10

// chunkSize is how much is written at a time, so that a slow reader can be told from one that does not read.
const chunkSize = 128 << 10

// A budget counts bytes of memory against a limit. Any goroutine may use it.
type budget struct {
	limit   int64
	reserve int64 // beyond the limit
	used    atomic.Int64
	short   atomic.Bool // somebody has found no room

	overdrafts atomic.Int32 // inboxes that may grow whatever the limit
}

// add counts bytes that are taken whatever the limit, or given back.
func (b *budget) add(bytes int) { b.used.Add(int64(bytes)) }

// take counts the bytes if they fit.
func (b *budget) take(bytes int) bool {
	if !b.hasRoom(bytes) {
		return false
	}
	b.add(bytes)
	return true
}

func (b *budget) hasRoom(bytes int) bool {
	if b.used.Load()+int64(bytes) <= b.limit {
		return true
	}
	b.short.Store(true)
	return false
}

// hasReserve reports whether the bytes fit for a pipeline that must not wait.
func (b *budget) hasReserve(bytes int) bool { return b.used.Load()+int64(bytes) <= b.limit+b.reserve }

// isPlentiful reports whether memory may be spent on what could also wait.
func (b *budget) isPlentiful() bool { return b.used.Load() < b.limit/2 }

// An inbox is what has been read from a socket and not yet used. It grows for a large
// command or reply, at the edge's expense, and shrinks after it.
type inbox struct {
	memory     *budget
	buffer     []byte
	start, end int
	overdraws  bool
}

func newInbox(memory *budget) *inbox { return &inbox{memory: memory, buffer: make([]byte, allowance)} }

func (in *inbox) unused() []byte { return in.buffer[in.start:in.end] }

func (in *inbox) isFull() bool { return in.end-in.start == len(in.buffer) }

func (in *inbox) isGrown() bool { return len(in.buffer) > allowance }

// overdraw grows the inbox beyond the edge's limit, if it gets a turn. Parts of replies could otherwise
// fill the memory, and all wait for each other.
func (in *inbox) overdraw(most int) bool {
	if count := in.memory.overdrafts.Load(); !in.overdraws && count < maxOverdrafts {
		in.overdraws = in.memory.overdrafts.CompareAndSwap(count, count+1)
	}
	if in.overdraws {
		size := min(2*len(in.buffer), most)
		in.memory.add(size - len(in.buffer))
		in.moveTo(make([]byte, size))
	}
	return in.overdraws
}

// drawOnReserve grows the inbox beyond the edge's limit, in small steps, and reports whether there was room for that.
func (in *inbox) drawOnReserve(most int) bool {
	size := min(len(in.buffer)+len(in.buffer)/4, most)
	if !in.memory.hasReserve(size - len(in.buffer)) {
		return false
	}
	in.memory.add(size - len(in.buffer))
	in.moveTo(make([]byte, size))
	return true
}

func (in *inbox) endOverdraft() {
	if in.overdraws {
		in.overdraws = false
		in.memory.overdrafts.Add(-1)
	}
}

// fill reads more. The inbox must not be full.
func (in *inbox) fill(from io.Reader) (int, error) {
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
func (in *inbox) grow(limit int) bool {
	size := min(2*len(in.buffer), limit)
	if size == len(in.buffer) || !in.memory.take(size-len(in.buffer)) {
		return false
	}
	in.moveTo(make([]byte, size))
	return true
}

// shrink gives back the room that the unused bytes do not need.
func (in *inbox) shrink() {
	size := max(allowance, 1<<bits.Len(uint(len(in.unused()))))
	if size < len(in.buffer) {
		in.memory.add(size - len(in.buffer))
		in.moveTo(make([]byte, size))
	}
}

func (in *inbox) moveTo(buffer []byte) {
	in.end = copy(buffer, in.unused())
	in.start = 0
	in.buffer = buffer
}

func (in *inbox) release() { in.memory.add(allowance - len(in.buffer)) }

// An outbox is what is yet to be written to a socket.
//
// It has no goroutine. Whoever has added to it flushes it, unless another is doing so
// already. So a lone reply waits for nobody to wake, and batches grow with the load.
type outbox struct {
	memory *budget
	socket io.Writer
	fail   func()

	hasFailed atomic.Bool

	mu           sync.Mutex
	written      sync.Cond
	backlog      slowreader.Queue // comes before data
	data, spare  []byte
	inFlight     int       // bytes that are being written
	writingSince time.Time // of the present chunk
	behindSince  time.Time // of the present batch, or of the first since it has had a backlog
	isUrged      bool      // see flushUnlessUrged
	held         []byte    // comes behind data, but must wait; nil unless hold has been called
}

func newOutbox(memory *budget, socket io.Writer, fail func()) *outbox {
	o := &outbox{memory: memory, socket: socket, fail: fail}
	o.written.L = &o.mu
	return o
}

// add never waits for the socket.
func (o *outbox) add(parts ...[]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	to := &o.data
	if o.held != nil {
		to = &o.held
	}
	for _, part := range parts {
		*to = append(*to, part...)
		o.memory.add(len(part))
	}
}

// hold keeps what is added from now on from the socket, until resume or dropHeld.
func (o *outbox) hold() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.held = []byte{}
}

func (o *outbox) resume() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.data, o.held = append(o.data, o.held...), nil
}

func (o *outbox) dropHeld() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.memory.add(-len(o.held))
	o.held = nil
}

// addRead is add for a large reply to a read, which it keeps.
func (o *outbox) addRead(header, reply []byte) {
	o.mu.Lock()
	if o.unsent()+o.inFlight <= allowance || o.held != nil {
		o.mu.Unlock()
		o.add(header, reply)
		return
	}
	defer o.mu.Unlock()
	o.backlog.Add(append(o.data, header...))
	o.backlog.AddRead(reply)
	o.data = nil
	o.memory.add(len(header) + len(reply))
}

// shorten puts an error in place of the large replies to reads that have not begun to leave. It reports whether there were any.
func (o *outbox) shorten(failure []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	saved := o.backlog.Shorten(failure)
	o.memory.add(-saved)
	o.written.Broadcast()
	return saved > 0
}

// unsent is for a holder of the lock. It leaves out what is being written.
func (o *outbox) unsent() int { return o.backlog.Len() + len(o.data) }

func (o *outbox) size() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.held) + o.unsent() + o.inFlight
}

// flush returns when all is written, or another caller is at it and little is left. So a
// peer that does not read stops whoever would add more.
func (o *outbox) flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.inFlight > 0 && o.unsent() > allowance {
		o.written.Wait()
	}
	for o.inFlight == 0 && o.unsent() > 0 {
		o.write()
	}
}

// flushAside is flush for a caller that must not wait.
func (o *outbox) flushAside() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.inFlight == 0 && o.unsent() > 0 {
		go o.flush()
	}
}

// flushAtOnce is flushAside, but itself writes what the socket has room for.
func (o *outbox) flushAtOnce() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.inFlight > 0 || o.unsent() == 0 {
		return
	}
	if o.backlog.Len() > 0 {
		go o.flush()
		return
	}
	if n := poll.TryWrite(o.socket, o.data); n > 0 {
		o.memory.add(-n)
		o.data = slices.Delete(o.data, 0, n)
		o.written.Broadcast()
	}
	if len(o.data) > 0 {
		go o.flush()
	} else if cap(o.data) > allowance {
		o.data = nil
	}
}

// flushUnlessUrged is flush, but it does not wait while the outbox is urged.
func (o *outbox) flushUnlessUrged() {
	o.flushAtOnce()
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.isUrged && o.inFlight+o.unsent() > allowance {
		if o.inFlight == 0 {
			go o.flush() // Another caller may have added them.
		}
		o.written.Wait()
	}
}

func (o *outbox) urge(isUrged bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.isUrged = isUrged
	o.written.Broadcast()
}

// flushHurried is for a guest. It writes once, and leaves to the socket what does not fit.
// No budget counts those bytes, so it leaves a large batch alone.
func (o *outbox) flushHurried(socket poll.Lender) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.inFlight == 0 && o.unsent() > 0 && o.unsent() <= 2*allowance {
		socket.HurryWrites(true)
		o.write()
		socket.HurryWrites(false)
	}
}

// drain returns when all is written, or has failed to be.
func (o *outbox) drain() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.inFlight+o.unsent() > 0 {
		if o.inFlight > 0 {
			o.written.Wait()
		} else {
			o.write()
		}
	}
}

// seal drops all later output. A notification would otherwise fail on the half-closed socket, and close it early.
func (o *outbox) seal() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.inFlight > 0 {
		o.written.Wait()
	}
	o.socket = io.Discard
}

func (o *outbox) isSealed() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.socket == io.Discard
}

// write lets go of the lock meanwhile.
func (o *outbox) write() {
	if o.behindSince.IsZero() {
		o.behindSince = time.Now()
	}
	batch := o.data
	if o.backlog.Len() > 0 {
		batch = o.backlog.Take(chunkSize)
	} else {
		o.data, o.spare = o.spare[:0], nil
	}
	o.inFlight = len(batch)
	for chunk := range slices.Chunk(batch, chunkSize) {
		o.writingSince = time.Now()
		o.mu.Unlock()
		if _, err := o.socket.Write(chunk); err != nil {
			o.hasFailed.Store(true)
			o.fail()
		}
		o.mu.Lock()
	}
	o.memory.add(-len(batch))
	o.inFlight = 0
	if o.backlog.Len() == 0 {
		o.behindSince = time.Time{}
	}
	if cap(batch) <= allowance {
		o.spare = batch
	}
	o.written.Broadcast()
}

// isStuck reports whether more than the allowance has been waiting for so long.
func (o *outbox) isStuck(limit time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.inFlight == 0 {
		return false
	}
	return o.inFlight+o.unsent() > allowance && time.Since(o.behindSince) > limit
}

// lastWrite returns when the socket was last given a chunk.
func (o *outbox) lastWrite() time.Time {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.writingSince
}

// isWritingFor reports whether the socket has taken so long over one chunk.
func (o *outbox) isWritingFor(limit time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.inFlight > 0 && time.Since(o.writingSince) > limit
}
