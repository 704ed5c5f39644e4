package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A removed node keeps its key, and need not run this code. So once a node has seen a removal
// released, it shuts that name out until the log adds it again (R15). It drops all that the name
// sends or passes on, and sends it nothing but reports, which hold no keys and no values. To the
// rest of the protocol that is only the loss of messages.
//
// Those reports tell the other node that it was removed. They also keep it from going on alone
// with an old disk, since they show that the cluster has more of the log.
//
// The name may have been added again in slots that this node lacks. It normally learns of that
// from any other peer. But the returned node may be the only one that can tell it, and nothing in
// a message could tell that node from a thief. So the operator decides: a node that has long heard
// no running majority takes the word of its cluster file, as that is now.
//
// The file may be as old as the disk. So a name that is shut out can still do two things. By saying
// that it has more of the log, it keeps a voter that has just started out of a restart (R14). And by
// saying that it serves as a voter of later members, it helps to silence a node that may have gone on
// alone (R21). Since a thief could say the same, that node keeps its data, and takes none from the name.

const (
	// maxRemoved bounds the names that a checkpoint remembers. The oldest is forgotten first.
	maxRemoved = 1024

	// A node doubts its list of removed names once it has heard no running majority for this long.
	// That is ample for a node that starts to reach its peers.
	doubtAfter = 5 * time.Second
)

// removals is what a node keeps for this file. Times are on the awake clock.
type removals struct {
	caller    wire.NodeID   // the last name that was shut out
	calledAt  time.Duration // when that was
	listedAt  time.Duration // when a name was last shut out although the cluster file has it
	shutOutAt time.Duration // when a peer last said that it shuts this node out
	quorumAt  time.Duration // when a running majority was last heard without the help of a removed name
	warnings  timer

	// claimed is the most that a name that is shut out has called chosen before this node joined.
	claimed  wire.Slot
	claimant wire.NodeID

	laterVoters  map[wire.NodeID]laterVoter // the last that each name that is shut out has spoken for
	supersededBy uint64                     // a version of the members: see isSuperseded
}

// laterVoter is a claim that a node serves as a voter of later members.
type laterVoter struct {
	node  wire.NodeID
	heard time.Duration
}

// removedNames returns a list of removed names with the given nodes added, and the members of a view taken out.
func removedNames(removed []wire.NodeID, former []wire.Member, view *roster.View) []wire.NodeID {
	removed = slices.Clone(removed)
	for _, m := range former {
		if !slices.Contains(removed, m.Node) {
			removed = append(removed, m.Node)
		}
	}
	removed = slices.DeleteFunc(removed, func(node wire.NodeID) bool {
		_, isMember := view.Member(node)
		return isMember
	})
	if len(removed) == 0 {
		return nil
	}
	return removed[max(len(removed)-maxRemoved, 0):]
}

// releasedRemovals returns the names whose removal is released. Until then it may need their word.
func (r *Replica) releasedRemovals() []wire.NodeID {
	if r.settled.slot < r.disk.membersAt {
		return r.chosen.removed // This node has just started, and its checkpoint is older than its log.
	}
	return r.settled.removed
}

// shutsOut reports whether a name gets no data from this node, and no hearing.
func (r *Replica) shutsOut(node wire.NodeID) bool {
	removed := r.releasedRemovals()
	if len(removed) == 0 || node == "" {
		return false
	}
	return !r.mayHaveReturned(node) && slices.Contains(removed, node)
}

func (r *Replica) mayHaveReturned(node wire.NodeID) bool {
	if _, isMember := r.chosen.view.Member(node); isMember {
		return true
	}
	inDoubt := r.awake > max(r.removals.quorumAt, r.life.started)+doubtAfter
	return inDoubt && r.isInFileNow(node)
}

// noteQuorum is called while a running majority is heard. Voters that are heard only through a removed name
// do not end the doubt, or this node would shut that name out again before it had learned of its return.
func (r *Replica) noteQuorum() {
	unaided := func(p *peer) bool {
		if p != r.self && r.awake > p.heardAlone+silence {
			return false
		}
		return p.is(wire.HasJoined)
	}
	if r.countVoters(unaided) >= r.chosen.view.Majority() {
		r.removals.quorumAt = r.awake
	}
}

func (r *Replica) isInFileNow(node wire.NodeID) bool {
	return r.cfg.InFileNow != nil && r.cfg.InFileNow(node)
}

// shutOut lists the names for which shutsOut holds.
func (r *Replica) shutOut() []wire.NodeID {
	names := slices.DeleteFunc(slices.Clone(r.releasedRemovals()), r.mayHaveReturned)
	slices.Sort(names)
	return names
}

// turnsAway reports whether a message must be dropped, because a name that is shut out has sent it or passed it on.
func (r *Replica) turnsAway(m *wire.Message) bool {
	if !r.shutsOut(m.From.Node) {
		isPassedOn := m.Via != r.self.Node && r.shutsOut(m.Via)
		if isPassedOn {
			r.answerRelayed(m)
		}
		return isPassedOn
	}
	s := &r.removals
	s.caller = m.From.Node
	s.calledAt = r.awake
	if r.isInFileNow(s.caller) {
		s.listedAt = r.awake
		if s.warnings.due(r.awake, time.Minute) {
			r.cfg.Log.Warn("refusing a node that was removed; unless it is to be added again, take it out of the cluster file", "peer", s.caller)
		}
	}
	report, isReport := m.Body.(*wire.Report)
	if !isReport {
		return true
	}
	if m.Cluster == r.cluster {
		r.noteClaim(m.From.Node, report)
		r.noteLaterVoter(m, report)
	}
	// Two nodes that shut each other out must not answer each other for ever.
	if !report.Flags.Has(wire.ShutsOut) {
		r.tellOfRemoval(m)
	}
	return true
}

// answerRelayed takes a report that a name that is shut out has passed on as that name's own word.
// The answer lets the sender notice another log, and so name its members. It also keeps an old disk out of a restart.
func (r *Replica) answerRelayed(m *wire.Message) {
	report, isReport := m.Body.(*wire.Report)
	if !isReport || m.Cluster != r.cluster || report.Flags.Has(wire.ShutsOut) {
		return
	}
	r.noteLaterVoter(m, report)
	mayBeOld := !report.Flags.Has(wire.HasJoined) && report.Chosen < r.log.Chosen()
	if !mayBeOld && r.inEraOf(report.Lead.Ballot) && !r.logsDiffer(m.Log, r.chosenLog()) {
		return // There is nothing to notice, and the sender might answer the answer.
	}
	answer := r.reports.toInner.report
	r.out.Messages = append(r.out.Messages, r.message(m.From.Node, m.Via, &answer))
}

// noteClaim passes over the slots of an earlier era, which a recovery has gone on without.
func (r *Replica) noteClaim(from wire.NodeID, report *wire.Report) {
	ballot := report.Lead.Ballot
	if !r.inEraOf(ballot) && ballot.Compare(r.lead.Ballot) < 0 {
		return
	}
	if s := &r.removals; !r.life.joined && report.Chosen > s.claimed {
		s.claimed = report.Chosen
		s.claimant = from
	}
}

// lacksClaimedSlots is lacksChosenSlots for the word of the names that are shut out.
func (r *Replica) lacksClaimedSlots() bool {
	return !r.life.joined && r.isOutOfReach(r.removals.claimed)
}

// servesLaterMembers reports whether a report is from a voter that has a lease under later members than this
// node has. Only a voter grants leases, and it names its members only while it knows of another log or era.
func (r *Replica) servesLaterMembers(report *wire.Report) bool {
	return report.Flags.Has(wire.Leased) && len(report.Owes) > 0 && report.MembersVersion > r.chosen.view.Version
}

// noteLaterVoter is stopIfOutgrown for the word of the names that are shut out, and takes as many voters.
func (r *Replica) noteLaterVoter(m *wire.Message, report *wire.Report) {
	if r.isSuperseded() || !r.servesLaterMembers(report) {
		return
	}
	// A relay can forge the sender's name, and one key must not count as several.
	speaker := m.From.Node
	if r.shutsOut(m.Via) {
		speaker = m.Via
	}
	s := &r.removals
	if s.laterVoters == nil {
		s.laterVoters = map[wire.NodeID]laterVoter{}
	}
	s.laterVoters[speaker] = laterVoter{node: m.From.Node, heard: r.awake}
	if r.countLaterVoters() < r.chosen.view.Majority() {
		return
	}
	s.supersededBy = report.MembersVersion
	r.updatePermit()
	r.cfg.Log.Error("this node has stopped serving: "+whySuperseded, "peer", speaker)
}

// countLaterVoters counts each voter once, by however many ways it is heard.
func (r *Replica) countLaterVoters() int {
	voters := map[wire.NodeID]bool{}
	for speaker, claim := range r.removals.laterVoters {
		if r.shutsOut(speaker) && r.awake < claim.heard+isolation {
			voters[claim.node] = true
		}
	}
	for _, p := range r.peers {
		if p.silent || !hasParted(p) || r.shutsOut(p.Node) {
			continue
		}
		report := p.latest()
		if p.fork != nil {
			report = &p.fork.report
		}
		if r.servesLaterMembers(report) {
			voters[p.Node] = true
		}
	}
	return len(voters)
}

// isSuperseded reports whether the cluster seems to have gone on without this node's log. The node then answers no
// client, grants no lease and is no witness. That outlasts the contact, and ends only if it learns of those members.
func (r *Replica) isSuperseded() bool {
	return !r.empty() && r.removals.supersededBy > r.chosen.view.Version
}

const whySuperseded = "its data may be an old copy, since names that its data says were removed claim to be voters again: " +
	"if they are, put them in this node's cluster file, and if not, keep them away; then restart this node"

// tellOfRemoval answers a report by the way that it came.
func (r *Replica) tellOfRemoval(m *wire.Message) {
	report := r.reports.toInner.report
	report.MembersVersion = r.settled.view.Version
	report.Flags |= wire.ShutsOut
	// Without a lease, this node might be speaking for a majority that is long gone.
	if r.now.Mono < r.permit.until && r.removalIsSaved(r.disk.membersAt) {
		report.Flags |= wire.Dismisses
	}
	via := m.Via
	if via == r.self.Node {
		via = ""
	}
	r.out.Messages = append(r.out.Messages, r.message(m.From.Node, via, &report))
}

// noteShutOut takes a report from a peer that shuts this node out. If this incarnation joined
// under earlier members than that peer has, it has been removed, and can never join again.
// Otherwise the peer may be the one that is behind.
func (r *Replica) noteShutOut(report *wire.Report) {
	l := &r.life
	if !r.inEraOf(report.Lead.Ballot) && !report.Flags.Has(wire.Dismisses) {
		return // A recovery may have undone the removal, and only a side that runs can overrule that.
	}
	if l.removedAt == 0 && report.MembersVersion <= r.chosen.view.Version {
		return
	}
	r.removals.shutOutAt = r.awake
	if report.Flags.Has(wire.Dismisses) && l.joinedAt != 0 && l.haltAt == 0 {
		l.haltAt = r.awake + farewell
	}
}

// isShutOut reports whether a peer with later members has just said that this node is not one of them.
func (r *Replica) isShutOut() bool { return r.awake < r.removals.shutOutAt+isolation }

// awaitsListedCaller reports whether a node in the cluster file is calling, and has not been heard yet.
// It may have more of the log than the disks here, so a restart must not go on without it (R14).
func (r *Replica) awaitsListedCaller() bool { return r.awake < r.removals.listedAt+restartGrace }

// whyRefusing adds to the reason why a node has no majority, if it is shutting out a node that calls.
func (r *Replica) whyRefusing() string {
	s := &r.removals
	if r.awake > s.calledAt+isolation {
		return ""
	}
	return fmt.Sprintf("; it refuses %s, which its data says was removed: if that was added again, see that this node's cluster file names it", s.caller)
}
