package bubble

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"github.com/perchdb/perch/internal/sys/udp"
)

const (
	maxDatagram     = 1472 // as on Ethernet
	mailboxCapacity = 4096 // datagrams
)

// A mailbox is a UDP socket. A datagram is lost at a cut, or if it is too long or finds no room.
type mailbox struct {
	host    *Host
	address netip.AddrPort

	changed  sync.Cond
	waiting  []letter
	isClosed bool
}

type letter struct {
	data    []byte
	arrived time.Time
}

// ListenPackets is Listen for UDP.
func (h *Host) ListenPackets(address string) (udp.Conn, error) {
	n := h.network
	n.mu.Lock()
	defer n.mu.Unlock()
	at, err := h.bind(address)
	if err == nil && n.mailboxes[at] != nil {
		err = syscall.EADDRINUSE
	}
	if err != nil {
		return nil, &net.OpError{Op: "listen", Net: "udp", Err: err}
	}
	m := &mailbox{host: h, address: at}
	m.changed.L = &n.mu
	n.mailboxes[at] = m
	return m, nil
}

func (m *mailbox) Send(runs []udp.Run) {
	n := m.host.network
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, run := range runs {
		if m.isClosed || m.host.state != running || len(run.Sizes) == 0 || !n.passes(m.host.ip, run.To.Addr()) {
			continue
		}
		var datagrams [][]byte
		for _, size := range run.Sizes {
			if size <= maxDatagram && n.fits(m.host.ip, run.To.Addr(), size) {
				datagrams = append(datagrams, bytes.Clone(run.Data[:size]))
			}
			run.Data = run.Data[size:]
		}
		time.AfterFunc(n.delay(m.host, n.hosts[run.To.Addr()]), func() { n.post(run.To, datagrams) })
	}
}

func (n *Network) post(to netip.AddrPort, datagrams [][]byte) {
	n.mu.Lock()
	defer n.mu.Unlock()
	m := n.mailboxes[to]
	if m == nil {
		return
	}
	for _, data := range datagrams[:min(len(datagrams), mailboxCapacity-len(m.waiting))] {
		m.waiting = append(m.waiting, letter{data, time.Now()})
	}
	m.changed.Broadcast()
}

func (m *mailbox) Receive() (datagrams []udp.Datagram, _ error) {
	m.changed.L.Lock()
	defer m.changed.L.Unlock()
	for !m.isClosed && (len(m.waiting) == 0 || m.host.state == frozen) {
		m.changed.Wait()
	}
	if m.isClosed {
		return nil, net.ErrClosed
	}
	for _, l := range m.waiting {
		datagrams = append(datagrams, udp.Datagram{Data: l.data, Age: time.Since(l.arrived)})
	}
	m.waiting = m.waiting[:0]
	return datagrams, nil
}

func (m *mailbox) Close() error {
	m.changed.L.Lock()
	defer m.changed.L.Unlock()
	m.close()
	return nil
}

func (m *mailbox) close() {
	if !m.isClosed {
		m.isClosed = true
		delete(m.host.network.mailboxes, m.address)
		m.changed.Broadcast()
	}
}

func (m *mailbox) Address() netip.AddrPort { return m.address }
func (*mailbox) HasSmallBuffer() bool      { return false }
