package edge

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/sys/clock"
)

// probeTime is how long Status looks for a node, if no login has one. Kubernetes gives a probe a second.
const probeTime = 800 * time.Millisecond

// A Status is what the edge's admin port shows.
type Status struct {
	Waiting string // why the edge is not ready, or empty
	Nodes   []client.Node
	HasSeed bool // one of Options.Nodes answers, so the edge could start again

	Connections, MaxConnections int
	Buffered, MaxBuffered       int64
	Cache                       client.CacheStats
	CachedBytes                 int64

	Replies, Failures uint64 // apart from the cache's
	Moves, Dropped    uint64 // of connections that listen
}

type counters struct{ replies, failures, moves, dropped atomic.Uint64 }

func (c *conn) countReply(reply []byte) {
	c.replies++
	if o := outcome.Of(reply); o.IsRefusal() || o.IsTooOld() || o == outcome.NoLease || o == outcome.Unknown {
		c.edge.counters.failures.Add(1)
	}
}

// Status may take a moment. Before the first login the edge cannot ask a node for its lease, so any answer makes it ready.
func (e *Edge) Status(ctx context.Context) Status {
	s := Status{
		Nodes: e.upstreams.nodes(), Connections: len(e.connections()), MaxConnections: e.options.MaxConnections,
		Buffered: e.memory.used.Load(), MaxBuffered: e.memory.limit, Cache: e.upstreams.cacheStats(), CachedBytes: e.cachedBytes(),
		Replies: e.counters.replies.Load(), Failures: e.counters.failures.Load(), Moves: e.counters.moves.Load(), Dropped: e.counters.dropped.Load(),
	}
	if !slices.ContainsFunc(s.Nodes, isConnected) {
		ctx, cancel := context.WithTimeout(ctx, probeTime)
		defer cancel()
		switch err := e.upstreams.reach(ctx); {
		case err == nil:
			s.Nodes = e.upstreams.nodes()
		case isFromNode(err):
			s.HasSeed = true
		default:
			s.Waiting = "no node can be used: " + err.Error()
		}
	}
	s.HasSeed = s.HasSeed || slices.ContainsFunc(s.Nodes, isConnectedSeed)
	switch {
	case e.retired.Err() != nil:
		s.Waiting = "it is stopping"
	case slices.ContainsFunc(s.Nodes, isConnected) && !slices.ContainsFunc(s.Nodes, isServing):
		s.Waiting = "no node answers and holds a lease"
	}
	return s
}

func isConnected(n client.Node) bool     { return n.IsConnected }
func isServing(n client.Node) bool       { return n.IsServing }
func isConnectedSeed(n client.Node) bool { return n.IsConnected && n.IsSeed }

// nodes has each address once, as the login that fares best there sees it.
func (all *upstreams) nodes() []client.Node {
	all.mu.Lock()
	defer all.mu.Unlock()
	best := map[string]client.Node{}
	for u := range all.open {
		for _, n := range u.Nodes() {
			if other := best[n.Addr]; n.IsServing || !other.IsConnected {
				best[n.Addr] = n
			}
		}
	}
	return slices.Collect(maps.Values(best))
}

// A warning is logged once its cause has lasted for two looks, and again when that ends.
type warning struct {
	text, relief string
	looks        int
}

func (e *Edge) warnIf(holds bool, w *warning) {
	switch {
	case holds:
		if w.looks++; w.looks == 2 {
			e.options.Log.Warn(w.text, "nodes", e.options.Nodes)
		}
		return
	case w.looks >= 2:
		e.options.Log.Info(w.relief)
	}
	w.looks = 0
}

func (e *Edge) watchNodes(ctx context.Context) {
	dark := warning{text: "no node answers and holds a lease", relief: "a node serves again"}
	orphaned := warning{text: "only nodes that the edge has found answer: correct --nodes before its next start", relief: "a node of --nodes answers again"}
	for clock.Sleep(ctx, reportInterval) {
		nodes := e.upstreams.nodes()
		if len(nodes) == 0 {
			continue
		}
		e.warnIf(!slices.ContainsFunc(nodes, isServing), &dark)
		if slices.ContainsFunc(nodes, isConnected) {
			e.warnIf(!slices.ContainsFunc(nodes, isConnectedSeed), &orphaned)
		}
	}
}
