package node_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/protocol/recovery"
	"github.com/perchdb/perch/internal/protocol/wire"
)

func sealed(n admin.NodeStatus) bool        { return n.Recovery.Sealed }
func lacksMajority(n admin.NodeStatus) bool { return strings.Contains(n.Waiting, "perch recover") }

// sealAlone gives one voter the first order of a recovery, as a command would that then died.
func (c *cluster) sealAlone(name string) {
	c.Helper()
	for _, n := range c.survey().Nodes {
		if n.Name != name {
			continue
		}
		seal := recovery.Order{Step: recovery.Sealed, Attempt: wire.FirstNumberedEra + 1}
		seal.Founders = []wire.Peer{{Node: wire.NodeID(name), Incarnation: n.Moment.Incarnation}}
		body, err := json.Marshal(map[string]any{"cluster": c.file.Name, "seen": n.Moment, "recovery": seal})
		c.check(err)
		response, err := http.Post("http://"+c.node(name).Admin+"/do/recover", "application/json", bytes.NewReader(body))
		c.check(err)
		c.check(response.Body.Close())
	}
	c.await(func(n admin.NodeStatus) bool { return n.Recovery.Step == recovery.Sealed }, name)
}

// The majority comes back just as a recovery begins. The voter that was sealed must rejoin by itself.
func TestVoterThatWasSealedInVainStartsOver(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", "a", "b", "c")
	c.pause("c")
	c.kill("a")
	c.start("a")
	c.await(lacksMajority, "a")
	c.sealAlone("a")
	c.signal(syscall.SIGCONT, "c")
	c.await(func(n admin.NodeStatus) bool { return n.Ready && !sealed(n) && len(n.SetAside) == 0 }, "a")
	c.contains(c.log("a"), "starting again, to rejoin with the same data")
	c.recall("kept", "a")
}

func TestSealOutlastsARestartUntilTheCommandIsRepeated(t *testing.T) {
	c := formed(t, "a", "b", "c")
	c.agree("kept", "a", "b", "c")
	c.kill("a", "b", "c")
	c.start("a", "b")
	c.await(lacksMajority, "a")
	c.sealAlone("a")
	c.kill("a")
	c.start("a", "c")
	c.await(func(n admin.NodeStatus) bool { return strings.Contains(n.Waiting, "has sealed a and not finished") }, "a", "b", "c")
	c.contains(c.must("recover", "--yes"), "Committing the new log on a, b, c.")
	c.recall("kept", "a", "b", "c")
}

// One founder has missed more of the log than the other keeps.
func TestRecoveryBringsALaggardEveryWrite(t *testing.T) {
	c := newCluster(t, "a", "b", "c")
	c.flags["a"] = []string{"--log-retention", "1MiB"}
	c.form()
	c.agree("first", "a", "b", "c")
	c.kill("b")
	value := strings.Repeat("v", 256<<10)
	for i := range 100 {
		c.expect("a", "OK", "SET", fmt.Sprint("large", i), value)
	}
	c.agree("last", "a")
	c.kill("a", "c")
	c.start("a", "b")
	c.await(running, "a", "b")
	c.must("recover", "--yes")
	c.recall("last", "a", "b")
	c.expect("b", "102", "DBSIZE")
	c.start("c")
	c.await(setAside(0), "c")
	c.recall("last", "c")
}

// The folders are of a release without authors. One sleeps through a recovery, and is needed for the next.
func TestFounderWhoseLogCannotBeComparedKeepsACopy(t *testing.T) {
	c := clusterOfRelease(t, lastOfFormat3)
	c.start("a", "b")
	c.await(running, "a", "b")
	c.must("recover", "--yes")
	c.agree("after", "a", "b")
	c.kill("b")
	c.terminate("a")
	c.start("a", "c")
	c.await(running, "a", "c")
	c.must("recover", "--yes")
	c.await(setAside(1), "c")
	c.recall("after", "c")
	c.answersAsRecorded("c", lastOfFormat3+"folders.json")
	c.restoredFrom(filepath.Join(c.path("c"), "damaged")).expect("solo", "text-more", "GET", "saved:string")
}

func TestFoldersThat4277865RecoveredOpen(t *testing.T) {
	c := clusterOfArchive(t, lastOfFormat5, "recovered.tar.gz")
	c.start(c.names()...)
	c.await(setAside(0), c.names()...)
	c.recall("before", c.names()...)
	c.recall("after", c.names()...)
}

func TestFolderOfAnUnfinishedRecoveryOf4277865OpensSealed(t *testing.T) {
	c := clusterOfArchive(t, lastOfFormat5, "unfinished.tar.gz")
	c.start(c.names()...)
	c.await(sealed, "b")
	c.await(lacksMajority, c.names()...)
	c.must("recover", "--yes")
	c.await(setAside(0), c.names()...)
	c.recall("before", c.names()...)
	c.recall("after", c.names()...)
}
