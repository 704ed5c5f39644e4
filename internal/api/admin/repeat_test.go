package admin

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/sys/config"
)

// A hiddenLeader is a cluster whose leader, a, takes orders but gives no status.
type hiddenLeader struct {
	httpLink
	others NodeStatus
}

func (l hiddenLeader) Status(_ context.Context, n config.Node) NodeStatus {
	if n.Name == "a" {
		return NodeStatus{Name: "a", Error: "no answer from a:7002"}
	}
	l.others.Name = n.Name
	return l.others
}

func (hiddenLeader) Try(context.Context, config.Node) (bool, error)          { return false, nil }
func (hiddenLeader) Send(context.Context, config.Node, string, []byte) error { return nil }

func TestAnAddEndsWithoutTheLeadersStatusOnceItIsSaved(t *testing.T) {
	for name, c := range map[string]struct{ votes, unsaved, ends bool }{
		"it is saved":                     {votes: true, ends: true},
		"it is not yet saved":             {votes: true, unsaved: true},
		"only an earlier change is saved": {},
	} {
		synctest.Test(t, func(t *testing.T) {
			members := []Member{{Name: "a", Voter: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true}, {Name: "d", Voter: c.votes}}
			cluster := &config.Cluster{Name: "test"}
			for _, m := range members {
				cluster.Nodes = append(cluster.Nodes, config.Node{Name: m.Name, Voter: true})
			}
			link := hiddenLeader{others: NodeStatus{
				Cluster: "test", ClusterID: 1, Joined: true, Leader: "a", Members: members, Peers: hearing(members), MembersVersion: 2, MembersUnsaved: c.unsaved,
			}}
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			var notes strings.Builder
			if err := NewLinkedClient(cluster, link, &notes).Add(ctx, "d"); (err == nil) != c.ends {
				t.Errorf("%s: the command ended with %v", name, err)
			}
			if !c.ends && !strings.Contains(notes.String(), "no answer from a:7002") {
				t.Errorf("%s: the command does not name the leader's port:\n%s", name, &notes)
			}
		})
	}
}
