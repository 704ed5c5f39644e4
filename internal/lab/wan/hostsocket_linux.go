package wan

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/lab/trap"
)

// socketTraps keep a machine's dealings with anything but other machines on the host.
//
// A socket belongs for life to the namespace in which it was made, whoever holds it, and so do the
// connections that it accepts. So when a node binds or connects a socket to an address outside the
// subnet, such as its client port on 127.0.0.1, we put a socket of our own in its place and let the
// call go on. Clients then talk to the node itself, with nothing between. Sockets for peers, and
// those bound to no address in particular, are never touched.
func socketTraps() trap.Handlers {
	return trap.Handlers{unix.SYS_BIND: placeSocket, unix.SYS_CONNECT: placeSocket}
}

// placeSocket handles bind and connect, whose arguments are a socket, an address and its length.
func placeSocket(call *trap.Call) {
	address, err := readAddress(call)
	if err == nil && address.IsValid() && !address.IsUnspecified() && !subnet.Contains(address) {
		err = moveToHost(call, int(call.Arg(0)))
	}
	if err == nil {
		call.Continue()
	} else if errno, ok := errors.AsType[unix.Errno](err); ok {
		call.Fail(errno)
	} else {
		call.Fail(unix.EIO)
	}
}

// readAddress returns an address that is not valid for any family but IP's.
func readAddress(call *trap.Call) (netip.Addr, error) {
	var raw [unix.SizeofSockaddrInet6]byte
	size := min(int(uint32(call.Arg(2))), len(raw))
	if size < unix.SizeofSockaddrInet4 {
		return netip.Addr{}, nil
	}
	err := call.Read(call.Arg(1), raw[:size])
	switch binary.NativeEndian.Uint16(raw[:]) {
	case unix.AF_INET:
		return netip.AddrFrom4([4]byte(raw[4:8])), err
	case unix.AF_INET6:
		return netip.AddrFrom16([16]byte(raw[8:24])).Unmap(), err
	}
	return netip.Addr{}, err
}

type option struct{ level, name int }

// earlyOptions are those that programs set before they bind.
var earlyOptions = []option{
	{unix.SOL_SOCKET, unix.SO_REUSEADDR},
	{unix.SOL_SOCKET, unix.SO_REUSEPORT},
	{unix.IPPROTO_IPV6, unix.IPV6_V6ONLY},
}

func moveToHost(call *trap.Call, fd int) error {
	theirs, err := call.CopyFile(fd)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(theirs) }()
	ours, err := socketLike(theirs)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(ours) }()
	if namespaceOf(theirs) == namespaceOf(ours) {
		return nil // it was moved when it was bound, and is connecting now
	}
	return call.ReplaceFile(fd, ours)
}

func socketLike(model int) (int, error) {
	family, familyErr := unix.GetsockoptInt(model, unix.SOL_SOCKET, unix.SO_DOMAIN)
	kind, kindErr := unix.GetsockoptInt(model, unix.SOL_SOCKET, unix.SO_TYPE)
	protocol, protocolErr := unix.GetsockoptInt(model, unix.SOL_SOCKET, unix.SO_PROTOCOL)
	flags, flagsErr := unix.FcntlInt(uintptr(model), unix.F_GETFL, 0)
	if err := errors.Join(familyErr, kindErr, protocolErr, flagsErr); err != nil {
		return -1, err
	}
	if protocol == unix.IPPROTO_MPTCP { // Go's listeners try it, and the host may have it turned off
		protocol = unix.IPPROTO_TCP
	}
	socket, err := unix.Socket(family, kind|unix.SOCK_CLOEXEC|flags&unix.O_NONBLOCK, protocol)
	if err != nil {
		return -1, err
	}
	for _, o := range earlyOptions {
		if value, err := unix.GetsockoptInt(model, o.level, o.name); err == nil {
			_ = unix.SetsockoptInt(socket, o.level, o.name, value) // it is of the same kind, so it has the option too
		}
	}
	return socket, nil
}

func namespaceOf(socket int) uint64 {
	cookie, _ := unix.GetsockoptUint64(socket, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE) // any Linux that can trap has it
	return cookie
}
