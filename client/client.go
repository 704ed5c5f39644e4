// Package client is the Go client for Perch.
//
// Any Redis client works with Perch. This one also knows about regions, keeps
// one slow answer from delaying others, and retries writes without the risk of
// applying them twice:
//
//	c, err := client.New(ctx, client.Options{Addrs: addrs, Region: "euw"})
//	...
//	defer c.Close()
//	err = c.Set(ctx, "ban:42", []byte("cheating"))
//	reason, banned, err := c.Get(ctx, "ban:42")
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/perchdb/perch/internal/data/cache"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/authority"
	"github.com/perchdb/perch/internal/sys/proof"
)

// Options configure a Client. Only Addrs is required.
type Options struct {
	// Addrs are the client addresses of some nodes, in any regions. The client learns the cluster's members from them,
	// and follows those as they come and go.
	Addrs []string
	// Region is the region whose nodes to use. If it is empty, it is the
	// region of the one of Addrs that answers soonest.
	Region string

	// Dial, if set, opens the connections to nodes, as through a proxy or a network in memory. TLS goes on top.
	Dial func(ctx context.Context, address string) (net.Conn, error)

	// Wrap, if set, replaces each socket that commands share, beneath any TLS. It is for `perch edge`, whose own workers read them.
	Wrap func(net.Conn) net.Conn

	// Cluster is the cluster's name. No node of another is used. By default it is the name in the
	// ca.crt that `perch certs` made, if TLS has one. Without a name, a majority of Addrs must
	// answer as one cluster before the client starts, or be spelled as in its cluster file.
	Cluster string
	// Bond keeps the client to one cluster. By default it has one of its own.
	Bond *Bond

	// Username is "default" if only a Password is given.
	Username, Password string
	// SendPassword sends the password to the nodes under TLS, as a stock client does. It is off because a removed node
	// keeps a valid certificate, so the client only proves that it has the password. That takes one or two more round
	// trips for each connection. Set it while some node runs 0.10 or earlier, or if a proxy or an edge ends
	// the TLS connections (journal/proved-passwords.md).
	SendPassword bool
	// TLS needs RootCAs, with the cluster's ca.crt in them. It is off because a cluster has no TLS unless its file has
	// certs; set it if it does. It gains privacy, and costs a node 6 or 7 µs of CPU a packet (journal/security.md).
	// The cost to the client was not measured.
	TLS *tls.Config

	// CurrentTLS, if set, takes the place of TLS. It is asked for each connection, so the authority can change.
	// Client.CheckCertificates applies a change to those that are open.
	CurrentTLS func() *tls.Config

	// RESP3 has the nodes reply in that version of the protocol. It is off because only Reply.Raw
	// shows the difference. Set it to pass replies on to a client that speaks RESP3 (journal/edge.md).
	RESP3 bool

	// ConnsPerNode is the number of connections to each node; 1 by default.
	// One carries a few hundred thousand commands a second.
	ConnsPerNode int
	// Timeout bounds a command with all its retries, unless its context ends
	// sooner. It is 10 s by default and at most a minute, so that no retry is
	// refused for the age of its Tick.
	Timeout time.Duration
	// HedgeAfter is how long a node may ignore a PING, beyond its usual round
	// trip, before its commands are also sent to another; 20 ms by default.
	HedgeAfter time.Duration
	// TickInterval is how often each node is asked for its Tick. It is 10 s by default, and at most that.
	TickInterval time.Duration

	// Log hears of popped elements that cannot be put back: see Close. It is slog.Default unless set.
	Log *slog.Logger

	// Cache is where the client keeps the replies to reads that repeat. By default it has one of its own, of DefaultCacheSize.
	Cache *Cache
	// DisableCache sends every read to a node. It is off because a hit takes under a microsecond, and a cache that does not
	// pay steps aside by itself (journal/cache.md). Set it to measure the server alone, or on a virtual machine whose
	// host hides pauses from its clocks, where a cached reply could be stale.
	DisableCache bool

	// DisableRetries hands the first failure of a command to the caller, and so sooner (not measured). It is off
	// because a retry hides a node's failure. Set it to retry in your own way, or to measure the server alone. No
	// journal entry covers the option; journal/once.md says why retries are safe.
	DisableRetries bool
	// DisableHedging leaves commands waiting at a node that has gone silent or lost its lease, which saves their
	// second copies (not measured). It is off because hedging ends that wait: with its node cut off, the slowest of 16
	// clients' writes took 470 ms (one run; journal/client-hedging.md). Set it to measure the server alone.
	DisableHedging bool
	// DisableFallback never uses a node of another region, so no command pays for that trip (not measured). It is off
	// because commands then fail while the region's nodes are down. Set it if you prefer a failure to a far answer. No
	// journal entry covers the option.
	DisableFallback bool
	// DisableDiscovery uses only Addrs, and saves the connections to other members. It is off because the client
	// then fails once those nodes have been replaced. Set it to measure certain nodes, or to reach them only by way of
	// proxies (journal/seeds.md).
	DisableDiscovery bool
	// DisableOnce sends writes without ONCE. A write is then never hedged, and is retried only when it certainly had
	// no effect, which is why this is off. It saves each node about 0.4 µs and 40 bytes of log for each write
	// (journal/sessions.md). Set it if you can handle a write whose outcome is unknown, or to measure the server alone.
	DisableOnce bool
}

const (
	maxTimeout = time.Minute

	// runLength is how many commands in a row go to one connection, where several would do. Strict
	// rotation would split every batch into as many packets as there are
	// connections, and packets are what a node pays for.
	runLength = 32

	// expiryPeriod is how often commands are checked against their deadlines.
	expiryPeriod = 50 * time.Millisecond
)

// A Client is a set of connections to a cluster, safe for concurrent use.
//
// Every command travels under TAGGED, so the commands of all goroutines share
// packets and none waits for another's answer. Commands that are in flight
// together have no order among themselves: to order two, wait for the first.
//
// A command goes to the node of the client's own region that its first key, or that key's
// {tag}, belongs with. All clients agree on that, so the nodes' memories add up. Any node gives
// linearizable answers, so going elsewhere costs only time, and the client does
// so when a node refuses, disconnects, falls silent or loses its lease. A write
// keeps one number of the client's ONCE session, and one [Tick], through all of this, and so takes effect at
// most once, however long any of its copies is delayed.
//
// Reads that repeat are answered from a cache, and are linearizable all the same. A node lends the client
// their keys, and promises every few milliseconds that no write to them is about to take effect.
// Without such a promise the read goes to a node. [Client.CacheStats] says how that is going.
//
// One command cannot go to another node: SCAN, whose cursor works only where it was given. Each step
// goes to that node for as long as it is connected. If it is not, or has restarted,
// the step fails with "ERR invalid cursor", and the scan must start again from 0.
type Client struct {
	opts     Options
	allConns atomic.Pointer[[]*conn] // see conns
	salt     uint64                  // as in contacts.Client
	large    largeReplies

	cache  *cache.Cache // nil under DisableCache
	closed atomic.Bool
	_      cpu.CacheLinePad // Hits use only the fields above, and misses change those below.

	strain  strain
	cursors cursors
	awaited awaitedKeys
	vetting vetting
	prover  *proof.Prover // nil unless the password is proved
	secured sync.Map      // its keys are the open *tls.Conns: see trust.go

	routes  atomic.Pointer[routes]
	binSeed atomic.Uint64 // as a node last gave it
	turn    atomic.Uint64 // counts commands, to rotate over connections

	sender *once.Sender  // numbers the writes
	tick   atomic.Uint64 // one more than KnownTick

	calls sync.Pool
	life  context.Context // ends at Close
	stop  context.CancelFunc
	tasks sync.WaitGroup

	putBacks   *putback.Queue
	putBackLog putBackLog

	mu     sync.Mutex // serializes the rebuilding of routes, and noteTick
	region string     // fixed once New returns
}

// New connects to the cluster. It fails only if no usable node answers; nodes
// that are down are dialled again for as long as the client lives.
func New(ctx context.Context, opts Options) (*Client, error) {
	if len(opts.Addrs) == 0 {
		return nil, errors.New("perch: no addresses: set Options.Addrs")
	}
	if opts.Timeout < 0 || opts.Timeout > maxTimeout || opts.HedgeAfter < 0 || opts.ConnsPerNode < 0 {
		return nil, fmt.Errorf("perch: no option may be negative, and Timeout may be at most %v", maxTimeout)
	}
	if opts.TickInterval <= 0 || opts.TickInterval > maxTickInterval {
		opts.TickInterval = maxTickInterval
	}
	opts.Cluster = cmp.Or(opts.Cluster, authority.ClusterOf(opts.trust()))
	opts.Bond = cmp.Or(opts.Bond, new(Bond))
	opts.ConnsPerNode = cmp.Or(opts.ConnsPerNode, 1)
	opts.Timeout = cmp.Or(opts.Timeout, 10*time.Second)
	opts.HedgeAfter = cmp.Or(opts.HedgeAfter, 20*time.Millisecond)

	c := &Client{opts: opts, region: opts.Region, salt: rand.Uint64(), sender: once.NewSender(once.RandomName)}
	c.prover = access.Login{User: opts.Username, Password: opts.Password, TLS: opts.trust(), SendPassword: opts.SendPassword}.Prover()
	c.life, c.stop = context.WithCancel(context.Background())
	c.putBackLog.client = c
	c.putBacks = putback.NewQueue(c.PutBackLog(), cmp.Or(opts.Log, slog.Default()))
	c.calls.New = func() any { return &call{client: c} }
	c.routes.Store(new(routes))
	c.addCache()
	if err := c.connect(ctx); err != nil {
		c.Close()
		return nil, err
	}
	c.tasks.Go(c.watch)
	return c, nil
}

func (c *Client) addCache() {
	if c.opts.DisableCache {
		return
	}
	if c.opts.Cache == nil {
		c.opts.Cache = NewCache(DefaultCacheSize)
	}
	c.cache = cache.New(c.opts.Cache, len(c.opts.Addrs)+maxFound)
}

// connect starts every connection and waits until one in the wanted region is up, or else until all have been tried.
// The members that its Bond knows are tried beside the seeds, and then those that the seeds tell of.
func (c *Client) connect(ctx context.Context) error {
	tried := make(chan error, (len(c.opts.Addrs)+maxFound)*c.opts.ConnsPerNode)
	var failures []error
	for _, addr := range c.opts.Addrs {
		c.addLink(addr, true)
	}
	c.followMembers(time.Now())
	for round, fresh := 0, c.conns(); round < 2; round++ {
		if round > 0 {
			c.adoptNearestRegion()
			if len(c.routes.Load().local) > 0 || c.isRefusedByMembers(failures) {
				break
			}
			fresh = c.followMembers(time.Now())
		}
		for _, cn := range fresh {
			cn.start(tried)
		}
		for i := 0; i < len(fresh) && !c.isRefusedByMembers(failures); i++ {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case err := <-tried:
				failures = append(failures, err)
				if err == nil && len(c.routes.Load().local) > 0 {
					return nil
				}
			}
		}
	}
	if c.pick(false, nil) == nil {
		unavailable := ErrUnavailable
		if c.region != "" {
			unavailable = fmt.Errorf("%w in region %q", ErrUnavailable, c.region)
		}
		return errors.Join(append([]error{unavailable}, failures...)...)
	}
	return nil
}

// isRefusedByMembers reports whether the login has failed, and only seeds that were replaced are yet to time out.
func (c *Client) isRefusedByMembers(failures []error) bool {
	_, isRefused := errors.AsType[ServerError](errors.Join(failures...))
	mayAccept := func(cn *conn) bool { return cn.up.Load() || !cn.hasBeenTried.Load() && !cn.isFormerSeed() }
	return isRefused && !slices.ContainsFunc(c.conns(), mayAccept)
}

// watch drives all time-outs from a few tickers, so that a command needs no
// timer of its own.
func (c *Client) watch() {
	expiry := time.NewTicker(expiryPeriod)
	defer expiry.Stop()
	follows := time.NewTicker(followPeriod)
	defer follows.Stop()
	probes := time.NewTicker(max(c.opts.HedgeAfter/4, time.Millisecond))
	defer probes.Stop()
	if c.opts.DisableHedging {
		probes.Stop()
	}
	for {
		select {
		case <-c.life.Done():
			return
		case now := <-expiry.C:
			c.reviewStrain(now)
			for _, cn := range c.conns() {
				cn.expire(now)
				cn.askForTick(now)
				for _, side := range cn.sideConns() {
					side.expire(now)
				}
			}
			if c.cache != nil {
				c.cache.Review()
				for _, cn := range c.firstConns() {
					cn.parent.tendBypass(now)
				}
			}
		case now := <-follows.C:
			for _, cn := range c.followMembers(now) {
				cn.start(nil)
			}
		case now := <-probes.C:
			for _, cn := range c.conns() {
				cn.probe(now)
				for _, side := range cn.sideConns() {
					side.probe(now)
				}
			}
		}
	}
}

// Region returns the region whose nodes the client prefers.
func (c *Client) Region() string { return c.region }

// Connected reports whether any node has accepted the client's login, and is still connected.
func (c *Client) Connected() bool { return c.pick(false, nil) != nil }

// Close ends the connections. Commands in flight fail with ErrClosed. It must not be called from a Handler.
//
// It first puts back the elements of the pops that have failed with ErrUnknown, which include those in flight.
// It waits up to Options.Timeout for that. What it must then give up goes to Options.Log, and is counted in PopStats.
func (c *Client) Close() {
	c.closed.Store(true)
	ctx, cancel := context.WithTimeout(context.Background(), c.opts.Timeout)
	defer cancel()
	c.putBacks.Close(ctx)
	c.stop()
	c.tasks.Wait()
}
