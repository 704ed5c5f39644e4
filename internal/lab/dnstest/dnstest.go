// Package dnstest is a DNS server for tests. A test binary that imports it sends no query anywhere else.
package dnstest

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Never is a delay after which no test is waiting any more.
const Never = time.Hour

var (
	hosts    sync.Map // *Host by name
	lastHost atomic.Int64
)

func init() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		go serve(far)
		return near, nil
	}}
}

// A Host is a name with IPv4 addresses, which lasts until its test ends.
type Host struct {
	Name string

	life  context.Context
	mu    sync.Mutex
	ips   []string
	delay time.Duration
}

// NewHost returns a name that no other test has.
func NewHost(t testing.TB, ips ...string) *Host {
	h := &Host{Name: fmt.Sprintf("host%d.perch.test.", lastHost.Add(1)), life: t.Context(), ips: ips}
	hosts.Store(h.Name, h)
	t.Cleanup(func() { hosts.Delete(h.Name) })
	return h
}

// WithPortOf returns the name with the port of an address.
func (h *Host) WithPortOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort(h.Name, port)
}

// Move gives the name other addresses. With none, the name does not exist.
func (h *Host) Move(ips ...string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ips = ips
}

// Delay holds back the answer to each query that comes from now on.
func (h *Host) Delay(d time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.delay = d
}

// answer waits for the delay, unless the asker hangs up.
func (h *Host) answer(asker net.Conn) []string {
	h.mu.Lock()
	ips, delay := h.ips, h.delay
	h.mu.Unlock()
	_ = asker.SetReadDeadline(time.Now().Add(delay))
	defer context.AfterFunc(h.life, func() { _ = asker.Close() })()
	_, _ = asker.Read(make([]byte, 1))
	return ips
}

// serve answers one query, framed as on TCP (RFC 1035, section 4).
func serve(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	var size uint16
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	query := make([]byte, size)
	if _, err := io.ReadFull(conn, query); err != nil {
		return
	}
	const header, typeA, noSuchName = 12, 1, 3
	var name strings.Builder
	at := header
	for ; query[at] != 0; at += 1 + int(query[at]) {
		name.WriteString(string(query[at+1:][:query[at]]) + ".")
	}
	var ips []string
	if h, ok := hosts.Load(name.String()); ok {
		ips = h.(*Host).answer(conn)
	}
	reply := append([]byte{query[0], query[1], 0x81, 0x80, 0, 1, 0, 0, 0, 0, 0, 0}, query[header:at+5]...)
	if len(ips) == 0 {
		reply[3] |= noSuchName
	} else if query[at+2] == typeA {
		reply[7] = byte(len(ips))
		for _, ip := range ips {
			reply = append(reply, 0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 60, 0, 4)
			reply = append(reply, netip.MustParseAddr(ip).AsSlice()...)
		}
	}
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}
