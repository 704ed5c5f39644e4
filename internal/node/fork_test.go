package node_test

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/api/admin"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// applyAlone stands for any fault that gives one node another result from the same log. The
// stopped node's state gets one write more than the others', and its log is not touched. Only the
// changes to the given spaces are kept.
func (c *cluster) applyAlone(name, command string, spaces ...machine.Space) {
	s, err := store.Open(c.path(name), store.Options{Cluster: c.file.Name, Node: name, Memory: 64 << 20})
	c.check(err)
	checkpoint := s.Boot().Checkpoint
	encoded, err := kv.Encode(bytes.Fields([]byte(command)), 0, wire.Time{})
	c.check(err)
	op := kv.NewMachine(s).Parse(encoded)
	_, changes := op.Apply(checkpoint.Slot, false, nil)
	kept := slices.DeleteFunc(changes, func(m machine.Mutation) bool { return !slices.Contains(spaces, m.Space) })
	c.check(s.SaveState([]*machine.Save{{Checkpoint: checkpoint, Mutations: kept}}))
	c.check(s.Close())
}

// The first release could fork a cluster for good. The upgrade must find that.
func TestNodeThatHadForkedSetsItsDataAside(t *testing.T) {
	c := firstReleaseCluster(t)
	c.applyAlone("c", "SET gold stolen", machine.Data, machine.Records)
	c.start(c.names()...)
	c.await(setAside(1), "c")
	c.await(setAside(0), "a", "b")
	c.expect("c", "0", "EXISTS", "gold")

	why := replica.ErrForked.Error()
	if !strings.Contains(c.log("c"), why) || !strings.Contains(c.must("status"), why) {
		t.Errorf("the log and perch status do not both say %q", why)
	}
	if !strings.Contains(c.metrics("c"), "perch_set_aside_forks 1") {
		t.Error("the metrics do not show the fork")
	}
	c.restoredFrom(c.path("c/damaged")).expect("solo", "stolen", "GET", "gold")
}

// Whichever voter the empty one copies, its audit shows the difference before any write meets the value.
func TestAuditFindsAValueAlteredWithoutATrace(t *testing.T) {
	c := firstReleaseCluster(t)
	c.applyAlone("c", "SET gold 500", machine.Data)
	c.start(c.names()...)
	c.await(ready, c.names()...)
	c.kill("b")
	c.check(os.RemoveAll(c.path("b")))
	c.start("b")
	c.eventually("a and c differ", func() bool { return strings.Contains(c.log("a"), "a peer stores other keys or values") })
	refuses := func(n admin.NodeStatus) bool { return strings.Contains(n.Waiting, "its data differs") && !n.Lease }
	c.await(refuses, c.names()...)
	for _, name := range c.names() {
		c.kill(name)
	}
	c.start(c.names()...)
	c.await(refuses, c.names()...)

	// The operator sides with a. Whichever voter b has copied, it is safe to remove.
	c.must("member", "remove", "c", "--allow-region-majority")
	c.must("member", "remove", "b", "--allow-region-majority")
	c.await(setAside(0), "a")
	c.expect("a", "0", "EXISTS", "gold")
}

// The data is from the first release, and writes go on throughout.
func TestAuditConfirmsARightCopy(t *testing.T) {
	c := firstReleaseCluster(t)
	c.start(c.names()...)
	c.await(ready, c.names()...)
	defer c.churn(new(atomic.Int64))()
	c.kill("b")
	c.check(os.RemoveAll(c.path("b")))
	c.start("b")
	c.eventually("b is confirmed", func() bool { return strings.Contains(c.log("b"), "an audit has confirmed") })
	for _, name := range c.names() {
		if strings.Contains(c.log(name), "forked") {
			t.Errorf("%s reports a fork", name)
		}
	}
}
