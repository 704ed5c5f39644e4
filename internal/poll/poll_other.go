//go:build !linux

package poll

import "net"

// Listen returns l: only Linux has Lenders.
func Listen(l *net.TCPListener) (net.Listener, error) { return l, nil }

// Quiet returns conn.
func Quiet(conn net.Conn) net.Conn { return conn }
