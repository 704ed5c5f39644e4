package node

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/tcp"
)

const inOwnNetwork = "PERCH_TEST_OWN_NETWORK"

// Many systems allow Multipath TCP, and then Go would use it. The test turns it on in a network of its own.
func TestSocketOptionsTakeEffectWithMultipathTCP(t *testing.T) {
	t.Parallel()
	if os.Getenv(inOwnNetwork) == "" {
		child := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inOwnNetwork+"=1", "GODEBUG=multipathtcp=1")
		child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		out, err := child.CombinedOutput()
		if errors.Is(err, os.ErrPermission) || strings.Contains(string(out), "--- SKIP") {
			t.Skipf("this needs root, and a kernel with Multipath TCP: %v\n%s", err, out)
		} else if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	if err := os.WriteFile("/proc/sys/net/mptcp/enabled", []byte("1"), 0); err != nil {
		t.Skip(err)
	}
	if out, err := exec.Command("ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
		t.Skip(err, string(out))
	}
	TestSocketOptionsTakeEffect(t)
}

func TestSocketOptionsTakeEffect(t *testing.T) {
	const address = "127.0.0.1:0"
	p, err := listen(config.Node{Client: address, Peer: address, Admin: address, Replica: address, Sentinel: address})
	if err != nil {
		t.Fatal(err)
	}
	defer p.close()
	for name, l := range map[string]net.Listener{"client": p.client, "replica": p.replica, "sentinel": p.sentinel, "peer": p.peer, "admin": p.admin} {
		dialled, err := tcp.Dialer{}.Dial(t.Context(), l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		accepted, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		expect := func(conn net.Conn, what string, level, option, want int) {
			if got := readOption(t, conn, level, option); got != want {
				t.Errorf("at the %s port, %s is %d and not %d", name, what, got, want)
			}
		}
		for _, conn := range []net.Conn{dialled, accepted} {
			expect(conn, "the protocol", unix.SOL_SOCKET, unix.SO_PROTOCOL, unix.IPPROTO_TCP)
			expect(conn, "TCP_NODELAY", unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
			expect(conn, "SO_KEEPALIVE", unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1)
			expect(conn, "SO_RCVLOWAT", unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
		}
		switch name {
		case "client", "replica", "sentinel":
			expect(accepted, "TCP_NOTSENT_LOWAT", unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 256<<10)
		case "peer":
			if got, want := readOption(t, accepted, unix.SOL_SOCKET, unix.SO_RCVBUF), min(4<<20, largestReceiveBuffer(t)/2); got < want {
				t.Errorf("a peer's connection can receive %d bytes, and not %d", got, want)
			}
		}
		if err := errors.Join(dialled.Close(), accepted.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

func readOption(t *testing.T, conn net.Conn, level, option int) (value int) {
	raw, isPolled := conn.(interface{ Control(func(uintptr)) error })
	var err error
	if !isPolled {
		if raw, err = conn.(syscall.Conn).SyscallConn(); err != nil {
			t.Fatal(err)
		}
	}
	if closed := raw.Control(func(fd uintptr) { value, err = unix.GetsockoptInt(int(fd), level, option) }); closed != nil || err != nil {
		t.Fatal(closed, err)
	}
	return value
}

func largestReceiveBuffer(t *testing.T) (largest int) {
	text, err := os.ReadFile("/proc/sys/net/ipv4/tcp_rmem")
	if err == nil {
		_, err = fmt.Sscan(string(text), new(int), new(int), &largest)
	}
	if err != nil {
		t.Fatal(err)
	}
	return largest
}
