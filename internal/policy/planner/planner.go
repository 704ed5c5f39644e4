// Package planner chooses the roster from samples of the traffic. It has no
// clock, goroutine or randomness, and nothing that it decides can make an answer
// wrong: R8 sees to that. journal/details/roster.md is the operator's account of it.
//
//	window.go   the samples of the last half minute
//	cost.go     what a set of responders costs
//	behind.go   how long a write waits for earlier writes to other ranges
//	notices.go  whether notices would spare writes that wait
//	widen.go    adds responders, on little evidence
//	narrow.go   finds prefixes and drops responders, on much evidence
//	tenure.go   makes a responder that keeps coming back harder to drop
//	stamps.go   says which ranges get stop times
//	leader.go   rates the voters as leaders
//	explain.go  says why each range is as it is
package planner

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/policy/schedule"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// Interval is how often nodes send their samples, and the leader plans.
	Interval = 500 * time.Millisecond

	// DefaultBudget is the write budget of a cluster whose file names none.
	DefaultBudget = 300 * time.Millisecond

	// mostRanges bounds the roster, which every read searches.
	mostRanges = 256

	// mostChanges bounds one plan.
	mostChanges = 32
)

// Policy is how much evidence the planner wants, and how it weighs it.
type Policy struct {
	// Window is how long a sample counts, and so how long after its last read a
	// responder is dropped. Shortest is the least watch on which any is dropped.
	Window, Shortest time.Duration

	// ReadWeight is how many milliseconds of a write one of a read is worth.
	ReadWeight float64

	// Trivial is the share of a region's reads, over all ranges, that a plan may set
	// out to forward. At twice that it is put right, well short of the 1% that would
	// show in the region's p99.
	Trivial float64

	// Evidence scales the numbers of samples that a drop needs.
	Evidence float64

	// Worthwhile is the least gain in mean write latency for which keys are taken from
	// any region in the first place.
	Worthwhile time.Duration
}

// Careful is the policy of a real cluster.
var Careful = Policy{
	Window: 30 * time.Second, Shortest: 5 * time.Second,
	ReadWeight: 4, Trivial: 0.0015, Evidence: 1, Worthwhile: 5 * time.Millisecond,
}

// Planner is one leader's memory of the traffic.
//
// A plan is a step from the roster as it is, never a fresh start, and each step
// needs evidence of its own. So a new leader, which knows nothing, changes
// nothing, and keys that nobody has seen written stay with every node.
//
// The two directions are not alike. A responder too many slows writes by a part
// of their latency, while one too few slows reads a hundredfold. So a responder is
// added on a few reads, and dropped only when many samples have shown none; and
// between the two tests lies a factor of two in which nothing changes.
type Planner struct {
	policy  Policy
	budget  time.Duration
	window  window
	tenures tenures
	stamps  stamps

	notices     bool // as last advised
	sparesReads bool // without them, reads would wait
}

// New returns a planner that has seen nothing yet.
func New(policy Policy, budget time.Duration) *Planner {
	return &Planner{policy: policy, budget: budget, window: newWindow()}
}

// Cluster is what a plan needs besides the traffic.
type Cluster struct {
	View     *roster.View
	Leader   wire.NodeID
	Distance health.Distances
	Silent   func(wire.NodeID) bool

	// Ahead is how far a node's wall clock is ahead of some one node's. It may be nil.
	Ahead  func(wire.NodeID) time.Duration
	Stamps schedule.Conditions

	// Met reports whether reads meet the writes of the view's i-th range. It is needed only with a clock bound.
	Met func(i int) bool

	HasHorizons bool // the stop times of writes that every region responds for wait for them (R32)
	CanAnnounce bool // the leader would follow advice for notices

	// Lingering is the longest that a node keeps the replies to its writes, for clocks that seem slow (R9).
	Lingering time.Duration

	// Lends reports whether caches borrow keys from a node (R25). It may be nil.
	Lends func(wire.NodeID) bool
}

// Observe takes a member's samples.
func (p *Planner) Observe(now awake.Time, from wire.Member, t *wire.Traffic) {
	p.window.observe(now, from, t)
}

// Stamping returns the last plan's advice for a range, or the default if it did not know that range.
func (p *Planner) Stamping(span roster.Span) Stamping { return p.stamps[span] }

// Advice is the outcome of a plan.
type Advice struct {
	Changes  []wire.RosterChange // to disjoint intervals
	Accounts []Account           // of each range, as it is before the changes
	Leaders  Leaders
	Notices  bool // origins should announce their writes (R30)
}

// Plan takes the next step. Its changes should have taken effect before the next call.
func (p *Planner) Plan(now awake.Time, c Cluster) Advice {
	names := regionsOf(c.View)
	if len(names) > mostRegions {
		return Advice{}
	}
	p.tenures.forget(now)
	pl := &plan{Planner: p, now: now, view: c.View, met: c.Met, bounded: c.Stamps.Bound > 0}
	pl.regions, pl.all = p.window.survey(now, p.policy, c, names)
	pl.readRoster()
	pl.model = pl.modelUnder(c, names)
	pl.canAnnounce = c.CanAnnounce && pl.noticesSuitCaches(c)
	pl.adviseStamps()
	leaders := pl.rateLeaders(c, names)
	pl.adviseNotices(c, leaders.Handicap)
	leaders.Handicap = min(leaders.Handicap, maxHandicap)
	pl.widen()
	if len(pl.changes) == 0 {
		pl.narrow()
	}
	return Advice{pl.changes, pl.explain(), leaders, pl.notices}
}

// modelUnder returns the model for the cluster's leader, with the roster and the writes as they are.
func (pl *plan) modelUnder(c Cluster, regions []string) *model {
	m := pl.newModel(c, regions)
	return m.behind(pl.streams(m, nil))
}

// plan is the state of one call of Plan. It knows regions by their index in regions.
type plan struct {
	*Planner
	now     awake.Time
	view    *roster.View
	met     func(i int) bool
	bounded bool // the clocks
	model   *model

	canAnnounce bool

	regions []region
	all     traffic
	ranges  []keyRange // the view's

	changes []wire.RosterChange
}

// keyRange is some keys with their traffic and responders.
type keyRange struct {
	roster.Span
	traffic
	load       load
	responders set
	pinned     bool
	strict     time.Duration // its budget, if that is strict

	// These are set only for the view's own ranges: see adviseStamps.
	stamping Stamping
	schedule schedule.Plan
}

func (pl *plan) newRange(span roster.Span, r wire.Range) keyRange {
	t := pl.all.within(span)
	l := pl.loadOf(t)
	l.met = pl.bounded && pl.met(pl.view.RangeOf([]byte(span.Start)))
	return keyRange{Span: span, traffic: t, load: l, responders: pl.responding(r), pinned: r.Pinned, strict: r.Budget}
}

func (pl *plan) readRoster() {
	for i, r := range pl.view.Ranges {
		k := pl.newRange(pl.view.Span(i), r)
		pl.ranges = append(pl.ranges, k)
		for absent := range (pl.everyone() &^ k.responders).all {
			if !k.pinned && k.strict == 0 { // what an operator chose is not the plan's to make up for
				pl.regions[absent].forwarded += pl.share(absent, k.reads[absent])
			}
		}
	}
}

// responding returns the regions in which every member responds for a range. A
// pinned one may name single nodes, and then one is enough.
func (pl *plan) responding(r wire.Range) set {
	var some, lacking set
	for _, m := range pl.view.Members {
		if i := pl.index(m.Region); roster.Names(r.Responders, m) {
			some = some.with(i)
		} else if !r.Pinned {
			lacking = lacking.with(i)
		}
	}
	return some &^ lacking
}

func (pl *plan) index(name string) int {
	return slices.IndexFunc(pl.regions, func(r region) bool { return r.name == name })
}

func (pl *plan) everyone() set { return 1<<len(pl.regions) - 1 }

// share returns the part of a region's reads that some of them are.
func (pl *plan) share(region int, reads series) float64 {
	return reads.weight() / max(pl.all.reads[region].weight(), 1)
}

// change adds a change to the plan, if it is one and there is room.
func (pl *plan) change(k *keyRange, responders set) {
	if responders == k.responders || len(pl.changes) == mostChanges {
		return
	}
	for added := range (responders &^ k.responders).all {
		pl.tenures.add(pl.now, k.Span, pl.regions[added].name, pl.policy.Window/2)
	}
	names := []string{wire.Everyone}
	if responders != pl.everyone() {
		names = pl.names(responders)
	}
	pl.changes = append(pl.changes, wire.RosterChange{Start: k.Start, End: k.End, Responders: names, Budget: k.strict, Planned: true})
}

func (pl *plan) names(s set) (names []string) {
	for i := range s.all {
		names = append(names, pl.regions[i].name)
	}
	return names
}

func regionsOf(v *roster.View) (names []string) {
	for _, m := range v.Members {
		names = append(names, m.Region)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Quota returns how many keys of each kind a member may send in one message. The
// regions share a fixed number equally, however unequal their traffic, since the
// worst region's reads are the ones that count.
func Quota(v *roster.View, m wire.Member) (reads, writes int) {
	const perCluster, perRegion, least = 1800, 360, 16
	neighbours := 0
	for _, other := range v.Members {
		if other.Region == m.Region {
			neighbours++
		}
	}
	reads = max(min(perCluster/len(regionsOf(v)), perRegion)/max(neighbours, 1), least)
	return reads, reads / 4
}
