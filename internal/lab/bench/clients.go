package bench

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/sys/poll"
)

// The kinds of client. docs/benchmarking.md describes them.
const (
	Tagged  = "tagged"
	InOrder = "in-order"
	Pool    = "pool"
	Shared  = "shared"

	// Edge is any of those by way of `perch edge`.
	Edge = "edge"
)

const (
	// sharedConns is how many connections to each node a region's reads share.
	sharedConns = 4

	// A pool for reads has poolConns connections for each poolReads keys a second.
	poolConns = 80
	poolReads = 20_000
	// A pool for writes has enough for every write to take poolWriteTime.
	poolWriteTime = 750 * time.Millisecond
	minPoolConns  = 8

	// maxDials is how many connections a client opens at once. A node limits those
	// that have yet to log in.
	maxDials     = 16
	expiryPeriod = 50 * time.Millisecond
)

// A sender is a client of some kind. It calls Handle once for each request that it is
// given, on any goroutine, and never makes its caller wait for the network.
type sender interface {
	// queue copies cmd, which may then wait for flush.
	queue(cmd *client.Command, r *request)
	flush()
	close()
}

// newSender connects a lane to its region's nodes.
func (l *load) newSender(ln *lane) (sender, error) {
	opts := l.opts.Client
	opts.Region = l.regions[ln.region]
	opts.Addrs = l.opts.addrs(opts.Region)
	edge := l.opts.Edges[opts.Region]
	if edge != "" {
		opts.Addrs = []string{edge}
	}
	if l.opts.kind() != Tagged {
		if l.opts.Direct != "" {
			opts.Addrs = []string{l.opts.Direct}
		}
		if l.exact {
			var err error
			if ln.reactor, err = poll.NewReactor(); err != nil {
				return nil, err
			}
		}
		s := &stockClient{opts: opts, reactor: ln.reactor}
		l.layOut(s, ln)
		return s, s.connect(l.ctx)
	}
	if !opts.DisableFallback && edge == "" {
		opts.Addrs = l.opts.addrs("")
	}
	opts.DisableDiscovery = true // The run says which nodes to measure.
	var clients taggedClients
	for range ln.clients {
		if opts.DisableCache = l.opts.Cache == 0; !opts.DisableCache {
			opts.Cache = client.NewCache(l.opts.Cache)
		}
		c, err := client.New(l.ctx, opts)
		if err != nil {
			clients.close()
			return nil, err
		}
		clients = append(clients, c)
	}
	return clients, nil
}

// newMixer connects the client that sends mixed pipelines, if the lane has one. Whatever the
// kind of the others, it is a stock client with one connection.
func (l *load) newMixer(ln *lane) (sender, error) {
	region := l.regions[ln.region]
	if l.opts.MixedPipelines == 0 || !l.opts.drives(region) {
		return nil, nil
	}
	s := &stockClient{opts: l.opts.Client}
	s.opts.Addrs = l.opts.addrs(region)[:1]
	s.assign(s.addPipelines(1), mixedWrites)
	if err := s.connect(l.ctx); err != nil {
		return nil, err
	}
	return s, nil
}

// layOut decides which connections carry each class of request. This is all that
// the stock kinds differ in.
func (l *load) layOut(s *stockClient, ln *lane) {
	region := l.regions[ln.region]
	if !l.opts.drives(region) {
		s.assign(s.addPipelines(1), readBacks) // which are checked, but not timed
		return
	}
	reads := []class{uncontendedReads, contendedReads, readBacks}
	writes := l.workload.writeClasses()
	perNode := ln.part(cmp.Or(s.opts.ConnsPerNode, sharedConns))
	s.assign(s.addPipelines(1), pings)
	switch l.opts.kind() {
	case Shared:
		s.assign(s.addPipelines(perNode), slices.Concat(reads, writes)...)
	case InOrder:
		s.assign(s.addPipelines(perNode), reads...)
		// A connection's writes take effect in order, so a quick class must not follow a slow one.
		for _, c := range writes {
			s.assign(s.addPipelines(perNode), c)
		}
	case Pool:
		forReads := poolSize(l.keysRead(ln.region) * poolConns / poolReads)
		forReads = cmp.Or(s.opts.ConnsPerNode*len(s.opts.Addrs), forReads)
		forWrites := poolSize(l.writesPerRegion() * poolWriteTime.Seconds())
		s.assign(s.addPool(ln.part(forReads)), reads...)
		s.assign(s.addPool(ln.part(forWrites)), writes...)
	}
}

func poolSize(conns float64) int { return max(int(math.Ceil(conns)), minPoolConns) }

// taggedClients are Go clients.
type taggedClients []*client.Client

// queue gives no context that could end, which the client would have to look at for each write in flight. It is closed instead.
func (t taggedClients) queue(cmd *client.Command, r *request) {
	t[r.client].Queue(context.Background(), cmd, r)
}

func (t taggedClients) flush() {
	for _, c := range t {
		c.Flush()
	}
}

func (t taggedClients) close() {
	for _, c := range t {
		c.Close()
	}
}

// A stockClient stands for an ordinary Redis client. It sends no TAGGED,
// stays in its region, and never sends a command again.
type stockClient struct {
	opts    client.Options
	reactor poll.Reactor // may be nil
	byClass [classes]route
	routes  []route
	pools   []*pool
	conns   []*conn

	stop  context.CancelFunc
	tasks sync.WaitGroup
}

func (s *stockClient) assign(to route, carried ...class) {
	s.routes = append(s.routes, to)
	for _, c := range carried {
		s.byClass[c] = to
	}
}

// addConn takes the region's nodes in turn.
func (s *stockClient) addConn(limit int) *conn {
	addr := s.opts.Addrs[len(s.conns)%len(s.opts.Addrs)]
	c := &conn{addr: addr, opts: &s.opts, limit: limit, reactor: s.reactor}
	s.conns = append(s.conns, c)
	return c
}

func (s *stockClient) addPipelines(perNode int) *pipelines {
	p := new(pipelines)
	for range perNode * len(s.opts.Addrs) {
		p.conns = append(p.conns, s.addConn(maxUnanswered))
	}
	return p
}

func (s *stockClient) addPool(size int) *pool {
	p := new(pool)
	for range size {
		c := s.addConn(1)
		c.idle = func() { p.release(c) }
	}
	s.pools = append(s.pools, p)
	return p
}

// connect opens every connection, so that none is opened while requests are timed.
func (s *stockClient) connect(ctx context.Context) error {
	ctx, s.stop = context.WithCancel(ctx)
	tried := make(chan error, maxDials)
	for batch := range slices.Chunk(s.conns, maxDials) {
		for _, c := range batch {
			s.tasks.Go(func() { c.run(ctx, func(err error) { tried <- err }) })
		}
		for range batch {
			if err := <-tried; err != nil {
				s.close()
				return err
			}
		}
	}
	s.tasks.Go(func() { s.enforceTimeout(ctx) })
	return nil
}

func (s *stockClient) enforceTimeout(ctx context.Context) {
	timeout := cmp.Or(s.opts.Timeout, 10*time.Second)
	for sleep(ctx, expiryPeriod) == nil {
		cutoff := now().add(-timeout)
		for _, p := range s.pools {
			p.expire(cutoff)
		}
		for _, c := range s.conns {
			c.expire(cutoff)
		}
	}
}

func (s *stockClient) queue(cmd *client.Command, r *request) {
	r.encoded = cmd.AppendTo(r.encoded[:0])
	if err := s.byClass[r.class].queue(r); err != nil {
		r.Handle(client.Reply{}, err)
	}
}

func (s *stockClient) flush() {
	for _, r := range s.routes {
		r.flush()
	}
}

func (s *stockClient) close() {
	s.stop()
	s.tasks.Wait()
	for _, p := range s.pools {
		p.expire(never)
	}
}
