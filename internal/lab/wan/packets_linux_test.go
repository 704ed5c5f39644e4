package wan

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// TestMain lets the test binary run on a machine, where it makes sockets and sends them to the
// test. They stay in the machine's namespace, so the test can play both nodes itself.
func TestMain(m *testing.M) {
	if os.Args[len(os.Args)-1] != "send-sockets" {
		os.Exit(m.Run())
	}
	tcp, _ := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	udp, _ := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	_ = unix.Sendmsg(1, []byte{0}, unix.UnixRights(tcp, udp), nil, 0) // a failure shows as no sockets
	unix.Exit(0)
}

// A host is one boot of a machine, with a socket of each kind on its peer address.
type host struct {
	tcp, udp *os.File
	address  *unix.SockaddrInet4
}

func bootHost(t testing.TB, n *Network, node string) host {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	must(t, err)
	defer func() { _ = unix.Close(ends[0]) }()
	theirs := os.NewFile(uintptr(ends[1]), "")
	cmd := exec.Command(os.Args[0], "send-sockets")
	cmd.Stdout = theirs
	cmd.SysProcAttr = new(syscall.SysProcAttr)
	must(t, n.Machine(node).Start(cmd, cmd.Start))
	must(t, errors.Join(cmd.Wait(), theirs.Close()))
	control := make([]byte, unix.CmsgSpace(8))
	_, _, _, _, err = unix.Recvmsg(ends[0], make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	must(t, err)
	sockets, err := filesIn(control)
	must(t, err)
	own := netip.MustParseAddrPort(n.addresses[Route{node, node}])
	h := host{os.NewFile(uintptr(sockets[0]), "tcp"), os.NewFile(uintptr(sockets[1]), "udp"), &unix.SockaddrInet4{Addr: own.Addr().As4(), Port: int(own.Port())}}
	t.Cleanup(func() { h.tcp.Close(); h.udp.Close() })
	for _, socket := range sockets {
		must(t, unix.Bind(socket, h.address))
	}
	return h
}

func twoHosts(t testing.TB) (p *pair, a, b host) {
	if err := CheckPackets(); err != nil {
		t.Skip(err)
	}
	n := twoNodes(t, Packets, "127.0.0.1:7401", "127.0.0.1:7402")
	a, b = bootHost(t, n, "a"), bootHost(t, n, "b")
	udpA, err := net.FilePacketConn(a.udp)
	must(t, err)
	udpB, err := net.FilePacketConn(b.udp)
	must(t, err)
	return newPair(t, n, udpA, udpB), a, b
}

func connect(t testing.TB, from, to host) (caller, callee net.Conn) {
	must(t, unix.Listen(int(to.tcp.Fd()), 1))
	l, err := net.FileListener(to.tcp)
	must(t, err)
	defer l.Close()
	caller, err = net.FileConn(from.tcp) // which makes it non-blocking
	must(t, err)
	raw, err := caller.(syscall.Conn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { _ = unix.Connect(int(fd), to.address) }))
	callee, err = l.Accept()
	must(t, err)
	t.Cleanup(func() { caller.Close(); callee.Close() })
	return caller, callee
}

func tcpInfo(t testing.TB, conn net.Conn) (info *unix.TCPInfo) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }))
	must(t, err)
	return info
}

func stream1MB(t *testing.T, from, to net.Conn) {
	t.Helper()
	sent := make([]byte, 1<<20)
	_, _ = rand.Read(sent)
	go func() { _, _ = from.Write(sent) }() // a failure shows as missing data
	got := make([]byte, len(sent))
	must(t, to.SetReadDeadline(time.Now().Add(patience)))
	if _, err := io.ReadFull(to, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("the stream is not intact: %v", err)
	}
}

func TestDatagramsAsPackets(t *testing.T) {
	p, _, _ := twoHosts(t)
	checkDatagrams(t, p)
}

func TestKernelsTCPMeetsTheDistanceAndTheLoss(t *testing.T) {
	const distance = 2 * time.Millisecond
	p, a, b := twoHosts(t)
	p.Change(Everywhere, func(c *Conditions) { c.Distance, c.NoUDP = distance, true })
	caller, callee := connect(t, a, b)
	p.Change(fromA, func(c *Conditions) { c.Loss, c.Reorder, c.ReorderBy, c.Duplicate = 0.03, 0.01, 5*distance, 0.01 })
	stream1MB(t, caller, callee)
	info := tcpInfo(t, caller)
	if roundTrip := time.Duration(info.Min_rtt) * time.Microsecond; roundTrip < 2*distance || info.Total_retrans == 0 || info.Pmtu != MaxPacket {
		t.Errorf("TCP saw a round trip of %v and an MTU of %d, and resent %d packets", roundTrip, info.Pmtu, info.Total_retrans)
	}
}

func TestSendersLearnALowerMTU(t *testing.T) {
	p, a, b := twoHosts(t)
	caller, callee := connect(t, a, b)
	p.Change(Everywhere, func(c *Conditions) { c.MTU = 1280 })
	stream1MB(t, caller, callee)
	if mtu := tcpInfo(t, caller).Pmtu; mtu != 1280 {
		t.Errorf("TCP takes the MTU for %d", mtu)
	}

	// The kernel sends this in fragments, and each must be split again.
	p.Change(Everywhere, func(c *Conditions) { c.MTU = 577 })
	large := strings.Repeat("0123456789", 500)
	post(t, p.a, p.toB, large)
	expectDatagram(t, p.b, large)
}

func TestRebootedMachineResetsOldConnections(t *testing.T) {
	p, a, b := twoHosts(t)
	caller, _ := connect(t, a, b)
	bootHost(t, p.Network, "b")
	send(t, caller, "x")
	expectError(t, caller, patience, syscall.ECONNRESET)
}

func TestFailureToBootIsReported(t *testing.T) {
	p, _, _ := twoHosts(t)
	cmd := exec.Command("/no/such/program")
	cmd.SysProcAttr = new(syscall.SysProcAttr)
	if err := p.Machine("a").Start(cmd, cmd.Start); err == nil || !strings.Contains(err.Error(), "/no/such/program") {
		t.Errorf("got %v", err)
	}
}

// Where the tests run as root, all the others do without a user namespace.
func TestMachineBootsInAUserNamespace(t *testing.T) {
	cmd := exec.Command("/bin/sh", "-c", ":")
	cmd.SysProcAttr = new(syscall.SysProcAttr)
	addUserNamespace(cmd.SysProcAttr)
	if err := errors.Join(CheckPackets(), cmd.Run()); err != nil {
		t.Skip(err)
	}
	must(t, checkPackets(false))
}

// BenchmarkPump reports how much later than their distance datagrams arrive, as their receiver's
// kernel stamps them, and how much of a core the pump takes.
func BenchmarkPump(b *testing.B) {
	const distance = 75 * time.Millisecond
	for _, perSecond := range []int{300, 50_000, 150_000} {
		b.Run(fmt.Sprint(perSecond), func(b *testing.B) {
			p, _, to := twoHosts(b)
			p.Change(Everywhere, func(c *Conditions) { c.Distance = distance })
			receiver := p.b.(*net.UDPConn)
			must(b, receiver.SetReadBuffer(4<<20))
			raw, err := to.udp.SyscallConn()
			must(b, err)
			must(b, raw.Control(func(fd uintptr) { must(b, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)) }))
			began := time.Now()
			go func() {
				message := make([]byte, 1200)
				for i := range b.N {
					time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))))
					binary.BigEndian.PutUint64(message, uint64(time.Now().UnixNano()))
					_, _ = p.a.WriteTo(message, p.toB) // a failure shows as a loss
				}
			}()
			var late []time.Duration
			message, control := make([]byte, MaxPacket), make([]byte, 64)
			for len(late) < b.N && receiver.SetReadDeadline(time.Now().Add(time.Second)) == nil {
				if _, _, _, _, err := receiver.ReadMsgUDPAddrPort(message, control); err != nil {
					break
				}
				var stamp unix.Timespec
				_, _ = binary.Decode(control[unix.CmsgLen(0):], binary.NativeEndian, &stamp)
				late = append(late, time.Duration(stamp.Nano()-int64(binary.BigEndian.Uint64(message)))-distance)
			}
			slices.Sort(late)
			b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-µs-late")
			b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-µs-late")
			b.ReportMetric(float64(b.N-len(late)), "lost")
			b.ReportMetric(100*p.Traffic().Busy.Seconds()/time.Since(began).Seconds(), "%-of-a-core")
		})
	}
}
