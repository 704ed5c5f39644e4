package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/lease"
	"github.com/perchdb/perch/internal/policy/guardians"
	"github.com/perchdb/perch/internal/wire"
)

// fencing is a node's two parts in R18: it asks its guardians for local grants, and it
// guards its wards.
//
// What keeps reads right is in lease/local.go and release/rule.go. This file carries their
// messages, decides whom to refuse, and spreads the news that a neighbour is fenced. That
// news comes sooner than silence would, and shows that the node has failed and not a link.
// So feeds, forwarded reads, Sentinel and the takeover all act on it at once.
type fencing struct {
	choice           guardians.Choice
	renewals, probes timer

	guardian lease.Guardian
	stretch  guardians.Stretch
	fenced   []wire.NodeID // wards that it no longer backs; replaced, never changed, as reports share it
}

// renewLocally asks the guardians for local grants. Now and then it asks the other
// neighbours for nothing, to learn whether they would do.
func (r *Replica) renewLocally() {
	f := &r.fencing
	due := f.renewals.due(r.awake, guardians.Interval)
	if f.choice.Guarded() {
		r.wakeIn(f.renewals.next - r.awake)
	}
	if !due {
		return
	}
	neighbours := r.possibleGuardians()
	if f.choice.Review(r.awake, neighbours, 2*r.farthest()+beat) {
		r.cfg.Log.Info("guardians changed", "to", f.choice.Names())
		r.renewLease()
	}
	probe := f.probes.due(r.awake, surveyInterval)
	for _, p := range r.peers {
		counted := f.choice.CountsOn(p.Peer)
		if !counted && (!probe || !r.sameRegion(p)) {
			continue
		}
		request := &wire.LocalRenew{Sent: r.now.Mono, Highest: r.log.Highest()}
		if counted && r.permit.wanting {
			request.Length = r.cfg.Tuning.LocalGrant + r.freezeExcuse()
		}
		r.send(p, request)
	}
}

// possibleGuardians lists the neighbours by name, from the one after this node round to
// the one before. So in a large region each node guards two others.
func (r *Replica) possibleGuardians() []wire.Peer {
	var before, after []wire.Peer
	for _, p := range r.peers {
		switch {
		case !r.sameRegion(p) || !p.is(wire.HasJoined):
		case p.is(wire.Leaving) || p.survey.SittingOut: // it will not keep up with the log
		case p.Node < r.self.Node:
			before = append(before, p.Peer)
		default:
			after = append(after, p.Peer)
		}
	}
	return append(after, before...)
}

func (r *Replica) onLocalGrant(from *peer, g *wire.LocalGrant) {
	if g.Holder == r.self.Incarnation {
		r.fencing.choice.Answered(r.awake, from.Peer, r.now.Mono-g.Sent, g.Length)
		if g.Stutters {
			r.fencing.choice.Warned(r.awake)
		}
	}
	r.holder.GrantedLocally(from.Peer, g)
	r.raiseFloor(g.Floor)
}

func (r *Replica) onLocalRenew(from *peer, req *wire.LocalRenew) {
	if r.empty() || from.cluster != r.cluster || !r.inEraOf(from.latest().Lead.Ballot) {
		return // R14: a floor means nothing in another log
	}
	from.ward = req.Length > 0
	grant := &wire.LocalGrant{Holder: from.Incarnation, Sent: req.Sent, Stutters: r.stutters(from)}
	if from.ward && r.keepsUp(from, req.Highest) {
		highest := lease.Position{Ballot: r.lead.Ballot, Slot: r.log.Highest()}
		length, floor := r.fencing.guardian.Grant(r.now.Mono, from.Incarnation, r.localLength(from, req.Length), highest)
		grant.Length = length
		grant.Floor = floor.Slot
		grant.Ballot = floor.Ballot
		from.backedUntil = r.awake + req.Length
	}
	r.send(from, grant)
}

// localLength returns how long a local grant should last. A ward that keeps freezing gets
// half of what it asks for: a lapse only sends its reads next door, while every write waits for its fence.
func (r *Replica) localLength(ward *peer, asked time.Duration) time.Duration {
	if r.stutters(ward) {
		asked /= 2
	}
	return asked + r.fencing.stretch.Extra(r.awake)
}

// keepsUp reports whether a ward has the log about as soon as this node. If it were backed
// while it caught up, every write would wait for that. A heavy log excuses some lag, as in
// R10, but not in a ward that is fenced already.
func (r *Replica) keepsUp(ward *peer, highest wire.Slot) bool {
	allowed := r.expectedLag(ward)
	if r.stutters(ward) { // The log may reach it by a detour just after each freeze.
		allowed -= lateSlack - guardians.Interval
	}
	if r.awake < ward.backedUntil {
		allowed += r.queueExcuse(holderQueueExcuse)
	}
	return r.timeline.Lag(r.awake, highest) <= allowed || r.cfg.Tuning.Lenient
}

// watchWards notes whom this node has fenced, and who is fenced by both of its guardians.
// One that is fenced and not heard is silent at once.
func (r *Replica) watchWards() {
	var fenced []wire.NodeID
	for _, p := range r.peers {
		if p.ward && r.awake > p.backedUntil {
			fenced = append(fenced, p.Node)
		}
		p.fencers = 0
	}
	r.fencing.fenced = fenced
	r.countFencer(fenced)
	for _, p := range r.peers {
		if !p.silent {
			r.countFencer(p.report.Fenced)
		}
	}
	for _, p := range r.peers {
		// A neighbour that has no guardians is missed only after a whole beat.
		missed := r.sameRegion(p) && p.is(wire.HasJoined) && r.awake > p.heard+beat+2*tick
		p.stutter.Observe(r.awake, p.isFenced() || missed)
		if p.isFenced() && r.awake > p.heard+guardians.Length {
			p.silent = true
		}
	}
}

func (r *Replica) countFencer(fenced []wire.NodeID) {
	for _, node := range fenced {
		if p := r.byName[node]; p != nil && p != r.self {
			p.fencers++
		}
	}
}

// isFenced reports whether a peer relies on guardians, and both say that they have stopped backing it.
func (p *peer) isFenced() bool { return p.is(wire.Guarded) && p.fencers >= len(wire.Terms{}) }

// isFencedQuickly reports whether this node's guardians already keep its freezes from costing writes much.
func (r *Replica) isFencedQuickly() bool { return r.fencing.choice.Guarded() && r.stutters(r.self) }

// hiccupExcuse is how much later than usual a guarded holder may be while this node has
// hiccups itself (R10). The holder and its feed may well have the same, and a probation would mend nothing.
func (r *Replica) hiccupExcuse(p *peer) time.Duration {
	if !p.is(wire.Guarded) {
		return 0
	}
	return 2 * r.fencing.stretch.Extra(r.awake)
}

// stutters reports whether a node keeps freezing briefly. This node has its neighbours' word for that.
// One that has hiccups itself blames nobody: where all hosts are busy, there is no better one to turn to.
func (r *Replica) stutters(p *peer) bool {
	if p == r.self {
		return r.fencing.choice.Stutters(r.awake)
	}
	return p.stutter.Expected(r.awake) && r.fencing.stretch.Extra(r.awake) < guardians.Length/2
}

// leaderIsFenced reports whether the leader's guardians say that it has stopped. Every voter
// gets that news, so none need wait to hear that the others suspect it.
//
// A takeover costs writes more than a brief freeze does, so the leader gets the first patience.
// One that has yet to work may only be busy taking over, and gets the usual allowance.
func (r *Replica) leaderIsFenced() bool {
	leader := r.byName[r.lead.Leader.Node]
	if leader == nil || !leader.isFenced() || !r.leaderHasWorked() {
		return false
	}
	if r.awake <= leader.heard+r.firstPatience(0)+r.freezeExcuse() {
		return false
	}
	// On busy hosts its local grants are stretched, and so is the patience with it.
	guards := func(p *peer) bool { return !p.silent && slices.Contains(p.report.Guards, leader.Incarnation) }
	return !guards(r.self) && !slices.ContainsFunc(r.peers, guards)
}
