package replica

import (
	"cmp"
	"slices"

	"github.com/perchdb/perch/internal/protocol/agreement"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// This file joins package agreement to the replica (R21).

func newTally(r *Replica, disputes []wire.Dispute) *agreement.Tally {
	voters := func(voters []agreement.Voter) []agreement.Voter {
		for _, v := range r.chosen.view.Voters {
			p := r.peers.Get(v.Node)
			isEmpty := p.Cluster() == 0 && p.Incarnation != 0 && p != r.self
			voters = append(voters, agreement.Voter{Node: p.Node, Heard: !p.IsSilent(), Empty: isEmpty, Flags: p.Report().Flags, Share: p.Member().Share})
		}
		return voters
	}
	return agreement.New(agreement.Config{
		Self:        r.self.Node,
		Voters:      voters,
		Digest:      func(slot wire.Slot) uint64 { return r.settled.lineage.Digest(slot) },
		Source:      func() wire.NodeID { return r.settled.source },
		Share:       r.cfg.Share,
		Audited:     r.cfg.Audited,
		RestsOnCopy: r.cfg.RestsOnCopy,
		Interval:    cmp.Or(r.cfg.Tuning.AuditInterval, agreement.RoutineInterval),
		Log:         r.cfg.Log,
	}, disputes)
}

func (r *Replica) compareOutcomes(from *peers.Peer, g *wire.Grant) {
	switch r.tally.Compare(from.Node, g, r.awake) {
	case agreement.Outvoted:
		if r.self.IsMember() { // One that was removed is about to stop, with its data in place.
			r.stopForFork("they have another result from the same log", false)
		}
	case agreement.Confirmed:
		r.settled.source = r.self.Node
	case agreement.Nothing:
	}
}

// reviewResults runs once a beat.
func (r *Replica) reviewResults() {
	r.tally.Review()
	if r.cfg.Contradictions != nil {
		r.tally.NoteContradictions(r.cfg.Contradictions(), r.awake)
	}
	if r.tally.WantsAudit(r.self.IsVoter() || r.self.Member().Completes != "", r.awake) && r.proposeQuietly(wire.Write{}) {
		r.tally.AskedForAudit(r.awake)
	}
}

// unsavedFindings returns the Findings for a Save, or nil.
func (r *Replica) unsavedFindings() *wire.Findings {
	saved := &r.findings
	if saved.Stop == r.lastingStop() && saved.Commit == r.seal.LastCommit() && slices.Equal(saved.Disputes, r.tally.Disputes()) && r.restarts.Equal(saved.Restarts) {
		return nil
	}
	r.findings = wire.Findings{Disputes: r.tally.Disputes(), Stop: r.lastingStop(), Kept: r.kept, Restarts: r.restarts.Open(), Commit: r.seal.LastCommit()}
	return new(r.findings)
}
