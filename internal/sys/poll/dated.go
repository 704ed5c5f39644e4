package poll

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// lookInterval is how soon a new tick applies to new input.
	lookInterval = 50 * time.Millisecond

	// After a freeze this long, every connection is closed.
	longFreeze = 30 * time.Second

	// For at most this long after it, so are those that come out of the listen queue.
	drainTime = time.Second
)

// Clocks is what a dated listener goes by. Any goroutine may call its functions.
type Clocks struct {
	Tick func() once.Tick     // the latest that the node knows
	Mono func() time.Duration // runs through a pause or a suspend
}

// A dated listener knows for the input of each connection a tick from before it arrived,
// as R16 needs. [once.Arrivals] has the rule for an open connection. One that has waited in
// the listen queue starts from the tick at which that queue was last seen empty.
//
// That covers the input that has reached this machine. A long freeze also holds input back
// at the client: behind a full receive window, or in retransmissions if the whole machine
// froze. It would come in afterwards and look new. So a long freeze closes every connection.
type dated struct {
	Source
	clocks Clocks

	watching sync.Once
	life     context.Context
	stop     context.CancelFunc

	// These belong to Accept.
	emptyAt    once.Tick
	emptySince func() time.Duration // how long ago that was; nil until the queue has been seen empty
	lookedAt   time.Duration
	drainUntil time.Duration
}

// A Source is a listener whose input can be dated: one of this package, or one in memory.
type Source interface {
	net.Listener
	SetDeadline(time.Time) error

	// QueueIsEmpty reports whether no connection waits to be accepted.
	QueueIsEmpty() bool

	// Connections returns those that were accepted and are open.
	Connections() []Metered
}

// A Metered connection counts its input.
type Metered interface {
	Meter() *Meter

	// Arrived counts the bytes that have reached this machine, read or not.
	Arrived() (uint64, error)

	// ShutDown makes the connection end, for both sides.
	ShutDown()
}

// Date returns a listener whose connections support KnownBeforeRead. One goroutine may
// call its Accept. It owns l, which must be a Source.
func Date(l Listener, clocks Clocks) net.Listener {
	d := &dated{Source: l.(Source), clocks: clocks, lookedAt: clocks.Mono()}
	d.life, d.stop = context.WithCancel(context.Background())
	return d
}

func (d *dated) Close() error {
	d.stop()
	return d.Source.Close()
}

func (d *dated) Accept() (net.Conn, error) {
	d.watching.Do(func() { go d.watch() })
	for {
		d.lookAtQueue()
		if err := d.SetDeadline(time.Now().Add(clock.UntilBeat(lookInterval))); err != nil {
			return nil, err
		}
		conn, err := d.Source.Accept()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			continue
		}
		if err != nil {
			return nil, err
		}
		if d.isDraining() {
			_ = conn.Close()
			continue
		}
		c := conn.(Metered)
		c.Meter().first, c.Meter().maxAge = d.emptyAt, d.emptySince
		noteTick(c, d.clocks.Tick())
		return conn, nil
	}
}

func (d *dated) lookAtQueue() {
	d.isDraining()
	known, at := d.clocks.Tick(), d.clocks.Mono()
	if d.QueueIsEmpty() {
		d.emptyAt, d.emptySince = known, func() time.Duration { return d.clocks.Mono() - at }
		d.drainUntil = 0
	}
}

// isDraining reports whether the listen queue may hold connections from a long freeze.
func (d *dated) isDraining() bool {
	now := d.clocks.Mono()
	if now-d.lookedAt >= longFreeze {
		d.drainUntil = now + drainTime
	}
	d.lookedAt = now
	return now < d.drainUntil
}

// QueueIsEmpty implements Source.
func (l *listener) QueueIsEmpty() (empty bool) {
	if raw, err := l.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			empty = err == nil && ready == 0
		})
	}
	return empty
}

// watch brings each new tick to the open connections.
func (d *dated) watch() {
	var noted once.Tick
	for lookedAt := d.clocks.Mono(); clock.Beat(d.life, lookInterval); {
		known := d.clocks.Tick()
		now := d.clocks.Mono()
		switch {
		case now-lookedAt >= longFreeze:
			for _, c := range d.Connections() {
				c.ShutDown()
			}
		case known != noted:
			noted = known
			for _, c := range d.Connections() {
				noteTick(c, known)
			}
		}
		lookedAt = now
	}
}

func noteTick(c Metered, known once.Tick) {
	if arrived, err := c.Arrived(); err == nil {
		m := c.Meter()
		m.mu.Lock()
		defer m.mu.Unlock()
		m.arrivals.Note(known, arrived)
	}
}

// A Meter follows one connection's input.
type Meter struct {
	first  once.Tick            // the log had it before the connection arrived
	maxAge func() time.Duration // of the connection; may be nil

	// The reader changes these in one step with its system call.
	taken      uint64 // bytes read
	start, end uint64 // the offsets of the latest read

	// Input that is discarded counts as no read. So another goroutine may discard it while the commands in hand are dated.
	isGivenUp bool

	// A guest reads until the socket is empty before it handles anything. So all the
	// reads of its turn count as one.
	inTurn, joined bool

	mu       sync.Mutex
	arrivals once.Arrivals
}

// Taken returns how many bytes have been read.
func (m *Meter) Taken() uint64 { return m.taken }

// Count records the result of one read.
func (m *Meter) Count(read int) {
	if read <= 0 {
		return
	}
	m.taken += uint64(read)
	if m.isGivenUp {
		return
	}
	if !m.joined {
		m.start = m.end
	}
	m.joined, m.end = m.inTurn, m.taken
}

// SetTurn marks the start or the end of a guest's turn.
func (m *Meter) SetTurn(on bool) {
	m.inTurn = on
	m.joined = false
}

// KnownBeforeRead returns a tick that the node knew before the bytes of the connection's
// latest Read arrived. It is for the goroutine that reads. TLS makes no difference, since
// that reads on only when it has no whole record left.
//
// For a connection that did not come from Date it returns zero, which is always safe.
func KnownBeforeRead(conn net.Conn) once.Tick {
	c, ok := beneath(conn).(Metered)
	if !ok {
		return 0
	}
	m := c.Meter()
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.first, m.arrivals.KnownBefore(m.start))
}
