// Package chronytest runs real chronyd processes on loopback, for tests.
//
// None of them can touch the machine's clock. Each runs with -x, which makes chronyd only
// keep account of the correction that it would apply, and without root.
package chronytest

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

// A Daemon is one chronyd.
type Daemon struct {
	Address string // of its command port
	NTPPort int

	t    testing.TB
	stop func()
}

// Start runs a chronyd with the given directives until the test ends. It needs chronyd on the PATH.
func Start(t testing.TB, directives ...string) *Daemon {
	tool.Need(t, "chronyd")
	d := &Daemon{Address: fmt.Sprint("127.0.0.1:", freePort(t)), NTPPort: freePort(t), t: t, stop: func() {}}
	t.Cleanup(d.Stop)
	d.Restart(directives...)
	return d
}

// Serve is the directives for a server that takes this machine's clock for true time.
var Serve = []string{"local stratum 1", "allow 127.0.0.1"}

// Follow returns the directive for a client that polls a server eight times a second.
func Follow(port int) string {
	return fmt.Sprintf("server 127.0.0.1 port %d minpoll -3 maxpoll -3", port)
}

// Stop kills the daemon.
func (d *Daemon) Stop() { d.stop() }

// Restart replaces the daemon with one that has other directives, on the same ports.
func (d *Daemon) Restart(directives ...string) {
	d.Stop()
	_, commandPort, _ := net.SplitHostPort(d.Address)
	args := []string{
		"-x", "-d", "-4", "-U", "-u", "nobody", "-t", "900",
		"pidfile " + filepath.Join(d.t.TempDir(), "pid"),
		"bindcmdaddress /", "bindcmdaddress 127.0.0.1", "cmdport " + commandPort,
		"bindaddress 127.0.0.1", fmt.Sprint("port ", d.NTPPort),
	}
	cmd := exec.Command("chronyd", append(args, directives...)...)
	if testing.Verbose() {
		cmd.Stderr = os.Stderr
	}
	if err := cmd.Start(); err != nil {
		d.t.Fatal(err)
	}
	d.stop = sync.OnceFunc(func() {
		_ = cmd.Process.Kill()
		_ = cmd.Wait()
	})
}

func listen(t testing.TB) (conn *net.UDPConn, port int) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	return conn, conn.LocalAddr().(*net.UDPAddr).Port
}

// portsTried keeps a process from picking one port twice.
var portsTried atomic.Int64

// freePort stays below the ports that the system hands out. Any socket could take one of
// those before chronyd binds it, and chronyd would then run on without answering.
func freePort(t testing.TB) int {
	const first, count, perProcess = 20_000, 12_000, 37
	for range count {
		port := first + (os.Getpid()*perProcess+int(portsTried.Add(1)))%count
		if conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}); err == nil {
			_ = conn.Close()
			return port
		}
	}
	t.Fatal("no port is free")
	return 0
}

// OddServer answers NTP requests with a time that is ahead of this machine's, and admits to
// the given error. It returns its port.
func OddServer(t testing.TB, ahead, admitted time.Duration) int {
	conn, port := listen(t)
	t.Cleanup(func() { _ = conn.Close() })
	go func() {
		request := make([]byte, 1024)
		for {
			_, from, err := conn.ReadFromUDP(request)
			if err != nil {
				return
			}
			_, _ = conn.WriteToUDP(answer(request, time.Now().Add(ahead), admitted), from)
		}
	}()
	return port
}

// answer makes a packet of RFC 5905.
func answer(request []byte, now time.Time, admitted time.Duration) []byte {
	const (
		serverOfVersion4 = 4<<3 | 4
		microsecond      = 256 - 20 // as a signed power of two
		epoch            = 2208988800
	)
	stamp := uint64(now.Unix()+epoch)<<32 | uint64(now.Nanosecond())<<32/1e9
	p := []byte{serverOfVersion4, 1, request[2], microsecond, 0, 0, 0, 0}
	p = binary.BigEndian.AppendUint32(p, uint32(admitted.Seconds()*(1<<16)))
	p = append(p, "TEST"...)
	p = binary.BigEndian.AppendUint64(p, stamp)
	p = append(p, request[40:48]...)
	p = binary.BigEndian.AppendUint64(p, stamp)
	return binary.BigEndian.AppendUint64(p, stamp)
}
