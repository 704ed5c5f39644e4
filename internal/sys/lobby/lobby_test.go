package lobby

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
)

type fakeConn struct {
	net.Conn
	from   string
	closed bool
}

func (c *fakeConn) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.from), 1234))
}

func (c *fakeConn) Close() error {
	c.closed = true
	return nil
}

// A port closes each guest as soon as it is evicted.
type port struct {
	*Lobby
	t      *testing.T
	guests []*Guest
}

func (p *port) call(from string) *Guest {
	g := p.Enter(p.t.Context(), &fakeConn{from: from})
	p.guests = append(p.guests, g)
	for _, other := range p.guests {
		if evicted(other) {
			other.Close()
		}
	}
	return g
}

func evicted(g *Guest) bool { return g.conn.(*fakeConn).closed }

func TestAFloodEvictsOnlyItself(t *testing.T) {
	const size = 32
	for _, test := range []struct {
		name                      string
		caller                    string
		flood                     func(i int) string
		callerGreets, floodGreets bool
		survives                  bool
	}{
		{name: "another address", caller: "10.0.0.1", flood: func(int) string { return "10.0.0.2" }, survives: true},
		{name: "a whole /64", caller: "2001:db8:1::1", flood: func(i int) string { return fmt.Sprintf("2001:db8::%x", i) }, survives: true},
		{name: "same address, silent flood", caller: "10.0.0.1", flood: func(int) string { return "10.0.0.1" }, callerGreets: true, survives: true},
		{name: "same address and stage", caller: "10.0.0.1", flood: func(int) string { return "::ffff:10.0.0.1" }, callerGreets: true, floodGreets: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			p := &port{Lobby: New(size), t: t}
			caller := p.call(test.caller)
			if test.callerGreets {
				Greeted(caller.Context())
			}
			for i := range 10 * size {
				if g := p.call(test.flood(i)); test.floodGreets {
					Greeted(g.Context())
				}
			}
			if evicted(caller) == test.survives {
				t.Errorf("evicted: %v", evicted(caller))
			}
			if p.count != size || len(p.present) != size {
				t.Errorf("%d guests, and %d present", p.count, len(p.present))
			}
		})
	}
}

// Behind a load balancer, every caller has the flood's address.
func TestHellosAtACallersAddressMustRefillTheLobbyToEvictIt(t *testing.T) {
	const size = 32
	p := &port{Lobby: New(size), t: t}
	flood := func(hellos int) {
		for range hellos {
			Greeted(p.call("10.0.0.1").Context())
		}
	}
	flood(3 * size)
	caller := p.call("10.0.0.1")
	Greeted(caller.Context())
	flood(size - 1)
	if evicted(caller) {
		t.Error("the caller was evicted before it could finish its handshake")
	}
}

func TestAFewConnectionsDoNotStandOutAmongManyAddresses(t *testing.T) {
	p := &port{Lobby: New(32), t: t}
	for i := range 32 {
		p.call(fmt.Sprint("10.0.1.", i))
	}
	first := p.call("10.0.0.1")
	for range smallGroup - 1 {
		p.call("10.0.0.1")
	}
	if evicted(first) || !evicted(p.guests[0]) {
		t.Error("it was not the oldest that was evicted")
	}
}

func TestAGuestThatHasLeftIsSafe(t *testing.T) {
	p := &port{Lobby: New(1), t: t}
	proven := p.call("10.0.0.1")
	proven.Leave()
	Greeted(proven.Context())
	p.call("10.0.0.1")
	p.call("10.0.0.1")
	if evicted(proven) || proven.Context().Err() != nil {
		t.Error("it was evicted")
	}
}

func TestEvictedGuestsThatLingerAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(1)
		first := l.Enter(t.Context(), &fakeConn{from: "10.0.0.1"})
		for range maxBacklog - 1 {
			l.Enter(t.Context(), &fakeConn{from: "10.0.0.1"})
		}
		if first.Context().Err() == nil {
			t.Error("an evicted guest's context goes on")
		}
		entered := make(chan *Guest, 1)
		go func() { entered <- l.Enter(t.Context(), &fakeConn{from: "10.0.0.1"}) }()
		synctest.Wait()
		if len(entered) > 0 {
			t.Error("it did not wait")
		}
		first.Close()
		<-entered
	})
}
