package poll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/protocol/once"
)

// A datedPort is a dated listener whose clocks the test sets.
type datedPort struct {
	*dated
	t          *testing.T
	tick, mono atomic.Int64
}

func listenDated(t *testing.T) *datedPort {
	p := &datedPort{t: t}
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	p.must(err)
	polled, err := Listen(tcp)
	p.must(err)
	p.dated = Date(polled, Clocks{
		Tick: func() once.Tick { return once.Tick(p.tick.Load()) },
		Mono: func() time.Duration { return time.Duration(p.mono.Load()) },
	}).(*dated)
	t.Cleanup(func() { _ = p.Close() })
	return p
}

func (p *datedPort) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *datedPort) await(what string, condition func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(10 * time.Second); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			p.t.Fatal("waited in vain until " + what)
		}
	}
}

// dial returns once the connection is in the listen queue.
func (p *datedPort) dial(input string) net.Conn {
	client, err := net.Dial("tcp", p.Addr().String())
	p.must(err)
	p.t.Cleanup(func() { _ = client.Close() })
	p.must(client.SetDeadline(time.Now().Add(5 * time.Second)))
	_, err = client.Write([]byte(input))
	p.must(err)
	p.await("the connection is queued", func() bool { return !p.QueueIsEmpty() })
	return client
}

func (p *datedPort) accept() net.Conn {
	conn, err := p.Accept()
	p.must(err)
	p.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// send returns once the byte has arrived.
func (p *datedPort) send(client, conn net.Conn) {
	before, _ := conn.(Metered).Arrived()
	_, err := client.Write([]byte("x"))
	p.must(err)
	p.await("the byte arrives", func() bool {
		arrived, _ := conn.(Metered).Arrived()
		return arrived > before
	})
}

// advance returns once the connection knows of the tick.
func (p *datedPort) advance(tick once.Tick, conn net.Conn) {
	p.tick.Store(int64(tick))
	m := conn.(Metered).Meter()
	p.await("the tick is noted", func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.arrivals.KnownBefore(1<<63) == tick
	})
}

func (p *datedPort) expectByte(conn net.Conn, want once.Tick) {
	p.t.Helper()
	_, err := conn.Read(make([]byte, 1))
	p.must(err)
	if got := KnownBeforeRead(conn); got != want {
		p.t.Errorf("the byte has tick %d, want %d", got, want)
	}
}

func TestInputKeepsTheTickFromBeforeItArrived(t *testing.T) {
	p := listenDated(t)
	client := p.dial("")
	conn := p.accept()
	p.advance(7, conn)
	p.send(client, conn)
	p.advance(60, conn)
	p.send(client, conn)
	p.expectByte(conn, 7)
	p.expectByte(conn, 60)
}

func TestQueuedConnectionKeepsTheTickFromBeforeItArrived(t *testing.T) {
	p := listenDated(t)
	p.tick.Store(7)
	p.lookAtQueue()
	client := p.dial("x")
	time.Sleep(lookInterval) // for the byte to follow
	p.tick.Store(60)
	conn := p.accept()
	p.send(client, conn)
	p.expectByte(conn, 7)
	p.expectByte(conn, 60)
}

func TestLongFreezeClosesEveryConnection(t *testing.T) {
	p := listenDated(t)
	open := p.dial("")
	p.advance(1, p.accept())
	queued := p.dial("")
	p.mono.Store(int64(longFreeze))
	accepted := make(chan net.Conn)
	go func() {
		for conn, err := p.Accept(); err == nil; conn, err = p.Accept() {
			accepted <- conn
		}
	}()
	for _, client := range []net.Conn{open, queued} {
		if _, err := io.ReadAll(client); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("a connection is still open")
		}
	}
	p.mono.Add(int64(drainTime))
	later, err := net.Dial("tcp", p.Addr().String())
	p.must(err)
	defer later.Close()
	conn := <-accepted
	defer conn.Close()
	if conn.RemoteAddr().String() != later.LocalAddr().String() {
		t.Error("a connection from before the freeze was accepted")
	}
}

func TestReadsOfOneTurnCountAsOne(t *testing.T) {
	var m Meter
	m.Count(10)
	m.SetTurn(true)
	m.Count(5)
	m.Count(5)
	m.SetTurn(false)
	if m.start != 10 {
		t.Errorf("the turn began at %d, want 10", m.start)
	}
	if m.Count(1); m.start != 20 {
		t.Errorf("the next read began at %d, want 20", m.start)
	}
}

// A command in hand is dated by the latest read, also while another goroutine drops the input behind it.
func TestDiscardedInputIsNoRead(t *testing.T) {
	for name, discard := range map[string]func(net.Conn){
		"some":     func(conn net.Conn) { Discard(conn) },
		"the rest": func(conn net.Conn) { DiscardRest(conn) },
	} {
		p := listenDated(t)
		client, conn := p.dial("x"), p.accept()
		p.expectByte(conn, 0)
		p.advance(5, conn)
		p.send(client, conn)
		LenderOf(conn).HurryReads(name == "some")
		discard(conn)
		p.await("the byte is dropped", func() bool {
			if name == "some" { // The poller may not have seen it yet.
				discard(conn)
			}
			return LenderOf(conn).Unread() == 0
		})
		_, err := conn.(Metered).Arrived() // It waits for the read in progress.
		p.must(err)
		if start, end := LastRead(conn); start != 0 || end != 1 || KnownBeforeRead(conn) != 0 {
			t.Errorf("after discarding %s, the latest read is %d to %d, of tick %d", name, start, end, KnownBeforeRead(conn))
		}
	}
}
