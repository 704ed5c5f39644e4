package node_test

import (
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/lab/tool"
)

func (c *cluster) get(name, path string) (code int, body string) {
	c.Helper()
	response, err := http.Get("http://" + c.node(name).Admin + path)
	c.check(err)
	defer func() { _ = response.Body.Close() }()
	text, err := io.ReadAll(response.Body)
	c.check(err)
	return response.StatusCode, string(text)
}

func (c *cluster) contains(text, want string) {
	c.Helper()
	if !strings.Contains(text, want) {
		c.Fatalf("no %q in:\n%s", want, text)
	}
}

func TestFormAndOperate(t *testing.T) {
	tool.KeepInShort(t)
	c := newCluster(t, "a", "b", "c")
	c.refuses("no node", "status")
	c.start("a", "b")
	c.await(running, "a", "b")
	if code, why := c.get("a", "/readyz"); code != http.StatusServiceUnavailable || !strings.Contains(why, "init") {
		t.Fatalf("an empty node's /readyz: %d %s", code, why)
	}
	c.contains(c.must("status"), "unreachable")
	c.eventually("an empty node's log says what it waits for", func() bool { return strings.Contains(c.log("a"), "perch init") })
	c.start("c")
	c.must("init")
	c.refuses("already", "init")
	c.agree("ban", "a", "b", "c")
	_, metrics := c.get("a", "/metrics")
	c.contains(metrics, `perch_writes_total{outcome="acknowledged"} 1`)

	for _, leader := range c.names() {
		c.must("leader", "move", leader)
		c.contains(c.must("status"), "leader "+leader)
	}
	c.refuses("not a voter", "leader", "move", "z")

	c.refuses("neither a member", "roster", "pin", "match:", "z")
	c.must("roster", "pin", "match:", "near-b", "a")
	c.contains(c.must("roster", "show"), "a near-b (pinned)")
	c.agree("match:1", "c", "b", "a")
	c.must("roster", "unpin", "match:")
	if roster := c.must("roster", "show"); strings.Contains(roster, "pinned") {
		t.Fatal(roster)
	}
	c.refuses("nothing to recover", "recover", "--yes")
}

func TestAnOrderForAllKeysKeepsNarrowerPins(t *testing.T) {
	c := formed(t, "a")
	demand := func(pins, budgets int, order ...string) {
		t.Helper()
		c.must(append([]string{"roster"}, order...)...)
		for _, r := range c.survey().Roster {
			if r.Pinned {
				pins--
			}
			if r.StrictBudgetMS > 0 {
				budgets--
			}
		}
		if pins != 0 || budgets != 0 {
			t.Fatalf("after %q the roster is\n%s", order, c.must("roster", "show"))
		}
	}
	demand(1, 0, "pin", "ban:", "*")
	demand(2, 0, "pin", "match:euw:", "a")
	demand(2, 3, "strict", "", "300ms")
	demand(2, 3, "strict", "", "200ms")
	demand(1, 2, "unpin", "ban:")
	demand(1, 0, "unpin", "")
	demand(0, 0, "unpin", "--all", "")
}

func TestUnpinFollowsAWiderPinThatNamesARemovedNode(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.describe("d")
	c.start("d")
	c.must("member", "add", "d")
	c.must("roster", "pin", "game:", "a", "d")
	c.must("roster", "pin", "game:1:", "b")
	c.must("member", "remove", "d")
	c.refuses("neither a member", "roster", "pin", "game:", "a", "d")
	c.must("roster", "unpin", "game:1:")
	if roster := c.must("roster", "show"); strings.Count(roster, "(pinned)") != 1 {
		t.Fatal(roster)
	}
}

func TestFiveNodesSurviveKillsAndRollingRestart(t *testing.T) {
	c := formed(t, "a", "b", "c", "d", "e")
	c.must("leader", "move", "a")
	c.agree("before", c.names()...)
	c.kill("a", "b")
	c.agree("without two", "c", "d", "e")
	c.kill("c", "d", "e")
	c.start(c.names()...)
	c.await(ready, c.names()...)
	c.recall("before", c.names()...)
	c.recall("without two", c.names()...)
	for _, name := range c.names() {
		c.terminate(name)
		c.start(name)
		c.await(ready, name)
		c.agree("after "+name, c.names()...)
	}
}

func TestEmptyAndDamagedNodesAreRepaired(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", "a", "b", "c")
	c.kill("b")
	c.check(os.RemoveAll(c.path("b")))
	c.start("b")
	c.await(ready, "b")
	c.kill("c")
	c.damage("c")
	c.start("c")
	c.await(ready, "c")
	c.contains(c.log("c"), "damaged")
	c.kill("a")
	c.recall("kept", "b", "c")
	c.agree("new", "b", "c")
}

func TestReplaceAVoter(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("old", "a", "b", "c")
	c.describe("d")
	c.start("d")
	c.must("member", "add", "d")
	c.must("leader", "move", "a")
	c.must("member", "remove", "a")
	c.exitCode("a")
	c.contains(c.log("a"), "removed")
	c.must("member", "remove", "a")
	c.refuses("not a member", "member", "remove", "misspelt")
	c.kill("b")
	c.recall("old", "d")
	c.agree("new", "d", "c")
}

func TestRecoverWithABareMajority(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", "a", "b", "c")
	c.kill("a", "b", "c")
	c.start("b")
	c.await(running, "b")
	c.refuses("needs a majority", "recover", "--yes")
	c.start("c")
	c.await(func(n admin.NodeStatus) bool { return n.Waiting != "" }, "b", "c")
	c.refuses("nothing was changed", "recover")
	c.must("recover", "--yes")
	c.recall("kept", "b", "c")
	c.agree("new", "b", "c")
}

// The restarted voter follows the leader that outlived it, but cannot join, so
// that leader orders nothing.
func TestRecoverWhenTheLeaderSurvived(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", "a", "b", "c")
	c.must("leader", "move", "a")
	c.kill("b", "c")
	c.start("b")
	c.await(func(n admin.NodeStatus) bool { return strings.Contains(n.Waiting, "perch recover") }, "a", "b")
	c.must("recover", "--yes")
	c.recall("kept", "a", "b")
	c.agree("new", "a", "b")
}

func TestLoneVoterKeepsItsDamagedData(t *testing.T) {
	c := formed(t, "a")
	c.agree("kept", "a")
	c.terminate("a")
	c.start("a")
	c.await(ready, "a")
	c.recall("kept", "a")
	c.terminate("a")
	c.damage("a")
	for range 2 {
		c.refuses("only voter", c.serveArgs("a")...)
	}
}

func TestServeRefusesMistakes(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.refuses("its nodes are a, b, c", c.serveArgs("z")...)
	c.refuses("such as 24GiB", append(c.serveArgs("a"), "--memory", "lots")...)

	squatter, err := net.Listen("tcp", c.node("a").Admin)
	c.check(err)
	c.refuses("the port is in use", c.serveArgs("a")...)
	c.check(squatter.Close())
	if _, err := os.Stat(c.path("a")); err == nil {
		t.Fatal("the data folder was made before the ports were bound")
	}

	// A process that another test is starting may still have a copy of the squatter's socket.
	c.file.Nodes[0].Admin = freeAddress()
	c.writeFile()
	c.start("a")
	c.await(running, "a")
	c.terminate("a")
	c.refuses(c.path("a"), append(c.serveArgs("b"), "--data", c.path("a"))...)

	c.file.Nodes[1].Peer = "b.example:7401"
	c.writeFile()
	c.refuses("--insecure", c.serveArgs("a")...)
	c.refuses("--insecure", "status")
}

func TestShellCompletesNodeNames(t *testing.T) {
	c := newCluster(t, "use-1")
	for _, line := range [][]string{{"member", "remove"}, {"serve"}} {
		args := append(append([]string{"__complete"}, line...), "--config", c.path("cluster.toml"))
		if line[0] == "serve" {
			args = append(args, "--node")
		}
		out, err := exec.Command(binary, append(args, "")...).Output()
		c.check(err)
		c.contains(string(out), "use-1\tin near-use-1")
	}
}

func TestRemoveALeaderWhoseFirstBackupIsDown(t *testing.T) {
	c := formed(t, "a", "b", "c", "d", "e")
	var leader, backup string
	c.eventually("the leader has ranked its backups", func() bool {
		s := c.survey()
		for _, n := range s.Nodes {
			if n.Name == s.Leader && len(n.Backups) > 0 && string(n.Backups[0]) != n.Name {
				leader, backup = n.Name, string(n.Backups[0])
			}
		}
		return leader != ""
	})
	c.kill(backup)
	c.must("member", "remove", leader)
	c.exitCode(leader)
}
