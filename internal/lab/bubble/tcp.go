package bubble

import (
	"bytes"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/sys/poll"
)

// This file is the kernel's side of a connection, and conn.go the program's. All of it runs under Network.mu.

// The buffers are about those of Linux.
const (
	dialledBuffer  = 2 << 20   // unsent bytes
	acceptedBuffer = 256 << 10 // the same, as tcp.ListenForClients sets it
	leastWindow    = 128 << 10 // bytes that are in flight or unread

	// A far connection has a window that carries this many bytes a second.
	farRate = 50 << 20
)

// A Conn is one end of a TCP connection. It is a poll.Lender, and has the methods of a *net.TCPConn that tests need.
//
// Bytes go from unsent, as far as the peer's window allows, over the wire into the peer's unread.
type Conn struct {
	host     *Host
	address  netip.AddrPort
	peer     *Conn
	listener *listener // nil at the dialler
	changed  sync.Cond

	out            wire
	unsent         bytes.Buffer
	maxUnsent      int
	unacknowledged int // bytes that are sent, and not known to have arrived
	occupied       int // bytes that are sent, and not known to have been read
	wantsEnd       bool
	hasSentEnd     bool

	unread     bytes.Buffer
	window     int
	inputEnded bool
	meter      poll.Meter

	isClosed bool
	isAbrupt bool  // see SetLinger
	failure  error // why no more can be sent, after a reset

	reads, writes direction
	isWriting     bool   // Writes do not interleave.
	leftBehind    []byte // by a hurried Write
}

type direction struct {
	deadline  alarm
	changes   int // counts the deadlines
	isHurried bool
}

func newConn(h *Host, address netip.AddrPort, maxUnsent int) *Conn {
	c := &Conn{host: h, address: address, maxUnsent: maxUnsent}
	c.changed.L = &h.network.mu
	c.out.from = c
	return c
}

func (c *Conn) join(peer *Conn) {
	c.peer = peer
	roundTrip := 2 * c.host.network.delay(c.host, peer.host)
	c.window = max(leastWindow, int(roundTrip.Seconds()*farRate))
}

// transmit sends what the peer has room for, and then the end of the stream.
func (c *Conn) transmit() {
	if c.failure != nil || c.host.state == frozen {
		return
	}
	if n := min(c.unsent.Len(), c.peer.window-c.occupied); n > 0 {
		c.unacknowledged += n
		c.occupied += n
		p := c.out.next()
		p.data = append(p.data, c.unsent.Next(n)...)
	}
	if c.wantsEnd && !c.hasSentEnd && c.unsent.Len() == 0 {
		c.hasSentEnd = true
		c.out.next().isEnd = true
	}
}

func (c *Conn) receive(p *packet) {
	defer c.changed.Broadcast()
	switch {
	case len(p.data) > 0 && (c.isClosed || c.failure != nil):
		c.abort()
		return
	case c.failure != nil:
		return
	case len(p.data) > 0:
		c.unread.Write(p.data)
		c.out.next().arrived += len(p.data)
	}
	c.inputEnded = c.inputEnded || p.isEnd
	c.unacknowledged -= p.arrived
	c.occupied -= p.read
	if p.isReset {
		c.fail()
	}
	c.transmit()
}

// fail drops the output. As on Linux, input that has arrived can still be read.
func (c *Conn) fail() {
	c.failure = syscall.ECONNRESET
	if c.inputEnded {
		c.failure = syscall.EPIPE
	}
	c.unsent = bytes.Buffer{}
	c.unacknowledged = 0
}

func (c *Conn) abort() {
	c.fail()
	c.out.next().isReset = true
}

// vanish forgets the connection, as a machine does that loses its power.
func (c *Conn) vanish() {
	c.fail()
	c.out.packets = nil
}

// close sends the rest of the output and its end. If input is unread, it resets the connection instead.
func (c *Conn) close() {
	if c.isClosed {
		return
	}
	c.isClosed, c.wantsEnd = true, true
	if c.listener != nil {
		delete(c.listener.accepted, c)
	}
	if (c.unread.Len() > 0 || c.isAbrupt) && c.failure == nil {
		c.abort()
	}
	c.unread = bytes.Buffer{}
	c.transmit()
	c.changed.Broadcast()
}

func (c *Conn) hasEnded() bool { return c.isClosed && len(c.out.packets) == 0 }

// A packet is all that one end sends at one instant.
type packet struct {
	at             time.Time // when it arrives
	data           []byte
	arrived, read  int // how many more of the other end's bytes have
	isEnd, isReset bool
}

// A wire carries packets one way, in order. It loses none: a cut holds them, as TCP's retransmissions would.
type wire struct {
	from    *Conn
	packets []*packet
	isHeld  bool
}

// next returns the packet that leaves now.
func (w *wire) next() *packet {
	at := time.Now().Add(w.delay())
	if n := len(w.packets); n > 0 && !w.packets[n-1].at.Before(at) {
		return w.packets[n-1]
	}
	p := &packet{at: at}
	if w.packets = append(w.packets, p); len(w.packets) == 1 {
		time.AfterFunc(w.delay(), w.deliver)
	}
	return p
}

func (w *wire) delay() time.Duration { return w.from.host.network.delay(w.from.host, w.from.peer.host) }

// isOpen reports whether the first packet can pass.
func (w *wire) isOpen() bool {
	n, from, to := w.from.host.network, w.from.host.ip, w.from.peer.host.ip
	return n.passes(from, to) && (len(w.packets) == 0 || n.fits(from, to, len(w.packets[0].data))) // A reset drops the held packets.
}

func (w *wire) deliver() {
	w.from.changed.L.Lock()
	defer w.from.changed.L.Unlock()
	for len(w.packets) > 0 {
		p := w.packets[0]
		if w.isHeld = !w.isOpen(); w.isHeld {
			return
		}
		if wait := time.Until(p.at); wait > 0 {
			time.AfterFunc(wait, w.deliver)
			return
		}
		w.packets = w.packets[1:]
		w.from.peer.receive(p)
	}
}

// resume sends the held packets again, if their cut has healed.
func (w *wire) resume() {
	if w.isHeld && w.isOpen() {
		w.isHeld = false
		time.AfterFunc(w.delay(), w.deliver)
	}
}
