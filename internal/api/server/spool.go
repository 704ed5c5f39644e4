package server

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/sys/poll"
)

const (
	// Input is spooled once a write to the client has taken this long.
	spoolAfter = 50 * time.Millisecond

	// While none comes, the time between two looks doubles from minSpoolRest to maxSpoolRest.
	minSpoolRest = 100 * time.Microsecond
	maxSpoolRest = 250 * time.Millisecond

	maxSpooled = 64 << 20

	// A stopping node shortens the replies of a client that has written, and takes this long over one write.
	stoppingPatience = profile.MinTimeOut
)

// A spool takes a connection's input while a reply waits for the client.
//
// Most libraries read nothing until they have sent a whole pipeline. If the node read no more either, both would
// wait until the client timed out, and sent it all again. The receiver takes what is here before it reads the socket.
//
// If the spool is full and the client still does not read, the rest of its input is discarded, and the connection ends with an error.
type spool struct {
	timer   *time.Timer   // under the connection's lock
	isTimed bool          // likewise: the timer runs for the present write
	stop    chan struct{} // fillSpool ends when it has received from this
	size    atomic.Int64

	hasOverflowed atomic.Bool

	// reading is held by whoever reads the socket, and guards the rest.
	reading sync.Mutex
	chunks  [][]byte
	taken   int // of the first

	// The receiver's input may be older than the socket's latest read. It is no older than this tick (R16).
	known once.Tick
	isOld bool
}

// beginWrite comes before a write that may wait for the client, and endWrite after it.
func (c *conn) beginWrite() {
	s := &c.spool
	s.isTimed = !c.hurried && c.lender != nil && !c.isStranger()
	switch {
	case !s.isTimed:
	case s.timer == nil:
		s.stop = make(chan struct{})
		s.timer = time.AfterFunc(spoolAfter, c.fillSpool)
	default:
		s.timer.Reset(spoolAfter)
	}
}

func (c *conn) endWrite() {
	if c.spool.isTimed && !c.spool.timer.Stop() {
		c.spool.stop <- struct{}{}
		c.noteBacklog()
	}
}

// fillSpool runs beside that write, whose goroutine holds the connection's lock.
func (c *conn) fillSpool() {
	var standoff poll.Standoff
	began := time.Now()
	for rest := time.Duration(0); ; {
		select {
		case <-c.spool.stop:
			return
		case <-time.After(rest):
		}
		rest = min(max(2*rest, minSpoolRest), maxSpoolRest)
		if c.server.stopping.Err() != nil && c.wrote.Load() && time.Since(began) >= stoppingPatience {
			c.reprieve.Begin(c.lender)
		}
		if c.spoolOnce(&standoff) {
			rest = 0
		}
	}
}

// spoolOnce reports whether it has read anything. It leaves half of the user's memory for commands and replies.
func (c *conn) spoolOnce(standoff *poll.Standoff) bool {
	s, memory := &c.spool, c.share.buffered
	if !s.reading.TryLock() {
		return false
	}
	defer s.reading.Unlock()
	if s.hasOverflowed.Load() {
		return poll.Discard(c.socket)
	}
	if len(s.chunks) == 0 || len(s.chunks[len(s.chunks)-1]) == chunkSize {
		hasRoom := s.size.Load() < maxSpooled && memory.hasRoom(int(memory.limit/2))
		if !hasRoom && standoff.IsHopeless(c.lender, c.wrote.Load(), c.resender.Load() != 0) {
			s.hasOverflowed.Store(true)
			c.emptySpool()
			return true
		}
		if !hasRoom || c.lender.Unread() == 0 {
			return false
		}
		memory.add(chunkSize)
		s.chunks = append(s.chunks, spareChunks.Get().(*[chunkSize]byte)[:0])
	}
	s.known, s.isOld = c.knownBeforeInput(), true
	last := &s.chunks[len(s.chunks)-1]
	n, _ := c.socket.Read((*last)[len(*last):chunkSize]) // The receiver meets any error again.
	*last = (*last)[:len(*last)+n]
	s.size.Add(int64(n))
	return n > 0
}

// lookForEnd is for a connection whose receiver may be waiting behind a pop. It needs the connection's lock.
func (c *conn) lookForEnd() {
	s := &c.spool
	if c.blockedBy == nil || !poll.HidesItsEnd(c.socket) || !s.reading.TryLock() {
		return
	}
	defer s.reading.Unlock()
	if len(s.chunks) == 0 {
		c.share.buffered.add(chunkSize)
		s.chunks = append(s.chunks, spareChunks.Get().(*[chunkSize]byte)[:0])
	}
	s.known, s.isOld = c.knownBeforeInput(), true
	last := &s.chunks[len(s.chunks)-1]
	n, hasEnded := poll.ReadAhead(c.socket, (*last)[len(*last):chunkSize])
	*last = (*last)[:len(*last)+n]
	if s.size.Add(int64(n)); hasEnded {
		c.hungUp.Store(true)
	}
}

// knownBeforeInput returns a tick that this node knew before the input in hand arrived.
func (c *conn) knownBeforeInput() once.Tick {
	if c.spool.isOld {
		return c.spool.known
	}
	return poll.KnownBeforeRead(c.socket)
}

// readInput is one read of the receiver. If there is nothing, it lends the socket until there is cause to read again.
func (c *conn) readInput() (int, error) {
	s := &c.spool
	s.reading.Lock()
	defer s.reading.Unlock()
	if s.hasOverflowed.Load() {
		return 0, os.ErrDeadlineExceeded // as at a dismissal
	}
	if len(s.chunks) > 0 {
		return c.unspool(c.input.space()), nil
	}
	s.isOld = false
	n, err := c.socket.Read(c.input.space())
	switch {
	case err != poll.ErrEmpty:
		return n, err
	case n > 0: // TLS may give both, and a guest would read over these bytes
		return n, nil
	}
	return 0, c.lender.Lend(guest{c})
}

func (c *conn) unspool(space []byte) int {
	s := &c.spool
	first := s.chunks[0]
	n := copy(space, first[s.taken:])
	s.size.Add(int64(-n))
	if s.taken += n; s.taken == len(first) {
		spareChunks.Put((*[chunkSize]byte)(first[:chunkSize]))
		c.share.buffered.add(-chunkSize)
		s.chunks[0] = nil
		s.chunks, s.taken = s.chunks[1:], 0
	}
	return n
}

// closeSpool is the receiver's last act. It keeps the lock, so that nothing more is read.
func (c *conn) closeSpool() {
	c.spool.reading.Lock()
	c.emptySpool()
}

func (c *conn) emptySpool() {
	s := &c.spool
	c.share.buffered.add(-chunkSize * len(s.chunks))
	s.chunks = nil
	s.size.Store(0)
}
