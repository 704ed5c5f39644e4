// Package outbox buffers what an edge writes to a socket, whether that leads to a client or to a node.
package outbox

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/spare"
)

// Allowance is how much may wait before a caller does.
const Allowance = 16 << 10

// chunkSize is how much is written at a time, so that a slow reader can be told from one that does not read.
const chunkSize = 128 << 10

// Memory is counted in whole units of this size. All cores share the count, and most packets then leave it alone.
const countedUnit = 4 << 10

// An Outbox is what is yet to be written to a socket.
//
// It has no goroutine. Whoever has added to it flushes it, unless another is doing so
// already. So a lone reply waits for nobody to wake, and batches grow with the load.
type Outbox struct {
	count  func(bytes int)
	socket io.Writer
	fail   func()

	mu           sync.Mutex
	written      sync.Cond
	backlog      queue // comes before data
	data, spare  []byte
	inFlight     int       // bytes that are being written
	writingSince time.Time // of the present chunk
	behindSince  time.Time // of the present batch, or of the first since it has had a backlog
	isUrged      bool      // see FlushUnlessUrged

	counted  int       // see recount
	finished int       // bytes, ever, whose writing has ended
	receipts []receipt // in the order of their bytes
}

// A Parcel is a reply that holds the only copy of some data.
type Parcel interface {
	// Deliver says that the socket has taken its last byte. It is called under the outbox's lock.
	Deliver()

	// AbandonAfter says that the socket never will, and has taken so many.
	AbandonAfter(bytes int)
}

type receipt struct {
	Parcel
	end        int // as finished counts
	size, sent int
}

func (r receipt) isDelivered() bool { return r.sent == r.size }

// New returns an empty outbox. It tells count of the memory that it takes or frees, and calls fail if the socket fails.
func New(count func(bytes int), socket io.Writer, fail func()) *Outbox {
	o := &Outbox{count: count, socket: socket, fail: fail}
	o.written.L = &o.mu
	return o
}

// Add never waits for the socket.
func (o *Outbox) Add(parts ...[]byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.add(parts)
}

// AddParcel is Add for a reply whose fate matters. AbandonParcels must follow in the end.
func (o *Outbox) AddParcel(p Parcel, header, reply []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.add([][]byte{header, reply})
	o.receipts = append(o.receipts, receipt{Parcel: p, end: o.finished + o.size(), size: len(reply)})
}

// Parcels returns how many are yet to be delivered.
func (o *Outbox) Parcels() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.receipts)
}

// AbandonParcels gives up those that have not been delivered, newest first. It must come after Seal.
func (o *Outbox) AbandonParcels() {
	o.mu.Lock()
	undelivered := o.receipts
	o.receipts = nil
	o.mu.Unlock()
	for _, r := range slices.Backward(undelivered) {
		r.AbandonAfter(r.sent)
	}
}

// noteWritten takes where a write began, and how many bytes the socket has taken.
func (o *Outbox) noteWritten(from, taken int) {
	if len(o.receipts) == 0 || o.socket == io.Discard {
		return
	}
	for i := 0; i < len(o.receipts) && o.receipts[i].end-o.receipts[i].size < from+taken; i++ {
		r := &o.receipts[i]
		if r.sent += max(min(r.end, from+taken)-max(r.end-r.size, from), 0); r.isDelivered() {
			r.Deliver()
		}
	}
	o.receipts = slices.DeleteFunc(o.receipts, receipt.isDelivered)
}

func (o *Outbox) add(parts [][]byte) {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	if len(o.data) == 0 && size > Allowance {
		o.data = spare.Get(size)
	}
	for _, part := range parts {
		o.data = append(o.data, part...)
	}
	o.recount()
}

// recount follows each change of the size.
func (o *Outbox) recount() {
	if bytes := o.size() / countedUnit * countedUnit; bytes != o.counted {
		o.count(bytes - o.counted)
		o.counted = bytes
	}
}

// AddRead is Add for a large reply to a read. If nothing waits, what the socket has room for goes there uncopied.
func (o *Outbox) AddRead(header, reply []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if socket, ok := o.socket.(net.Conn); ok && len(reply) > Allowance && o.unsent()+o.inFlight+len(header) == 0 {
		sent := poll.TryLongWrite(socket, reply)
		o.finished += sent
		reply = reply[sent:]
	}
	if o.unsent()+o.inFlight <= Allowance {
		o.add([][]byte{header, reply})
		return
	}
	o.backlog.Add(append(o.data, header...))
	o.backlog.AddRead(bytes.Clone(reply))
	o.data = nil
	o.recount()
}

// Shorten puts an error in place of the large replies to reads that have not begun to leave. It reports whether there were any.
func (o *Outbox) Shorten(failure []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	saved := o.backlog.Shorten(failure, func(offset, saved int) {
		for i := range o.receipts {
			if r := &o.receipts[i]; r.end > o.finished+o.inFlight+offset {
				r.end -= saved
			}
		}
	})
	o.recount()
	o.written.Broadcast()
	return saved > 0
}

// unsent is for a holder of the lock. It leaves out what is being written.
func (o *Outbox) unsent() int { return o.backlog.Len() + len(o.data) }

func (o *Outbox) size() int { return o.unsent() + o.inFlight }

// Size returns how many bytes are yet to be written.
func (o *Outbox) Size() int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.size()
}

// HasDelivered reports whether the socket has taken all that was added, and that was at least so many bytes.
func (o *Outbox) HasDelivered(bytes int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.finished >= bytes && o.unsent()+o.inFlight == 0
}

// Flush returns when all is written, or another caller is at it and little is left. So a
// peer that does not read stops whoever would add more.
func (o *Outbox) Flush() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.inFlight > 0 && o.unsent() > Allowance {
		o.written.Wait()
	}
	for o.needsWriter() {
		o.write()
	}
}

// FlushAside is Flush for a caller that must not wait.
func (o *Outbox) FlushAside() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.flushAside()
}

func (o *Outbox) flushAside() {
	if o.needsWriter() {
		go o.Flush()
	}
}

func (o *Outbox) needsWriter() bool { return o.inFlight == 0 && o.unsent() > 0 }

// FlushAtOnce is FlushAside, but itself writes what the socket has room for.
func (o *Outbox) FlushAtOnce() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.tryWrite()
	o.flushAside()
}

// tryWrite keeps the lock, and never waits.
func (o *Outbox) tryWrite() {
	if !o.needsWriter() || o.backlog.Len() > 0 {
		return
	}
	n := poll.TryWrite(o.socket, o.data)
	if n == 0 {
		return
	}
	o.noteWritten(o.finished, n)
	o.finished += n
	o.data = o.data[:copy(o.data, o.data[n:])]
	if len(o.data) == 0 && cap(o.data) > Allowance {
		spare.Put(o.data)
		o.data = nil
	}
	o.recount()
	o.written.Broadcast()
}

// FlushUnlessUrged is Flush, but it does not wait while the outbox is urged.
func (o *Outbox) FlushUnlessUrged() {
	o.FlushAtOnce()
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.isUrged && o.inFlight+o.unsent() > Allowance {
		if o.inFlight == 0 {
			go o.Flush() // Another caller may have added them.
		}
		o.written.Wait()
	}
}

// Urge says whether FlushUnlessUrged must return at once.
func (o *Outbox) Urge(isUrged bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.isUrged = isUrged
	o.written.Broadcast()
}

// FlushHurried is FlushAtOnce for a guest, which may also write through TLS, and leave to the socket what does not fit.
// No budget counts those bytes, and nothing tells their fate. So it leaves a large batch alone, and one with a Parcel.
func (o *Outbox) FlushHurried(socket poll.Lender) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.tryWrite()
	if o.needsWriter() && o.unsent() <= 2*Allowance && len(o.receipts) == 0 {
		socket.HurryWrites(true)
		o.write()
		socket.HurryWrites(false)
	}
	o.flushAside()
}

// Drain returns when all is written, or has failed to be.
func (o *Outbox) Drain() {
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

// Seal drops all later output. A notification would otherwise fail on the half-closed socket, and close it early.
func (o *Outbox) Seal() {
	o.mu.Lock()
	defer o.mu.Unlock()
	for o.inFlight > 0 {
		o.written.Wait()
	}
	o.socket = io.Discard
}

// IsSealed reports whether Seal has been called.
func (o *Outbox) IsSealed() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.socket == io.Discard
}

// write lets go of the lock meanwhile.
func (o *Outbox) write() {
	if o.behindSince.IsZero() {
		o.behindSince = time.Now()
	}
	batch, isOwn := o.data, o.backlog.Len() == 0 // Others may share a backlog's bytes.
	if isOwn {
		o.data, o.spare = o.spare[:0], nil
	} else {
		batch = o.backlog.Take(chunkSize)
	}
	o.inFlight = len(batch)
	from := o.finished
	for chunk := range slices.Chunk(batch, chunkSize) {
		o.writingSince = time.Now()
		o.mu.Unlock()
		n, err := o.socket.Write(chunk)
		if err != nil {
			o.fail()
		}
		o.mu.Lock()
		o.noteWritten(from, n)
		from += len(chunk)
	}
	o.inFlight, o.finished = 0, from
	o.recount()
	if o.backlog.Len() == 0 {
		o.behindSince = time.Time{}
	}
	if isOwn && cap(batch) <= Allowance {
		o.spare = batch
	} else if isOwn {
		spare.Put(batch)
	}
	o.written.Broadcast()
}

// IsStuck reports whether more than Allowance has been waiting for so long.
func (o *Outbox) IsStuck(limit time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.inFlight == 0 {
		return false
	}
	return o.inFlight+o.unsent() > Allowance && time.Since(o.behindSince) > limit
}

// LastWrite returns when the socket was last given a chunk.
func (o *Outbox) LastWrite() time.Time {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.writingSince
}

// IsWritingFor reports whether the socket has taken so long over one chunk.
func (o *Outbox) IsWritingFor(limit time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.inFlight > 0 && time.Since(o.writingSince) > limit
}

// Fail treats the socket as if a write to it had failed.
func (o *Outbox) Fail() { o.fail() }
