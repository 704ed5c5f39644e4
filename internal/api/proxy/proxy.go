// Package proxy is `perch proxy`. It speaks plain Redis to applications on its own machine,
// and uses the Go client towards their region. So any Redis client gets batching, hedged
// reads, and retried writes that apply at most once.
//
//	proxy.go     accepting connections, and bounding their memory
//	upstream.go  a Go client for each login
//	conn.go      one application's connection
//	request.go   what each command is, and where it goes
//	session.go   the few commands that the proxy answers itself
//	lane.go      the sockets of a relay.Relay, which keeps commands in order
//
// The proxy keeps no data, and knows no password or rights: nodes check those.
package proxy

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/clock"
)

const (
	// drainTimeout is longer than any command but a blocking one waits for its reply.
	drainTimeout = 5 * time.Second

	// While memory is short, a client is disconnected if it takes this long over its replies.
	slowReader     = time.Second
	evictionPeriod = 100 * time.Millisecond
)

// Options configure a Proxy. Only Nodes is required.
type Options struct {
	Nodes  []string // client addresses
	Region string   // by default that of the nearest node
	TLS    *tls.Config

	// RequirePassword turns away applications that have not logged in, even if the nodes would not.
	RequirePassword bool

	// MaxConnections is 10,000 unless set.
	MaxConnections int

	// MaxBuffered bounds the bytes of commands and replies that connections hold beyond
	// a small allowance each. It is 256 MiB unless set.
	MaxBuffered int64

	Log *slog.Logger
}

// A Proxy serves applications' connections.
type Proxy struct {
	options   Options
	upstreams upstreams
	memory    budget

	mu     sync.Mutex
	conns  map[*conn]struct{}
	lastID int64
}

// New returns a proxy that is not yet serving.
func New(o Options) *Proxy {
	o.MaxConnections = cmp.Or(o.MaxConnections, 10_000)
	o.Log = cmp.Or(o.Log, slog.New(slog.DiscardHandler))
	p := &Proxy{options: o, conns: map[*conn]struct{}{}}
	p.memory.limit = cmp.Or(o.MaxBuffered, 256<<20)
	p.upstreams.init(&p.options)
	return p
}

// Serve accepts connections until ctx ends. It then takes no more commands, sends the
// replies to those that it has taken, and returns nil. It closes the listener.
func (p *Proxy) Serve(ctx context.Context, listener net.Listener) error {
	ctx, stop := context.WithCancel(ctx)
	var running sync.WaitGroup
	defer p.upstreams.close()
	defer running.Wait()
	defer stop()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	running.Go(func() { p.evictSlowReaders(ctx) })
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			running.Go(func() { p.serve(ctx, socket) })
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			p.options.Log.Warn("cannot accept a client; if files have run out, raise their limit", "error", err)
			clock.Sleep(ctx, 100*time.Millisecond)
		}
	}
}

func (p *Proxy) serve(ctx context.Context, socket net.Conn) {
	c := p.admit(socket)
	if c == nil {
		_ = socket.SetDeadline(time.Now().Add(lingerTime))
		_, _ = socket.Write([]byte("-ERR max number of clients reached\r\n"))
		_ = socket.Close()
		return
	}
	c.run(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.conns, c)
}

// admit returns nil if there is no room.
func (p *Proxy) admit(socket net.Conn) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.conns) >= p.options.MaxConnections {
		return nil
	}
	p.lastID++
	c := newConn(p, socket, p.lastID)
	p.conns[c] = struct{}{}
	return c
}

// evictSlowReaders keeps clients that do not read from holding the memory of those that do.
func (p *Proxy) evictSlowReaders(ctx context.Context) {
	for clock.Sleep(ctx, evictionPeriod) {
		if !p.memory.short.Swap(false) {
			continue
		}
		p.mu.Lock()
		for c := range p.conns {
			if c.out.isStuck(slowReader) {
				p.options.Log.Warn("memory is short: disconnecting a client that does not read its replies", "client", c.socket.RemoteAddr())
				c.kill()
			}
		}
		p.mu.Unlock()
	}
}

// A budget counts bytes of memory against a limit.
type budget struct {
	limit int64
	used  atomic.Int64
	short atomic.Bool // somebody has found no room
}

// add counts bytes that are taken whatever the limit, or given back.
func (b *budget) add(bytes int) { b.used.Add(int64(bytes)) }

// take counts the bytes if they fit.
func (b *budget) take(bytes int) bool {
	if !b.hasRoom(bytes) {
		return false
	}
	b.add(bytes)
	return true
}

func (b *budget) hasRoom(bytes int) bool {
	if b.used.Load()+int64(bytes) <= b.limit {
		return true
	}
	b.short.Store(true)
	return false
}
