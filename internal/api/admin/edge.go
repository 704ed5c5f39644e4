package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/perchdb/perch/internal/api/edge"
	"github.com/perchdb/perch/internal/protocol/version"
)

// NewEdgeServer returns the server of an edge's admin port, which has /healthz, /readyz and /metrics.
// An edge has no users of its own, so they need no password, and show only counts.
func NewEdgeServer(status func(context.Context) edge.Status) *http.Server {
	const patience = 10 * time.Second
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { answer(w, http.StatusOK, "ok") })
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if waiting := status(r.Context()).Waiting; waiting != "" {
			answer(w, http.StatusServiceUnavailable, waiting)
		} else {
			answer(w, http.StatusOK, "ok")
		}
	})
	mux.Handle("GET /metrics", handlerOf(edgeCollector(status)))
	return &http.Server{Handler: mux, ReadTimeout: patience, WriteTimeout: patience}
}

type edgeCollector func(context.Context) edge.Status

func (edgeCollector) Describe(chan<- *prometheus.Desc) {}

func (status edgeCollector) Collect(out chan<- prometheus.Metric) {
	e, s := status(context.Background()), scrape(out)
	s.gauge("edge_build_info", "Always 1.", 1, "version", version.Name())
	s.gauge("edge_ready", "Whether /readyz answers 200.", bit(e.Waiting == ""))
	s.gauge("edge_has_seed", "Whether a node of --nodes answers, so that the edge could start again.", bit(e.HasSeed))
	for region, isLocal := range map[string]bool{"own": true, "other": false} {
		var serving float64
		for _, n := range e.Nodes {
			serving += bit(n.IsServing && n.IsLocal == isLocal)
		}
		s.gauge("edge_nodes_serving", "Nodes that the edge is connected to, and that answer and hold a lease.", serving, "region", region)
	}
	s.gauge("edge_nodes_dialled", "Addresses that the edge dials: its seeds, and the members that it needs.", float64(len(e.Nodes)))
	s.gauge("edge_connections", "Applications' connections.", float64(e.Connections))
	s.gauge("edge_max_connections", "The bound on those.", float64(e.MaxConnections))
	s.gauge("edge_buffered_bytes", "Commands and replies that wait.", float64(e.Buffered))
	s.gauge("edge_max_buffered_bytes", "The bound on those.", float64(e.MaxBuffered))
	s.gauge("edge_cache_bytes", "What the cache holds.", float64(e.CachedBytes))
	s.counter("edge_cache_hits_total", "Keys that the cache answered.", e.Cache.Hits)
	s.counter("edge_cache_misses_total", "Keys that it might have, and did not.", e.Cache.Misses)
	s.counter("edge_replies_total", "Replies, apart from hits that waited for nothing.", e.Replies)
	s.counter("edge_failures_total", "Those that were NOLEASE, TRYAGAIN or UNKNOWN.", e.Failures)
	s.counter("edge_listener_moves_total", "Times that a subscriber or a tracking client lost or left its node.", e.Moves)
	s.counter("edge_listeners_closed_total", "Those that were closed, since they would have missed notifications.", e.Dropped)
}
