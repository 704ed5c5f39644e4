package wan

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/lab/trap"
)

// subnet holds the machines' addresses. They are loopback addresses, so a node needs no
// --insecure for them, and a packet that strayed from its namespace could not leave the host.
var subnet = netip.MustParsePrefix("127.77.0.0/16")

const (
	// addressVariable tells a new process to boot a machine with that address.
	addressVariable = "PERCH_WAN_ADDRESS"

	deviceName = "wan"

	// deviceQueue is how many packets a machine may send before the pump has read them.
	deviceQueue = 16384

	// parentSocket is the descriptor by which a booting machine reports.
	parentSocket = 3
)

// A Machine is a node's place on a network of Packets.
//
// Without root, a Go program can start a child in new namespaces, but cannot enter any that exist.
// So each process of the node gets new ones, and begins as a copy of this program. That copy makes
// the device, sends its descriptor to us, and turns into the node. After the node's exit we still
// hold the device, so the namespace lives on and refuses connections, as a real machine would.
type Machine struct {
	address    netip.Addr
	privileged bool

	// device keeps its number while each boot replaces the file behind it, so the pump reads
	// it without a lock.
	device int
	mu     sync.Mutex
	closed bool
}

func newMachine(address netip.Addr) (*Machine, error) {
	// Until the first boot, any file will do that is never readable and takes no writes.
	placeholder, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	return &Machine{address: address, privileged: isPrivileged(), device: placeholder}, err
}

func (m *Machine) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
	_ = unix.Close(m.device)
}

// Traps returns what the thread that calls Start must have installed.
func (m *Machine) Traps() trap.Handlers { return socketTraps() }

// Start makes cmd run on the machine, and has start start it. It must have a SysProcAttr and no
// ExtraFiles. After an error, no process is left.
func (m *Machine) Start(cmd *exec.Cmd, start func() error) error {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(pair[0]) }()
	theirs := os.NewFile(uintptr(pair[1]), "parent")
	cmd.ExtraFiles = []*os.File{theirs}
	cmd.Env = append(cmd.Environ(), addressVariable+"="+m.address.String())
	cmd.Args[0] = cmd.Path
	cmd.Path = "/proc/self/exe"
	cmd.SysProcAttr.Cloneflags = unix.CLONE_NEWNET
	if !m.privileged {
		addUserNamespace(cmd.SysProcAttr)
	}
	err = start()
	_ = theirs.Close()
	if err != nil {
		return fmt.Errorf("cannot start a process in namespaces of its own: %w", err)
	}
	if err := m.awaitBoot(pair[0]); err != nil {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
		return err
	}
	return nil
}

// addUserNamespace lets an ordinary user make a network namespace, and set it up.
func addUserNamespace(attr *syscall.SysProcAttr) {
	attr.Cloneflags |= unix.CLONE_NEWUSER
	attr.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
	attr.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}}
	attr.AmbientCaps = []uintptr{unix.CAP_NET_ADMIN}
}

// isPrivileged reports whether we can do without a user namespace. In one, a node that root
// starts would lose the right to raise its threads' priority, and answer reads later.
func isPrivileged() bool {
	const needed = 1<<unix.CAP_SYS_ADMIN | 1<<unix.CAP_NET_ADMIN
	var held [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &held[0])
	return err == nil && os.Geteuid() == 0 && held[0].Effective&needed == needed
}

// awaitBoot reads what boot reports: the device, and then the end of the socket. Any text in
// place of either is an error.
func (m *Machine) awaitBoot(socket int) error {
	text := make([]byte, 1024)
	control := make([]byte, unix.CmsgSpace(4))
	for {
		n, controlSize, _, _, err := unix.Recvmsg(socket, text, control, unix.MSG_CMSG_CLOEXEC)
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil || n == 0:
			return err
		case controlSize == 0:
			return errors.New(string(text[:n]))
		default:
			if err := m.plugIn(control[:controlSize]); err != nil {
				return err
			}
		}
	}
}

func (m *Machine) plugIn(control []byte) error {
	files, err := filesIn(control)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Close(files[0]) }()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.closed {
		return net.ErrClosed
	}
	return unix.Dup3(files[0], m.device, unix.O_CLOEXEC)
}

func filesIn(control []byte) ([]int, error) {
	messages, err := unix.ParseSocketControlMessage(control)
	if err != nil {
		return nil, err
	}
	return unix.ParseUnixRights(&messages[0])
}

// CheckPackets returns nil if this system can emulate packets, and otherwise says why not. It finds
// out by booting a machine, and having it listen on the host.
var CheckPackets = sync.OnceValue(func() error { return checkPackets(isPrivileged()) })

func checkPackets(privileged bool) error {
	outcome := make(chan error)
	go func() {
		runtime.LockOSThread() // and never unlocked, as the trap requires
		outcome <- bootOnTrial(privileged)
	}()
	if err := <-outcome; err != nil {
		return fmt.Errorf("this system cannot emulate packets: %w", err)
	}
	return nil
}

func bootOnTrial(privileged bool) error {
	m, err := newMachine(subnet.Addr().Next())
	if err != nil {
		return err
	}
	defer m.close()
	m.privileged = privileged
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if err := trap.Install(ctx, m.Traps()); err != nil {
		return err
	}
	cmd := &exec.Cmd{Args: []string{""}, SysProcAttr: new(syscall.SysProcAttr)}
	if err := m.Start(cmd, cmd.Start); err != nil {
		return err
	}
	return cmd.Wait()
}

// init takes over a process that Start has made. It is here and not in main so that any program
// can start a network, a test too.
func init() {
	address, booting := os.LookupEnv(addressVariable)
	if !booting {
		return
	}
	if err := boot(address); err != nil {
		_, _ = unix.Write(parentSocket, []byte(err.Error()))
	}
	unix.Exit(0)
}

// boot sets up the namespace and turns into the node. On a trial there is none.
func boot(address string) error {
	unix.CloseOnExec(parentSocket)
	_ = os.Unsetenv(addressVariable)
	device, err := makeDevice(netip.MustParseAddr(address))
	if err != nil {
		return fmt.Errorf("cannot make a TUN device: %w", err)
	}
	if err := unix.Sendmsg(parentSocket, []byte{0}, unix.UnixRights(device), nil, 0); err != nil {
		return err
	}
	if err := unix.Prctl(unix.PR_CAP_AMBIENT, unix.PR_CAP_AMBIENT_CLEAR_ALL, 0, 0, 0); err != nil {
		return err
	}
	if os.Args[0] == "" {
		_, err := net.Listen("tcp", "127.0.0.1:0")
		return err
	}
	return &os.PathError{Op: "exec", Path: os.Args[0], Err: syscall.Exec(os.Args[0], os.Args, os.Environ())}
}

// makeDevice gives this namespace its one device. The loopback device stays down.
func makeDevice(address netip.Addr) (device int, err error) {
	const path = "/dev/net/tun"
	if device, err = unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return 0, &os.PathError{Op: "open", Path: path, Err: err}
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	type request = *unix.Ifreq
	for _, step := range []struct {
		fd      int
		command uint
		fill    func(request)
	}{
		{device, unix.TUNSETIFF, func(r request) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) }},
		{socket, unix.SIOCSIFMTU, func(r request) { r.SetUint32(MaxPacket) }},
		{socket, unix.SIOCSIFADDR, func(r request) { _ = r.SetInet4Addr(address.AsSlice()) }},
		{socket, unix.SIOCSIFNETMASK, func(r request) { _ = r.SetInet4Addr(net.CIDRMask(subnet.Bits(), 32)) }},
		{socket, unix.SIOCSIFFLAGS, func(r request) { r.SetUint16(unix.IFF_UP) }},
	} {
		r, _ := unix.NewIfreq(deviceName) // fails only for a name that is too long
		step.fill(r)
		if err := unix.IoctlIfreq(step.fd, step.command, r); err != nil {
			return 0, err
		}
	}
	if err := lengthenQueue(); err != nil {
		return 0, err
	}
	return device, os.WriteFile("/proc/sys/net/ipv4/conf/"+deviceName+"/route_localnet", []byte("1"), 0)
}

// lengthenQueue sets deviceQueue. It takes netlink, since the ioctl for it is for root alone.
func lengthenQueue() error {
	device, err := net.InterfaceByName(deviceName)
	if err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return err
	}
	message := struct {
		unix.NlMsghdr
		unix.IfInfomsg
		unix.RtAttr
		value uint32
	}{
		unix.NlMsghdr{Type: unix.RTM_SETLINK, Flags: unix.NLM_F_REQUEST | unix.NLM_F_ACK},
		unix.IfInfomsg{Index: int32(device.Index)},
		unix.RtAttr{Len: unix.SizeofRtAttr + 4, Type: unix.IFLA_TXQLEN},
		deviceQueue,
	}
	message.NlMsghdr.Len = uint32(binary.Size(message))
	netlink := os.NewFile(uintptr(socket), "netlink")
	defer netlink.Close()
	if err := binary.Write(netlink, binary.NativeEndian, message); err != nil {
		return err
	}
	var answer struct {
		unix.NlMsghdr
		Errno int32 // negated
	}
	if err := binary.Read(netlink, binary.NativeEndian, &answer); err != nil || answer.Errno == 0 {
		return err
	}
	return unix.Errno(-answer.Errno)
}
