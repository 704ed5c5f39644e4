package server

import (
	"testing"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/logid"
)

// The gate has a lease, and the status is still that of the node before it had a cluster.
func TestANodeNamesNoLogByAStatusFromBeforeItsLease(t *testing.T) {
	startNode(t, Options{}).dial().send("GET a; LOGID").expect("$-1", "-NOLEASE...")
}

func TestANodeThatIsReadyWithoutALeaseProvesItsLogByABarrier(t *testing.T) {
	n := newNode(t, Options{})
	n.hasCluster = true
	n.serveOn(listenPolled(t))
	id := logid.ID{Cluster: 1 << 63}.Short()
	c := n.dial()
	c.send("SET a 1; LOGID; GET a").expect("+OK", id, "1")
	c.send("TAGGED t LOGID").expect("[t " + id + "]")
	n.dialStrict().send("LOGID").expect("-NOLEASE...")

	n.manual.Store(true)
	c.send("LOGID")
	n.nextCall().done(nil, machine.ErrUnknown)
	c.expect("-NOLEASE...")
}
