package replica

import (
	"errors"
	"fmt"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// This file joins packages fork and signature to the replica (R21).

// ErrForked halts a node that differs from a running majority. It must set its data aside and start empty.
var ErrForked = errors.New("this node's data has forked from that of a majority of voters")

func (r *Replica) chosenLog() wire.ChosenLog {
	return wire.ChosenLog{Era: r.lead.Ballot.Era, Through: r.chosen.slot, Lineage: r.chosen.lineage, Milestones: r.chosen.milestones, Level: r.chosen.levels.Active}
}

func (r *Replica) ownLog() fork.Log {
	return fork.Log{ChosenLog: r.chosenLog(), View: r.chosen.view, MembersAt: r.chosen.membersAt, Archive: r.chosen.archive}
}

func hasForked(p *peers.Peer) bool { return p.Fork != nil }

// isForked reports whether a message must be dropped, because its sender has chosen another log.
func (r *Replica) isForked(from *peers.Peer, m *wire.Message) bool {
	if !r.inEraOf(wire.Ballot{Era: m.Log.Era}) {
		from.Fork = nil // Eras may differ, and era.go keeps them apart.
		return false
	}
	own := r.ownLog()
	if from.Fork == nil && !own.IsRival(m.Log) {
		return false
	}
	if from.Fork == nil {
		r.counters.Differences++
		r.cfg.Log.Error("the log has forked: a peer has chosen other writes than this node, and is ignored", "peer", from.Node)
		from.Fork = fork.NewRival(m.Log, r.awake)
		// What it said before the difference showed was of its own log too.
		from.Evidence.Forget()
		r.takeover.knownChosen = 0
	}
	if !own.MissesChangeOf(m.Log) { // Otherwise its Proof comes first, which may stop this side for good.
		judgeRestarts(r, m)
	}
	if report, ok := m.Body.(*wire.Report); !ok || r.phase.IsStopped() || !from.Fork.Hear(report) {
		return true
	}
	against := func(p *peers.Peer) bool {
		return hasForked(p) && p.Fork.RunsWith(from.Fork, own) && (r.self.IsVoter() || p.Fork.Hears(r.self.Node) && !p.Fork.MayAwaitProof(own, r.awake))
	}
	if r.peers.CountVoters(against) >= own.View.Majority() {
		r.stopForFork("they have chosen other writes", true)
	} else {
		r.stopServing(from.Fork.Supersedes(own, r.awake))
	}
	return true
}

// answerDetour returns a report to a peer of another log or era that is heard through a relay. This node may know no way
// to it. But only a report of its own brings it its signature.
func (r *Replica) answerDetour(from *peers.Peer, m *wire.Message) {
	_, isReport := m.Body.(*wire.Report)
	if isReport && m.Via != "" && from.HasParted() && r.detourAnswers.Of(from).Due(r.awake, beat) {
		r.answer(m, new(r.reports.toInner.report))
	}
}

func (r *Replica) stopForFork(why string, isOtherLog bool) {
	r.out.Halt = reasonToSetAside(r, fmt.Errorf("%w: %s", ErrForked, why), isOtherLog)
	r.applier.Halt()
	handBack(r)
	r.updatePermit()
}

// judgeRestarts stops this voter if the sender of a message has chosen slots that a restart has lost.
func judgeRestarts(r *Replica, m *wire.Message) {
	stopForLoss(r, m, r.restarts.Judge(r.ownLog(), m.From.Node, m.Log, r.kept))
}

// judgeSignedLoss does so for a sender that this voter may not know.
func judgeSignedLoss(r *Replica, m *wire.Message, proof *wire.Proof) {
	own := r.ownLog()
	mayJudge := r.self.IsVoter() && r.phase.HasJoined() && !r.phase.IsStopped() && r.takesWordOf(m)
	if mayJudge && r.signer.HasForgotten(m, proof, own) {
		stopForLoss(r, m, r.restarts.JudgeSigned(own, m.From.Node, m.Log, proof.Voters, r.kept))
	}
}

func stopForLoss(r *Replica, m *wire.Message, stop *wire.Stop) {
	if stop != nil && r.takesWordOf(m) && !r.phase.IsStopped() {
		r.cfg.Log.Error("a reader has writes that the voters lost when they restarted from their disks", "reader", m.From.Node, "through", m.Log.Through)
		r.stopServing(stop)
	}
}

// reviewRestarts runs once a beat.
func reviewRestarts(r *Replica) {
	r.restarts.Review(r.ownLog(), func(node wire.NodeID) wire.ChosenLog { return r.peers.GetOrAdd(node).Log }, r.kept)
}

// sign runs once a beat.
func (r *Replica) sign() {
	if r.self.IsVoter() && r.phase.HasJoined() {
		r.signer.Sign(r.cluster, r.ownLog(), r.chosen.signatures, r.proposeQuietly)
	}
}

// checkSignatures takes the messages that count whatever their sender's log or era. A Proof does so even if
// its sender is shut out. It reports whether nothing else is to be done with the message.
func (r *Replica) checkSignatures(m *wire.Message) (isDone bool) {
	if r.phase.IsEmpty() || m.Cluster != r.cluster || m.To != r.self.Node {
		return false
	}
	switch b := m.Body.(type) {
	case *wire.Report:
		shown := r.chosen.signatures.ToShow(m.From.Node, m.Log, r.ownLog())
		serves := r.permit.held && b.Flags.Has(wire.HasJoined)
		isKnown := r.peers.Get(m.From.Node) != nil || r.shutsOut(m.From.Node) // A relay can make up any number of names.
		contests := serves && isKnown && r.ownLog().HasParted(m.Log)
		if (len(shown) > 0 || contests) && r.signer.MayShow(m.From.Node, r.awake) {
			voters := roster.VotersOf(r.chosen.view.Members)
			if len(shown) > 0 {
				r.answer(m, &wire.Proof{Signatures: shown, Serves: serves, Voters: voters})
			}
			if contests {
				r.answer(m, &wire.Proof{Serves: true, Voters: voters})
			}
		}
	case *wire.Proof:
		if !b.Serves && r.ownLog().HasGivenUp(m.Log, r.kept) { // Its signatures would keep this node out of the restart that follows.
			return true
		}
		r.stopServing(r.signer.Judge(m, b, r.ownLog(), r.phase.JoinSlot(), r.shutsOut))
		r.contest(m, b)
		if !b.Serves {
			judgeRestarts(r, m)
			judgeSignedLoss(r, m, b)
		}
		return true
	case *wire.Stop:
		_, isMember := r.chosen.view.Member(m.From.Node)
		counts := isMember || b.Undecided != nil // which may come from the other side
		if counts && r.takesWordOf(m) && !r.kept.Settles(b.Undecided) && r.ownLog().IsStoppedBy(b) {
			r.stopServing(b)
		}
		r.restarts.NoteStop(b, r.ownLog(), m.Log, r.awake)
		return true
	}
	return false
}

// takesWordOf reports whether a message cannot have been made up with the key of a name that was removed.
func (r *Replica) takesWordOf(m *wire.Message) bool {
	return !r.shutsOut(m.From.Node) && !r.shutsOut(m.Via) && !r.shutsOut(m.Then)
}

// contest takes a Proof whose signatures have decided nothing.
func (r *Replica) contest(m *wire.Message, proof *wire.Proof) {
	own := r.ownLog()
	bothServe := proof.Serves && r.permit.held && own.HasParted(m.Log)
	if !bothServe || !r.takesWordOf(m) || !r.contested.Note(r.awake) {
		return
	}
	stop := own.Against(fork.Side{Log: m.Log, Voters: proof.Voters})
	if stop != nil && stop.Undecided != nil && len(proof.Signatures) > 0 {
		return // The sender may be of an earlier release, and would then go on alone.
	}
	r.stopServing(stop)
}

// stopServing does nothing if there is no Stop, or the node has stopped already.
func (r *Replica) stopServing(stop *wire.Stop) {
	if stop == nil || r.phase.IsStopped() {
		return
	}
	if r.kept.Settles(stop.Undecided) { // This node has seen for itself that the other side still serves.
		stop.Undecided.Round = r.kept.Round + 1
	}
	r.cfg.Log.Error("this node serves no more: " + fork.WhyStopped(stop))
	r.phase.Stop(stop)
	r.updatePermit()
}

// Keep carries out an operator's choice of this node's side, in a fork that has stopped both. The node saves
// that, and starts over. The order quotes the Moment of the status on which it was based.
func (r *Replica) Keep(seen Moment) error {
	r.readClock()
	if seen.isStale(r.self.Incarnation, r.now.Mono) {
		return errors.New("the order to keep this side came too late, or was meant for an earlier process")
	}
	if !r.phase.IsStopped() || r.phase.WhyStopped().Undecided == nil {
		return errors.New("this node waits for no choice between the sides of a fork")
	}
	r.kept = r.phase.WhyStopped().Undecided
	return nil
}

// lastingStop returns the Stop that holds for the next process too, if any.
func (r *Replica) lastingStop() *wire.Stop {
	if r.phase.IsStopped() && r.kept.Settles(r.phase.WhyStopped().Undecided) {
		return nil
	}
	return r.phase.WhyStopped()
}

// side names this node's side in a fork that an operator must settle, or has settled. It is zero if there is none.
func (r *Replica) side() uint64 {
	if r.phase.IsStopped() {
		return r.ownLog().SideStoppedBy(r.phase.WhyStopped())
	}
	return r.ownLog().SideOf(r.kept)
}

// answers reports whether this node may answer clients from its own data.
func (r *Replica) answers() bool { return r.phase.MayAnswer() && r.tally.Answers() }

// keepStopped is all that Flush does for the log of such a node.
func (r *Replica) keepStopped() {
	r.applier.Halt()
	r.updatePermit()
	r.applier.Nudge()
	r.save()
	if r.findings.Stop == nil && len(r.disk.pending) == 0 {
		r.out.Halt = fmt.Errorf("%w: an operator has kept its side of a fork", ErrStartOver)
	}
}

// answerStopped is all that Step does at such a node. The other side's nodes may be no members here.
func (r *Replica) answerStopped(m *wire.Message) {
	if _, isReport := m.Body.(*wire.Report); isReport && m.To == r.self.Node && r.phase.WhyStopped().Undecided != nil {
		r.answer(m, r.phase.WhyStopped())
	}
}

func (r *Replica) tellOfStop() {
	for _, m := range r.chosen.view.Members {
		if m.Node != r.self.Node {
			r.out.Messages = append(r.out.Messages, r.message(m.Node, route.Detour{}, r.phase.WhyStopped()))
		}
	}
}
