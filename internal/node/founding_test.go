package node_test

import (
	"bytes"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/knownbug"
)

// request does one step of an operator's command at one node. Like the command, it repeats one that had no effect.
func (c *cluster) request(method, name, path string, body []byte) {
	var response *http.Response
	c.eventually("the node takes up the request", func() bool {
		request, err := http.NewRequest(method, "http://"+c.node(name).Admin+path, bytes.NewReader(body))
		c.check(err)
		response, err = http.DefaultClient.Do(request)
		c.check(err)
		c.check(response.Body.Close())
		return response.StatusCode != http.StatusServiceUnavailable
	})
	if response.StatusCode != http.StatusOK {
		c.Fatalf("%s %s at %s: %s", method, path, name, response.Status)
	}
}

func TestARestoreOntoOneNodeIsFinishedOnlyByTheSameRestore(t *testing.T) {
	old := formed(t, "solo")
	old.agree("first", "solo")
	old.must("backup", old.path("monday"))
	old.must("backup", old.path("tuesday"))

	c := emptyCluster(t, "a", "b", "c")
	c.start(c.names()...)
	c.await(running, c.names()...)
	founding := c.stagingOrder(old.path("monday"))
	content, err := os.ReadFile(old.path("monday"))
	c.check(err)
	staging := append([]byte(founding+"\n"), content...)
	c.request(http.MethodPut, "a", "/restore", staging)
	c.request(http.MethodPut, "b", "/restore", staging)
	c.request(http.MethodPost, "a", "/do/restore", []byte(founding))
	c.kill("a")
	c.start("a")
	c.await(func(n admin.NodeStatus) bool { return n.ClusterID != 0 }, "a")

	c.refuses("another cluster file or backup", "init")
	c.refuses("another cluster file or backup", "restore", old.path("tuesday"))
	c.must("restore", old.path("monday"))
	c.recall("first", c.names()...)
	c.refuses("already exists", "restore", old.path("monday"))
}

func TestARemovedNameIsAddedAgainAtAnotherAddress(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", c.names()...)
	c.must("member", "remove", "c")
	c.kill("c")
	c.check(os.RemoveAll(c.path("c")))
	c.file.Nodes = c.file.Nodes[:2]
	c.describe("c")
	c.start("c")
	c.must("member", "add", "c")
	c.kill("a")
	c.recall("kept", "c")
	c.agree("new", "b", "c")
}

func TestAVoterThatMovesBackToAFormerAddressIsReached(t *testing.T) {
	knownbug.Shows(t, "former-address-blocks-a-restart", "dials c at", func(t *testing.T) {
		c := formed(t, "a", "b", "c")
		first := c.file.Nodes[2]
		c.must("member", "remove", "c")
		c.kill("c")
		c.check(os.RemoveAll(c.path("c")))
		c.file.Nodes = c.file.Nodes[:2]
		c.describe("c")
		c.start("c")
		c.must("member", "add", "c")
		c.must("backup", "--node", "a", c.path("unused")) // so a has saved the change
		for _, name := range c.names() {
			c.kill(name)
		}
		c.file.Nodes[2].Peer = first.Peer
		c.writeFile()
		c.start("c")
		c.start("a")
		var dialled string
		c.await(func(n admin.NodeStatus) bool {
			i := slices.IndexFunc(n.Peers, func(p admin.Peer) bool { return p.Name == "c" && p.Address != "" })
			if n.Name == "a" && i >= 0 {
				dialled = n.Peers[i].Address
			}
			return i >= 0
		}, "a")
		if dialled != first.Peer {
			t.Errorf("a dials c at %s, and it listens at %s", dialled, first.Peer)
		}
	})
}

func TestARestartWithAnOldFileDialsTheAddressInTheLog(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.check(os.WriteFile(c.path("old.toml"), c.file.Marshal(), 0o644))
	c.flags["a"] = []string{"--config", c.path("old.toml")}
	c.must("member", "remove", "c")
	c.kill("c")
	c.check(os.RemoveAll(c.path("c")))
	c.file.Nodes = c.file.Nodes[:2]
	c.describe("c")
	c.start("c")
	c.must("member", "add", "c")
	c.must("backup", "--node", "a", c.path("unused")) // so a has saved the change
	c.terminate("a")
	c.start("a")
	reachesC := func(n admin.NodeStatus) bool {
		return n.Ready && slices.ContainsFunc(n.Peers, func(p admin.Peer) bool { return p.Name == "c" && p.Connected })
	}
	c.await(reachesC, "a")
	c.contains(c.log("a"), "update the file")

	// On an empty folder it learns that from its snapshot.
	c.kill("a")
	c.check(os.RemoveAll(c.path("a")))
	c.start("a")
	c.await(reachesC, "a")

	// An address that the log never had may be a proxy's. So it is believed, and the operator is told.
	wrong := c.file
	wrong.Nodes = slices.Clone(wrong.Nodes)
	wrong.Nodes[2].Peer = freeAddress()
	c.check(os.WriteFile(c.path("old.toml"), wrong.Marshal(), 0o644))
	c.terminate("a")
	c.start("a")
	c.eventually("the status names the wrong address", func() bool {
		return strings.Contains(c.must("status"), "and the cluster has it at "+c.node("c").Peer)
	})
}
