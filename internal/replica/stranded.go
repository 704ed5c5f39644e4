package replica

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Voters that can go on by themselves start another attempt well within this time.
const strandedPatience = 10 * time.Second

// shareLog starts an era that keeps this node's log and has no leader, if voters are stranded without that log (R14).
//
// Of the voters that consent, the one with the longest chosen log starts a recovery. But that log may be on a node which
// it removes. The others then count too many voters, and no log passes between eras to tell them so.
//
// The ballot is the one that force would start, as its owner would leave it by restarting at once. Nobody promises
// to it, and it chooses nothing. The voters follow it by the usual rules, catch up, and start an attempt of their own.
func (r *Replica) shareLog() {
	ballot, ok := r.ballotForStranded()
	if !ok {
		r.takeover.strandedSince = 0
		return
	}
	if r.takeover.strandedSince == 0 {
		r.takeover.strandedSince = r.awake
	}
	if r.awake < r.takeover.strandedSince+strandedPatience {
		return
	}
	r.cfg.Log.Warn("offering this node's log to a recovery that has missed a change of members", "kept", ballot.Kept)
	r.enterEra(wire.Lead{Ballot: ballot})
}

// ballotForStranded returns a ballot for shareLog, if this node is no voter and a majority of the voters that it
// knows is stranded: each consents, has given up its leader, has missed a change of members, and could follow.
func (r *Replica) ballotForStranded() (_ wire.Ballot, ok bool) {
	if r.isVoter() || r.highestApart(anyApart) == nil || !r.mayRestart() {
		return wire.Ballot{}, false
	}
	ballot, ok := r.forcedBallot()
	isStranded := func(p *peer) bool {
		if p.apart == nil || !r.stalled(p.apart) {
			return false
		}
		report := &p.apart.report
		if !report.Flags.Has(wire.WholeDisk|wire.Consents|wire.Suspects) || report.MembersVersion >= r.chosen.view.Version {
			return false
		}
		return mayFollow(report, r.reportAt(ballot))
	}
	return ballot, ok && r.countVoters(isStranded) >= r.chosen.view.Majority()
}
