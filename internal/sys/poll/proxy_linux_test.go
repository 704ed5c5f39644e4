package poll

import (
	"net"
	"testing"
	"time"
)

// throughProxy returns a dialled connection that a Proxy has taken over.
func throughProxy(t *testing.T, conn net.Conn) net.Conn {
	x, err := NewProxy()
	check(t, err)
	defer x.Close()
	conn = x.Dialed(conn)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

type dawdler struct{}

func (dawdler) Receive() bool { time.Sleep(shift); return true }
func (dawdler) Send()         {}

func TestAServerIsHeardWhileClientsWaitAheadOfIt(t *testing.T) {
	events, err := newEpoll()
	check(t, err)
	urgent, err := newEpoll()
	check(t, err)
	p := &poller{events: events, sockets: map[int32]*socket{}, users: 1, waiting: true} // It has no workers, and hires none.
	p.urgent.Store(urgent)
	t.Cleanup(func() { _, _ = events.close(), urgent.close() })
	x := &proxy{p.newListener(nil)}
	l := x.Listen(listenTCP(t))
	defer l.Close()
	say := func(from net.Conn, to Lender) {
		_, err := from.Write([]byte("x"))
		for check(t, err); to.Unread() == 0; {
			time.Sleep(time.Millisecond)
		}
	}
	for i := range mostInRounds + 1 {
		client, accepted := connect(t, l)
		if say(client, accepted); i == 0 {
			accepted.(*socket).setGuest(dawdler{})
		}
	}
	port := listenTCP(t)
	defer port.Close()
	conn, err := net.Dial("tcp", port.Addr().String())
	check(t, err)
	server, err := port.Accept()
	check(t, err)
	defer server.Close()
	dialled := LenderOf(x.Dialed(conn))
	defer dialled.Close()
	say(server, dialled)

	p.workShift(new(round))
	if !dialled.(*socket).readable.Load() {
		t.Error("a shift has ended, and the server's reply is still unheard")
	}
}
