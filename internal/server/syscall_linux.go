package server

import (
	"crypto/tls"
	"net"
	"syscall"
	"unsafe"
)

// A socket's system calls never block, so the scheduler need not hear of them.
// Telling it would wake its monitor thread for every packet on a quiet node.

func readSocket(fd uintptr, b []byte) (int, error)  { return rawCall(syscall.SYS_READ, fd, b) }
func writeSocket(fd uintptr, b []byte) (int, error) { return rawCall(syscall.SYS_WRITE, fd, b) }

func rawCall(trap, fd uintptr, b []byte) (int, error) {
	n, _, errno := syscall.RawSyscall(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
	if errno != 0 {
		return -1, errno
	}
	return int(n), nil
}

// unreadBytes returns how much input the kernel holds for a socket.
func unreadBytes(socket net.Conn) int {
	if secure, ok := socket.(*tls.Conn); ok {
		socket = secure.NetConn()
	}
	var n int32
	if tcp, ok := socket.(*net.TCPConn); ok {
		raw, _ := tcp.SyscallConn() // These fail only once it is closed.
		_ = raw.Control(func(fd uintptr) {
			_, _, _ = syscall.RawSyscall(syscall.SYS_IOCTL, fd, syscall.TIOCINQ, uintptr(unsafe.Pointer(&n)))
		})
	}
	return int(n)
}
