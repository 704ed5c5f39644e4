package server

import "testing"

// The gate has a lease, and the status is still that of the node before it had a cluster.
func TestANodeNamesNoLogByAStatusFromBeforeItsLease(t *testing.T) {
	startNode(t, Options{}).dial().send("GET a; LOGID").expect("$-1", "-NOLEASE...")
}
