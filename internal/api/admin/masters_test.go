package admin

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

// A leavingCluster has the leader a, and the master b.
type leavingCluster struct {
	Link
	moveTime           time.Duration
	askedAt, removedAt time.Time
}

func (l *leavingCluster) Status(_ context.Context, n config.Node) NodeStatus {
	s := NodeStatus{Name: n.Name, ClusterID: 1, Joined: true, Leader: "a", Members: []Member{{Name: "a", Voter: true}}}
	if l.removedAt.IsZero() {
		s.Members = append(s.Members, Member{Name: "b"})
	}
	hasMoved := !l.askedAt.IsZero() && time.Since(l.askedAt) > l.moveTime
	if n.Name == "b" && l.moveTime > 0 && !hasMoved {
		s.MasterOf = []string{"use"}
	}
	return s
}

func (l *leavingCluster) Send(context.Context, config.Node, string, []byte) error {
	l.removedAt = time.Now()
	return nil
}

func (l *leavingCluster) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Port() == "2" && r.URL.Path == "/masters/leave" && l.askedAt.IsZero() {
		l.askedAt = time.Now()
	}
	return httptest.NewRecorder().Result(), nil
}

func TestARemovalWaitsForAMastersClientsToLeave(t *testing.T) {
	for name, test := range map[string]struct{ moveTime, wait time.Duration }{
		"no master":          {0, 0},
		"a move":             {3 * time.Second, 3*time.Second + readersNotice},
		"a move without end": {time.Hour, leaveTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			file := &config.Cluster{Nodes: []config.Node{{Name: "a", Admin: "127.0.0.1:1"}, {Name: "b", Admin: "127.0.0.1:2"}}}
			c := NewClient(file, access.Login{}, io.Discard)
			cluster := &leavingCluster{Link: c.link, moveTime: test.moveTime}
			c.link = cluster
			c.http.Transport = cluster
			began := time.Now()
			succeed(t, c.Remove(t.Context(), "b"))
			if waited := cluster.removedAt.Sub(began); waited != test.wait {
				t.Errorf("%s: it waited %v, not %v", name, waited, test.wait)
			}
		})
	}
}
