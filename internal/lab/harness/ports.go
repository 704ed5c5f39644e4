package harness

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"

	"github.com/perchdb/perch/internal/lab/devcluster"
)

// These ports are above those of devcluster, and below those that Linux gives to outgoing
// connections, one of which could otherwise take a stopped node's.
const (
	firstPort = 19_000
	portCount = 6_000
)

// reservations stay open until the process ends.
var reservations struct {
	sync.Mutex
	sockets []net.PacketConn
}

// FreeAddress returns an address on loopback that no other call returns, in this process or in
// another that runs beside it. The port stays free while the node that was given it is down.
func FreeAddress() string {
	reservations.Lock()
	defer reservations.Unlock()
	var err error
	for range portCount {
		port := firstPort + rand.N(portCount)
		// The reservation is a UDP port of another number, so that a node may use both protocols on its own.
		var socket net.PacketConn
		if socket, err = net.ListenPacket("udp", loopback(port+portCount)); err != nil {
			continue
		}
		reservations.sockets = append(reservations.sockets, socket)
		if err = devcluster.CheckPort(loopback(port)); err == nil {
			return loopback(port)
		}
	}
	panic(fmt.Sprint("no port is free: ", err))
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }
