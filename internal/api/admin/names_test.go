package admin

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/dnstest"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

func TestAnOperatorReachesANodeThroughSlowDNSAndThenWithNone(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close")
		_ = json.NewEncoder(w).Encode(NodeStatus{Cluster: "test", Name: "a"})
	}))
	defer server.Close()
	host := dnstest.NewHost(t, "127.0.0.1")
	cluster := &config.Cluster{Name: "test", Nodes: []config.Node{{Name: "a", Admin: host.WithPortOf(server.Listener.Addr().String())}}}
	c := NewClient(cluster, access.Login{}, io.Discard)
	for _, delay := range []time.Duration{2 * surveyTimeout, dnstest.Never} {
		host.Delay(delay)
		if status := c.link.Status(t.Context(), cluster.Nodes[0]); status.Error != "" {
			t.Fatalf("with DNS that takes %v: %s", delay, status.Error)
		}
	}
}
