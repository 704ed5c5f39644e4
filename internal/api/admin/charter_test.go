package admin

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/replica"
)

func TestANodeIsFoundedOnlyOnTheCharterThatItsIDNames(t *testing.T) {
	node := fakeNode{view: View{Cluster: "c", Replica: &replica.Status{Node: "a"}}}
	voter := Member{Name: "a", Region: "r", Address: "a:1", Voter: true}
	reader := Member{Name: "b", Region: "r", Address: "b:1"}
	plain := charter{Members: []Member{voter, reader}}
	monday := backup.Header{Slot: 1}
	restored := charter{Members: plain.Members, Backup: backupName(monday)}
	encode := func(c charter, id uint64) []byte {
		body, err := json.Marshal(order{Cluster: "c", charter: c, ID: id})
		if err != nil {
			t.Fatal(err)
		}
		return body
	}
	for what, test := range map[string]struct {
		order []byte
		taken bool
	}{
		"its charter":            {encode(plain, plain.id(0)), true},
		"another order of nodes": {encode(charter{Members: []Member{reader, voter}}, plain.id(0)), true},
		"other members":          {encode(charter{Members: []Member{voter}}, plain.id(0)), false},
		"no backup":              {encode(plain, restored.id(0)), false},
		"a backup that it lacks": {encode(restored, restored.id(0)), false},
	} {
		if _, err := ParseOrder(node, string(verbFound), test.order); (err == nil) != test.taken {
			t.Errorf("with %s, the error is %v", what, err)
		}
	}
	if _, err := ParseStaging(node, encode(restored, restored.id(0)), monday); err != nil {
		t.Error(err)
	}
	if _, err := ParseStaging(node, encode(restored, restored.id(0)), backup.Header{Slot: 2}); err == nil {
		t.Error("a backup was staged under the id of another")
	}
}

// A node of the cluster that a restore replaced has a longer log than the new one.
func TestASurveyKeepsToOneCluster(t *testing.T) {
	members := []Member{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true}}
	a := NodeStatus{Name: "a", ClusterID: 1, Chosen: 5, Members: members, WholeDisk: true, Joined: true, Leader: "a"}
	b := NodeStatus{Name: "b", ClusterID: 1, Chosen: 5, Members: members}
	leftover := NodeStatus{Name: "c", ClusterID: 2, Chosen: 900, Members: members[1:], WholeDisk: true, Joined: true, Leader: "a"}

	s := summarize("c", []NodeStatus{leftover, a, b})
	if len(s.Members) != 3 || s.Leader != "" || s.node("c").WholeDisk {
		t.Errorf("the leftover counts: members %v, leader %q", s.Members, s.Leader)
	}
	if text := printed(t, leftover, a, b); !strings.Contains(text, foreignData) {
		t.Errorf("the status is:\n%s", text)
	}
	if err := summarize("c", []NodeStatus{leftover, a}).Formed(); err == nil {
		t.Error("a command would go on with one node of each cluster")
	}
}
