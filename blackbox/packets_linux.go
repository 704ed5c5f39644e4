package main

import (
	"context"
	endian "encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"unsafe"
)

// With -packets, the whole harness runs again in user and network namespaces of its own, which takes no root. There,
// only the lower half of 127.0.0.0/8 is loopback. The upper half leads to a TUN device, and node a reaches its proxy
// for node b at 127.(128+a).0.(1+b). The harness reads each such packet and, when it is due, writes it back, as coming
// from 127.(128+b).0.(1+a) and going to its own source. So the proxy's answer is a packet from b to a, and the nodes'
// TCP meets the distance and the weather. The addresses add up as before, so the checksums stay right.

const (
	insideVariable = "BLACKBOX_NAMESPACES"
	trialRun       = "trial"
)

// inNamespaces runs this program again, with the same arguments.
func inNamespaces(ctx context.Context, purpose string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.Env = append(os.Environ(), insideVariable+"="+purpose)
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}},
	}
	return cmd
}

// enterNamespaces returns the device if this process is inside them. Otherwise it has the run done there, and exits
// as that did, or returns why it cannot.
func enterNamespaces(ctx context.Context) (*os.File, error) {
	switch os.Getenv(insideVariable) {
	case "":
	case trialRun:
		if _, err := makeDevice(); err != nil {
			fmt.Print(err)
		}
		os.Exit(0)
	default:
		return makeDevice()
	}
	if complaint, err := inNamespaces(ctx, trialRun).Output(); err != nil {
		return nil, err
	} else if len(complaint) > 0 {
		return nil, errors.New(string(complaint))
	}
	cmd := inNamespaces(ctx, "run")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	if err := cmd.Run(); cmd.ProcessState == nil {
		return nil, err
	}
	os.Exit(cmd.ProcessState.ExitCode())
	return nil, nil
}

func makeDevice() (*os.File, error) {
	tun, err := syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("/dev/net/tun: %w", err)
	}
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	short := func(value uint16) []byte { return endian.NativeEndian.AppendUint16(nil, value) }
	address := func(ip ...byte) []byte { return append(append(short(syscall.AF_INET), 0, 0), ip...) }
	for _, step := range []struct {
		fd      int
		device  string
		request uintptr
		value   []byte
	}{
		{socket, "lo", syscall.SIOCSIFFLAGS, short(syscall.IFF_UP)},
		{socket, "lo", syscall.SIOCSIFNETMASK, address(255, 128, 0, 0)},
		{tun, "wan", syscall.TUNSETIFF, short(syscall.IFF_TUN | syscall.IFF_NO_PI)},
		{socket, "wan", syscall.SIOCSIFADDR, address(127, 128, 255, 254)},
		{socket, "wan", syscall.SIOCSIFNETMASK, address(255, 128, 0, 0)},
		{socket, "wan", syscall.SIOCSIFFLAGS, short(syscall.IFF_UP)},
	} {
		var request [40]byte // struct ifreq: a name of 16 bytes, and a value
		copy(request[:], step.device)
		copy(request[16:], step.value)
		if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(step.fd), step.request, uintptr(unsafe.Pointer(&request))); errno != 0 {
			return nil, fmt.Errorf("setting up %s: %w", step.device, errno)
		}
	}
	return os.NewFile(uintptr(tun), "wan"), os.WriteFile("/proc/sys/net/ipv4/conf/wan/route_localnet", []byte("1"), 0)
}
