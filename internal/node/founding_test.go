package node_test

import (
	"bytes"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/admin"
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

// halfRestored returns three nodes, of which an interrupted restore has taken one.
func halfRestored(t *testing.T, path string) *cluster {
	c := emptyCluster(t, "a", "b", "c")
	c.start(c.names()...)
	c.await(running, c.names()...)
	founding := c.stagingOrder(path)
	content, err := os.ReadFile(path)
	c.check(err)
	staging := append([]byte(founding+"\n"), content...)
	c.request(http.MethodPut, "a", "/restore", staging)
	c.request(http.MethodPut, "b", "/restore", staging)
	c.request(http.MethodPost, "a", "/do/restore", []byte(founding))
	c.kill("a")
	c.start("a")
	c.await(func(n admin.NodeStatus) bool { return n.ClusterID != 0 }, "a")
	return c
}

func TestARestoreOntoOneNodeIsFinishedOnlyByTheSameRestore(t *testing.T) {
	old := formed(t, "solo")
	old.agree("first", "solo")
	old.must("backup", old.path("monday"))
	old.must("backup", old.path("tuesday"))

	c := halfRestored(t, old.path("monday"))
	c.refuses("another cluster file or backup", "init")
	c.refuses("another cluster file or backup", "restore", old.path("tuesday"))
	c.must("restore", old.path("monday"))
	c.recall("first", c.names()...)
	c.refuses("already exists", "restore", old.path("monday"))
}

func TestARepeatedRestoreSaysThatTheEndOfItsLocationMayHaveMoved(t *testing.T) {
	old, location := newCluster(t, "solo"), t.TempDir()
	from := []string{"--unsigned", "--key", old.formWithBackups(location)}
	old.mustOffline(append([]string{"backup", "extract", location, old.path("end")}, from...)...)
	c := halfRestored(t, old.path("end"))
	old.agree("later", "solo")
	old.awaitBackups()
	c.refuses("restore a file from perch backup extract", append([]string{"restore", location, "--scratch", c.dir}, from...)...)
}

func TestARemovedNameIsRefusedAndItsMachineReturnsUnderAnother(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", c.names()...)
	c.must("member", "remove", "c")
	c.kill("c")
	c.check(os.RemoveAll(c.path("c")))
	c.start("c")
	c.refuses("give the node a new name", "member", "add", "c")
	c.kill("c")

	c.file.Nodes[2].Name = "d" // at the same addresses
	c.writeFile()
	c.start("d")
	c.must("member", "add", "d")
	c.kill("a")
	c.recall("kept", "d")
	c.agree("new", "b", "d")
}

// The voter keeps its name and its folder, and every file follows it. No majority is running to tell the log.
func TestAVoterThatMovesBackToAFormerAddressIsReached(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", c.names()...)
	for _, address := range []string{freeAddress(), c.node("c").Peer} {
		c.kill(c.names()...)
		c.file.Nodes[2].Peer = address
		c.writeFile()
		c.start(c.names()...)
		c.await(ready, c.names()...)
		c.recall("kept", c.names()...)
	}
}

// An address that the log never had may be a proxy's. So it is believed, and the operator is told.
func TestStatusNamesAWrongAddressInAFile(t *testing.T) {
	c := formed(t, "a", "b", "c")
	wrong := c.file
	wrong.Nodes = slices.Clone(wrong.Nodes)
	wrong.Nodes[2].Peer = freeAddress()
	c.check(os.WriteFile(c.path("wrong.toml"), wrong.Marshal(), 0o644))
	c.flags["a"] = []string{"--config", c.path("wrong.toml")}
	c.terminate("a")
	c.start("a")
	c.eventually("the status names the wrong address", func() bool {
		text, _ := c.run("status") // It fails while a node is not ready.
		return strings.Contains(text, "and the cluster has it at "+c.node("c").Peer)
	})
}
