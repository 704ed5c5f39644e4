// Package fork says what a node does about a peer of its own era that has chosen another log (R21).
//
// That takes old disks which have gone on by themselves, an altered folder, or a bug. Every message names
// its sender's chosen log, and a node drops all that comes from a rival. So neither gets a vote, a grant
// or a slot from the other. A node gives way in two cases:
//
//	a majority of its own voters runs the other log   it sets its data aside, and copies theirs
//	each side has a majority of its own               one side stops or both do, and keep their data: see verdict.go
//
// A reader that has what a restart from old disks has lost is not outvoted. The voters stop instead: see restarts.go.
//
// The first cannot happen to a majority, since any two majorities share a voter. The evidence for the second is
// the word of a name that is not shut out, or the node's own signature: see package signature.
package fork

import (
	"slices"

	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Log is a node's own chosen log.
type Log struct {
	wire.ChosenLog

	View      *roster.View
	MembersAt wire.Slot // at or after the last change of members; zero if there has been none
	Archive   wire.Archive
}

func digest(l wire.ChosenLog, through wire.Slot) uint64 {
	if through > l.Through {
		return 0
	}
	return lineage.Lineage(l.Lineage).Digest(through)
}

// Digest names the log through a slot. It returns zero if the log is shorter, or cannot tell any more.
func (l Log) Digest(through wire.Slot) uint64 { return digest(l.ChosenLog, through) }

// Shares reports whether another log is proven to equal this one through a slot.
func (l Log) Shares(other wire.ChosenLog, through wire.Slot) bool {
	own := l.Digest(through)
	return own != 0 && own == digest(other, through)
}

// Differ reports whether two logs are proven to differ, through the last slot that both, and this one, have chosen.
func (l Log) Differ(a, b wire.ChosenLog) bool {
	return lineage.Differ(a, b, min(a.Through, b.Through, l.Through))
}

// IsRival reports whether another log differs from this one, or cannot be shown to have the same changes of members.
// A node that has merely missed that many is outvoted like any other, and copies its peers.
func (l Log) IsRival(other wire.ChosenLog) bool {
	return l.Differ(other, l.ChosenLog) || lineage.IsBeyondComparison(other, l.ChosenLog, min(other.Through, l.Through))
}

// HasParted reports whether another log is a rival, or of another era.
func (l Log) HasParted(other wire.ChosenLog) bool { return other.Era != l.Era || l.IsRival(other) }

// Lacks reports whether the log has gone past a signed slot, and is proven not to have what was signed.
func (l Log) Lacks(s *wire.Signature) bool {
	if l.Through < s.Slot {
		return false
	}
	isOther := lineage.Milestones(l.Milestones).Lack(s.Slot, s.Digest, l.Archive)
	return isOther || l.View.Version < s.Version
}

// A Rival is a process that has chosen another log.
type Rival struct {
	log    wire.ChosenLog // the first that was seen to differ
	since  awake.Time     // when that was
	report wire.Report    // its latest
}

// NewRival returns the Rival whose message has just shown another log.
func NewRival(log wire.ChosenLog, now awake.Time) *Rival { return &Rival{log: log, since: now} }

// Hear takes a report, and says whether it is news.
func (r *Rival) Hear(report *wire.Report) bool {
	if report.Seq <= r.report.Seq {
		return false
	}
	r.report = *report
	return true
}

// Report returns the rival's latest.
func (r *Rival) Report() *wire.Report { return &r.report }

// RunsWith reports whether a rival runs the same log as another. It must have joined, since a node that it
// outvotes will come back empty, and a restart from disks would then lack that node (R14).
func (r *Rival) RunsWith(other *Rival, own Log) bool {
	return r.report.Flags.Has(wire.HasJoined) && !own.Differ(r.log, other.log)
}

// Hears reports whether a rival goes on although it hears a node, and so knows that node's log. A reader
// waits for that before it gives way, since the voters may have to stop for what it has.
func (r *Rival) Hears(node wire.NodeID) bool { return !slices.Contains(r.report.Silent, node) }

// MayAwaitProof reports whether a rival that hears this node may yet stop for it. If this log has a change of members
// which the rival's lacks, that judges by the Proof that answers its reports, and not by the first message.
func (r *Rival) MayAwaitProof(own Log, now awake.Time) bool {
	return Log{ChosenLog: r.log}.MissesChangeOf(own.ChosenLog) && now < r.since.Add(lease.Longest)
}

// Supersedes returns why this node must stop, if the rival's side runs and has changed its members since the logs
// parted, and this side has not. Call it right after a report that was news. A rival that has a lease for longer than
// any grant lasts is getting new grants, and only a majority with its own log gives those.
func (r *Rival) Supersedes(own Log, now awake.Time) *wire.Stop {
	isRenewed := r.report.Flags.Has(wire.Leased) && now > r.since.Add(lease.Longest)
	hasLaterMembers := r.report.MembersVersion > own.View.Version
	hasNotChanged := own.MembersAt == 0 || own.Shares(r.log, own.MembersAt)
	if !isRenewed || !hasLaterMembers || !hasNotChanged {
		return nil
	}
	return own.stopBeside(r.log)
}
