package stamping

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/planner"
	"github.com/perchdb/perch/internal/policy/schedule"
	"github.com/perchdb/perch/internal/protocol/release"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// TakeoverSpell is how long a leader that took over plans stop times for the voters alone. Readers are changing
// their upstreams, and promise 5 leaves no time for the roundabout ways that their reports then show.
const TakeoverSpell = 500 * time.Millisecond

// A Turn is a leader's part, for as long as it leads. It gives package schedule the distances that the nodes
// have measured and the planner's advice, and puts the stop times that come of it into entries.
type Turn struct {
	Lateness schedule.Lateness // how much later than planned the responders have been
	Handicap time.Duration     // the planner's latest: see planner.Leaders

	*Stamper
	planner *planner.Planner
	closer  closer

	offeredUntil awake.Time // see Offer
	hasOffered   bool

	// A write is released after all earlier ones (R5). A stop time that came before they are
	// due would only hold reads for longer, so the leader remembers this much of them.
	lastStop time.Duration
	recent   []lastWrite // for each of the view's audiences that may have a write in flight

	// These are made for one view, and again whenever the surveys may have changed.
	view   *roster.View
	madeAt awake.Time
	census census
	advice []planner.Stamping // for each range
	isRead bool               // some range is, whether or not reads meet writes there
	widest *roster.Audience   // it has the responders of every range
	plans  map[planKey]schedule.Plan
}

// lastWrite says when the leader last ordered a write to an audience, by its wall clock.
type lastWrite struct {
	audience *roster.Audience
	at       time.Duration
}

// A planKey stands for the writes to one audience, when they must wait for another or the same.
// The zero planKey stands for announced writes.
type planKey struct{ own, awaited *roster.Audience }

// BeginTurn is for a node that has begun to lead.
func (s *Stamper) BeginTurn(now awake.Time, adviser *planner.Planner, agenda Agenda) *Turn {
	t := &Turn{Stamper: s, planner: adviser, closer: closer{agenda: agenda}}
	if s.IsOffered() {
		t.offeredUntil = now.Add(offerMemory)
	}
	return t
}

// Stamp gives an entry that is being ordered a stop time, unless its keys are hardly read.
// noticeMayCount is what announce.Board.MayCount says of it.
func (t *Turn) Stamp(v View, e *wire.Entry, f *machine.Footprint, noticeMayCount bool) {
	if len(f.Keys) == 0 {
		return
	}
	t.refreshAdvice(v.Now)
	now := t.clocks.StampTime(v.Clock)
	if t.clocks.Wall.Relies() && noticeMayCount {
		t.stampAnnounced(v, e, now)
		return
	}
	audience, isRead := t.audienceOf(f.Keys)
	if f.Writes {
		t.noteWrite(audience, now)
	}
	if !f.Writes || !isRead || !t.clocks.Wall.Relies() {
		return
	}
	if stop, due := t.stopTime(v, audience, now); stop > now {
		t.setStop(v, e, stop, due)
	}
}

func (t *Turn) setStop(v View, e *wire.Entry, stop, due time.Duration) {
	t.Lateness.Stamped(v.Now, e.Slot, stop-due)
	t.lastStop = stop
	e.StopTime = stop
	e.ClockBound = t.clocks.Wall.Bound()
	e.TrueTime = t.clocks.HasDaemon
}

// stampAnnounced stamps a write whose origin has seen to it that the receipts come by the time it is chosen (R30).
// Its notice counts only if the slot's stamp is no earlier.
func (t *Turn) stampAnnounced(v View, e *wire.Entry, now time.Duration) {
	plan, isMade := t.plans[planKey{}]
	if !isMade {
		plan = schedule.Announced(t.sites(v, t.peers.Self(), t.peers.HeardMembers(), nil), t.conditions(v.Now))
		t.plans[planKey{}] = plan
	}
	stop, due := t.stopTime(v, nil, now)
	stop = max(stop, now+plan.Delay, e.Notice.StopTime)
	t.setStop(v, e, min(stop, now+release.LongestStop), max(due, now+plan.Due))
	e.ClockBound = max(e.ClockBound, e.Notice.ClockBound)
}

func (t *Turn) noteWrite(audience *roster.Audience, now time.Duration) {
	t.recent = slices.DeleteFunc(t.recent, func(w lastWrite) bool {
		return w.audience == audience || (now-w.at).Abs() > release.LongestStop
	})
	t.recent = append(t.recent, lastWrite{audience, now})
}

// stopTime returns the stop time for the write that was noted last. If that is not after now, it needs none.
// due is the earliest that would hold no read beyond the clock bound, if nothing were ever late.
// With no audience, it returns those that the earlier writes call for at any node.
func (t *Turn) stopTime(v View, own *roster.Audience, now time.Duration) (stop, due time.Duration) {
	stop = t.lastStop
	for _, w := range t.recent {
		if own != nil && w.audience != own && own.Covers(w.audience) {
			continue
		}
		plan := t.planFor(v, planKey{cmp.Or(own, t.view.Everyone()), w.audience})
		stop = max(stop, w.at+plan.Delay)
		due = max(due, w.at+plan.Due)
	}
	return min(stop, now+release.LongestStop), due
}

func (t *Turn) refreshAdvice(now awake.Time) {
	view, census := t.peers.View(), t.takeCensus()
	if t.view == view && t.census == census && now < t.madeAt.Add(peers.SurveyInterval) {
		return
	}
	t.census = census
	if t.view != view {
		t.view = view
		t.recent = nil
	}
	t.plans = map[planKey]schedule.Plan{}
	t.madeAt = now
	t.Lateness.Inherit(&t.Overruns)
	t.advice, t.isRead, t.widest = t.advice[:0], false, view.AllResponders()
	for i := range view.Ranges {
		advice := t.planner.Stamping(view.Span(i))
		t.isRead = t.isRead || !advice.Unread
		advice.Unread = advice.Unread || !t.hasMet(now, i)
		t.advice = append(t.advice, advice)
	}
}

// audienceOf returns an audience that has every responder of some keys, and whether any of
// the keys is read enough to gain by a stop time.
func (t *Turn) audienceOf(keys [][]byte) (widest *roster.Audience, isRead bool) {
	for _, key := range keys {
		i := t.view.RangeOf(key)
		isRead = isRead || !t.advice[i].Unread
		widest = t.view.Widen(widest, t.view.AudienceOf(i))
	}
	return widest, isRead
}

func (t *Turn) planFor(v View, key planKey) schedule.Plan {
	plan, isMade := t.plans[key]
	if !isMade {
		plan = t.makePlan(v, key)
		t.plans[key] = plan
	}
	return plan
}

// makePlan plans for the writers and the readers of all the ranges that have one audience.
func (t *Turn) makePlan(v View, key planKey) schedule.Plan {
	conditions := t.conditions(v.Now)
	conditions.Handicap = t.Handicap
	if key.awaited.Covers(t.view.Everyone()) { // A narrow range keeps its quicker writes.
		conditions.Horizon = t.horizonInForce(v)
	}
	var writers []string
	for i, advice := range t.advice {
		if t.view.AudienceOf(i) != key.own || advice.Unread {
			continue
		}
		writers = append(writers, advice.Writers...)
		conditions.Contended = conditions.Contended || advice.Contended
		if strict := t.view.Ranges[i].Budget; strict != 0 && (conditions.Budget == 0 || strict < conditions.Budget) {
			conditions.Budget = strict
		}
	}
	if conditions.Contended && t.peers.CountVoters(peers.Any) < len(t.view.Voters) {
		conditions.Budget = schedule.NoLimit // No leader may be left that can keep both reads and writes quick.
	}
	nodes := t.peers.HeardMembers()
	if v.JustTookOver {
		nodes = slices.DeleteFunc(nodes, func(node wire.NodeID) bool { return !t.peers.Get(node).IsVoter() })
	}
	awaited := slices.DeleteFunc(slices.Clone(nodes), func(node wire.NodeID) bool {
		return !key.awaited.Includes(node) || t.isAbsent(t.peers.Get(node))
	})
	sites := t.sites(v, t.peers.Self(), nodes, awaited)
	for i, node := range nodes {
		p := t.peers.Get(node)
		sites[i].Reads = key.own.Includes(node) && !t.isAbsent(p) && !p.Is(wire.BadClock)
		if len(writers) > 0 && !slices.Contains(writers, p.Member().Region) {
			sites[i].Writes = false
		}
	}
	return schedule.Make(sites, conditions)
}

func (t *Turn) conditions(now awake.Time) schedule.Conditions {
	return schedule.Conditions{
		Bound: t.clocks.Doubt(), Lateness: t.Lateness.Estimate(now), CommonLateness: t.Lateness.Common(now), Budget: t.writeBudget,
	}
}

// EvenCost is the planner's cost of a leader, if some voters all write and read alike.
func (t *Turn) EvenCost(v View, leader *peers.Peer, voters []wire.NodeID) time.Duration {
	sites := t.sites(v, leader, voters, voters)
	conditions := t.conditions(v.Now)
	if !t.hasMetAnywhere(v.Now) {
		conditions.Bound = 0
	}
	if t.IsOffered() {
		conditions.Horizon, _ = schedule.ChooseHorizon(sites, conditions)
	}
	plan := schedule.Make(sites, conditions)
	var writes []planner.Writes
	for _, site := range sites {
		writes = append(writes, planner.Writes{Latency: plan.Latency(site) + plan.Excess(), Share: 1 / float64(len(sites))})
	}
	return planner.LeaderCost(writes)
}

// Cluster describes the nodes to the planner.
func (t *Turn) Cluster(v View) planner.Cluster {
	return planner.Cluster{
		View:        t.peers.View(),
		Leader:      t.peers.Self().Node,
		Distance:    func(from, to wire.NodeID) time.Duration { return t.oneWay(v, from, to) },
		Ahead:       t.ahead,
		Met:         func(i int) bool { return t.hasMet(v.Now, i) },
		Stamps:      t.conditions(v.Now),
		HasHorizons: t.IsOffered(),
		CanAnnounce: t.SuitsNotices() && t.allKeepTime(v.Now),
		Silent:      func(node wire.NodeID) bool { return t.peers.Get(node).IsSilent() },
		Lingering:   t.clocks.MaxReplyDelay(),
		Lends:       func(node wire.NodeID) bool { return t.peers.Get(node).Is(wire.Lends) },
	}
}
