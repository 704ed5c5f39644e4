package poll

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/protocol/once"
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
	source
	clocks Clocks

	watching sync.Once
	life     context.Context
	stop     context.CancelFunc

	// These belong to Accept.
	emptyAt    once.Tick
	lookedAt   time.Duration
	drainUntil time.Duration
}

// A source is a listener of this package, on any system.
type source interface {
	net.Listener
	syscall.Conn
	SetDeadline(time.Time) error

	connections() []metered
}

// A metered connection counts its input.
type metered interface {
	input() *meter

	// arrived counts the bytes that have reached this machine, read or not.
	arrived() (uint64, error)

	// shutDown makes the connection end, for both sides.
	shutDown()
}

// Date returns a listener whose connections support KnownBeforeRead. One goroutine may
// call its Accept. It owns l, which is from Listen.
func Date(l Listener, clocks Clocks) net.Listener {
	d := &dated{source: l.(source), clocks: clocks, lookedAt: clocks.Mono()}
	d.life, d.stop = context.WithCancel(context.Background())
	return d
}

func (d *dated) Close() error {
	d.stop()
	return d.source.Close()
}

func (d *dated) Accept() (net.Conn, error) {
	d.watching.Do(func() { go d.watch() })
	for {
		d.lookAtQueue()
		if err := d.SetDeadline(time.Now().Add(lookInterval)); err != nil {
			return nil, err
		}
		conn, err := d.source.Accept()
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
		c := conn.(metered)
		c.input().first = d.emptyAt
		noteTick(c, d.clocks.Tick())
		return conn, nil
	}
}

func (d *dated) lookAtQueue() {
	d.isDraining()
	known := d.clocks.Tick()
	if d.queueIsEmpty() {
		d.emptyAt = known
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

func (d *dated) queueIsEmpty() (empty bool) {
	if raw, err := d.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			empty = err == nil && ready == 0
		})
	}
	return empty
}

// watch brings each new tick to the open connections.
func (d *dated) watch() {
	looks := time.NewTicker(lookInterval)
	defer looks.Stop()
	var noted once.Tick
	for lookedAt := d.clocks.Mono(); ; {
		select {
		case <-d.life.Done():
			return
		case <-looks.C:
		}
		known := d.clocks.Tick()
		now := d.clocks.Mono()
		switch {
		case now-lookedAt >= longFreeze:
			for _, c := range d.connections() {
				c.shutDown()
			}
		case known != noted:
			noted = known
			for _, c := range d.connections() {
				noteTick(c, known)
			}
		}
		lookedAt = now
	}
}

func noteTick(c metered, known once.Tick) {
	if arrived, err := c.arrived(); err == nil {
		m := c.input()
		m.mu.Lock()
		defer m.mu.Unlock()
		m.arrivals.Note(known, arrived)
	}
}

// A meter follows one connection's input.
type meter struct {
	first once.Tick // known before the connection arrived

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

func (m *meter) count(read int) {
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

func (m *meter) setTurn(on bool) {
	m.inTurn = on
	m.joined = false
}

// KnownBeforeRead returns a tick that the node knew before the bytes of the connection's
// latest Read arrived. It is for the goroutine that reads. TLS makes no difference, since
// that reads on only when it has no whole record left.
//
// For a connection that did not come from Date it returns zero, which is always safe.
func KnownBeforeRead(conn net.Conn) once.Tick {
	c, ok := beneath(conn).(metered)
	if !ok {
		return 0
	}
	m := c.input()
	m.mu.Lock()
	defer m.mu.Unlock()
	return max(m.first, m.arrivals.KnownBefore(m.start))
}
