package node_test

import (
	"bytes"
	"log/slog"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/peer/transport"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/certs"
	"github.com/perchdb/perch/internal/sys/config"
)

// Whoever ends up with a retired machine has its key, and need not run the stock binary.
func TestARemovedNodesKeyGetsNoData(t *testing.T) {
	c := newSecured(t)
	c.do("game", "a", "OK", "SET", "ent:1", "sword")
	c.as("root").must("member", "remove", "c")
	c.exitCode("c")

	file, err := config.Load(c.path("cluster.toml"))
	c.check(err)
	key, err := certs.Load(file, "c")
	c.check(err)
	port, err := net.Listen("tcp", "127.0.0.1:0")
	c.check(err)
	quiet := slog.New(slog.DiscardHandler)
	thief := transport.Start(port, transport.Options{
		Cluster: file.Name, Self: "c", Security: key, Log: quiet, Deliver: func(*wire.Message) {},
		Addresses: map[wire.NodeID]string{"a": c.node("a").Peer, "c": port.Addr().String()},
	})
	defer thief.Close()
	loot, err := store.Open(c.path("loot"), store.Options{Cluster: file.Name, Node: "c", Memory: 64 << 20, Log: quiet})
	c.check(err)
	defer func() { c.check(loot.Close()) }()

	steal := func(when string) {
		conn, err := thief.DialSnapshot(t.Context(), "a")
		if err == nil {
			_, err = loot.FetchSnapshot(t.Context(), conn)
		}
		if err == nil {
			t.Errorf("%s, the removed node was sent a snapshot of all data", when)
		}
	}
	steal("after its removal")

	// Without a majority, a node goes by its cluster file as that is now.
	text, err := os.ReadFile(c.path("cluster.toml"))
	c.check(err)
	c.check(os.WriteFile(c.path("cluster.toml"), bytes.ReplaceAll(text, []byte(`name = 'c'`), []byte(`name = 'd'`)), 0o644))
	c.kill("b")
	time.Sleep(7 * time.Second)
	steal("with no majority running")
	c.terminate("a")
	c.start("a")
	c.await(running, "a")
	steal("after a restart")

	c.check(os.WriteFile(c.path("cluster.toml"), text, 0o644))
	c.eventually("a node without a majority believes a file that has the name again", func() bool {
		conn, err := thief.DialSnapshot(t.Context(), "a")
		if err == nil {
			_, err = loot.FetchSnapshot(t.Context(), conn)
		}
		return err == nil
	})
}

// A removed voter in the nodes' files would hold up the next restart of the majority.
func TestStatusWarnsOfARemovedVoterUntilTheFileIsCorrected(t *testing.T) {
	c := formed(t, "a", "b", "c")
	if said := c.must("member", "remove", "c"); !strings.Contains(said, "every node's cluster file") {
		t.Errorf("the removal said only: %s", said)
	}
	status := func() string {
		text, _ := c.run("status") // It fails while a node is not ready.
		return text
	}
	c.eventually("the status warns", func() bool {
		return strings.Contains(status(), "c is not a voter, but the cluster file at a, b calls it one")
	})
	c.file.Nodes = c.file.Nodes[:2]
	c.writeFile()
	c.eventually("the warning ends", func() bool {
		text := status()
		return strings.Contains(text, "leader") && !strings.Contains(text, "calls it one")
	})
}
