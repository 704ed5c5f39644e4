package node_test

import (
	"log/slog"
	"net"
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

	// The name is still in the cluster file.
	c.kill("b")
	time.Sleep(7 * time.Second)
	steal("with no majority running")
	c.terminate("a")
	c.start("a")
	c.await(running, "a")
	steal("after a restart")
}

func TestARemovalNamesTheNodesThatHaveNotSeenIt(t *testing.T) {
	c := newCluster(t, "a", "b", "c", "away", "leaving")
	c.file.Nodes[3].Voter, c.file.Nodes[4].Voter = false, false
	c.writeFile()
	c.form()
	c.kill("away")
	if out := c.must("member", "remove", "leaving"); !strings.Contains(out, "not known to have seen the removal: away.") {
		t.Error(out)
	}
	c.start("away")
	c.await(ready, "away")
	if out := c.must("member", "remove", "leaving"); strings.Contains(out, "not known") {
		t.Error(out)
	}
}

// The files still call the removed node a voter.
func TestARestartGoesOnBesideARemovedVoter(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.describe("d")
	c.start("d")
	c.must("member", "add", "d")
	c.agree("kept", c.names()...)
	c.must("member", "remove", "d")
	voters := c.names()[:3]
	c.kill(c.names()...)
	c.start(voters...)
	c.await(ready, voters...)
	c.recall("kept", voters...)
	if text, _ := c.run("status"); strings.Contains(text, "calls it one") {
		t.Errorf("the status warns of a name that no restart waits for:\n%s", text)
	}
}

// A spare voter in the nodes' files would hold up the next restart of the majority.
func TestStatusWarnsOfASpareVoterUntilTheFileIsCorrected(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.describe("d")
	c.terminate("b")
	c.start("b")
	status := func() string {
		text, _ := c.run("status") // It fails while a node is not ready.
		return text
	}
	c.eventually("the status warns", func() bool {
		return strings.Contains(status(), "d is not a voter, but the cluster file at b calls it one")
	})
	c.file.Nodes = c.file.Nodes[:3]
	c.writeFile()
	c.eventually("the warning ends", func() bool {
		text := status()
		return strings.Contains(text, "Cluster") && !strings.Contains(text, "calls it one")
	})
}

// Release 4277865 removed c from four voters, and added it again at another address. Voter d was down
// by then, and its folder still takes c for removed.
func TestAClusterWhoseEarlierReleaseAddedANameAgainStillRuns(t *testing.T) {
	c := clusterOfArchive(t, "testdata/4277865/", "returned.tar.gz")
	c.describe("d")
	c.start(c.names()...)
	c.await(ready, c.names()...)
	for _, name := range c.names() {
		c.expect(name, "1", "GET", "before")
		c.expect(name, "2", "GET", "after")
	}
	c.kill("a")
	c.agree("new", "b", "c", "d")

	c.start("a")
	c.await(ready, "a")
	c.must("member", "remove", "c")
	c.refuses("never returns", "member", "add", "c")
}
