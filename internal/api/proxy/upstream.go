package proxy

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/resp"
)

const (
	// upstreamLinger is how long a client is kept for an application that may connect again.
	upstreamLinger = time.Minute

	// keptCursors is how many SCAN cursors a node keeps for each user.
	keptCursors = 4096
)

const errNoAuth = client.ServerError("NOAUTH Authentication required.")

// A login is what the connections that share a client have in common. Nodes spell their
// replies in the application's own version of the protocol, so those pass through unchanged.
type login struct {
	user, password string // empty until AUTH
	version        resp.Version

	// The applications' own TAGGED commands have a client apart. One connection can have
	// thousands in flight, whose replies would delay those of every pool.
	tagged bool
}

// An upstream is the Go client of one login. Nodes give it that user's rights, tokens and
// share of their resources, just as if the application had connected to them.
type upstream struct {
	*client.Client
	login   login
	cursors *cursors

	connected chan struct{} // closed once Client or err is set
	err       error

	// These are under the lock of upstreams.
	users  int
	linger *time.Timer
}

type upstreams struct {
	options *Options
	life    context.Context
	end     context.CancelFunc

	mu      sync.Mutex
	byLogin map[login]*upstream
	cursors map[string]*cursors // of the users who have logged in
	region  string
}

func (all *upstreams) init(o *Options) {
	all.options = o
	all.life, all.end = context.WithCancel(context.Background())
	all.byLogin = map[login]*upstream{}
	all.cursors = map[string]*cursors{}
	all.region = o.Region
}

// acquire returns a client with which a running node has accepted a login. A node reads its
// users only at its start, so it would accept the login again.
func (all *upstreams) acquire(l login) (*upstream, error) {
	if l.password == "" && all.options.RequirePassword {
		return nil, errNoAuth
	}
	u, isNew := all.join(l)
	if isNew {
		all.connect(u)
	}
	<-u.connected
	if u.err != nil {
		all.release(u)
		return nil, u.err
	}
	return u, nil
}

func (all *upstreams) join(l login) (_ *upstream, isNew bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	u := all.byLogin[l]
	if u == nil || u.Client != nil && !u.Connected() {
		u = &upstream{login: l, connected: make(chan struct{})}
		all.byLogin[l] = u
		isNew = true
	}
	u.users++
	return u, isNew
}

func (all *upstreams) connect(u *upstream) {
	defer close(u.connected)
	all.mu.Lock()
	options := client.Options{
		Addrs: all.options.Nodes, Region: all.region, TLS: all.options.TLS, Timeout: relay.Timeout,
		Username: u.login.user, Password: u.login.password, RESP3: u.login.version == resp.V3,
	}
	all.mu.Unlock()
	c, err := client.New(all.life, options)

	all.mu.Lock()
	defer all.mu.Unlock()
	if u.err = err; err != nil {
		all.noteFailure(u)
		return
	}
	if all.cursors[u.login.user] == nil {
		all.cursors[u.login.user] = &cursors{nodes: map[uint64]string{}}
	}
	u.Client = c
	u.cursors = all.cursors[u.login.user]
	all.region = c.Region()
	context.AfterFunc(all.life, c.Close)
	all.options.Log.Info("connected", "user", u.login.user, "protocol", u.login.version, "region", all.region)
}

// noteFailure remembers for a moment that a password is needed. Otherwise each command of a
// stranger would cost a connection to every node.
func (all *upstreams) noteFailure(u *upstream) {
	if _, refused := errors.AsType[client.ServerError](u.err); !refused || u.login.password != "" {
		all.forget(u)
		return
	}
	time.AfterFunc(time.Second, func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.forget(u)
	})
}

func (all *upstreams) forget(u *upstream) {
	if all.byLogin[u.login] == u {
		delete(all.byLogin, u.login)
	}
}

func (all *upstreams) release(u *upstream) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if u.users--; u.users > 0 || u.Client == nil {
		return
	}
	if u.linger != nil {
		u.linger.Stop()
	}
	u.linger = time.AfterFunc(upstreamLinger, func() { all.closeIfUnused(u) })
}

func (all *upstreams) closeIfUnused(u *upstream) {
	all.mu.Lock()
	unused := u.users == 0
	if unused {
		all.forget(u)
	}
	all.mu.Unlock()
	if unused {
		u.Close()
	}
}

func (all *upstreams) close() { all.end() }

// cursors knows which node gave each of a user's recent SCAN cursors. Only that node can go on
// from it, and a pool may send the next step on any of its connections.
type cursors struct {
	mu     sync.Mutex
	nodes  map[uint64]string
	recent [keptCursors]uint64
	count  int
}

func (c *cursors) note(cursor []byte, node string) {
	number, _ := strconv.ParseUint(string(cursor), 10, 64)
	if number == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	oldest := &c.recent[c.count%keptCursors]
	delete(c.nodes, *oldest)
	*oldest = number
	c.nodes[number] = node
	c.count++
}

// nodeOf returns "" for a cursor that is not known.
func (c *cursors) nodeOf(cursor []byte) string {
	number, _ := strconv.ParseUint(string(cursor), 10, 64)
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[number]
}
