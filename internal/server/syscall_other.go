//go:build !linux

package server

import (
	"net"
	"syscall"
)

func readSocket(fd uintptr, b []byte) (int, error)  { return syscall.Read(int(fd), b) }
func writeSocket(fd uintptr, b []byte) (int, error) { return syscall.Write(int(fd), b) }

// unreadBytes is not known here, so no read is ever refused for lagging.
func unreadBytes(net.Conn) int { return 0 }
