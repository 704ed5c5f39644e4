//go:build !linux

package poll

import "net"

// Listen returns l: only Linux has Lenders.
func Listen(l *net.TCPListener) (Listener, error) { return listener{l}, nil }

type listener struct{ *net.TCPListener }

func (listener) Relieve(bool) {}
func (listener) Sweep()       {}

// Quiet returns conn.
func Quiet(conn net.Conn) net.Conn { return conn }
