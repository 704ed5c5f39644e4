// Package sentinel speaks Redis Sentinel's protocol, so that stock clients find their region's
// nodes, keep their reads off the connections that carry writes, and leave a node in time.
//
//	view.go       the rules: which nodes serve a region, and when a node claims or drops one
//	peers.go      who is silent, who is gone, and how far away
//	sentinel.go   applies the rules many times a second
//	handover.go   the order in which a node lets its clients go
//	directory.go  the result, and the events that a change of it publishes
//	session.go    the commands of the sentinel port
//	pubsub.go     subscriptions
//
// All of it is advice. Any node takes any write and answers any read correctly, so sentinels
// need no quorum, and two that disagree cost only time. What good advice prevents is a client
// that gives up on a write in flight, and sends it again.
package sentinel

import (
	"context"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/config"
)

const (
	lookInterval = 25 * time.Millisecond

	// A node that has lost its lease asks for readers again once it has held a new one this long.
	steadyTime = time.Second

	// A node gives up its writers once it has been unable to serve for this long.
	yieldTime = 3 * time.Second

	// A node refuses writes once no majority has heard it for this long. That outlasts the old reports which it finds
	// after a freeze, and leaves its last write time to be answered before masterPatience ends.
	muteTime = 700 * time.Millisecond

	// Within this time, sentinels hear of a claim, and go-redis has acted on whatever they said before that.
	claimTime = lateAnswer + 800*time.Millisecond

	// A sentinel that was cut off keeps a guess until it and that node have heard each other for guessTime. The node
	// answers its guests' writes meanwhile, and starts no more of them for rejoinTime, by when they have left.
	guessTime  = 1500 * time.Millisecond
	rejoinTime = guessTime + claimTime

	// A node that has started says nothing until it has heard every member's listing, or for
	// this long. Otherwise it would send other regions' clients to itself.
	listenTime = time.Second
)

// A Sentinel is one node's part in directing clients. Each node publishes a listing of
// itself, which its replica carries to all others. From those, each works out the same
// directory: a service for each region, with a master and replicas.
//
// A node with neither a replica nor a sentinel port takes no part, and is in no directory.
type Sentinel struct {
	self config.Node
	log  *slog.Logger

	// These are set by Start.
	life   context.Context
	server *server.Server
	status func() *replica.Status

	listing   atomic.Pointer[wire.Listing]
	directory atomic.Pointer[directory] // nil until this node knows enough
	events    events

	// disowned is set while this node knows that it is no member, and has not served since it started.
	// Its directory is then a guess from before it knew, which no client may be told.
	disowned atomic.Bool

	// inUse is set once any node has had a Sentinel client. Until then no write is ever held.
	inUse     atomic.Bool
	usedSince atomic.Pointer[time.Time] // when this node learned that

	mu       sync.Mutex
	lookedAt time.Time
	peers    map[wire.NodeID]*peer
	fitness  fitness
	listened time.Duration // since the node has known the members
	stopping bool
	claims   map[string]*claim // by region
	guests   period            // the last in which it had other regions' readers
	sweptAt  time.Time

	latecomers period        // see expectLatecomers
	cutOffFor  time.Duration // how much longer this node counts as cut off: see peer.observe
	unheardFor time.Duration // for which no majority has heard this node
}

// A claim makes this node a region's master.
type claim struct {
	since    time.Time
	yielding bool

	// doubtful is set if this node was not serving when it made the claim. As an outage ends, many nodes may claim one region.
	doubtful bool
}

// fitness is whether this node should have clients, smoothed so that a brief lapse moves none.
type fitness struct {
	serving  bool
	served   bool // ever
	readyFor time.Duration
	readyAt  time.Time
	unfitFor time.Duration // for which it has been out of the pool

	servingFor time.Duration
}

func (f *fitness) observe(ready bool, now time.Time, elapsed time.Duration) {
	if now.Sub(f.readyAt) > replicaPatience { // also after a freeze, when the status is an old one
		f.serving = false
		f.readyFor = 0
		f.servingFor = 0
	}
	if f.serving {
		f.servingFor += elapsed
	}
	if !ready {
		f.readyFor = 0
		return
	}
	f.readyAt = now
	f.readyFor += elapsed
	if f.readyFor >= steadyTime || !f.served {
		f.serving = true
		f.served = true
	}
}

// New returns a sentinel that knows nothing yet.
func New(self config.Node, log *slog.Logger) *Sentinel {
	return &Sentinel{self: self, log: log, peers: map[wire.NodeID]*peer{}, claims: map[string]*claim{}}
}

// noteUse records that some node has a Sentinel client, and returns since when this one has known it.
func (s *Sentinel) noteUse() time.Time {
	if s.usedSince.Load() == nil {
		s.usedSince.CompareAndSwap(nil, new(time.Now()))
		s.inUse.Store(true)
	}
	return *s.usedSince.Load()
}

// Listing returns what peers should know of this node, or nil. Any goroutine may call it.
func (s *Sentinel) Listing() *wire.Listing { return s.listing.Load() }

// Start follows the cluster until ctx ends.
func (s *Sentinel) Start(ctx context.Context, clients *server.Server, status func() *replica.Status) {
	s.life = ctx
	s.server = clients
	s.status = status
	clients.RefuseWrites(s.mayLeaveUnannounced)
	if s.self.Replica == "" && s.self.Sentinel == "" {
		return
	}
	go func() {
		for looks := time.Tick(lookInterval); ; {
			select {
			case <-looks:
				s.look(time.Now())
			case <-ctx.Done():
				return
			}
		}
	}()
}

// look brings the listing and the directory up to date.
func (s *Sentinel) look(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Time in which this node was frozen says nothing about its peers.
	elapsed := min(now.Sub(s.lookedAt), 4*lookInterval)
	s.lookedAt = now
	status := s.status()
	if !status.Started {
		return
	}
	s.fitness.observe(status.Ready, now, elapsed)
	regions := regionsOf(status)
	self := &candidate{Listing: s.describeSelf(status, regions), node: status.Node}
	others := s.observePeers(status, elapsed)
	s.listened += elapsed
	if status.Outsider { // It hears no member, and would name itself for every region.
		s.listened = 0
	}
	s.noteRemoval(status)
	s.unheardFor += elapsed
	if status.Ready || isHeardByMajority(status) {
		s.unheardFor = 0
	}
	if s.isInformed(status, others) {
		v := newView(append(others, self))
		s.reviewClaims(v, self, regions, now, elapsed)
		self.Masters = s.claimed()
		d := newDirectory(v, self, regions, s.directory.Load(), now)
		d.firmClaims = s.firmClaims(now)
		d.mute = s.unheardFor >= muteTime
		d.rejoined = slices.ContainsFunc(others, func(c *candidate) bool { return c.rejoined })
		if s.fitness.servingFor >= claimTime {
			d.steadyUntil = now.Add(replicaPatience)
		}
		s.setDirectory(d)
		s.dismissStrays(now)
	}
	s.setListing(self.Listing)
}

// noteRemoval spares a node that has served: it goes on answering while it hands its clients over, and then stops.
func (s *Sentinel) noteRemoval(status *replica.Status) {
	s.disowned.Store(status.Outsider && !s.fitness.served)
}

func (s *Sentinel) isInformed(status *replica.Status, others []*candidate) bool {
	if s.directory.Load() != nil || s.listened >= masterPatience {
		return true
	}
	return s.fitness.serving && (len(others) >= len(status.Members)-1 || s.fitness.readyFor >= listenTime)
}

// regionsOf includes the regions that have lost their last member, since their applications still run.
func regionsOf(status *replica.Status) []string {
	regions := slices.Clone(status.FormerRegions)
	for _, m := range status.Members {
		regions = append(regions, m.Region)
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// describeSelf takes the addresses from this node's own file, which is the one that it
// listens by, and the region from the cluster's record of its members.
func (s *Sentinel) describeSelf(status *replica.Status, regions []string) *wire.Listing {
	l := &wire.Listing{
		Region: s.self.Region, Client: s.self.Client, Replica: s.self.Replica, Sentinel: s.self.Sentinel,
		Stopping: true, InUse: s.inUse.Load(), Masters: s.claimed(),
	}
	for _, m := range status.Members {
		if m.Node == status.Node {
			l.Region = m.Region
			l.Stopping = s.stopping
		}
	}
	l.Serving = s.fitness.serving && !l.Stopping
	var known []wire.Distance
	if last := s.listing.Load(); last != nil {
		known = last.Distances
	}
	l.Distances = measureDistances(status, regions, known)
	return l
}

func (s *Sentinel) claimed() (regions []string) {
	for region := range s.claims {
		regions = append(regions, region)
	}
	slices.Sort(regions)
	return regions
}

func (s *Sentinel) firmClaims(now time.Time) (regions []string) {
	for region, c := range s.claims {
		if !c.doubtful || now.Sub(c.since) >= claimTime {
			regions = append(regions, region)
		}
	}
	return regions
}

func (s *Sentinel) observePeers(status *replica.Status, elapsed time.Duration) (others []*candidate) {
	s.cutOffFor = max(s.cutOffFor-elapsed, 0)
	if !hearsMajority(status) {
		s.cutOffFor = returnTime // Links do not come back in one instant.
	}
	peers := map[wire.NodeID]*peer{}
	for i := range status.Peers {
		p := &status.Peers[i]
		if p.Listing == nil || p.Node == status.Node {
			continue
		}
		if p.Listing.InUse {
			s.noteUse()
		}
		peers[p.Node] = s.peers[p.Node]
		if peers[p.Node] == nil {
			peers[p.Node] = &peer{}
		}
		c := peers[p.Node].observe(p, elapsed, s.cutOffFor > 0)
		c.linkedFor, c.rejoined = peers[p.Node].link.observe(p, status.Node, elapsed)
		others = append(others, c)
	}
	s.peers = peers
	return others
}

func (s *Sentinel) reviewClaims(v *view, self *candidate, regions []string, now time.Time, elapsed time.Duration) {
	s.fitness.unfitFor += elapsed
	if v.inPool(self) {
		s.fitness.unfitFor = 0
	}
	for region, c := range s.claims {
		unwanted := self.Stopping || s.fitness.unfitFor >= yieldTime || v.isOutranked(self, region)
		if unwanted && !c.yielding {
			c.yielding = true
			go s.yield(region, c.since)
		}
	}
	for _, region := range regions {
		if s.claims[region] == nil && v.shouldClaim(self, region) {
			s.claims[region] = &claim{since: now, doubtful: !self.Serving}
		}
	}
}

func (s *Sentinel) setListing(l *wire.Listing) {
	last := s.listing.Load()
	if last != nil {
		l.Version = last.Version
	}
	if !reflect.DeepEqual(l, last) {
		l.Version++
		s.listing.Store(l)
	}
}

func (s *Sentinel) setDirectory(next *directory) {
	last := s.directory.Swap(next)
	if last == nil {
		return
	}
	changes := last.changesTo(next)
	for _, e := range changes {
		if e.channel == switchMaster && s.inUse.Load() {
			s.log.Info("a region's master changed", "change", e.text)
		}
	}
	s.events.publish(changes)
}

// Master implements server.Sentinel.
func (s *Sentinel) Master() (host string, port int) {
	master := parseAddress(s.self.Client)
	if d := s.directory.Load(); d != nil {
		if own := d.service(d.self.Region); own != nil {
			master = own.master.address
		}
	}
	return master.host, master.port
}
