// Package admin is the operator's edge of a node: an HTTP server, and a client
// of all the cluster's servers that carries out the commands.
//
//	GET  /healthz       200 while the process serves
//	GET  /readyz        200 while it holds a lease and has caught up, else why not; with ?drained=ok, a drained node needs no lease
//	GET  /              the status page, which is fed by each node's /pulse
//	GET  /status        a NodeStatus as JSON
//	GET  /metrics       for Prometheus
//	GET  /debug/pprof/  Go's profiles
//	GET  /backup        a backup file
//	PUT  /restore       one to stage, for the order "restore"
//	GET  /export        the keys with a prefix: see export.go
//	GET  /masters       each region's master, as JSON
//	POST /masters/home  the same, after asking the node to hand back the regions of others
//	POST /masters/leave the same, after asking it to give up all regions
//	POST /links/try     has large packets sent to each peer, and an empty write proposed: see prospect.go
//	POST /login/STEP    see login.go
//	POST /do/ORDER      see orders.go
//
// If the cluster has users, all but the first two need one's password.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/perchdb/perch/internal/api/diagnosis"
	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/store"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/transport"
	"github.com/perchdb/perch/internal/protocol/facts"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/fair"
)

const (
	maxOrderSize = 1 << 20

	// maxPrefixOrderSize is for a user who administers only some keys. It holds the longest prefix
	// and a few hundred responders. An order can take a hundred times its size to parse.
	maxPrefixOrderSize = 16 << 10

	// orderTimeout is longer than the replica takes over any answer.
	orderTimeout = 5 * time.Second
)

// Node is what the server needs of its node, from any goroutine.
type Node interface {
	View() View
	Usage() Usage
	Masters() Masters

	// Operate runs an operation on the protocol's loop, and waits for its result.
	Operate(context.Context, Operation) error

	// SpreadKeys returns the operation that switches shares on (R34).
	SpreadKeys() Operation

	// StartSpread makes the node a founder of a cluster without data, whose keys are spread from the start (R37).
	StartSpread(r *replica.Replica, first wire.Checkpoint) error

	// AwaitAcknowledged returns once a backup would have every write that was
	// acknowledged before the call.
	AwaitAcknowledged(context.Context) error

	// Vouch takes the operator's word, for a minute, that a peer has not been removed. It may then gather a salvage.
	Vouch(wire.NodeID)

	// WriteBackup goes on from a place if it can, and otherwise starts a new backup.
	WriteBackup(context.Context, io.ReadWriteCloser, backup.Place) error

	// VisitKeys shows the saved keys with a prefix, as of one slot.
	VisitKeys(ctx context.Context, prefix string, v store.Visitor) error

	// StageBackup puts a backup on the disk of an empty node, under the first
	// checkpoint of a new cluster. StartFromBackup, within an operation, then makes
	// the node one of that cluster's founders.
	StageBackup(context.Context, io.ReadWriteCloser, backup.Place, wire.Checkpoint) error
	StartFromBackup(r *replica.Replica, cluster uint64) error

	// StagedPlace returns where a StageBackup that broke could go on, or ErrBusy.
	StagedPlace() (backup.Place, error)
}

// An Operation calls done exactly once, now or later, and does not block.
type Operation func(r *replica.Replica, done machine.Done)

// View is a node's recent state.
type View struct {
	Cluster, Region string
	Replica         *replica.Status
	Stopping        bool      // it has been told to, and may still be seeing its clients off
	Leased          bool      // by the clock, just now
	Expires         time.Time // its certificate, if it has one
	Traffic         map[wire.NodeID]transport.Traffic
	SetAside        []store.SetAside
	Receiving       *store.Progress // of a snapshot or a backup, or nil
	NoRoom          string          // why the last of those did not fit
	Contradicted    string          // see NodeStatus
	UsesShares      bool
	Declined        string     // why the last source sent no share
	StrayVoters     []string   // see NodeStatus
	LevelInUse      wire.Level // by its state machine
	Files           Files

	ScheduledBackups *ScheduledBackups // nil unless the cluster file asks for them
	MasterOf         []string
}

// Usage is the work that a node has done, and the room that it takes.
type Usage struct {
	Server      server.Stats
	Store       store.Stats
	Link        link.Counts
	Facts       facts.Counts
	Rounds      uint64        // of the protocol's loop
	Saves       int64         // batches
	SaveTime    time.Duration // that they took
	SaveBacklog int64         // bytes

	DroppedLogLines uint64

	// These are too costly for each pulse.
	Commands func() diagnosis.Usage
	Stream   func() (_ kv.StreamReport, ok bool)
}

// NewServer returns a node's admin server, ready for a listener.
func NewServer(n Node, users *access.Users, page Page, log *slog.Logger) *http.Server {
	h := handlers{n, users, log, fair.NewTurns(1)}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { answer(w, http.StatusOK, "ok") })
	mux.HandleFunc("GET /readyz", h.ready)
	mux.HandleFunc("GET /removed", h.removed)
	mux.HandleFunc("POST /login/{step}", h.takeProof)
	pages := page.Handler().ServeHTTP
	mux.Handle("GET /{$}", h.guard(toMonitor, h.inTurn(pages)))
	mux.Handle("GET /page/", h.guard(toMonitor, h.inTurn(pages)))
	mux.Handle("GET /page/events", h.guard(toMonitor, pages))
	mux.Handle("GET /pulse", h.guard(toMonitor, h.inTurn(h.pulse)))
	mux.Handle("GET /status", h.guard(toMonitor, h.inTurn(h.status)))
	mux.Handle("GET /metrics", h.guard(toMonitor, h.inTurn(metricsHandler(n).ServeHTTP)))
	mux.Handle("GET /debug/pprof/", h.guard(toAdminister, pprof.Index))
	mux.Handle("GET /debug/pprof/profile", h.guard(toAdminister, pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", h.guard(toAdminister, pprof.Trace))
	mux.Handle("GET /backup", h.guard(toAdminister, h.backup))
	mux.Handle("GET /export", h.exporter())
	mux.Handle("GET /restore", h.guard(toAdminister, h.stagedPlace))
	mux.Handle("PUT /restore", h.guard(toAdminister, h.stage))
	mux.Handle("GET /masters", h.guard(toMonitor, h.inTurn(h.masters)))
	mux.Handle("POST /masters/home", h.guard(toAdminister, h.moveMasters(Masters.RequestHome)))
	mux.Handle("POST /masters/leave", h.guard(toAdminister, h.moveMasters(Masters.RequestLeave)))
	mux.Handle("POST /links/try", h.guard(toMonitor, h.inTurn(h.try)))
	mux.HandleFunc("POST /do/{order}", h.obey)
	return &http.Server{
		// A web page must not be able to send orders through an operator's browser.
		Handler:           http.NewCrossOriginProtection().Handler(mux),
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          slog.NewLogLogger(log.Handler(), slog.LevelDebug), // mostly strangers' handshakes
	}
}

type handlers struct {
	node  Node
	users *access.Users // nil if nobody has to log in
	log   *slog.Logger

	reporting *fair.Turns // see inTurn
}

func (h handlers) ready(w http.ResponseWriter, r *http.Request) {
	view := h.node.View()
	why := view.waiting()
	if why == "" && view.Replica.Drained && r.URL.Query().Get("drained") != "ok" {
		why = "it is drained"
	}
	if why != "" {
		answer(w, http.StatusServiceUnavailable, "not ready: "+why)
		return
	}
	answer(w, http.StatusOK, "ready")
}

func (h handlers) status(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	_ = encoder.Encode(describe(h.node.View())) // it fails only if the caller has gone
}

func (h handlers) obey(w http.ResponseWriter, r *http.Request) {
	user, allowed := h.admit(w, r, toGiveOrders)
	if !allowed {
		return
	}
	v := verb(r.PathValue("order"))
	o, err := h.parseOrder(w, r, user)
	var operation Operation
	if err == nil {
		if _, allowed := h.admit(w, r, o.need(v)); !allowed {
			return
		}
		o.share = user.AdminPrefix(o.Prefix)
		operation, err = o.operation(v, h.node)
	}
	if err != nil {
		answer(w, http.StatusBadRequest, err.Error())
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), orderTimeout)
	defer cancel()
	log := h.log.With("order", v).With(o.subject(v)...).With("user", h.userOf(r), "from", r.RemoteAddr)
	switch err := h.node.Operate(ctx, operation); {
	case err == nil:
		log.Info("carried out an operator's order")
		answer(w, http.StatusOK, "done")
	case errors.Is(err, machine.ErrUnknown):
		log.Warn("an operator's order may or may not take effect")
		answer(w, statusUnknown, err.Error())
	default:
		answer(w, statusCodeOf(err), err.Error())
	}
}

func (h handlers) parseOrder(w http.ResponseWriter, r *http.Request, user *access.User) (o order, err error) {
	limit := int64(maxPrefixOrderSize)
	if toAdminister.met(user) {
		limit = maxOrderSize
	}
	err = json.NewDecoder(http.MaxBytesReader(w, r.Body, limit)).Decode(&o)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return o, fmt.Errorf("this user's orders may have at most %d KiB, and a prefix may have at most %d bytes", limit>>10, kv.MaxKeySize)
	}
	if err != nil {
		return o, fmt.Errorf("malformed order: %w", err)
	}
	return o, h.checkCluster(o)
}

func (h handlers) checkCluster(o order) error {
	if cluster := h.node.View().Cluster; o.Cluster != cluster {
		return fmt.Errorf("the order is for cluster %q, and this node is of %q: check the cluster file", o.Cluster, cluster)
	}
	return nil
}

func answer(w http.ResponseWriter, code int, text string) {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.WriteHeader(code)
	_, _ = fmt.Fprintln(w, text) // it fails only if the caller has gone
}
