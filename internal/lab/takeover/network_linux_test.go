package takeover

import (
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/lab/geo"
)

// Every node listens for its peers at host. Node i dials node j at 10.1.i.j, which the kernel
// routes to a tun device. The router reads the packet there, swaps its two addresses, and writes
// it back later. So it reaches host, its checksums are still right, and the answer returns the same way.
const (
	host   = "10.1.255.1"
	device = "wan"

	// binaryVariable names the program under test, and is set only inside the namespace.
	binaryVariable = "PERCH_WAN_BINARY"

	// A link drops a packet that would have to queue for longer than this.
	longestQueue = 100 * time.Millisecond
)

// inNamespace runs t again in a process that has a network of its own, and calls body there.
func inNamespace(t *testing.T, body func(binary string)) {
	if testing.Short() {
		t.Skip("it takes over 20 s")
	}
	if binary := os.Getenv(binaryVariable); binary != "" {
		body(binary)
		return
	}
	child := exec.Command(os.Args[0], slices.Concat(ownFlags(), []string{"-test.v", "-test.run=^" + t.Name() + "$"})...)
	child.Env = append(os.Environ(), binaryVariable+"="+perchBinary())
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if os.Geteuid() != 0 {
		child.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		child.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		child.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	output, err := child.CombinedOutput()
	_, ran := errors.AsType[*exec.ExitError](err)
	switch {
	case ran:
		t.Fatalf("%v:\n%s", err, output)
	case err != nil:
		t.Skipf("this machine does not let the test make a network namespace: %v", err)
	case strings.Contains(string(output), "--- SKIP"):
		t.Skipf("\n%s", output)
	}
	t.Logf("\n%s", output)
}

// ownFlags returns the flags that were given, without those of go test itself.
func ownFlags() (args []string) {
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") {
			args = append(args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	return args
}

// openDevice makes the tun device, and brings it and the loopback device up.
func openDevice() (*os.File, error) {
	tun, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(socket)
	set := func(fd int, name string, what uint, fill func(*unix.Ifreq)) error {
		request, _ := unix.NewIfreq(name) // the names are short enough
		fill(request)
		return unix.IoctlIfreq(fd, what, request)
	}
	up := func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }
	err = errors.Join(
		set(tun, device, unix.TUNSETIFF, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) }),
		set(socket, device, unix.SIOCSIFADDR, func(r *unix.Ifreq) { _ = r.SetInet4Addr([]byte{10, 1, 255, 1}) }),
		set(socket, device, unix.SIOCSIFNETMASK, func(r *unix.Ifreq) { _ = r.SetInet4Addr([]byte{255, 255, 0, 0}) }),
		set(socket, device, unix.SIOCSIFFLAGS, up),
		set(socket, "lo", unix.SIOCSIFFLAGS, up),
	)
	// Only root may lengthen the device's queue. For other users, a burst may lose packets there.
	_ = set(socket, device, unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) { r.SetUint32(20_000) })
	return os.NewFile(uintptr(tun), device), err
}

// peerAddress is where one node dials another, or where it listens itself.
func peerAddress(from, to int) string {
	if from == to {
		return fmt.Sprint(host, ":", peerPort+to)
	}
	return fmt.Sprintf("10.1.%d.%d:%d", from, to, peerPort+to)
}

// A link is the way from one node to another. It keeps the order of its packets.
type link struct {
	delay   time.Duration
	freeAt  time.Time // when it has sent all that it was given
	packets chan packet
}

type packet struct {
	due   time.Time
	bytes []byte
}

// A filter says whether to drop a packet on its way from one node to another.
type filter func(from, to int, isUDP bool) bool

// networkFault is the filter in force, if any.
var networkFault atomic.Pointer[filter]

// startRouter carries packets between one node in each region, until the process ends.
func startRouter(t *testing.T, g *geo.Geography) {
	tun, err := openDevice()
	if err != nil {
		t.Skipf("this machine does not let the test make a tun device: %v", err)
	}
	links := map[[2]byte]*link{}
	for i, from := range g.Regions {
		for j, to := range g.Regions {
			l := &link{delay: g.OneWay(from, to), packets: make(chan packet, 20_000)}
			links[[2]byte{byte(i), byte(j)}] = l
			go l.deliver(tun)
		}
	}
	go route(tun, links)
}

func route(tun *os.File, links map[[2]byte]*link) {
	buf := make([]byte, 1<<16)
	for {
		n, err := tun.Read(buf)
		if err != nil {
			return
		}
		const plainIPv4 = 0x45
		passes := buf[9] == unix.IPPROTO_TCP || (*passesUDP && buf[9] == unix.IPPROTO_UDP)
		if n < 40 || buf[0] != plainIPv4 || !passes {
			continue
		}
		source, destination := buf[12:16], buf[16:20]
		way := [2]byte(destination[2:])
		if port := int(binary.BigEndian.Uint16(buf[22:])); port != peerPort+int(way[1]) {
			slices.Reverse(way[:]) // it goes back to the node that dialled
		}
		if drops := networkFault.Load(); drops != nil && (*drops)(int(way[0]), int(way[1]), buf[9] == unix.IPPROTO_UDP) {
			continue
		}
		if l := links[way]; l != nil && rand.Float64() >= *loss {
			l.carry(slices.Concat(buf[:12], destination, source, buf[20:n]))
		}
	}
}

func (l *link) carry(bytes []byte) {
	now := time.Now()
	queue := max(l.freeAt.Sub(now), 0)
	if queue > longestQueue {
		return
	}
	l.freeAt = now.Add(queue + time.Duration(8*len(bytes))*time.Microsecond/time.Duration(*megabits))
	l.packets <- packet{l.freeAt.Add(l.delay), bytes}
}

func (l *link) deliver(tun *os.File) {
	for p := range l.packets {
		time.Sleep(time.Until(p.due))
		_, _ = tun.Write(p.bytes) // a packet that the kernel refuses is lost
	}
}
