package bubble

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// LocalDelay is how long a packet takes within a region, or within a host. It is not zero, so that time passes for a busy client.
const LocalDelay = 50 * time.Microsecond

// A Network joins the hosts of one bubble. Any goroutine of the bubble may use it.
type Network struct {
	// Local is the test's own host. It is in no region, and LocalDelay from every other.
	Local *Host

	began   time.Time
	mayLeak atomic.Bool

	// mu guards the network, and all its hosts, listeners and connections.
	mu        sync.Mutex
	changed   sync.Cond // for those who dial
	hosts     map[netip.Addr]*Host
	delays    map[[2]string]time.Duration
	cuts      map[[2]netip.Addr]bool // from, to
	limits    map[[2]netip.Addr]int  // of the size of packets, likewise
	listeners map[netip.AddrPort]*listener
	mailboxes map[netip.AddrPort]*mailbox
	conns     []*Conn
	isOver    bool
}

func newNetwork() *Network {
	n := &Network{
		began: time.Now(), hosts: map[netip.Addr]*Host{}, delays: map[[2]string]time.Duration{}, cuts: map[[2]netip.Addr]bool{},
		limits: map[[2]netip.Addr]int{}, listeners: map[netip.AddrPort]*listener{}, mailboxes: map[netip.AddrPort]*mailbox{},
	}
	n.changed.L = &n.mu
	n.Local = n.NewHost("")
	return n
}

// NewHost adds a machine. Its address is on loopback, so that Perch asks for no TLS.
func (n *Network) NewHost(region string) *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	number := len(n.hosts) + 1
	h := &Host{network: n, region: region, ip: netip.AddrFrom4([4]byte{127, 9, byte(number >> 8), byte(number)}), lastPort: firstFreePort}
	n.hosts[h.ip] = h
	return h
}

// SetRoundTrip gives the distance between two regions, or within one. Packets never overtake each other on a connection.
func (n *Network) SetRoundTrip(a, b string, roundTrip time.Duration) {
	n.change(func() { n.delays[[2]string{a, b}], n.delays[[2]string{b, a}] = roundTrip/2, roundTrip/2 })
}

// Cut stops all packets between two machines, until Heal. Connections survive, and then deliver what they hold.
func (n *Network) Cut(a, b *Host) {
	n.CutOneWay(a, b)
	n.CutOneWay(b, a)
}

// CutOneWay is Cut for the packets that one machine sends to another.
func (n *Network) CutOneWay(from, to *Host) {
	n.change(func() { n.cuts[[2]netip.Addr{from.ip, to.ip}] = true })
}

// DropLarge is Cut for the packets of over so many bytes. What a connection sends at one instant is one packet.
func (n *Network) DropLarge(a, b *Host, bytes int) {
	n.change(func() { n.limits[[2]netip.Addr{a.ip, b.ip}], n.limits[[2]netip.Addr{b.ip, a.ip}] = bytes, bytes })
}

func (n *Network) fits(from, to netip.Addr, bytes int) bool {
	limit, isLimited := n.limits[[2]netip.Addr{from, to}]
	return !isLimited || bytes <= limit
}

// Isolate cuts some machines off from all others, but not from Local.
func (n *Network) Isolate(side ...*Host) {
	n.change(func() {
		for ip := range n.hosts {
			if ip == n.Local.ip || slices.ContainsFunc(side, func(h *Host) bool { return h.ip == ip }) {
				continue
			}
			for _, h := range side {
				n.cuts[[2]netip.Addr{h.ip, ip}], n.cuts[[2]netip.Addr{ip, h.ip}] = true, true
			}
		}
	})
}

// Heal ends all cuts.
func (n *Network) Heal() { n.change(func() { clear(n.cuts); clear(n.limits) }) }

// AllowLeaks lets goroutines outlive the test. It is for a program that has failed, and expects its process to exit.
func (n *Network) AllowLeaks() { n.mayLeak.Store(true) }

// change makes a change that any connection, and anyone who waits, may depend on.
func (n *Network) change(apply func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	apply()
	n.forgetEnded()
	for _, c := range n.conns {
		c.transmit()
		c.out.resume()
		c.changed.Broadcast()
	}
	for _, l := range n.listeners {
		l.changed.Broadcast()
	}
	for _, m := range n.mailboxes {
		m.changed.Broadcast()
	}
	n.changed.Broadcast()
}

func (n *Network) forgetEnded() {
	n.conns = slices.DeleteFunc(n.conns, func(c *Conn) bool { return c.hasEnded() && c.peer.hasEnded() })
}

func (n *Network) delay(from, to *Host) time.Duration {
	return max(n.delays[[2]string{from.region, to.region}], LocalDelay)
}

// passes reports whether a packet can get from one machine to another.
func (n *Network) passes(from, to netip.Addr) bool {
	target := n.hosts[to]
	return target != nil && target.state != off && !n.cuts[[2]netip.Addr{from, to}]
}

// shutDown fails every call that waits, and all later ones.
func (n *Network) shutDown() {
	n.change(func() {
		n.isOver = true
		for _, l := range n.listeners {
			l.close()
		}
		for _, h := range n.hosts {
			h.end(off)
		}
	})
}

// An alarm wakes those who wait for a condition when their deadline has come.
type alarm struct {
	at    time.Time
	timer *time.Timer
}

func (a *alarm) set(at time.Time, changed *sync.Cond) {
	if a.timer != nil {
		a.timer.Stop()
	}
	a.at, a.timer = at, nil
	changed.Broadcast()
}

func (a *alarm) isDue() bool { return !a.at.IsZero() && !time.Now().Before(a.at) }

// wait is changed.Wait, but ends at the deadline.
func (a *alarm) wait(changed *sync.Cond) {
	if a.timer == nil && !a.at.IsZero() {
		a.timer = time.AfterFunc(time.Until(a.at), func() { wake(changed) })
	}
	changed.Wait()
}

func wake(changed *sync.Cond) {
	changed.L.Lock()
	defer changed.L.Unlock()
	changed.Broadcast()
}
