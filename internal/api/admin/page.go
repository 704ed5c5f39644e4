package admin

import (
	"cmp"
	"context"
	"crypto/tls"
	"embed"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/config"
)

//go:embed page
var pageFiles embed.FS

const (
	pulseInterval = 200 * time.Millisecond

	// maxViewers bounds the pages that are open at one node. Each has a connection to every node.
	maxViewers = 16
)

// A Page is the status page. Its server asks each node for its pulse a few times a
// second, with the viewer's own password, and passes the answers on as they come.
// So the browser needs a way to only one node, a silent node delays no other, and
// a page that nobody has open costs nothing.
type Page struct {
	Cluster *config.Cluster
	TLS     func() *tls.Config // for the nodes' admin ports, if they have it

	// Nodes, if set, returns the nodes to ask as things are now, in place of those of Cluster.
	Nodes func() []config.Node

	// HasOldNodes, if set, reports whether some node may take no proof of a password.
	HasOldNodes func() bool

	// Act, if set, gives the page buttons that harm nodes, and is what they do.
	Act func(action, node string) error
}

// pulse is a node's status, and what its clients have seen so far.
type pulse struct {
	NodeStatus
	Reads  []uint64     `json:"reads"` // by bucket
	Writes []uint64     `json:"writes"`
	Failed uint64       `json:"failed"` // of both; these are in no bucket
	Edges  server.Edges `json:"edges"`
}

func (h handlers) pulse(w http.ResponseWriter, _ *http.Request) {
	s := h.node.Usage().Server
	p := pulse{describe(h.node.View()), s.ReadTimes.Counts[:], s.WriteTimes.Counts[:], s.ReadsRefused + s.WritesRefused + s.WritesUnknown, s.Edges}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(p) // it fails only if the caller has gone
}

// Handler serves the page at /, and what it needs under /page/.
func (p Page) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, pageFiles, "page/index.html") })
	mux.Handle("GET /page/", http.FileServerFS(pageFiles))
	var open viewers
	mux.HandleFunc("GET /page/events", func(w http.ResponseWriter, r *http.Request) {
		ctx, end := context.WithCancel(r.Context())
		defer end()
		user, _, _ := r.BasicAuth()
		v := &viewer{user: user, end: end}
		if !open.enter(v) {
			answer(w, http.StatusServiceUnavailable, "too many status pages are open at this node")
			return
		}
		defer open.leave(v)
		p.events(w, r.WithContext(ctx))
	})
	if p.Act != nil {
		mux.HandleFunc("POST /page/act/{action}/{node}", func(w http.ResponseWriter, r *http.Request) {
			if err := p.Act(r.PathValue("action"), r.PathValue("node")); err != nil {
				answer(w, http.StatusConflict, err.Error())
			}
		})
	}
	return http.NewCrossOriginProtection().Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'")
		mux.ServeHTTP(w, r)
	}))
}

// events sends a description of the cluster, and then pulses. It ends when the nodes
// or the trusted authorities change, and the browser then asks again.
func (p Page) events(w http.ResponseWriter, r *http.Request) {
	var login access.Login
	if p.TLS != nil {
		login.TLS = p.TLS()
	}
	login.User, login.Password, _ = r.BasicAuth()
	login.SendPassword = p.HasOldNodes != nil && p.HasOldNodes()
	if p.Nodes != nil {
		p.Cluster = new(*p.Cluster)
		p.Cluster.Nodes = p.Nodes()
	}
	isCurrent := func() bool {
		sameNodes := p.Nodes == nil || slices.Equal(p.Nodes(), p.Cluster.Nodes)
		return sameNodes && (p.TLS == nil || p.TLS().RootCAs.Equal(login.TLS.RootCAs))
	}
	client := NewClient(p.Cluster, login, io.Discard)
	defer client.http.CloseIdleConnections()
	defer cmp.Or(client.proved, client.http).CloseIdleConnections()
	ctx, stop := context.WithCancel(r.Context())
	pulses := make(chan pulse)
	var askers sync.WaitGroup
	defer askers.Wait()
	defer stop()
	for _, n := range p.Cluster.Nodes {
		askers.Go(func() {
			defer stop()
			client.followPulse(ctx, n, pulses, isCurrent)
		})
	}
	w.Header().Set("Content-Type", "text/event-stream")
	out := newTransfer(w, r)
	for err := out.sendEvent("cluster", p.describe()); err == nil; {
		select {
		case next := <-pulses:
			err = out.sendEvent("pulse", next)
		case <-ctx.Done():
			return
		}
	}
}

func (p Page) describe() any {
	var nodes []Member
	for _, n := range p.Cluster.Nodes {
		nodes = append(nodes, memberOf(n))
	}
	var bounds []float64
	for _, bound := range diagnosis.LatencyBounds {
		bounds = append(bounds, milliseconds(bound))
	}
	return map[string]any{"name": p.Cluster.Name, "nodes": nodes, "bounds_ms": bounds, "controls": p.Act != nil}
}

func (t *transfer) sendEvent(name string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintf(t, "event: %s\ndata: %s\n\n", name, text); err != nil {
		return err
	}
	return t.control.Flush()
}

func (c *Client) followPulse(ctx context.Context, n config.Node, pulses chan<- pulse, isCurrent func() bool) {
	_ = c.vet(ctx, n) // The first call may wait for a silent node, which should not count against this one.
	ticker := time.NewTicker(pulseInterval)
	defer ticker.Stop()
	for isCurrent() {
		var p pulse
		c.ask(ctx, n, "/pulse", &p, &p.NodeStatus)
		select {
		case pulses <- p:
			<-ticker.C
		case <-ctx.Done():
			return
		}
	}
}
