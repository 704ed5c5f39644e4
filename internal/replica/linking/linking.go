// Package linking is a replica's end of the network. Package route judges the links and picks the ways (R11).
// This one tells it what the protocol expects to come, and which links the next failure would need.
//
//	linking.go   moving the log to its way, and keeping links ready
//	blame.go     finding a link that trickles, or that is dead for the log alone
//
// No right answer rests on any of this.
package linking

import (
	"log/slog"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/policy/leadership"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/feeding"
	"github.com/perchdb/perch/internal/replica/monitor"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/replica/pressure"
	"github.com/perchdb/perch/internal/replica/shipping"
)

// Config is what Links works with.
type Config struct {
	Router *route.Router // from NewRouter

	// It only reads these.
	Peers   *peers.Table
	Adviser *leadership.Adviser
	Monitor *monitor.Monitor
	Gauge   *pressure.Gauge

	// It tells these when a way has changed.
	Feeder  *feeding.Feeder
	Shipper *shipping.Shipper

	// Link asks the host's transport, and may be nil: see replica.Config.
	Link func(to wire.NodeID) route.Reading
}

// A View is the replica's state at one instant, as far as Links needs it.
type View struct {
	monitor.View
	Writes Writes
	Voters int

	Leads     bool
	IsCurrent bool
	IsSlow    bool // for want of disk or processor

	// AwaitsRestart says that this node is a voter that hears no joined majority. A restart or a recovery (R14)
	// may then need every voter that runs, so one bad link stops all, and too few suspect the leader to replace it.
	AwaitsRestart bool
}

// Writes are this node's own.
type Writes struct {
	Last, Chosen uint64        // in their sequence
	Bytes        int           // in flight
	UsualTime    time.Duration // the longest that distance and clocks explain

	// These are of the oldest that is not chosen.
	OldestSize int
	OldestAge  time.Duration
}

// Links is one node's links to its peers.
type Links struct {
	cfg         Config
	log, writes route.Flow // from the feed, and to the leader
}

// NewRouter returns the router of a process that has just started.
func NewRouter(table *peers.Table, send func(wire.NodeID, route.Detour, wire.Body), log *slog.Logger) *route.Router {
	roundTrip := func(a, b wire.NodeID) time.Duration { return table.RoundTrip(table.Get(a), table.Get(b)) }
	return &route.Router{RoundTrip: roundTrip, Send: send, Log: log}
}

// New returns links that have carried nothing.
func New(cfg Config) *Links { return &Links{cfg: cfg} }

// Router returns the router, with its view of the nodes brought up to date.
func (l *Links) Router() *route.Router {
	router := l.cfg.Router
	router.Self = nodeOf(l.cfg.Peers.Self())
	router.Peers = router.Peers[:0]
	for _, p := range l.cfg.Peers.Others() {
		router.Peers = append(router.Peers, nodeOf(p))
	}
	return router
}

func nodeOf(p *peers.Peer) *route.Node {
	n := &p.Route
	n.Name = p.Node
	n.Region = p.Member().Region
	n.Voter = p.IsVoter()
	n.Silent = p.IsSilent()
	n.Report = p.Report()
	return n
}

// NoteReceived counts the bytes of a slot of the log.
func (l *Links) NoteReceived(bytes int) { l.log.Carry(bytes) }

// NoteChosen counts those of one of this node's own writes.
func (l *Links) NoteChosen(bytes int) { l.writes.Carry(bytes) }

// Load returns what the log asks of the link from the leader.
func (l *Links) Load(v *View) route.Load {
	load := l.cfg.Gauge.LinkLoad()
	load.Lead = v.Lead
	load.BallotAge = v.Now.Sub(l.cfg.Adviser.BallotAt())
	load.SinceCut = v.Now.Sub(l.cfg.Monitor.DeafAt())
	load.Farthest = l.cfg.Peers.Farthest()
	load.Received = v.Received
	load.Voters = v.Voters
	return load
}

// ReviewWays has the log sent again where its way has changed. It reports whether this node's writes must be too.
func (l *Links) ReviewWays(v *View) (mustResend bool) {
	router := l.Router()
	router.Review(v.Lead.Leader.Node, v.Leads)
	for _, p := range l.cfg.Peers.Others() {
		if l.cfg.Link != nil && (p.IsVoter() || p.Node == l.cfg.Feeder.Upstream()) {
			p.Route.Read(l.cfg.Link(p.Node))
		}
		l.cfg.Shipper.Watch(v.Now, p)
		if router.MoveLog(v.Now, &p.Route, func() route.Backlog { return l.backlogTo(v, p) }) {
			l.cfg.Feeder.Drop(p)
			mustResend = mustResend || p.Node == v.Lead.Leader.Node
		}
	}
	return mustResend
}

func (l *Links) backlogTo(v *View, p *peers.Peer) route.Backlog {
	if w := &v.Writes; p.Node == v.Lead.Leader.Node && w.Chosen < w.Last {
		return route.Backlog{Bytes: w.Bytes, Late: w.OldestAge - w.UsualTime - monitor.DetourSlack}
	}
	if bytes, isFed := l.cfg.Feeder.InFlight(p); isFed {
		return route.Backlog{Bytes: bytes, Late: l.cfg.Monitor.LagOf(p) - l.cfg.Monitor.ExpectedLag(v.View, p)}
	}
	return route.Backlog{}
}

// Tend runs once a beat. It returns the links that should be kept ready.
func (l *Links) Tend(v *View) []route.Standby {
	router, adviser := l.Router(), l.cfg.Adviser
	router.Retest(v.Now)
	leader := l.cfg.Peers.Get(v.Lead.Leader.Node)
	if leader == nil {
		return nil
	}
	roles := route.Roles{
		Leader:    &leader.Route,
		Backups:   adviser.Backups(),
		LogRate:   l.cfg.Gauge.ByteRate(),
		WriteRate: float64(v.Writes.Bytes) / v.Writes.UsualTime.Seconds(),
	}
	router.Audition(v.Now, roles, v.IsCurrent && adviser.IsSettled(v.Now) && !adviser.Misses() && l.mayBlame(v))
	return slices.DeleteFunc(router.Standbys(roles), func(s route.Standby) bool {
		_, isFed := l.cfg.Feeder.InFlight(l.cfg.Peers.Get(s.To))
		return isFed
	})
}
