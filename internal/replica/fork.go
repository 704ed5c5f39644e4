package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file notices a fork of the log that no forced recovery made (R21). It is a second line of defence, for
// when a majority of disks was rolled back, a folder was altered, or Perch itself has a bug.
//
// Every message names its sender's chosen log. A node drops all that comes from a peer of its era whose
// log differs, so neither gets a vote, a grant or a slot from the other. It stops only if a running majority
// of voters agree with each other and differ from it. Package agreement compares what came of the log.

// ErrForked halts a node that differs from a running majority. It must set its data aside and start empty.
var ErrForked = errors.New("this node's data has forked from that of a majority of voters")

// fork is what a node knows of a peer of its own era that has chosen another log.
type fork struct {
	log    wire.ChosenLog // the first that was seen to differ
	since  time.Duration  // when that was, on the awake clock
	report wire.Report    // its latest

	outgrows bool // see isOutgrownBy, as of that report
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
