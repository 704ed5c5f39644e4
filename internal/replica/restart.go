package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/paxos"
	"github.com/perchdb/perch/internal/wire"
)

// A restart by R14 first listens for this long. Each further disk makes it safer,
// and an old disk may not even know of all the voters.
const restartGrace = time.Second

// restartQuorum returns the quorum with which the voters that are heard can go on
// although no majority of them has joined, or Joined if they cannot (R14).
func (r *Replica) restartQuorum() wire.Quorum {
	view, disks := r.chosen.view, r.countVoters(saying(wire.WholeDisk))
	switch {
	case r.awake < max(r.takeover.quorumAt, r.life.started)+restartGrace:
	case r.isBehind(): // the voters may have changed
	case disks >= paxos.DisksNeeded(view, wire.Disks):
		return wire.Disks
	case r.lead.Ballot.Quorum == wire.Forced && disks >= view.Majority():
		return wire.Forced
	}
	return wire.Joined
}

// endRestart returns to the usual quorum, so that disks stop counting, once a majority
// has joined. It gives the rest a moment, as one of them may be the best leader.
func (r *Replica) endRestart() {
	joined := r.countVoters(saying(wire.HasJoined))
	if joined < r.chosen.view.Majority() || (joined < r.countVoters(saying(0)) && r.awake < r.leader.since+restartGrace) {
		return
	}
	if best := r.successor(""); best != nil {
		r.nominate(best, 1, wire.Joined)
	}
}

// Recover lets a bare majority of voters go on from their disks. If one of those
// disks is an old copy, acknowledged writes may be lost (R14).
func (r *Replica) Recover() error {
	if r.empty() || !r.isVoter() || !r.disk.whole {
		return errors.New("this node is not a voter with data")
	}
	view := r.chosen.view
	if r.countVoters(saying(wire.HasJoined)) >= view.Majority() {
		return errors.New("a majority of voters is running; there is nothing to recover")
	}
	if disks := r.countVoters(saying(wire.WholeDisk)); disks < paxos.DisksNeeded(view, wire.Forced) {
		return fmt.Errorf("only %d of %d voters are up with their data; start a majority, or restore a backup", disks, len(view.Voters))
	}
	if r.isBehind() {
		return fmt.Errorf("%w: this node is still catching up with the others", ErrTryAgain)
	}
	r.cfg.Log.Warn("recovering from a bare majority of disks, on an operator's command")
	last := r.lead.Ballot
	ballot := wire.Ballot{Era: last.Era.Child(uint64(r.self.Incarnation)), Kept: r.log.Chosen(), Round: last.Round + 1, Owner: r.self.Incarnation, Quorum: wire.Forced}
	r.follow(wire.Lead{Ballot: ballot, Leader: r.self.Peer})
	return nil
}

// enterEra prepares for a ballot that follows a forced recovery, or halts this node
// if its log may have gone another way.
func (r *Replica) enterEra(ballot wire.Ballot) bool {
	own, chosen := r.lead.Ballot, r.log.Chosen()
	agrees := chosen == 0 || ballot.Era.IsChildOf(own.Era) || (ballot.Era.IsSiblingOf(own.Era) && chosen <= own.Kept)
	switch {
	case ballot.Era.Count() == own.Era.Count() && (!agrees || chosen > ballot.Kept):
		// Neither is the later one, so only the operator can say which to keep.
		if r.life.warnings.due(r.awake, 10*time.Second) {
			r.cfg.Log.Warn("ignoring a peer that was recovered by force apart from this node; give the side that is not wanted empty data folders")
		}
		return false
	case chosen > ballot.Kept || !agrees:
		r.out.Halt = ErrDiverged
		return false
	}
	r.takeover.knownChosen = 0
	for _, p := range r.peers {
		if p.report.Lead.Ballot.Era != ballot.Era {
			p.report = wire.Report{}
		}
	}
	return true
}
