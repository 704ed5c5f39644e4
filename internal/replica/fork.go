package replica

import (
	"errors"
	"fmt"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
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

func hasForked(p *peer) bool { return p.fork != nil }

// isForked reports whether a message must be dropped, because its sender has chosen another log.
func (r *Replica) isForked(from *peer, m *wire.Message) bool {
	if !r.inEraOf(wire.Ballot{Era: m.Log.Era}) {
		from.fork = nil // Eras may differ, and era.go keeps them apart.
		return false
	}
	own := r.ownLog()
	if from.fork == nil && !own.IsRival(m.Log) {
		return false
	}
	if from.fork == nil {
		r.counters.Differences++
		r.cfg.Log.Error("the log has forked: a peer has chosen other writes than this node, and is ignored", "peer", from.Node)
		from.fork = fork.NewRival(m.Log, r.awake)
		// What it said before the difference showed was of its own log too.
		from.evidence.Forget()
		r.takeover.knownChosen = 0
	}
	if report, ok := m.Body.(*wire.Report); !ok || !from.fork.Hear(report) {
		return true
	}
	against := func(p *peer) bool { return hasForked(p) && p.fork.RunsWith(from.fork, own) }
	if r.countVoters(against) >= own.View.Majority() {
		r.stopForFork("they have chosen other writes")
	} else {
		r.stopForGood(from.fork.Supersedes(own, r.awake))
	}
	return true
}

// answerDetour returns a report to a peer of another log or era that is heard through a relay. This node may know no way
// to it. But only a report of its own brings it its signature.
func (r *Replica) answerDetour(from *peer, m *wire.Message) {
	_, isReport := m.Body.(*wire.Report)
	if isReport && m.Via != "" && hasParted(from) && from.answers.due(r.awake, beat) {
		r.answer(m, new(r.reports.toInner.report))
	}
}

func (r *Replica) stopForFork(why string) {
	r.out.Halt = fmt.Errorf("%w: %s", ErrForked, why)
	r.applier.Halt()
	r.holder.HandBack(r.now.Mono)
	r.updatePermit()
}

// sign runs once a beat.
func (r *Replica) sign() {
	if r.isVoter() && r.life.joined {
		r.signer.Sign(r.cluster, r.ownLog(), r.chosen.signatures, r.proposeQuietly)
	}
}

// checkSignatures takes the messages that count whatever their sender's log or era. A Proof does so even if
// its sender is shut out. It reports whether nothing else is to be done with the message.
func (r *Replica) checkSignatures(m *wire.Message) (isDone bool) {
	if r.empty() || m.Cluster != r.cluster || m.To != r.self.Node {
		return false
	}
	switch b := m.Body.(type) {
	case *wire.Report:
		shown := r.chosen.signatures.ToShow(m.From.Node, m.Log, r.ownLog())
		if len(shown) > 0 && r.signer.MayShow(m.From.Node, r.awake) {
			serves := r.permit.held && b.Flags.Has(wire.HasJoined)
			r.answer(m, &wire.Proof{Signatures: shown, Serves: serves, Voters: roster.VotersOf(r.chosen.view.Members)})
		}
	case *wire.Proof:
		r.stopForGood(r.signer.Judge(m, b, r.ownLog(), r.life.joinedAt, r.shutsOut))
		return true
	case *wire.Stop:
		_, isMember := r.chosen.view.Member(m.From.Node)
		if isMember && !r.shutsOut(m.Via) && !r.shutsOut(m.Then) && r.ownLog().IsStoppedBy(b) {
			r.stopForGood(b)
		}
		return true
	}
	return false
}

// stopForGood does nothing if there is no Stop.
func (r *Replica) stopForGood(stop *wire.Stop) {
	if stop == nil {
		return
	}
	r.cfg.Log.Error("this node serves no more: " + fork.WhyStopped(stop))
	r.stop = stop
	r.updatePermit()
}

// stopped reports whether this node's log must never serve again. The node then hears nothing, changes
// nothing and answers no client. It stays up to say why, to its operator and to the other members.
func (r *Replica) stopped() bool { return r.stop != nil }

// answers reports whether this node may answer clients from its own data.
func (r *Replica) answers() bool { return r.tally.Answers() && !r.stopped() }

// keepStopped is all that Flush does for the log of such a node.
func (r *Replica) keepStopped() {
	r.applier.Halt()
	r.updatePermit()
	r.applier.Nudge()
	r.save()
}

func (r *Replica) tellOfStop() {
	for _, m := range r.chosen.view.Members {
		if m.Node != r.self.Node {
			r.out.Messages = append(r.out.Messages, r.message(m.Node, route.Detour{}, r.stop))
		}
	}
}
