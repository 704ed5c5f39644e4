package admin

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

// hearing returns the peers of a node whose links are all well.
func hearing(members []Member) (peers []Peer) {
	for _, m := range members {
		peers = append(peers, Peer{Name: m.Name})
	}
	return peers
}

// For a moment after a leader has gone, the others still name it.
func TestRemovingALeaderThatHasJustGoneWaitsForTheTakeover(t *testing.T) {
	members := []Member{{Name: "gone", Voter: true}, {Name: "b", Voter: true}, {Name: "c", Voter: true}}
	cluster := &config.Cluster{Name: "test"}
	var removed atomic.Bool
	for _, m := range members[1:] {
		var surveys atomic.Int64
		mux := http.NewServeMux()
		mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
			status := NodeStatus{Name: m.Name, Cluster: cluster.Name, ClusterID: 1, Joined: true, Members: members, Peers: hearing(members), Leader: "b"}
			if surveys.Add(1) == 1 {
				status.Leader = "gone"
			}
			_ = json.NewEncoder(w).Encode(status)
		})
		mux.HandleFunc("POST /do/remove", func(http.ResponseWriter, *http.Request) { removed.Store(m.Name == "b") })
		server := httptest.NewServer(mux)
		defer server.Close()
		cluster.Nodes = append(cluster.Nodes, config.Node{Name: m.Name, Admin: server.Listener.Addr().String()})
	}
	if err := NewClient(cluster, access.Login{}, io.Discard).Remove(t.Context(), "gone"); err != nil || !removed.Load() {
		t.Errorf("the new leader got the order: %t; error: %v", removed.Load(), err)
	}
}
