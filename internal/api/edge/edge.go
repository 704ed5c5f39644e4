// Package edge is `perch edge`. It speaks plain Redis to applications on its own machine,
// and uses the Go client towards their region. So any Redis client gets shared packets,
// cached and hedged reads, and retried writes that apply at most once.
//
//	edge.go      accepting connections
//	conn.go      one application's connection
//	stop.go      ending it between two pipelines
//	receive.go   reading its commands
//	patience.go  answering a pipeline before its client sends it again
//	route.go     what each command is
//	take.go      where it goes
//	once.go      the number or token, and the tick, of each write
//	multi.go     following a transaction
//	session.go   logins, and the few other commands that the edge answers itself
//	request.go   a command that waits for its reply
//	lane.go      the sockets of a relay.Relay, which keeps commands in order
//	cache.go     reads that the cache answers
//	info.go      what the edge says of its cache
//	status.go    what it says of its nodes, to its admin port and its log
//	listening.go subscriptions and tracking
//	feed.go      what brings those their news from some node, with feedline.go, feedmove.go and feedkeys.go
//	upstream.go  a Go client for each login
//	buffers.go   memory, and its bounds
//	overload.go  refusing the writes of callers who outrun the cluster
//
// The edge keeps nothing on disk, and judges no password or right: nodes do that.
package edge

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/notify"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/lobby"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/tcp"
)

const (
	// DefaultMaxConnections is how many connections an edge takes, unless Options say otherwise.
	DefaultMaxConnections = 10_000

	// While memory is short, a client is disconnected if it takes this long over its replies.
	slowReader     = time.Second
	evictionPeriod = 100 * time.Millisecond

	// A line is closed once it has not been used for one or two of these. Each leaves a local port waiting for a minute.
	tidyPeriod = 15 * time.Second

	// A pipeline whose client would time out, and repeat its writes, may exceed MaxBuffered by this much in place of waiting.
	defaultReserve = 128 << 20

	acceptRest = 100 * time.Millisecond
)

// Options configure an Edge. Only Nodes is required.
type Options struct {
	Nodes   []string           // client addresses, as client.Options.Addrs
	Cluster string             // as in client.Options
	Region  string             // by default that of the nearest node
	NodeTLS func() *tls.Config // nil if the nodes have none
	Dial    tcp.DialFunc       // reaches the nodes; nil means the system's sockets

	// User and Password are the edge's own login, with which it learns the members and the tick until an application
	// has logged in. It needs no rights, and gives applications none. There is none by default, since only an operator
	// can make one. Give one to an edge that may stand idle while its seeds are replaced (journal/seeds.md).
	User, Password string

	// Wrap is as in client.Options.
	Wrap func(net.Conn) net.Conn

	// DisableDiscovery is as in client.Options.
	DisableDiscovery bool

	// SendPassword is as in client.Options, for all applications' passwords.
	SendPassword bool

	// TLS, unless nil, is for the applications' connections, except those at a Unix socket.
	TLS *tls.Config

	// RequirePassword turns away applications that have not logged in, even if the nodes would not.
	RequirePassword bool

	MaxConnections int

	// MaxBuffered bounds the bytes of commands and replies that connections hold beyond
	// a small allowance each. It is 256 MiB unless set.
	MaxBuffered int64

	// Cache is shared by all logins. If it is nil, every read goes to a node.
	Cache *client.Cache

	Log *slog.Logger

	reserve int64 // lets a test use it up
}

// An Edge serves applications' connections.
type Edge struct {
	options   Options
	upstreams *upstreams
	memory    budget
	courier   *notify.Courier
	strangers *lobby.Lobby  // the connections that have never logged in
	moving    chan struct{} // see mover
	keyRoom   atomic.Int64  // see feedKeys
	unmarked  atomic.Int64  // the bytes that all feeds hold
	readsAway atomic.Int64  // that the Go clients have yet to answer, apart from fetches

	counters counters

	startFailure error
	retired      context.Context
	retire       context.CancelFunc

	mu       sync.Mutex
	conns    map[*conn]struct{}
	accepted int64
	idBase   int64
}

// New returns an edge that has tried to reach its nodes. Serve must follow.
func New(o Options) *Edge {
	o.MaxConnections = cmp.Or(o.MaxConnections, DefaultMaxConnections)
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	e := &Edge{options: o, conns: map[*conn]struct{}{}, moving: make(chan struct{}, maxMoving), idBase: notify.DrawIDBase()}
	e.memory.limit = cmp.Or(o.MaxBuffered, 256<<20)
	e.memory.reserve = cmp.Or(o.reserve, defaultReserve)
	e.courier = notify.NewCourier(int(e.memory.limit) / 2)
	e.keyRoom.Store(e.memory.limit / 4)
	e.strangers = lobby.New(o.MaxConnections)
	e.upstreams = newUpstreams(&e.options)
	e.startFailure = e.upstreams.warmUp()
	e.retired, e.retire = context.WithCancel(context.Background())
	return e
}

// StartFailure returns why New found no node to use, or nil. Without a login of its own, any that asks for a password counts.
func (e *Edge) StartFailure() error { return e.startFailure }

// Retire says that another edge has the ports too. Serve accepts no more, and lets its connections finish before it stops.
func (e *Edge) Retire() { e.retire() }

// Serve accepts connections at one port or more, until ctx ends. It then ends each between two pipelines, sends the
// replies that it owes, puts back the elements that no client has got, and returns nil. It closes the ports.
func (e *Edge) Serve(ctx context.Context, ports ...poll.Listener) (err error) {
	ctx, hurry := context.WithCancel(ctx)
	defer hurry()
	defer e.upstreams.close()
	defer e.upstreams.putBacksUntil(ctx)()
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { e.evictSlowReaders(ctx) })
	running.Go(func() {
		for clock.Sleep(ctx, tidyPeriod) {
			e.tidyLines()
		}
	})
	running.Go(func() { e.watchCache(ctx, ports[0].Addr()) })
	running.Go(func() { e.watchNodes(ctx) })
	running.Go(func() { e.upstreams.pursueOwnLogin(ctx) })
	ended := make(chan error)
	for _, port := range ports {
		go func() { ended <- e.accept(ctx, port, &running) }()
	}
	for range ports {
		if failure := <-ended; failure != nil {
			err = failure
			hurry()
		}
	}
	e.finishConnections(ctx)
	return err
}

// accept returns nil once the edge stops or retires.
func (e *Edge) accept(ctx context.Context, port poll.Listener, running *sync.WaitGroup) error {
	listener := poll.Date(port, poll.Clocks{Tick: e.upstreams.knownTick, Mono: clock.New(clock.Skew{}).Mono})
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	defer context.AfterFunc(e.retired, func() { _ = port.Close() })() // The open connections' input is still dated.
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			running.Go(e.admit(ctx, socket))
		case ctx.Err() != nil, e.retired.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			e.options.Log.Warn("cannot accept a client; if files have run out, raise their limit", "error", err)
			clock.Sleep(ctx, acceptRest)
		}
	}
}

// admit returns the work that serves a new connection, or turns it away.
func (e *Edge) admit(ctx context.Context, socket net.Conn) (serve func()) {
	if e.options.TLS != nil && socket.LocalAddr().Network() != "unix" {
		socket = tls.Server(socket, e.options.TLS)
	}
	if !e.makeRoom() {
		return func() { turnAway(socket) }
	}
	stay := e.strangers.Enter(context.WithoutCancel(ctx), socket)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.accepted++
	c := newConn(e, socket, stay, e.idBase+e.accepted)
	e.conns[c] = struct{}{}
	return func() {
		defer stay.Close()
		c.run(ctx)
		e.mu.Lock()
		defer e.mu.Unlock()
		delete(e.conns, c)
	}
}

// makeRoom reports whether there is room for another connection. One that has yet to give its password gives way.
func (e *Edge) makeRoom() bool {
	e.mu.Lock()
	count := len(e.conns)
	e.mu.Unlock()
	if count < e.options.MaxConnections {
		return true
	}
	return !e.upstreams.needNoPassword.Load() && e.strangers.Evict()
}

func turnAway(socket net.Conn) {
	_ = socket.SetDeadline(time.Now().Add(lingerTime))
	_, _ = socket.Write([]byte("-ERR max number of clients reached\r\n"))
	_ = socket.Close()
}

func (e *Edge) connections() []*conn {
	e.mu.Lock()
	defer e.mu.Unlock()
	return slices.Collect(maps.Keys(e.conns))
}

func (e *Edge) tidyLines() {
	for _, c := range e.connections() {
		c.visit(func() { c.lane.relay.Tidy() })
	}
}

// evictSlowReaders keeps clients that do not read from holding the memory of those that do.
func (e *Edge) evictSlowReaders(ctx context.Context) {
	for clock.Sleep(ctx, evictionPeriod) {
		if !e.memory.short.Swap(false) {
			continue
		}
		stuck := slices.DeleteFunc(e.connections(), func(c *conn) bool { return !c.out.IsStuck(slowReader) })
		hasHelped := false
		for _, c := range stuck {
			hasHelped = c.shortenReplies() || hasHelped
		}
		for _, c := range stuck {
			if !hasHelped && !c.getsLastChance() {
				e.options.Log.Warn("memory is short: disconnecting a client that does not read its replies", "client", c.socket.RemoteAddr())
				c.kill()
			}
		}
	}
}
