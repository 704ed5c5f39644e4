package admin

import (
	"strings"
	"testing"

	"github.com/perchdb/perch/internal/replica"
)

func printed(t *testing.T, nodes ...NodeStatus) string {
	t.Helper()
	var text strings.Builder
	if err := summarize("c", nodes).Print(&text); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func TestAWrongPasswordIsNotTakenForLostData(t *testing.T) {
	if text := printed(t, NodeStatus{Name: "a-1", Error: "wrong password"}); !strings.HasPrefix(text, "Cluster c: no node gave its status\n") {
		t.Errorf("the status is:\n%s", text)
	}
}

func TestOnlyANodeThatIsHeardIsCalledSlow(t *testing.T) {
	for peer, slow := range map[Peer]bool{
		{Name: "b-1", Probation: true}:                           true,
		{Name: "b-1", Probation: true, Silent: true, Via: "c-1"}: true,
		{Name: "b-1", Probation: true, Silent: true}:             false,
	} {
		leader := NodeStatus{Name: "a-1", ClusterID: 1, Joined: true, Leader: "a-1", Members: []Member{{Name: "a-1", Voter: true}}, Peers: []Peer{peer}}
		if text := printed(t, leader, NodeStatus{Name: "b-1"}); strings.Contains(text, "slow") != slow {
			t.Errorf("with %+v, the status is:\n%s", peer, text)
		}
	}
}

func TestStatusSaysWhichVoterMustNotBeRestarted(t *testing.T) {
	n := describe(View{Replica: &replica.Status{Node: "a-1", Ready: true, Caution: "do not restart it"}, Leased: true})
	if text := printed(t, n); !strings.Contains(text, "ready; do not restart it") {
		t.Errorf("the status is:\n%s", text)
	}
}
