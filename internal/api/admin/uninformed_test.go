package admin

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/sys/config"
)

// A reluctantLeader refuses a promotion until a time.
type reluctantLeader struct {
	httpLink
	refusal string
	until   time.Time
}

func (reluctantLeader) Status(_ context.Context, n config.Node) NodeStatus {
	members := []Member{{Name: "a", Voter: true}, {Name: "new"}}
	return NodeStatus{Name: n.Name, Cluster: "test", ClusterID: 1, Joined: true, Leader: "a", Members: members, Peers: hearing(members)}
}

func (reluctantLeader) Try(context.Context, config.Node) (bool, error) { return false, nil }

func (l reluctantLeader) Send(context.Context, config.Node, string, []byte) error {
	if time.Now().Before(l.until) {
		return failureOf(statusNoEffect, l.refusal)
	}
	return nil
}

func TestAnAddWaitsLongForItsNodeButNotForAnAbsentVoter(t *testing.T) {
	const absent = "try again: d may not know of the newest members: get it running or, if it is gone, run `perch member remove` on it first"
	for _, c := range []struct {
		refusal string
		lasts   time.Duration
		givesUp bool
	}{
		{absent, 2 * patience, true},
		{absent, patience / 2, false},
		{"try again: new has not caught up", 2 * patience, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &config.Cluster{Name: "test", Nodes: []config.Node{{Name: "a", Voter: true}, {Name: "new", Voter: true}}}
			link := reluctantLeader{refusal: c.refusal, until: time.Now().Add(c.lasts)}
			err := NewLinkedClient(cluster, link, io.Discard).Add(t.Context(), "new")
			if (err != nil) != c.givesUp || err != nil && !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("after %q for %v, the command ended with %v", c.refusal, c.lasts, err)
			}
		})
	}
}
