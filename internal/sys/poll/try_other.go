//go:build !linux

package poll

import (
	"io"
	"net"
)

// TryWrite leaves all to a Write.
func TryWrite(io.Writer, []byte) int { return 0 }

// Dialed returns conn.
func Dialed(conn net.Conn) net.Conn { return conn }

// TryLongWrite is like TryWrite.
func TryLongWrite(net.Conn, []byte) int { return 0 }

// HasAllArrived is never known.
func HasAllArrived(net.Conn) bool { return false }
