package poll

import (
	"crypto/tls"
	"net"

	"github.com/perchdb/perch/internal/protocol/once"
)

// These functions take a connection of this package's, with or without TLS around it.

func beneath(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return conn
}

// LenderOf returns nil if the connection has none.
func LenderOf(conn net.Conn) Lender {
	if d, ok := beneath(conn).(interface{ lender() Lender }); ok {
		return d.lender()
	}
	lender, _ := beneath(conn).(Lender)
	return lender
}

// Redate applies a tick to a connection's future input at once. A dated listener would within lookInterval.
// If no tick was known when the connection arrived, it counts back to one for the earlier input too.
func Redate(conn net.Conn, known once.Tick) {
	c, ok := beneath(conn).(Metered)
	if !ok {
		return
	}
	noteTick(c, known)
	m := c.Meter()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.first == 0 && m.maxAge != nil {
		m.first = once.Standard.CountBack(known, m.maxAge())
	}
}

// LastRead returns the offsets at which a connection's latest read began and ended. It is for the goroutine that reads.
func LastRead(conn net.Conn) (start, end uint64) {
	if c, ok := beneath(conn).(Metered); ok {
		return c.Meter().start, c.Meter().end
	}
	return 0, 0
}

// giveUpInput comes before any of a connection's input is discarded.
func giveUpInput(conn net.Conn) {
	if c, ok := beneath(conn).(Metered); ok {
		c.Meter().isGivenUp = true
	}
}
