// Package tcp opens Perch's TCP sockets, so that each kind has the same options everywhere
// and none depends on DNS more than it must.
//
// All are plain TCP. Left to itself, Go listens with Multipath TCP where the system allows that,
// and the connections of such a listener do not inherit the options that are set here.
package tcp

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"time"
)

// headStart is how long an address is tried alone, before the host's next is tried beside it.
const headStart = 250 * time.Millisecond

// A DialFunc connects to a host and port.
type DialFunc = func(ctx context.Context, address string) (net.Conn, error)

// A Dialer is like a net.Dialer, but goes on working while DNS is slow or gone: see Names.
type Dialer struct {
	// Via, if set, takes the place of the system's DNS and sockets, and so of Control.
	Via DialFunc

	// Timeout, unless zero, bounds the whole dial. A look-up that takes longer goes on, and serves a later dial.
	Timeout time.Duration

	// TLS, if set, secures the connection. Its ServerName defaults to the address's host.
	TLS *tls.Config

	// Control is as in net.Dialer.
	Control func(network, address string, raw syscall.RawConn) error

	// Wrap, if set, replaces the socket beneath any TLS.
	Wrap func(net.Conn) net.Conn
}

// Dial connects to a host and port. Without Via, TLS or Wrap, the connection is a *net.TCPConn.
func (d Dialer) Dial(ctx context.Context, address string) (net.Conn, error) {
	if d.Timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.Timeout)
		defer cancel()
	}
	conn, err := d.connect(ctx, address)
	if err != nil {
		return nil, err
	}
	if d.Wrap != nil {
		conn = d.Wrap(conn)
	}
	if d.TLS == nil {
		return conn, nil
	}
	return d.secure(ctx, conn, address)
}

func (d Dialer) connect(ctx context.Context, address string) (net.Conn, error) {
	if d.Via != nil {
		return d.Via(ctx, address)
	}
	addresses, err := SystemNames.Resolve(ctx, address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
	}
	won := d.race(ctx, addresses)
	if won.err != nil {
		return nil, won.err
	}
	SystemNames.prefer(address, won.address)
	return won.conn, nil
}

type attempt struct {
	address string
	conn    net.Conn
	err     error
}

// race returns the first attempt to succeed, or else the first to fail. No other outlives it.
func (d Dialer) race(ctx context.Context, addresses []string) (best attempt) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialer := net.Dialer{Control: d.Control}
	dialer.SetMultipathTCP(false)
	results := make(chan attempt)
	for running := 0; running > 0 || len(addresses) > 0; {
		var next <-chan time.Time
		if len(addresses) > 0 {
			go func(address string) {
				conn, err := dialer.DialContext(ctx, "tcp", address)
				results <- attempt{address, conn, err}
			}(addresses[0])
			addresses = addresses[1:]
			running++
			next = time.After(headStart)
		}
		select {
		case <-next:
		case a := <-results:
			running--
			switch {
			case a.err == nil && best.conn != nil:
				_ = a.conn.Close() // it was never used
			case a.err == nil:
				best = a
				addresses = nil
				cancel()
			case best.address == "":
				best = a
			}
		}
	}
	return best
}

func (d Dialer) secure(ctx context.Context, conn net.Conn, address string) (net.Conn, error) {
	config := d.TLS
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = split(address)
	}
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close() // the handshake's error says more
		return nil, err
	}
	return secured, nil
}
