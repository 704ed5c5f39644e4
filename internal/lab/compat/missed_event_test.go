package compat

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"
)

// An eventSpoiler is a client's way to a sentinel. While it is on, events about replicas mean nothing to the client.
type eventSpoiler struct {
	on atomic.Bool
}

func (e *eventSpoiler) listen(t *testing.T, sentinel string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go e.relay(client, sentinel)
		}
	}()
	return listener.Addr().String()
}

func (e *eventSpoiler) relay(client net.Conn, sentinel string) {
	defer func() { _ = client.Close() }()
	server, err := net.Dial("tcp", sentinel)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(server, client) // until either hangs up
		_ = server.Close()
	}()
	buffer := make([]byte, 64<<10)
	for n, err := server.Read(buffer); err == nil; n, err = server.Read(buffer) {
		packet := buffer[:n]
		if e.on.Load() {
			packet = bytes.ReplaceAll(packet, []byte("slave "), []byte("other "))
		}
		_, _ = client.Write(packet) // If this fails, so does the copy above.
	}
}

// rueidis unsubscribes for a moment each time that it asks a sentinel, and so can miss an event.
// To close its connection does not help, since it dials the same node again.
func TestRueidisComesHomeAfterItHasMissedAnEvent(t *testing.T) {
	skipIfShort(t)
	cluster, _ := startCluster(t, 80, "use", "usw", "euw")
	s := newStage(t, cluster, cluster.Config(), lightJob())
	var spoiler eventSpoiler
	nodes := s.file.Nodes
	s.job.Sentinels = []string{spoiler.listen(t, nodes[2].Sentinel), nodes[1].Sentinel, nodes[0].Sentinel}
	s.drivers = startDrivers(t, s.job, "rueidis")
	s.awaitClientsAt("use-1")

	check(t, cluster.Cut("use-1"))
	s.down = "use-1"
	s.awaitClientsAt("usw-1", "euw-1")
	spoiler.on.Store(true)
	check(t, cluster.Heal())
	s.down = ""
	s.awaitClientsAt("use-1")
	s.finish()
}
