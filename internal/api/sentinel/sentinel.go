// Package sentinel speaks Redis Sentinel's protocol, so that stock clients find their region's
// nodes, keep their reads off the connections that carry writes, and leave a node in time.
//
//	sentinel.go   looks at the cluster many times a second
//	peers.go      who is silent, and how far away
//	view.go       which nodes serve a region's readers, and which would be its best master
//	record.go     reads and changes the log's record of the masters
//	advice.go     what package master needs to know of the cluster, and when a region is handed back
//	vigil.go      whether a master's process has died
//	clients.go    what a change of master does to this node's connections
//	unnamed.go    which connections without a name a hand-back closes
//	stop.go       the order in which a node that stops lets its clients go
//	directory.go  what clients are told, and the events that a change of it publishes
//	session.go    the commands of the sentinel port
//	pubsub.go     subscriptions
//
// The log names each region's master, by the rule in package master (R22). The lists of replicas are
// each sentinel's own guess. Any node answers any read correctly, so a wrong guess costs only time.
package sentinel

import (
	"context"
	"log/slog"
	"net"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/server"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/master"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/config"
	"github.com/perchdb/perch/internal/sys/tcp"
)

const (
	lookInterval = 25 * time.Millisecond

	// A node that has lost its lease asks for readers again once it has held a new one this long.
	steadyTime = time.Second

	// A node that has started says nothing until it has heard every member's listing, or for listenTime.
	// Otherwise it would send other regions' readers to itself. If it cannot serve, it waits for maxListenTime.
	listenTime    = time.Second
	maxListenTime = 5 * time.Second
)

// A Sentinel is one node's part in directing clients. Each node publishes a listing of
// itself, which its replica carries to all others. From those and the log's record, each works
// out a directory: a service for each region, with a master and replicas.
//
// A node with neither a replica nor a sentinel port is in no directory. It only watches the masters while it leads.
type Sentinel struct {
	self config.Node
	log  *slog.Logger

	// These are set by Start.
	life   context.Context
	open   context.Context // ends when the node is about to close its ports
	close  context.CancelFunc
	server *server.Server
	record Record

	listing   atomic.Pointer[wire.Listing]
	directory atomic.Pointer[directory] // nil until this node knows enough
	reading   atomic.Pointer[master.Reading]
	events    events
	reads     chan read   // of the record, which have ended
	asked     atomic.Bool // it has had a client

	mu       sync.Mutex
	keeper   *master.Keeper
	lookedAt time.Time
	peers    map[wire.NodeID]*peer
	vigils   vigils
	fitness  fitness
	unfitFor time.Duration // see yieldTime
	listened time.Duration // since the node has known the members

	stopping  bool // it wants no writers
	withdrawn bool // and no readers

	guests   period // the last in which it had other regions' readers
	sweptAt  time.Time
	gaveUpAt time.Duration

	unnamed unnamedClients

	standings        []Standing
	censuses         map[string]census // by region
	homeRequestEnds  time.Time
	leaveRequestEnds time.Time
	isDrained        bool // as of the last look (R40)
}

// fitness is whether this node should have clients, smoothed so that a brief lapse moves none.
type fitness struct {
	serving    bool
	served     bool // ever
	readyFor   time.Duration
	readyAt    time.Time
	unreadyFor time.Duration
}

func (f *fitness) observe(ready bool, now time.Time, elapsed time.Duration) {
	if now.Sub(f.readyAt) > replicaPatience { // also after a freeze, when the status is an old one
		f.serving = false
		f.readyFor = 0
	}
	if !ready {
		f.readyFor = 0
		f.unreadyFor += elapsed
		return
	}
	f.readyAt = now
	f.readyFor += elapsed
	f.unreadyFor = 0
	if f.readyFor >= steadyTime || !f.served {
		f.serving = true
		f.served = true
	}
}

// New returns a sentinel that knows nothing yet. If dial is nil, it uses the system's sockets.
func New(self config.Node, dial tcp.DialFunc, log *slog.Logger) *Sentinel {
	s := &Sentinel{self: self, log: log, reads: make(chan read, maxReads), censuses: map[string]census{}}
	s.vigils.dial = func(ctx context.Context, address string) (net.Conn, error) {
		return tcp.Dialer{Via: dial, Timeout: idleDialInterval}.Dial(ctx, address)
	}
	candidate := master.Candidate{Node: wire.NodeID(self.Name)}
	if s.isListed() {
		candidate.Address = self.Client
	}
	s.keeper = master.NewKeeper(candidate, &clients{sentinel: s})
	s.reading.Store(new(s.keeper.Reading()))
	return s
}

func (s *Sentinel) isListed() bool { return s.self.Replica != "" || s.self.Sentinel != "" }

// Listing returns what peers should know of this node, or nil. Any goroutine may call it.
func (s *Sentinel) Listing() *wire.Listing { return s.listing.Load() }

// Permit is for server.Options.
func (s *Sentinel) Permit(now time.Duration) drain.Verdict {
	return s.reading.Load().Permit(now)
}

// Start follows the cluster until ctx ends. It comes before the server serves.
func (s *Sentinel) Start(ctx context.Context, clients *server.Server, record Record) {
	s.life = ctx
	s.open, s.close = context.WithCancel(ctx)
	s.server = clients
	s.record = record
	go func() {
		for clock.Beat(ctx, lookInterval) {
			s.look(time.Now())
		}
	}()
}

// look brings the seats, the listing and the directory up to date.
func (s *Sentinel) look(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	// Time in which this node was frozen says nothing about its peers.
	elapsed := min(now.Sub(s.lookedAt), 4*lookInterval)
	s.lookedAt = now
	status := s.record.Status()
	if !status.Started {
		return
	}
	s.isDrained = status.Drained
	s.fitness.observe(status.Ready, now, elapsed)
	s.listened += elapsed
	if status.Outsider { // It hears no member, and would list itself for every region.
		s.listened = 0
	}
	s.readRecord()
	s.unfitFor += elapsed
	if status.Ready || s.record.Now() >= s.keeper.Reading().Until {
		s.unfitFor = 0
	}
	if !s.isListed() && !s.keeper.IsActive() {
		s.answerLateWrites(s.keeper.Reading(), s.record.Now())
		return
	}
	a := advice{sentinel: s, status: status, regions: regionsOf(status), now: now}
	all := s.observePeers(status, elapsed)
	informed := s.isInformed(status, all)
	var self *candidate
	if s.isListed() {
		self = &candidate{Listing: s.describeSelf(status, a.regions), node: status.Node}
		self.Unnamed = s.unnamed.findHere(s.server, now)
		all = append(all, self)
	}
	s.unnamed.gather(all)
	a.view = newView(all)
	reading := s.tendSeats(a, informed)
	if self == nil {
		return
	}
	if informed {
		d := newDirectory(a.view, self, a.regions, reading, s.directory.Load(), now)
		s.setDirectory(d)
		s.dismissStrays(d, now)
	}
	s.setListing(self.Listing)
}

// tendSeats runs the keeper. A node that has yet to hear its peers would choose the wrong masters.
func (s *Sentinel) tendSeats(a advice, informed bool) master.Reading {
	if !informed {
		a.regions = nil
	}
	now := s.record.Now()
	if changes := s.keeper.Step(now, a); len(changes) > 0 {
		s.record.Propose(changes)
	}
	reading := s.keeper.Reading()
	s.reading.Store(&reading)
	s.answerLateWrites(reading, now)

	var succeeded []string
	for _, seat := range reading.Record.Seats {
		if successor, _ := a.Successor(seat); successor.Node == a.status.Node {
			succeeded = append(succeeded, seat.Address)
		}
	}
	s.vigils.keepOnly(s.life, succeeded)
	s.setStandings(a.standings(reading.Record))
	return reading
}

func (s *Sentinel) setStandings(next []Standing) {
	for _, standing := range next {
		hadObstacle := func(old Standing) bool { return old.Region == standing.Region && old.NeedsOperator }
		if standing.NeedsOperator && !slices.ContainsFunc(s.standings, hadObstacle) {
			s.log.Warn("this node still stands in for a region whose own node is back", "region", standing.Region, "reason", standing.Obstacle)
		}
	}
	s.standings = next
}

func (s *Sentinel) isInformed(status *replica.Status, others []*candidate) bool {
	if s.directory.Load() != nil || s.listened >= maxListenTime {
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
	l := &wire.Listing{Region: s.self.Region, Client: s.self.Client, Replica: s.self.Replica, Sentinel: s.self.Sentinel, Stopping: true}
	for _, m := range status.Members {
		if m.Node == status.Node {
			l.Region = m.Region
			l.Stopping = s.isLeaving()
			l.Serving = s.fitness.serving && !s.withdrawn
		}
	}
	l.Masters = s.keeper.Kept(s.record.Now())
	if s.isAskedToLeave() && len(l.Masters) == 0 { // Readers go last, as in Withdraw.
		l.Serving = false
	}
	if d := s.directory.Load(); d != nil {
		l.Told = d.reading.Record.Version
	}
	var known []wire.Distance
	if last := s.listing.Load(); last != nil {
		known = last.Distances
	}
	l.Distances = measureDistances(status, regions, known)
	return l
}

func (s *Sentinel) observePeers(status *replica.Status, elapsed time.Duration) (others []*candidate) {
	peers := map[wire.NodeID]*peer{}
	for i := range status.Peers {
		p := &status.Peers[i]
		if p.Listing == nil || p.Node == status.Node {
			continue
		}
		peers[p.Node] = s.peers[p.Node]
		if peers[p.Node] == nil {
			peers[p.Node] = &peer{}
		}
		others = append(others, peers[p.Node].observe(p, elapsed))
	}
	s.peers = peers
	return others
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
		if e.channel == switchMaster {
			s.log.Info("a region's master changed", "change", e.text)
		}
	}
	s.events.publish(changes)
	if next.isAbandoned() && !last.isAbandoned() {
		s.events.dropSubscribers() // node-redis asks another sentinel only once it has lost this one.
	}
}

// Master implements server.Sentinel.
func (s *Sentinel) Master() (host string, port int) {
	master := parseAddress(s.self.Client)
	if d := s.directory.Load(); d != nil {
		if own := d.service(d.self.Region); own != nil {
			master = own.masterOr(master)
		}
	}
	return master.host, master.port
}
