package client

import (
	"testing"
	"time"
)

func TestALoneNodeIsUsedOnlyOnEvidence(t *testing.T) {
	for _, test := range []struct {
		wanted, addresses string
		isUsed            bool
	}{
		{"", "c:1,x:1,y:1", false},
		{"", "x:1,y:1", false},
		{"", "", false},
		{"", "c:1,a:1", true},
		{"prod", "x:1,y:1", true},
		{"staging", "c:1,a:1", false},
	} {
		bond := new(Bond)
		cn := newConn(&Client{opts: Options{Addrs: []string{"a:1", "b:1", "c:1"}, Cluster: test.wanted, Bond: bond}}, "c:1", nil)
		bond.noteLost("a:1")
		bond.noteLost("b:1")
		info := map[string]string{"perch_cluster": "prod", "perch_cluster_id": "7", "perch_lease": "held", "perch_addresses": test.addresses}
		if _, err := cn.judge(claimIn(info, time.Now())); (err == nil) != test.isUsed {
			t.Errorf("%+v: %v", test, err)
		}
	}
}
