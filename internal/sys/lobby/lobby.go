// Package lobby bounds the connections that have not yet proved who they are.
package lobby

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"runtime"
	"sync"
)

const (
	// Groups up to this size count as equal. A client that opens a few connections at once
	// should not stand out from a flood with one connection for each address.
	smallGroup = 8

	// An evicted guest has no descriptor, but keeps its memory until its goroutine notices.
	// Guests of both kinds together are at most this many times the lobby's size.
	maxBacklog = 4
)

// A Lobby holds a port's connections until they log in or show a certificate.
//
// A plain limit would let a stranger take every place and shut the port. So a full lobby
// still admits each newcomer, and closes another connection to make room: the oldest one
// of the largest group. A group is the connections from one address that have got equally
// far, where those that have sent a whole TLS hello are further than the rest.
//
// So a flood evicts itself. It does not touch a caller from another address, however slow
// that caller is. A caller that shares the flood's address, as behind a load balancer, is
// at risk only while it is at the same stage, and only if the flood refills the whole
// lobby in that time.
type Lobby struct {
	size    int
	present chan struct{} // has a value for each guest that has not left, evicted or not

	mu     sync.Mutex
	groups map[group]*list.List // of *Guest, in order of arrival; none is empty
	count  int                  // of the guests in groups
	serial uint64
}

type group struct {
	name    string
	greeted bool
}

// A Guest is one connection's stay in a lobby.
type Guest struct {
	lobby  *Lobby
	conn   net.Conn
	ctx    context.Context
	cancel context.CancelFunc

	// These are under the lobby's mutex.
	serial uint64
	group  group
	place  *list.Element // nil once the guest is evicted or has left
	left   bool
}

// New returns a lobby for size connections.
func New(size int) *Lobby {
	size = max(size, 1)
	return &Lobby{size: size, present: make(chan struct{}, maxBacklog*size), groups: map[group]*list.List{}}
}

// Enter admits a connection that was just accepted. The caller must close the guest in the end.
func (l *Lobby) Enter(ctx context.Context, conn net.Conn) *Guest {
	return l.EnterAs(ctx, conn, Source(conn.RemoteAddr().String()))
}

// EnterAs is like Enter, for a connection that is grouped by a name instead of its address.
func (l *Lobby) EnterAs(ctx context.Context, conn net.Conn, name string) *Guest {
	if len(l.present) > l.size/2 {
		// Accepting is quicker than shaking hands. Let the guests run, or a burst would
		// evict those who never had a processor, and crowd out the node's other work.
		runtime.Gosched()
	}
	l.present <- struct{}{}
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn() // closing the TLS layer could wait for the client
	}
	g := &Guest{lobby: l, conn: conn}
	g.ctx, g.cancel = context.WithCancel(context.WithValue(ctx, guestKey{}, g))
	if evicted := l.admit(g, name); evicted != nil {
		evicted.expel()
	}
	return g
}

// Evict closes the guest that a full lobby would, and reports whether there was any.
func (l *Lobby) Evict() bool {
	l.mu.Lock()
	g := l.oldestOfLargestGroup()
	if g == nil {
		l.mu.Unlock()
		return false
	}
	l.remove(g)
	l.mu.Unlock()
	g.expel()
	return true
}

func (g *Guest) expel() {
	g.cancel()
	_ = g.conn.Close() // its owner may have closed it too
}

func (l *Lobby) admit(g *Guest, name string) (evicted *Guest) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.count == l.size {
		evicted = l.oldestOfLargestGroup()
		l.remove(evicted)
	}
	l.serial++
	g.serial = l.serial
	l.insert(g, group{name: name})
	return evicted
}

func (l *Lobby) oldestOfLargestGroup() (chosen *Guest) {
	largest := 0
	for _, guests := range l.groups {
		size := max(guests.Len(), smallGroup)
		oldest := guests.Front().Value.(*Guest)
		if size > largest || size == largest && oldest.serial < chosen.serial {
			largest = size
			chosen = oldest
		}
	}
	return chosen
}

func (l *Lobby) insert(g *Guest, into group) {
	if l.groups[into] == nil {
		l.groups[into] = list.New()
	}
	g.group = into
	g.place = l.groups[into].PushBack(g)
	l.count++
}

func (l *Lobby) remove(g *Guest) {
	guests := l.groups[g.group]
	guests.Remove(g.place)
	if guests.Len() == 0 {
		delete(l.groups, g.group)
	}
	g.place = nil
	l.count--
}

// Context ends if the guest is evicted. Whatever the guest waits for must end with it.
func (g *Guest) Context() context.Context { return g.ctx }

// Leave is for when the connection has proved itself, or has ended. It may be called
// again. It leaves the guest's context as it is.
func (g *Guest) Leave() {
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.place != nil {
		l.remove(g)
	}
	if !g.left {
		g.left = true
		<-l.present
	}
}

// Close is Leave for a connection that has ended. It also ends the guest's context.
func (g *Guest) Close() {
	g.Leave()
	g.cancel()
}

type guestKey struct{}

// Greeted notes that a whole TLS hello has come. It does nothing unless ctx stems from a guest's.
func Greeted(ctx context.Context) {
	g, ok := ctx.Value(guestKey{}).(*Guest)
	if !ok {
		return
	}
	l := g.lobby
	l.mu.Lock()
	defer l.mu.Unlock()
	if g.place != nil {
		l.remove(g)
		l.insert(g, group{name: g.group.name, greeted: true})
	}
}

// Source names the machine behind a remote address. With IPv6, one machine has a whole /64.
func Source(address string) string {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return address
	}
	ip := parsed.Addr().Unmap()
	if ip.Is4() {
		return ip.String()
	}
	return netip.PrefixFrom(ip, 64).Masked().String()
}
