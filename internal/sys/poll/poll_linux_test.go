package poll

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"
)

// patience only keeps a broken test from hanging.
const patience = 30 * time.Second

// No worker may outlive its listener and sockets.
func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listenTCP(t *testing.T) *net.TCPListener {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	check(t, err)
	return tcp
}

func listen(t *testing.T) Listener {
	l, err := Listen(listenTCP(t))
	check(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

func connect(t *testing.T, l net.Listener) (client *net.TCPConn, server Lender) {
	dialled, err := net.Dial("tcp", l.Addr().String())
	check(t, err)
	accepted, err := l.Accept()
	check(t, err)
	for _, conn := range []net.Conn{dialled, accepted} {
		check(t, conn.SetDeadline(time.Now().Add(patience)))
		t.Cleanup(func() { _ = conn.Close() })
	}
	return dialled.(*net.TCPConn), accepted.(Lender)
}

// An echo sends back its input, as the socket's owner or as its guest.
type echo struct {
	Lender
	buffer  [4096]byte
	n       int
	asGuest atomic.Int64 // bytes
}

func (e *echo) run() {
	defer e.Close()
	e.HurryReads(true)
	for {
		n, err := e.Read(e.buffer[:])
		switch err {
		case ErrEmpty:
			err = e.Lend(e)
		case nil:
			_, err = e.Write(e.buffer[:n])
		}
		if err != nil {
			return
		}
	}
}

func (e *echo) Receive() bool {
	e.n, _ = e.Read(e.buffer[:])
	return e.n > 0
}

func (e *echo) Send() {
	e.asGuest.Add(int64(e.n))
	e.HurryWrites(true)
	defer e.HurryWrites(false)
	_, _ = e.Write(e.buffer[:e.n])
}

func startEcho(t *testing.T, l net.Listener) (*net.TCPConn, *echo) {
	client, server := connect(t, l)
	e := &echo{Lender: server}
	go e.run()
	return client, e
}

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(b)
	return b
}

func exchange(client net.Conn, size int) error {
	sent, got := noise(size), make([]byte, size)
	if _, err := client.Write(sent); err != nil {
		return err
	}
	if _, err := io.ReadFull(client, got); err != nil || bytes.Equal(got, sent) {
		return err
	}
	return errors.New("other bytes came back")
}

func TestNoInputIsMissed(t *testing.T) {
	l := listen(t)
	var clients sync.WaitGroup
	var asGuest atomic.Int64
	for range 2 * mostInRounds / 3 {
		client, e := startEcho(t, l)
		clients.Go(func() {
			for range 100 {
				if err := exchange(client, 1+rand.N(1<<rand.N(14))); err != nil {
					t.Error(err)
					return
				}
			}
			asGuest.Add(e.asGuest.Load())
		})
	}
	if clients.Wait(); asGuest.Load() == 0 {
		t.Error("no guest was called")
	}
}

func TestAnEndThatComesWithTheLastBytesIsSeen(t *testing.T) {
	l := listen(t)
	for range 200 {
		client, _ := startEcho(t, l)
		_, err := client.Write([]byte("last"))
		check(t, errors.Join(err, client.CloseWrite()))
		if got, err := io.ReadAll(client); err != nil || string(got) != "last" {
			t.Fatalf("got %q, %v", got, err)
		}
		check(t, client.Close())
	}
}

// A flood is a guest that writes more than a socket holds.
type flood struct {
	Lender
	bytes []byte
	sent  chan struct{}
}

func (flood) Receive() bool { return true }

func (f flood) Send() {
	_, _ = f.Read(make([]byte, 2))
	f.HurryWrites(true)
	_, _ = f.Write(f.bytes[:len(f.bytes)-1])
	_, _ = f.Write(f.bytes[len(f.bytes)-1:])
	f.HurryWrites(false)
	close(f.sent)
}

func TestAGuestDoesNotWaitForItsClient(t *testing.T) {
	client, server := connect(t, listen(t))
	f := flood{server, noise(32 << 20), make(chan struct{})}
	server.HurryReads(true)
	go func() {
		for server.Lend(f) == nil {
			_, _ = server.Read(make([]byte, 2))
		}
	}()
	for sent := false; !sent; { // until a byte finds the socket lent
		_, err := client.Write([]byte{0})
		check(t, err)
		select {
		case <-f.sent:
			sent = true
		case <-time.After(time.Second):
		}
	}
	got := make([]byte, len(f.bytes))
	if _, err := io.ReadFull(client, got); err != nil || !bytes.Equal(got, f.bytes) {
		t.Errorf("other bytes arrived: %v", err)
	}
}

// A laggard is an echo that gets stuck as a guest.
type laggard struct {
	*echo
	stuck, resume chan struct{}
}

func (l laggard) Receive() bool {
	close(l.stuck)
	<-l.resume
	return l.echo.Receive()
}

// lend lends a socket that has no owner.
func lend(server Lender, guest Guest) {
	s := server.(*socket)
	s.HurryReads(true)
	s.setGuest(guest)
}

// relieve returns once the listener's workers have left.
func relieve(t *testing.T, l Listener) {
	client, _ := startEcho(t, l)
	l.Relieve(true)
	for p, workers := l.(*listener).poller, 2; workers > 1; time.Sleep(time.Millisecond) {
		_, err := client.Write([]byte{0})
		check(t, err)
		p.mu.Lock()
		workers = p.workers
		p.mu.Unlock()
	}
}

func TestAStuckGuestHoldsUpNeitherItsRoundNorLaterOnes(t *testing.T) {
	l := listen(t)
	relieve(t, l) // so that all three are in one round
	before, _ := startEcho(t, l)
	client, server := connect(t, l)
	after, _ := startEcho(t, l)
	stuck := laggard{&echo{Lender: server}, make(chan struct{}), make(chan struct{})}
	lend(server, stuck)
	l.Sweep()
	time.Sleep(10 * time.Millisecond) // for the echoes to lend their sockets
	expect := func(c net.Conn) { _, err := c.Read(make([]byte, 1)); check(t, err) }
	for _, c := range []net.Conn{before, client, after} {
		_, err := c.Write([]byte{0})
		check(t, err)
	}
	l.Relieve(false)
	<-stuck.stuck
	expect(before)
	expect(after)
	check(t, exchange(before, 10))
	close(stuck.resume)
	expect(client)
}

func TestOnlySweepsServeWhileTheWorkersAreRelieved(t *testing.T) {
	l := listen(t)
	client, server := connect(t, l)
	e := &echo{Lender: server}
	lend(server, e)
	relieve(t, l)
	_, err := client.Write([]byte{0})
	check(t, err)
	if time.Sleep(10 * time.Millisecond); e.asGuest.Load() > 0 {
		t.Error("a worker is left")
	}
	for start := time.Now(); e.asGuest.Load() == 0 && time.Since(start) < patience; {
		l.Sweep()
	}
	_, err = client.Read(make([]byte, 1))
	check(t, err)
	l.Relieve(false)
	check(t, exchange(client, 10))
}

func TestWaitsEnd(t *testing.T) {
	waits := map[string]func(Lender) error{
		"read":  func(s Lender) error { _, err := s.Read(make([]byte, 1)); return err },
		"write": func(s Lender) error { _, err := s.Write(make([]byte, 32<<20)); return err },
		"lend": func(s Lender) (err error) {
			for err == nil {
				err = s.Lend(&echo{Lender: s})
			}
			return err
		},
	}
	ends := map[error]func(Lender){
		os.ErrDeadlineExceeded: func(s Lender) { _ = s.SetDeadline(time.Now().Add(time.Millisecond)) },
		net.ErrClosed:          func(s Lender) { _ = s.Close() },
	}
	l := listen(t)
	for name, wait := range waits {
		for want, end := range ends {
			_, server := connect(t, l)
			check(t, server.SetDeadline(time.Time{}))
			time.AfterFunc(10*time.Millisecond, func() { end(server) })
			if err := wait(server); !errors.Is(err, want) {
				t.Errorf("a %s ended with %v, want %v", name, err, want)
			}
		}
	}
}

func TestSocketsOutliveTheirListener(t *testing.T) {
	l := listen(t)
	client, _ := startEcho(t, l)
	check(t, l.Close())
	check(t, exchange(client, 10))
}

func TestQuietCarriesMoreThanASocketHolds(t *testing.T) {
	client, _ := startEcho(t, listen(t))
	conn, sent := Quiet(client), noise(16<<20)
	go func() {
		_, _ = conn.Write(sent)
		_ = client.CloseWrite()
	}()
	if got, err := io.ReadAll(conn); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes of %d: %v", len(got), len(sent), err)
	}
}

func TestUnreadCountsWhatTheKernelHolds(t *testing.T) {
	client, server := connect(t, listen(t))
	_, err := client.Write(noise(1000))
	check(t, err)
	_, err = io.ReadFull(server, make([]byte, 300))
	check(t, err)
	for start := time.Now(); server.Unread() != 700; time.Sleep(time.Millisecond) {
		if time.Since(start) > patience {
			t.Fatalf("%d bytes are unread", server.Unread())
		}
	}
}
