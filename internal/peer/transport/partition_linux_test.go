package transport

import (
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// -partition shows whether healing stays quick after TCP has backed off. After about 9.1 s apart, the first report
// took 50 / 61 / 7 ms (journal/running-a-node.md). It is off because it makes the test that much longer. Set it
// after a change to how lanes reconnect.
var partitionLength = flag.Duration("partition", 0, "how much longer TestPartitionHeals keeps its nodes apart")

// deafListener makes the kernel drop what is sent to it, as a partition would:
// no acknowledgement and no reset goes back.
type deafListener struct {
	net.Listener
	mu       sync.Mutex
	accepted []any
}

func (l *deafListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.accepted = append(l.accepted, conn)
	}
	return conn, err
}

// filter makes a socket keep that many bytes of each packet.
func filter(t *testing.T, socket any, keep uint32) {
	raw, polled := socket.(controller)
	var err error
	if !polled {
		if raw, err = socket.(syscall.Conn).SyscallConn(); err != nil {
			t.Fatal(err)
		}
	}
	program := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: keep}}
	_ = raw.Control(func(fd uintptr) { // a socket that is closed needs no filter
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program)
	})
	if err != nil {
		t.Skipf("this kernel cannot filter a socket: %v", err)
	}
}

// The old connections never come back here, so only a node that gives them up
// and dials again can pass.
func TestPartitionHeals(t *testing.T) {
	l := &deafListener{Listener: listen(t, "127.0.0.1:0")}
	b := startOn(t, l, "b", book{}, nil)
	a := start(t, "a", book{"b": b.address()}, nil)
	await(t, "connections", func() bool { return a.Traffic()["b"].Connected })

	filter(t, l.Listener, 0)
	l.mu.Lock()
	for _, conn := range l.accepted {
		filter(t, conn, 0)
	}
	l.mu.Unlock()
	a.Send(report("b"))
	await(t, "a to give up", func() bool { return !a.Traffic()["b"].Connected })
	time.Sleep(*partitionLength)

	filter(t, l.Listener, 1<<20)
	healed := time.Now()
	reach(t, a, b)
	t.Logf("a report arrived %v after the partition healed", time.Since(healed))
}

func openFiles(t *testing.T) int {
	files, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		t.Skipf("cannot count the open files: %v", err)
	}
	return len(files)
}

// An attempt to reach such a peer hangs until it times out, and holds a descriptor meanwhile.
func TestPeersThatAreCutOffTakeFewDescriptors(t *testing.T) {
	const peers, redials = 4, 5
	deaf := listen(t, "127.0.0.1:0")
	defer deaf.Close()
	filter(t, deaf, 0)
	addresses := book{}
	for i := range peers {
		addresses[wire.NodeID(fmt.Sprint("cut", i))] = deaf.Addr().String()
	}
	own := listen(t, "127.0.0.1:0")
	before := openFiles(t)
	a := Start(own, Options{Cluster: "test", Self: "a", Addresses: addresses, MaxRedials: redials, Log: slog.New(slog.DiscardHandler)})
	defer a.Close()
	for range 10 {
		time.Sleep(steadyRedial)
		// A count is not made at one moment, so it may have both a socket and its successor.
		if taken, most := openFiles(t)-before, 2*(peers*int(wire.Lanes)+redials); taken > most {
			t.Fatalf("%d descriptors are taken, and at most %d should be", taken, most)
		}
	}

	filter(t, deaf, 1<<20)
	accepted, err := deaf.Accept()
	if err != nil {
		t.Fatal(err)
	}
	_ = accepted.Close()
}
