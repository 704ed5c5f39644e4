package replica

import (
	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/removal"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// This file joins package removal to the replica (R15).
//
// A name that is shut out still gets answers to its reports. They tell it that it was removed. They also
// keep it from going on alone with an old disk, since they show that the cluster has more of the log.

// updateDoor follows each change of members that is chosen or settled.
func (r *Replica) updateDoor() {
	released := r.settled.removed
	if r.settled.slot < r.disk.membersAt {
		released = r.chosen.removed // This node has just started, and its checkpoint is older than its log.
	}
	r.door.Update(r.chosen.removed, released)
}

func (r *Replica) shutsOut(node wire.NodeID) bool { return r.door.ShutsOut(node) }

// mayMissRemovals reports whether this node must give nobody a snapshot, and no new process its log. A recovery is an operator's order to.
func (r *Replica) mayMissRemovals() bool {
	members, vouchers := r.newestMembers(), 0
	for _, v := range r.chosen.view.Voters {
		p := r.peers.Get(v.Node)
		word := removal.Word{AskedAt: p.AnsweredAt(), Members: p.MembersVersion(), IsLed: p.Is(wire.Current) || p.Report().Seq == 0}
		if p == r.self || word.Vouches(members, r.now.Mono) {
			vouchers++
		}
	}
	return vouchers < r.chosen.view.Majority() && !r.phase.IsFrozen()
}

// turnsAway reports whether a message must be dropped, because a name that is shut out has sent it or passed it on.
func (r *Replica) turnsAway(m *wire.Message) bool {
	if !r.shutsOut(m.From.Node) {
		isPassedOn := m.Via != r.self.Node && r.shutsOut(m.Via)
		isPassedOn = isPassedOn || (m.Then != r.self.Node && r.shutsOut(m.Then))
		if isPassedOn {
			r.answerRelayed(m)
		}
		return isPassedOn
	}
	r.door.TurnAway(m.From.Node, r.awake)
	report, isReport := m.Body.(*wire.Report)
	if !isReport {
		return true
	}
	if m.Cluster == r.cluster {
		r.door.NoteClaim(removal.Claim{By: m.From.Node, Era: report.Lead.Ballot.Era, Chosen: report.Chosen})
	}
	// Two nodes that shut each other out must not answer each other for ever.
	if !report.Flags.Has(wire.ShutsOut) {
		r.tellOfRemoval(m)
	}
	return true
}

// answerRelayed answers a report that a name that is shut out has passed on. That keeps an old disk out of a
// restart. If its log has forked, it can notice that, and its next report brings it its signature.
func (r *Replica) answerRelayed(m *wire.Message) {
	report, isReport := m.Body.(*wire.Report)
	if !isReport || m.Cluster != r.cluster || report.Flags.Has(wire.ShutsOut) {
		return
	}
	own := r.ownLog()
	mayBeOld := !report.Flags.Has(wire.HasJoined) && report.Chosen < r.log.Chosen()
	if !mayBeOld && r.inEraOf(report.Lead.Ballot) && !own.IsRival(m.Log) {
		return // There is nothing to notice, and the sender might answer the answer.
	}
	r.answer(m, new(r.reports.toInner.report))
}

// answer sends a body back by the way that a message came, even if that is shut out.
func (r *Replica) answer(m *wire.Message, body wire.Body) {
	way := route.Back(m)
	if m.Via == r.self.Node {
		way = route.Detour{}
	} else if m.Then == r.self.Node {
		way = route.Detour{Via: m.Via}
	}
	r.out.Messages = append(r.out.Messages, r.message(m.From.Node, way, body))
}

func (r *Replica) tellOfRemoval(m *wire.Message) {
	report := r.reports.toInner.report
	report.MembersVersion = r.settled.view.Version
	report.Flags |= wire.ShutsOut
	// Without a lease, this node might be speaking for a majority that is long gone.
	if r.now.Mono < r.permit.lease.Until && r.removalIsSaved(r.disk.membersAt) {
		report.Flags |= wire.Dismisses
	}
	r.answer(m, &report)
}

// noteShutOut takes a report from a peer that shuts this node out. If that peer has later members, this node
// has been removed. Otherwise an earlier release may have added it again, and the peer is the one that is behind.
func (r *Replica) noteShutOut(from *peers.Peer, report *wire.Report) {
	l := &r.life
	if side := (fork.Log{ChosenLog: from.Log}).SideOf(r.kept); side != 0 && side != r.side() {
		return // An operator has overruled that side.
	}
	if !r.inEraOf(report.Lead.Ballot) {
		// A recovery may have undone the removal, and only a side that runs can overrule that. If this
		// side runs too, the other was recovered from an old disk.
		if !report.Flags.Has(wire.Dismisses) || r.permit.held {
			return
		}
	}
	if l.removedAt == 0 && report.MembersVersion <= r.chosen.view.Version {
		return
	}
	r.door.NoteOutside(r.awake)
	if report.Flags.Has(wire.Dismisses) && r.phase.JoinSlot() != 0 && l.haltAt == 0 {
		l.haltAt = r.awake.Add(farewell)
	}
}

// knowsItsRemoval reports whether this node's log, or a peer, says that its name was removed.
func (r *Replica) knowsItsRemoval() bool {
	return r.chosen.removed.Has(r.self.Node) || r.door.IsOutside(r.awake)
}
