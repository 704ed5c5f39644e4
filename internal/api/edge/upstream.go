package edge

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// hedgeAfter is how long a node may ignore a PING. With the Go client's probes and a new
	// line, a read then leaves a frozen node in about 25 ms.
	hedgeAfter = 12 * time.Millisecond

	// upstreamLinger is how long a client is kept for an application that may connect again.
	upstreamLinger = time.Minute

	// A login that reaches no node is tried again after connectRest, for as long as a command would be.
	connectRest = 50 * time.Millisecond

	// A client that has lost all its nodes is checked so often for a login that they no longer accept.
	loginCheckInterval = time.Second

	// The edge's own login is tried again so often, and ever more seldom while it is refused. Each such try counts as a guess.
	ownLoginRest    = 10 * time.Second
	maxOwnLoginRest = 5 * time.Minute

	// For this long, the edge remembers that the nodes want a password.
	refusalLinger = time.Second
)

const errNoAuth = client.ServerError(outcome.NoAuth)

var errNoNodeInTime = errors.New("none answered in time")

// A login is what the connections that share a client have in common. Nodes spell their
// replies in the application's own version of the protocol, so those pass through unchanged.
type login struct {
	user, password string // empty until AUTH
	version        resp.Version

	// The applications' own TAGGED commands have a client apart. One connection can have
	// thousands in flight, whose replies would delay those of every pool.
	tagged bool
}

var anonymous = login{version: resp.V2}

// An upstream is the Go client of one login. Nodes give it that user's rights, tokens and
// share of their resources, just as if the application had connected to them.
type upstream struct {
	*client.Client
	login  login
	sender *once.Sender // numbers its applications' writes
	all    *upstreams

	connected chan struct{} // closed once Client or err is set
	err       error

	// revoked ends once no node has the login any more, and a node has refused it. It also ends with the client.
	revoked context.Context
	revoke  context.CancelFunc

	// These are under the lock of upstreams.
	users  int
	linger *time.Timer
	stop   func() bool // keeps the edge's end from closing it
}

// knownTick is zero if no node has given one.
func (u *upstream) knownTick() once.Tick {
	tick, known := u.KnownTick()
	if !known {
		return 0
	}
	return once.Tick(tick)
}

// upstreams shares the Go clients among connections. Any goroutine may use it.
type upstreams struct {
	options *Options
	life    context.Context
	close   context.CancelFunc
	bond    client.Bond // keeps all logins to one cluster

	needNoPassword atomic.Bool // as the nodes last said

	putBacks  putback.Queues[string] // by user
	levelTest levelTest

	mu      sync.Mutex
	byLogin map[login]*upstream
	region  string
	teller  *upstream              // see tellAnyNode
	open    map[*upstream]struct{} // those with a client, even if another has taken their login
	retired client.CacheStats      // the counts of the closed ones
}

func newUpstreams(o *Options) *upstreams {
	all := &upstreams{options: o, byLogin: map[login]*upstream{}, open: map[*upstream]struct{}{}, region: o.Region}
	all.life, all.close = context.WithCancel(context.Background())
	all.putBacks.New = all.newPutBacks
	all.bond.OnRefusal = func(address string, reason error) {
		go o.Log.Warn("not using a node", "address", address, "reason", reason)
	}
	return all
}

// warmUp learns the region and the tick before the first client comes, if the nodes want no password or the edge has one.
// It returns why the edge cannot serve, as far as it can tell.
func (all *upstreams) warmUp() error {
	err := all.reach(all.life)
	if err != nil && !isFromNode(err) {
		all.options.Log.Warn("cannot reach any node yet; check --nodes", "error", err)
	}
	if isFromNode(err) { // Any node asks for a password, even one that must not be used.
		err = all.tryOwnLogin(all.life)
	}
	return err
}

// pursueOwnLogin logs in whenever the edge has no client: after a start at which it could not, or once the last one's login has been revoked.
func (all *upstreams) pursueOwnLogin(ctx context.Context) {
	for rest := ownLoginRest; all.options.Password != "" && clock.Sleep(ctx, rest); {
		if len(all.nodes()) == 0 && isFromNode(all.tryOwnLogin(ctx)) {
			rest = min(2*rest, maxOwnLoginRest)
		} else {
			rest = ownLoginRest
		}
	}
}

// tryOwnLogin leaves a client that stays for as long as it is the last: see closeIfUnused.
func (all *upstreams) tryOwnLogin(ctx context.Context) error {
	if all.options.Password == "" {
		return nil
	}
	u, err := all.acquireOnce(ctx, login{user: all.options.User, password: all.options.Password, version: resp.V2})
	switch {
	case err == nil:
		all.release(u)
	case isFromNode(err):
		all.options.Log.Warn("the nodes refuse the edge's own login; check --user", "error", err)
	}
	return err
}

// reach connects without a password.
func (all *upstreams) reach(ctx context.Context) error {
	u, err := all.acquireOnce(ctx, anonymous)
	if err == nil {
		all.release(u)
	}
	return err
}

func isFromNode(err error) bool {
	_, is := errors.AsType[client.ServerError](err)
	return is
}

// knownTick returns the latest tick that any client has been given.
func (all *upstreams) knownTick() (latest once.Tick) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, u := range all.byLogin {
		if u.Client != nil {
			latest = max(latest, u.knownTick())
		}
	}
	return latest
}

// CheckCertificates leaves the nodes that Options.NodeTLS no longer trusts.
func (e *Edge) CheckCertificates() {
	e.upstreams.mu.Lock()
	defer e.upstreams.mu.Unlock()
	for u := range e.upstreams.open {
		u.CheckCertificates()
	}
}

// FollowRestore is the operator's word, as at a client.Bond.
func (e *Edge) FollowRestore() { e.upstreams.bond.FollowRestore() }

// acquire returns a client with which a running node has accepted a login. A node closes the
// connections of a login that it no longer has, so it would accept this one again.
func (all *upstreams) acquire(l login) (*upstream, error) {
	return all.acquireBy(l, time.Now().Add(relay.Timeout))
}

func (all *upstreams) acquireBy(l login, deadline time.Time) (*upstream, error) {
	if l.password == "" && all.options.RequirePassword {
		return nil, errNoAuth
	}
	ctx, cancel := context.WithDeadline(all.life, deadline)
	defer cancel()
	for {
		u, err := all.acquireOnce(ctx, l)
		if err == nil || isFromNode(err) || !clock.Sleep(ctx, connectRest) {
			return u, err
		}
	}
}

// acquireOnce leaves the client connecting if ctx ends, for the next application that asks.
func (all *upstreams) acquireOnce(ctx context.Context, l login) (*upstream, error) {
	u, isNew := all.join(l)
	if isNew {
		go all.connect(u)
	}
	select {
	case <-u.connected:
	case <-ctx.Done():
	}
	select {
	case <-u.connected:
	default:
		go all.releaseOnceConnected(u)
		return nil, errNoNodeInTime
	}
	if u.err != nil {
		return nil, u.err
	}
	return u, nil
}

func (all *upstreams) releaseOnceConnected(u *upstream) {
	<-u.connected
	if u.err == nil {
		all.release(u)
	}
}

func (all *upstreams) join(l login) (_ *upstream, isNew bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	u := all.byLogin[l]
	if u == nil || u.isCutOff() {
		u = &upstream{all: all, login: l, sender: once.NewSender(once.RandomName), connected: make(chan struct{})}
		u.revoked, u.revoke = context.WithCancel(context.Background())
		all.byLogin[l] = u
		isNew = true
	}
	u.users++
	return u, isNew
}

// isCutOff reports whether it has lost all its nodes. They may have come back with other users.
func (u *upstream) isCutOff() bool { return u.Client != nil && !u.Connected() }

func (all *upstreams) connect(u *upstream) {
	defer close(u.connected)
	c, err := client.New(all.life, all.optionsFor(u.login))

	all.mu.Lock()
	defer all.mu.Unlock()
	if err != nil {
		u.err = err
		all.noteFailure(u)
		return
	}
	if u.login.password == "" {
		all.needNoPassword.Store(!all.options.RequirePassword)
	}
	u.Client = c
	all.open[u] = struct{}{}
	c.CheckCertificates() // It may have missed a reload.
	u.stop = context.AfterFunc(all.life, c.Close)
	all.region = c.Region()
	go all.watchLogin(u)
	all.options.Log.Info("connected", "user", u.login.user, "protocol", u.login.version, "region", all.region)
}

// watchLogin ends the connections of a login whose user or password the nodes have lost in a
// restart. A node's own clients would connect again by then, and be told why they cannot.
func (all *upstreams) watchLogin(u *upstream) {
	defer context.AfterFunc(all.life, u.revoke)()
	for clock.Sleep(u.revoked, loginCheckInterval) {
		if u.Connected() {
			continue
		}
		c, err := client.New(u.revoked, all.optionsFor(u.login))
		if err == nil {
			c.Close()
		}
		refusal, _ := errors.AsType[client.ServerError](err)
		if code := refusal.Code(); code == "WRONGPASS" || code == "NOAUTH" {
			all.options.Log.Warn("the nodes no longer accept a login: disconnecting its clients", "user", u.login.user)
			all.forgetNow(u)
			u.revoke()
			all.closeIfUnused(u)
		}
	}
}

func (all *upstreams) optionsFor(l login) client.Options {
	all.mu.Lock()
	defer all.mu.Unlock()
	return client.Options{
		Addrs:            all.options.Nodes,
		Dial:             all.options.Dial,
		Wrap:             all.options.Wrap,
		Cluster:          all.options.Cluster,
		Bond:             &all.bond,
		Region:           all.region,
		CurrentTLS:       all.options.NodeTLS,
		Username:         l.user,
		Password:         l.password,
		SendPassword:     all.options.SendPassword,
		RESP3:            l.version == resp.V3,
		Timeout:          relay.Timeout,
		HedgeAfter:       hedgeAfter,
		TickInterval:     tickInterval,
		Cache:            all.options.Cache,
		DisableDiscovery: all.options.DisableDiscovery,
		DisableCache:     all.options.Cache == nil,
	}
}

// noteFailure remembers for a moment that a password is needed. Otherwise each command of a
// stranger would cost a connection to every node.
func (all *upstreams) noteFailure(u *upstream) {
	if !isFromNode(u.err) || u.login.password != "" {
		all.forget(u)
		return
	}
	all.needNoPassword.Store(false)
	time.AfterFunc(refusalLinger, func() { all.forgetNow(u) })
}

// forgetNow takes the lock itself.
func (all *upstreams) forgetNow(u *upstream) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.forget(u)
}

func (all *upstreams) forget(u *upstream) {
	if all.byLogin[u.login] == u {
		delete(all.byLogin, u.login)
	}
}

// release undoes an acquire that has succeeded.
func (all *upstreams) release(u *upstream) {
	all.mu.Lock()
	defer all.mu.Unlock()
	u.users--
	switch {
	case u.users > 0:
	case u.revoked.Err() != nil: // Its client would go on guessing.
		go all.closeIfUnused(u)
	default:
		all.closeLater(u)
	}
}

// closeLater runs under the lock.
func (all *upstreams) closeLater(u *upstream) {
	if u.linger == nil {
		u.linger = time.AfterFunc(upstreamLinger, func() { all.closeIfUnused(u) })
	} else {
		u.linger.Reset(upstreamLinger)
	}
}

// isLast reports whether no other client has a node. The caller holds the lock.
func (all *upstreams) isLast(u *upstream) bool {
	for other := range all.open {
		if other != u && other.Connected() {
			return false
		}
	}
	return true
}

// closeIfUnused keeps the last client, even through an outage, because the edge needs to know the tick and the members.
func (all *upstreams) closeIfUnused(u *upstream) {
	all.mu.Lock()
	defer all.mu.Unlock()
	switch _, isOpen := all.open[u]; {
	case u.users > 0, !isOpen:
	case all.byLogin[u.login] == u && all.isLast(u), u.revoked.Err() == nil && !u.putBacks().IsIdle():
		all.closeLater(u)
	default:
		all.forget(u)
		delete(all.open, u)
		all.retired.Hits += u.CacheStats().Hits
		all.retired.Misses += u.CacheStats().Misses
		u.stop()
		u.revoke()
		go u.Close()
	}
}
