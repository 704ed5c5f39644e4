package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file notices a fork that no forced recovery made (R21). It is a second line of defence, for
// when a majority of disks was rolled back, a folder was altered, or Perch itself has a bug.
//
// Nodes compare two things:
//
//   - What was chosen. Every message names its sender's chosen log. A node drops all that comes from
//     a peer of its era whose log differs, so neither gets a vote, a grant or a slot from the other.
//   - What came of it. At each slot, a node notes a hash of its stream and of the changes to its
//     keys. Each renewal names a recent slot, and the voter answers with its hash there.
//
// A node stops only if a running majority of voters agree with each other and differ from it. Any two
// majorities share a voter, so no majority can be stopped. If nodes differ and no majority agrees,
// they only say so. A voter that took its state from another adds nothing to that one's word, until
// an audit has confirmed it: see audit.go.

// ErrForked halts a node that differs from a running majority. It must set its data aside and start empty.
var ErrForked = errors.New("this node's data has forked from that of a majority of voters")

// fork is what a node knows of a peer of its own era that has chosen another log.
type fork struct {
	log    wire.ChosenLog // the first that was seen to differ
	since  time.Duration  // when that was, on the awake clock
	report wire.Report    // its latest

	outgrows bool // see isOutgrownBy, as of that report
}

// verdict is how a voter's results have compared with this node's.
type verdict struct {
	outcome wire.Outcome // the latest that could be compared
	source  wire.NodeID  // of the state that it came of
	agrees  bool

	audit wire.Outcome // from the same grant, so that source is its source too

	hasDiffered bool // in any outcome or audit
}

const (
	// A node remembers so many of its latest results, and so many of those at every sparseStep slots.
	// The first kind serves a quiet log, and the second a busy one.
	denseResults  = 1 << 12
	sparseResults = 1 << 13
	sparseStep    = 128

	// After a difference, a node asks all voters about that slot for this long.
	doubtSpan = 2 * time.Second
)

// results are what came of the latest slots.
type results struct {
	dense  [denseResults]result
	sparse [sparseResults]result

	firstDoubted wire.Slot     // at which a voter was first seen to differ
	doubted      wire.Slot     // the one that is being asked about
	doubtUntil   time.Duration // on the awake clock

	audits audits
}

type result struct {
	slot wire.Slot
	hash uint64
}

func (all *results) note(slot wire.Slot, hash uint64) {
	all.dense[slot%denseResults] = result{slot, hash}
	if slot%sparseStep == 0 {
		all.sparse[slot/sparseStep%sparseResults] = result{slot, hash}
	}
}

func (all *results) at(slot wire.Slot) (hash uint64, known bool) {
	found := all.dense[slot%denseResults]
	if found.slot != slot {
		found = all.sparse[slot/sparseStep%sparseResults]
	}
	return found.hash, found.slot == slot
}

func (r *Replica) chosenLog() wire.ChosenLog {
	return wire.ChosenLog{Era: r.lead.Ballot.Era, Through: r.chosen.slot, Lineage: r.chosen.lineage}
}

// logsDiffer compares two logs through the last slot that both, and this node, have seen chosen.
func (r *Replica) logsDiffer(a, b wire.ChosenLog) bool {
	return lineage.Lineage(a.Lineage).Differs(b.Lineage, min(a.Through, b.Through, r.chosen.slot))
}

// isForked reports whether a message must be dropped, because its sender has chosen another log.
func (r *Replica) isForked(from *peer, m *wire.Message) bool {
	if !r.lead.Ballot.Era.SameLog(m.Log.Era) {
		from.fork = nil // Eras may differ, and era.go keeps them apart.
		return false
	}
	if from.fork == nil && !r.logsDiffer(m.Log, r.chosenLog()) {
		return false
	}
	if from.fork == nil {
		r.noteDifference(from, "the log has forked: a peer has chosen other writes than this node, and is ignored")
		from.fork = &fork{log: m.Log, since: r.awake}
		// What it said before the difference showed was of its own log too.
		from.evidence.Forget()
		r.takeover.knownChosen = 0
	}
	if report, ok := m.Body.(*wire.Report); ok && report.Seq > from.fork.report.Seq {
		from.fork.report = *report
		from.fork.outgrows = r.isOutgrownBy(from.fork)
		r.stopIfOutgrown(from.fork)
	}
	r.stopIfOutvoted("they have chosen other writes", func(p *peer) bool {
		return p.fork != nil && p.fork.report.Flags.Has(wire.HasJoined) && !r.logsDiffer(p.fork.log, from.fork.log)
	})
	return true
}

// isOutgrownBy reports whether a majority of a later membership has the peer's log. An old disk from a smaller
// cluster may be a majority by its own count. A peer that has a lease for longer than any grant lasts is getting
// new grants, and only voters with its own log give those.
func (r *Replica) isOutgrownBy(f *fork) bool {
	renewed := f.report.Flags.Has(wire.Leased) && r.awake > f.since+lease.Longest
	return renewed && f.report.MembersVersion > r.chosen.view.Version
}

// stopIfOutgrown halts this node if the voters that have outgrown it with one log are as many as a majority of its
// own voters. The later membership alone would not do, since an old disk that went on alone can change its members too.
// Nor do readers count, since that one disk can give any number of them its log and a lease.
func (r *Replica) stopIfOutgrown(by *fork) {
	peers := 0
	for _, p := range r.peers {
		if p.silent || p.fork == nil {
			continue
		}
		votes := len(p.fork.report.Owes) > 0 // Only a voter grants leases.
		if votes && p.fork.outgrows && !r.logsDiffer(p.fork.log, by.log) {
			peers++
		}
	}
	if peers >= r.chosen.view.Majority() {
		r.stopForFork("it has gone on with voters that the cluster has since changed")
	}
}

// noteOutcome takes a slot that has just been settled, and its changes for the disk.
func (r *Replica) noteOutcome(e *wire.Entry, mutations []machine.Mutation) {
	// Earlier releases wrote entries without authors, and kept no hash. Each node was upgraded
	// at a checkpoint of its own, so the hash can cover only the entries that follow theirs.
	if e.Author == 0 {
		return
	}
	l := &r.settled
	for i := range mutations {
		if m := &mutations[i]; m.Space == machine.Data {
			l.changes = mix(mix(l.changes, xxh3.Hash(m.Key)), xxh3.Hash(m.Value))
		}
	}
	r.noteResult()
}

func (r *Replica) noteResult() {
	r.results.note(r.settled.slot, mix(r.settled.changes, r.cfg.Machine.StreamHash()))
}

// startResults forgets what came of the state that a checkpoint has just replaced.
func (r *Replica) startResults() {
	r.results = new(results)
	r.noteResult()
	for _, p := range r.byName {
		p.verdict = verdict{}
	}
}

// outcomeAt returns what came of this node's log through a slot, or zero if it cannot tell.
func (r *Replica) outcomeAt(slot wire.Slot) wire.Outcome {
	if r.empty() {
		return wire.Outcome{}
	}
	result, known := r.results.at(slot)
	digest := r.settled.lineage.Digest(slot)
	if !known || digest == 0 {
		return wire.Outcome{}
	}
	return wire.Outcome{Slot: slot, Log: digest, Result: result}
}

// slotToCompare returns the slot whose outcome a voter is asked for. That is the last which both have
// settled. After a difference it is the same for all voters, so that their answers can be matched.
func (r *Replica) slotToCompare(voter *peer) wire.Slot {
	if r.empty() {
		return 0
	}
	if r.awake < r.results.doubtUntil {
		return r.results.doubted
	}
	slot := min(r.settled.slot, voter.report().Released)
	if r.settled.slot > voter.settledAtAsk+sparseStep {
		slot -= slot % sparseStep // The log is moving fast.
	}
	voter.settledAtAsk = r.settled.slot
	return slot
}

// mix adds a word to a running hash. It is part of the format of a checkpoint, and must never change.
// It can be undone, so two hashes that differ go on differing while the same words are added.
func mix(hash, word uint64) uint64 {
	hash = (hash ^ word) * 0x9e3779b97f4a7c15
	return hash ^ hash>>32
}

// compareOutcomes takes a voter's answer to slotToCompare.
func (r *Replica) compareOutcomes(from *peer, g *wire.Grant) {
	own := r.outcomeAt(g.Outcome.Slot)
	if own.Slot == 0 || own.Log != g.Outcome.Log {
		return
	}
	v := &from.verdict
	v.outcome = g.Outcome
	v.source = cmp.Or(g.Source, from.Node)
	v.agrees = g.Outcome == own
	if !v.agrees {
		r.doubt(from)
	}
	r.admitClients()
	r.compareAudits(from, g.Audit)
}

// agrees reports whether a voter has this node's result. An outcome from before a known difference shows nothing.
func (r *Replica) agrees(p *peer) bool {
	return p.verdict.agrees && p.verdict.outcome.Slot >= r.results.firstDoubted
}

// doubt follows up a voter's outcome that differs from this node's.
func (r *Replica) doubt(from *peer) {
	if !from.verdict.hasDiffered {
		from.verdict.hasDiffered = true
		r.noteDifference(from, "the data has forked: a peer has another result from the same log")
	}
	theirs := from.verdict.outcome
	// Late answers must not prolong a doubt, since voters that have restarted may know only later slots.
	if r.awake >= r.results.doubtUntil && theirs.Slot != r.results.doubted {
		r.results.firstDoubted = cmp.Or(r.results.firstDoubted, theirs.Slot)
		r.results.doubted = theirs.Slot
		r.results.doubtUntil = r.awake + doubtSpan
	}
	against := func(p *peer) bool { return p.is(wire.HasJoined) && p.verdict.outcome == theirs }
	if r.countSources(against) >= r.chosen.view.Majority() { // see stopIfOutvoted
		r.stopForFork("they have another result from the same log")
	}
}

// admitClients lets a node that has started answer, once a majority agrees with it or none can.
func (r *Replica) admitClients() {
	if !r.life.compared && !r.isSuperseded() {
		r.life.compared = r.countVoters(r.agrees) >= r.chosen.view.Majority() || r.isTied()
	}
}

// isTied reports whether all running voters have answered for the slot in doubt, and no result has a majority.
func (r *Replica) isTied() bool {
	majority := r.chosen.view.Majority()
	answered := func(p *peer) bool { return r.results.doubted != 0 && p.verdict.outcome.Slot == r.results.doubted }
	awaited := r.countVoters(func(p *peer) bool { return p.is(wire.HasJoined) && !answered(p) })
	if awaited > 0 || r.countVoters(answered) < majority {
		return false
	}
	prevails := func(p *peer) bool {
		alike := func(q *peer) bool { return q.verdict.outcome == p.verdict.outcome }
		return answered(p) && r.countSources(alike) >= majority
	}
	return r.countVoters(prevails) == 0
}

// countSources is like countVoters, but counts a voter and the copies of its state as one. A copy
// agrees with its source even if that is wrong.
func (r *Replica) countSources(meets func(*peer) bool) int {
	var sources []wire.NodeID
	return r.countVoters(func(p *peer) bool {
		source := p.verdict.source
		if !meets(p) || slices.Contains(sources, source) {
			return false
		}
		sources = append(sources, source)
		return true
	})
}

// isDisputed reports whether a voter has another result than this node, and no majority has this node's. It then
// gives no snapshot, since that might spread the wrong result.
func (r *Replica) isDisputed() bool {
	if r.empty() || r.countVoters(func(p *peer) bool { return p.verdict.hasDiffered }) == 0 {
		return false
	}
	return r.countSources(r.agrees) < r.chosen.view.Majority()
}

func (r *Replica) noteDifference(from *peer, what string) {
	r.counters.Differences++
	r.cfg.Log.Error(what, "peer", from.Node)
}

// stopIfOutvoted halts this node if a majority of voters is against it. They must have joined, since
// this node will come back empty, and a restart from disks would then lack it (R14).
func (r *Replica) stopIfOutvoted(why string, against func(*peer) bool) {
	if r.countVoters(against) >= r.chosen.view.Majority() {
		r.stopForFork(why)
	}
}

func (r *Replica) stopForFork(why string) {
	r.out.Halt = fmt.Errorf("%w: %s", ErrForked, why)
	r.holder.HandBack(r.now.Mono)
	r.updatePermit()
}

func hasForked(p *peer) bool { return p.fork != nil }
