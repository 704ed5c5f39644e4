package server

import (
	"container/list"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/slowreader"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/queue"
)

const (
	chunkSize = 32 << 10

	// A large reply waits this long for room before another client is dropped to make it.
	// One that has already taken nothing for so long is dropped at once.
	roomPatience = 250 * time.Millisecond
	lookInterval = roomPatience / 10

	// A parcel is written so many chunks at a time, which shows that its client reads.
	chunksPerWrite = 16

	// The kernel takes the rest of a reply within this time, if it can.
	reprievePatience = 50 * time.Millisecond
)

var errShortened = errors.New(slowreader.Failure)

var spareChunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// outgoing holds the large replies that are being written.
//
// A reply gets its memory only once it is counted, and is counted until that memory is
// free again. So the limit is passed by one reply at most, whatever the clients and the
// scheduler do. All replies are made of like chunks, and leave the collector no garbage.
//
// Each pins its memory for as long as its client likes, so if room does not come, the
// client that has pinned the most for the longest loses its connection. Refusing the new
// reply instead would let clients that never read shut out those that do. It is always a
// client of the user who holds the most.
type outgoing struct {
	limit int

	door           queue.Mutex // held by the one reply that is looking for room
	reprievedUntil time.Time   // under door
	freed          queue.Bell  // rung when a parcel has gone

	mu       sync.Mutex
	bytes    int
	parcels  list.List // of *parcel
	lookedAt time.Time
}

// A parcel is one large reply.
type parcel struct {
	conn   *conn
	share  *share
	since  time.Time
	bytes  int
	place  *list.Element
	chunks net.Buffers

	// These are under the lock of outgoing.
	delivery *poll.Delivery
	isStuck  bool
}

// pack waits for room for a reply that was asked for at the given time, and copies it.
func (o *outgoing) pack(c *conn, reply []byte, asked time.Time) *parcel {
	c.counters.sent.Add(uint64(len(reply)))
	count := (len(reply) + chunkSize - 1) / chunkSize
	p := &parcel{conn: c, share: c.share, bytes: count * chunkSize, chunks: make(net.Buffers, 0, count)}
	o.enter(p, asked.Add(roomPatience))
	for part := range slices.Chunk(reply, chunkSize) {
		p.chunks = append(p.chunks, append(spareChunks.Get().(*[chunkSize]byte)[:0], part...))
	}
	return p
}

func (o *outgoing) enter(p *parcel, patientUntil time.Time) {
	o.door.Lock()
	defer o.door.Unlock()
	for !o.tryAdd(p) {
		if now := time.Now(); !now.Before(o.reprievedUntil) && o.dropWorst(now.Before(patientUntil)) {
			<-o.freed
			continue
		}
		select {
		case <-o.freed:
		case <-time.After(lookInterval):
		}
	}
}

func (o *outgoing) tryAdd(p *parcel) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bytes >= o.limit/2 && time.Since(o.lookedAt) >= lookInterval {
		o.lookedAt = time.Now()
		for e := o.parcels.Front(); e != nil; e = e.Next() {
			other := e.Value.(*parcel)
			other.isStuck = other.delivery.IsOverdue(roomPatience)
		}
	}
	if o.bytes >= o.limit {
		return false
	}
	p.since, p.place, p.delivery = time.Now(), o.parcels.PushBack(p), poll.NewDelivery(p.conn.socket)
	o.bytes += p.bytes
	p.share.buffered.add(p.bytes)
	return true
}

// dropWorst ends a write, unless there is room after all, or its client gets a reprieve.
func (o *outgoing) dropWorst(onlyIfStuck bool) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.bytes < o.limit {
		return false
	}
	var worst *parcel
	greediest := o.greediest()
	now, most := time.Now(), -1.0
	for e := o.parcels.Front(); e != nil; e = e.Next() {
		p := e.Value.(*parcel)
		if cost := float64(p.bytes) * now.Sub(p.since).Seconds(); p.share == greediest && cost > most && (p.isStuck || !onlyIfStuck) {
			worst, most = p, cost
		}
	}
	if worst == nil {
		return false
	}
	if c := worst.conn; c.wrote.Load() && c.reprieve.Begin(c.lender) {
		o.reprievedUntil = now.Add(reprievePatience)
		return false
	}
	_ = worst.conn.socket.SetWriteDeadline(past) // If it is closed, so much the better.
	return true
}

// greediest returns the share with the most bytes in parcels.
func (o *outgoing) greediest() (most *share) {
	bytes := map[*share]int{}
	for e := o.parcels.Front(); e != nil; e = e.Next() {
		p := e.Value.(*parcel)
		bytes[p.share] += p.bytes
		if bytes[p.share] > bytes[most] {
			most = p.share
		}
	}
	return most
}

// deliver writes a parcel, and frees it. It returns how much the socket has taken.
func (o *outgoing) deliver(p *parcel) (sent int, err error) {
	for rest := slices.Clone(p.chunks); len(rest) > 0 && err == nil; {
		count := min(len(rest), chunksPerWrite)
		var n int
		n, err = writeParts(p.conn.socket, rest[:count])
		if sent += n; count < len(rest) {
			o.mu.Lock()
			p.delivery.NoteWrite(time.Now())
			p.isStuck = false
			o.mu.Unlock()
		}
		rest = rest[count:]
	}
	for _, chunk := range p.chunks {
		spareChunks.Put((*[chunkSize]byte)(chunk[:chunkSize]))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.parcels.Remove(p.place)
	o.bytes -= p.bytes
	p.share.buffered.add(-p.bytes)
	o.freed.Ring()
	return sent, err
}

func writeParts(socket net.Conn, parts net.Buffers) (int, error) {
	if lender, ok := socket.(poll.Lender); ok {
		return lender.WriteParts(parts)
	}
	n, err := parts.WriteTo(socket)
	return int(n), err
}
