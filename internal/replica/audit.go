package replica

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file decides when a state that came by a snapshot counts as a voter's own (R21).
//
// Outcomes cover only what writes have stored. A copy of a value that was altered on its source's disk would
// agree with everyone until a write met that value, and the two would then outvote a healthy voter. So the
// copy asks for an audit, by a write that has nothing in it. Every voter saves a checkpoint at exactly
// that slot, and its host hashes all keys and values as of then. Grants carry the result.
//
// An audit can only confirm a copy, or report a difference. It stops no node, and nothing waits for it.

// auditPatience is how long a copy waits before it asks again. That doubles each time, since
// a new audit ends the last, and a large store may take hours.
const auditPatience = 10 * time.Second

// audits is what a node knows of the audits since its start, or its last snapshot.
type audits struct {
	slot   wire.Slot // of the latest
	result uint64    // of the log through that slot: see noteOutcome

	asked    int           // how many this node has asked for
	repeatAt time.Duration // on the awake clock
}

func isAudit(w *wire.Write) bool {
	return w.Origin != 0 && w.Command == nil && w.Roster == nil && w.Members == nil
}

// askForAudit waits until the outcomes agree, since no audit could confirm this copy before.
func (r *Replica) askForAudit() {
	a := &r.results.audits
	if !r.isCopy() || r.awake < a.repeatAt || !r.confirms(r.agrees) {
		return
	}
	if r.proposeChore(nil) {
		a.repeatAt = r.awake + auditPatience<<a.asked
		a.asked++
	}
}

// beginAudit follows the settling of an audit's slot. No other may be settled before the next save.
func (r *Replica) beginAudit() {
	a := &r.results.audits
	a.slot = r.settled.slot
	a.result, _ = r.results.at(a.slot)
	r.disk.audit = true
}

// audited returns the result of the latest audit, or zero while there is none. It covers the outcome at that slot too.
func (r *Replica) audited() wire.Outcome {
	if r.empty() || r.results.audits.slot == 0 {
		return wire.Outcome{}
	}
	slot, hash := r.cfg.Audited()
	digest := r.settled.lineage.Digest(slot)
	if slot != r.results.audits.slot || digest == 0 {
		return wire.Outcome{}
	}
	return wire.Outcome{Slot: slot, Log: digest, Result: mix(hash, r.results.audits.result)}
}

// compareAudits takes the result that a voter has stated. Later outcomes play no part. Otherwise a voter
// that forked while the hashes were being worked out would keep the copy unconfirmed, and so never be outvoted.
func (r *Replica) compareAudits(from *peer, theirs wire.Outcome) {
	v := &from.verdict
	v.audit = theirs
	own := r.audited()
	if own.Slot == 0 || own.Slot != theirs.Slot || own.Log != theirs.Log {
		return
	}
	if theirs != own && !v.hasDiffered {
		v.hasDiffered = true
		r.noteDifference(from, "the data has forked: a peer stores other keys or values after the same log")
	}
	if r.isCopy() && r.confirms(func(p *peer) bool { return p.verdict.audit == own }) {
		r.settled.source = r.self.Node
		r.cfg.Log.Info("an audit has confirmed the data that this node took by a snapshot", "slot", own.Slot)
	}
}

func (r *Replica) isCopy() bool { return r.settled.source != r.self.Node }

// confirms reports whether the voters that side with a copy are a majority that got there by separate ways.
// All voters will do too, since nobody is then outvoted. Otherwise a cluster whose voters were
// replaced in quick turn would never again have such a majority.
func (r *Replica) confirms(sides func(*peer) bool) bool {
	view := r.chosen.view
	return r.countSources(sides) >= view.Majority() || r.countVoters(sides) == len(view.Voters)
}
