package client

import (
	"testing"
)

func TestALoneNodeIsNotUsedIfItsClusterLacksMostListedAddresses(t *testing.T) {
	for addresses, isUsed := range map[string]bool{
		"c:1,x:1,y:1": false,
		"c:1,a:1":     true,
		"x:1,y:1":     true, // The list has other names for them, perhaps.
		"":            true, // It is of an earlier release.
	} {
		bond := new(Bond)
		cn := newConn(&Client{opts: Options{Addrs: []string{"a:1", "b:1", "c:1"}, Bond: bond}}, "c:1")
		bond.noteLost("a:1")
		bond.noteLost("b:1")
		info := map[string]string{"perch_cluster_id": "7", "perch_lease": "held", "perch_addresses": addresses}
		cn.noteAddresses(info["perch_addresses"])
		if _, err := cn.judge(claimIn(info)); (err == nil) != isUsed {
			t.Errorf("a node whose cluster has %q: %v", addresses, err)
		}
	}
}
