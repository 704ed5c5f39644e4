package agreement

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// This file decides when all the data is compared, and when a state that came by a snapshot counts as a source of its own.
//
// Outcomes cover only what writes have stored. A copy of a value that was altered on its source's disk would
// agree with everyone until a write met that value, and the two would then outvote a healthy voter. So the
// copy asks for an audit, by a write that has nothing in it. Every node saves a checkpoint at exactly
// that slot, and its host hashes all keys and values as of then. Grants carry the result.
//
// Any node would also serve such a value for as long as no write met it. So the voters ask for a routine
// audit as well. A spare reader asks for none unless it is in a dispute, but takes part in all.
//
// A voter tells a reader with a share the hash of just that share and the common keys (R35). A voter that has a
// share itself takes the other bins' sums from the keepers of its replica, and so speaks for that (R38).

// RoutineInterval is the usual Config.Interval.
const RoutineInterval = 24 * time.Hour

const (
	// A voter that has started asks after such a part of the interval, since its folder may have been altered
	// meanwhile. That is late enough for one audit to follow a rolling restart.
	shareAfterStart = 24

	// An audit that has not ended has so many intervals before a routine one replaces it.
	maxIntervals = 7
)

// auditPatience is how long a node waits before it asks again. That doubles each time, since
// a new audit ends the last, and a large store may take hours.
const auditPatience = 10 * time.Second

// audits is what a node knows of the audits since its start, or its last snapshot.
type audits struct {
	slot   wire.Slot // of the latest
	result uint64    // of the log through that slot

	asked    int // how many this node has asked for
	repeatAt awake.Time

	beganAt   awake.Time // the latest
	routineAt awake.Time // zero until WantsAudit has seen the time

	isSuspicious bool // an input has been contradicted since the latest began
}

func (a *audits) hurry() {
	a.asked = 0
	a.repeatAt = 0
}

// IsAudit reports whether a write asks the voters for an audit.
func IsAudit(w *wire.Write) bool {
	hasBody := w.Command != nil || w.Roster != nil || w.Members != nil || w.Signature != nil
	if w.Offer != 0 || w.Raise != 0 || w.Sweep || w.Drain != nil {
		return false
	}
	return w.Origin != 0 && !hasBody
}

// WantsAudit reports whether this node should ask for an audit now.
func (t *Tally) WantsAudit(isInReplica bool, now awake.Time) bool {
	if t.audits.routineAt == 0 {
		t.audits.routineAt = now.Add(t.cfg.Interval / shareAfterStart)
	}
	if (isInReplica || t.audits.isSuspicious) && t.isRoutineDue(now) {
		return true
	}
	if now < t.audits.repeatAt {
		return false
	}
	if slices.ContainsFunc(t.disputes, t.lacksAudit) {
		return true
	}
	return isInReplica && t.isCopy() && t.confirms(t.agrees, t.agrees) // No audit could confirm it before the outcomes agree.
}

// NoteContradictions is told how many inputs have differed from this node's copies (R34). A new one brings
// the routine audit forward, since the node whose value was wrong may have more.
func (t *Tally) NoteContradictions(count uint64, now awake.Time) {
	if count != t.contradictions && !t.audits.isSuspicious {
		t.audits.isSuspicious, t.audits.routineAt = true, now
	}
	t.contradictions = count
}

func (t *Tally) isRoutineDue(now awake.Time) bool {
	if now < t.audits.routineAt {
		return false
	}
	ended, _ := t.cfg.Audited(t.cfg.Share)
	return t.audits.slot == 0 || t.audits.slot == ended || now.Sub(t.audits.beganAt) >= maxIntervals*t.cfg.Interval
}

// lacksAudit reports whether a dispute rests on an audit whose result one of its sides has lost in a restart.
func (t *Tally) lacksAudit(d wire.Dispute) bool {
	if !d.ByAudit {
		return false
	}
	own := t.Audited()
	return own.Slot == 0 || own.Slot != t.verdict(d.Voter).audit.Slot
}

// AskedForAudit notes that the write is on its way.
func (t *Tally) AskedForAudit(now awake.Time) {
	if t.isRoutineDue(now) { // It must not lengthen the wait for one that a dispute needs.
		t.audits.routineAt = now.Add(auditPatience)
		return
	}
	t.audits.repeatAt = now.Add(auditPatience << t.audits.asked)
	t.audits.asked++
}

// BeginAudit follows the Note of an audit's slot.
func (t *Tally) BeginAudit(slot wire.Slot, now awake.Time) {
	t.audits.slot, t.audits.isSuspicious = slot, false
	t.audits.result, _ = t.results.at(slot)
	t.audits.beganAt, t.audits.routineAt = now, now.Add(t.cfg.Interval)
}

// Audited returns the result of the latest audit, or zero while there is none. It covers the outcome at that slot too.
func (t *Tally) Audited() wire.Outcome { return t.AuditedFor(t.cfg.Share) }

// AuditedFor is Audited as a node with the given share should have it. Results for different shares name different
// logs, so they are never compared. A peer that has been rebuilt may get one for its old share until it has joined.
func (t *Tally) AuditedFor(part share.Share) wire.Outcome {
	if t.audits.slot == 0 {
		return wire.Outcome{}
	}
	slot, hash := t.cfg.Audited(part)
	digest := t.cfg.Digest(slot)
	if slot != t.audits.slot || digest == 0 {
		return wire.Outcome{}
	}
	if !part.IsWhole() {
		digest = mix(digest, uint64(part.Part)<<16|uint64(part.Of))
	}
	return wire.Outcome{Slot: slot, Log: digest, Result: mix(hash, t.audits.result)}
}

// IsCopiedFor reports whether AuditedFor must count as no source. Once any voter has a share, a snapshot
// may be of several replicas' keepers, and the name of the node that sent it says too little.
func (t *Tally) IsCopiedFor(part share.Share) bool {
	if t.cfg.RestsOnCopy != nil && t.cfg.RestsOnCopy(part) {
		return true
	}
	return t.isCopy() && slices.ContainsFunc(t.voters, func(v Voter) bool { return !v.Share.IsWhole() })
}

// compareAudits judges the result that a voter has just stated. Later outcomes play no part. Otherwise a voter
// that forked while the hashes were being worked out would keep the copy unconfirmed, and so never be outvoted.
func (t *Tally) compareAudits(from wire.NodeID) Finding {
	own := t.Audited()
	theirs := t.verdict(from).audit
	if own.Slot == 0 || own.Slot != theirs.Slot || own.Log != theirs.Log {
		return Nothing
	}
	if theirs != own {
		t.open(wire.Dispute{Voter: from, Slot: own.Slot, ByAudit: true}, "the data has forked: a peer stores other keys or values after the same log")
		if t.isOutvotedBy(func(v *verdict) bool { return v.audit == theirs && !v.auditIsCopied }) {
			return Outvoted
		}
	}
	if v := t.verdict(from); theirs == own && v.agrees && v.isOutvoted { // The keeper that was wrong has been rebuilt.
		v.isOutvoted, v.hasDiffered = false, false
	}
	agrees := func(voter Voter) bool { return t.verdict(voter.Node).audit == own }
	vouches := func(voter Voter) bool { return agrees(voter) && !t.verdict(voter.Node).auditIsCopied }
	if t.isCopy() && t.confirms(vouches, agrees) {
		t.cfg.Log.Info("an audit has confirmed the data that this node took by a snapshot", "slot", own.Slot)
		return Confirmed
	}
	return Nothing
}

func (t *Tally) isCopy() bool { return t.cfg.Source() != t.cfg.Self }

// confirms reports whether the voters that side with a copy are a majority that got there by separate ways.
// All voters will do too, since nobody is then outvoted. Otherwise a cluster whose voters were
// replaced in quick turn would never again have such a majority.
func (t *Tally) confirms(vouches, sides func(Voter) bool) bool {
	return t.hasMajority(vouches) || t.count(sides) == len(t.voters)
}
