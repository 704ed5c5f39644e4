// Package restart judges whether voters with no joined majority may go on from their disks (R14), and says why not.
//
//	restart.go    whether every voter is heard, and enough of them have their data
//	outgrown.go   whether this voter's disk may be from before the cluster had its present voters
//
// Package paxos has the roll call by which such a restart chooses slots.
package restart

import (
	"fmt"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/removal"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/signature"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/founding"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Grace is how long a restart first listens. Each further disk makes it safer,
// and an old disk may not even know of all the voters.
const Grace = time.Second

// A Judge has the evidence that lasts as long as the process. It changes none of it.
type Judge struct {
	Peers  *peers.Table
	Door   *removal.Door
	Signer *signature.Signer

	FileVoters []wire.NodeID // the nodes that the cluster file calls voters
	FromDisk   bool          // the process started with data, which may be an old copy
}

// A View is the replica's state at one instant, as far as a Judge needs it.
type View struct {
	Now       awake.Time
	QuorumAt  awake.Time // when a majority of joined voters was last heard
	Ballot    wire.Ballot
	HasJoined bool

	Log         fork.Log // as far as it is chosen
	Removed     removal.List
	Highest     wire.Slot // in this node's log
	KnownChosen wire.Slot // the most that any peer has seen chosen
	Heartbeat   Heartbeat

	LacksSnapshot bool        // a peer that is ahead has trimmed the slots that this node needs
	Share         share.Share // that this node stores
}

// canLearnFrom is false of a peer that has only a snapshot to offer, and lacks some of this node's keys (R35).
// Such a peer counts like one that has stopped: what it has called chosen must be in some voter's log.
func (v *View) canLearnFrom(p *peers.Peer) bool {
	return p.Report().Share.Contains(v.Share) || !v.LacksSnapshot
}

// Quorum returns the quorum with which the voters that are heard can go on
// although no majority of them has joined, or Joined if they cannot.
func (j *Judge) Quorum(v *View) wire.Quorum {
	if j.mayRestart(v) && j.HearsEnoughDisks() {
		return wire.Disks
	}
	return wire.Joined
}

// HearsEnoughDisks reports whether a restart needs nobody but the voters that are heard.
func (j *Judge) HearsEnoughDisks() bool {
	if j.Peers.CountVoters(peers.Saying(wire.Sealed)) > 0 {
		return false
	}
	if len(j.absentVoters()) > 0 || j.Peers.CountVoters(peers.Saying(wire.Outgrown)) > 0 {
		return false
	}
	return j.Peers.CountVoters(peers.Saying(wire.WholeDisk)) >= paxos.DisksNeeded(j.Peers.View())
}

// absentVoters lists the voters that are not heard in this era, or whose messages are dropped because their
// log has forked. A restart waits for all of them, since any one may have the last good copy of a write.
func (j *Judge) absentVoters() []string {
	return j.voterNames(func(p *peers.Peer) bool { return p.IsSilent() || p.Apart != nil || p.Fork != nil })
}

func (j *Judge) voterNames(meets func(*peers.Peer) bool) (names []string) {
	for _, node := range j.Peers.Voters(meets) {
		names = append(names, string(node))
	}
	return names
}

// WhyNot says whom a cluster with no joined majority waits for, and how to go on.
func (j *Judge) WhyNot(v *View) string {
	view := j.Peers.View()
	joined := j.Peers.CountVoters(peers.Saying(wire.HasJoined))
	if joined >= view.Majority() {
		return "a majority of the voters has only just come back" // The next tick notices.
	}
	state := fmt.Sprintf("only %d of %d voters are running and caught up", joined, len(view.Voters))
	if sealed := j.voterNames(peers.Saying(wire.Sealed)); len(sealed) > 0 {
		return fmt.Sprintf("%s, and a recovery has sealed %s and not finished: run `perch recover` again", state, strings.Join(sealed, ", "))
	}
	if absent := j.absentVoters(); len(absent) > 0 {
		return fmt.Sprintf("%s, and a restart must hear every voter, so it waits for %s: start what is missing or, if it is gone for good, see `perch recover`",
			state, strings.Join(absent, ", "))
	}
	if needed := paxos.DisksNeeded(view); j.Peers.CountVoters(peers.Saying(wire.WholeDisk)) < needed {
		lacking := j.voterNames(func(p *peers.Peer) bool { return !p.Is(wire.WholeDisk) })
		return fmt.Sprintf("%s, and a restart needs %d with their data, so it waits for the data of %s: bring that back or, if it is gone for good, see `perch recover`",
			state, needed, strings.Join(lacking, ", "))
	}
	if why := j.whyOutgrown(v); why != "" {
		return why
	}
	return state + ", and all are restarting from their disks"
}

// Caution says why this voter must not be stopped now, if so. The others would be left without a
// joined majority, and when it came back the restart would wait for a voter that is away.
func (j *Judge) Caution(v *View) string {
	if !j.Peers.Self().IsVoter() || !v.HasJoined {
		return ""
	}
	view := j.Peers.View()
	others := j.Peers.CountVoters(func(p *peers.Peer) bool { return p != j.Peers.Self() && p.Is(wire.HasJoined) })
	if others != view.Majority()-1 || j.HearsEnoughDisks() {
		return ""
	}
	away := j.voterNames(func(p *peers.Peer) bool { return p.IsSilent() || !p.Is(wire.WholeDisk) || p.Is(wire.Sealed) })
	if len(away) == 0 {
		return ""
	}
	return fmt.Sprintf("do not restart it, or the cluster stops and waits for %s: first get that running with its data, or run `perch member remove`",
		strings.Join(away, ", "))
}

// mayRestart reports whether no joined majority has been heard for a while, and this node
// has all that its peers have seen chosen. Until then the voters may have changed.
func (j *Judge) mayRestart(v *View) bool {
	if founding.Missing(j.Peers, v.Ballot) != "" {
		return false
	}
	isAhead := func(p *peers.Peer) bool { return p.Report().Chosen > v.Log.Through && v.canLearnFrom(p) }
	return v.Now >= max(v.QuorumAt, awake.Start).Add(Grace) && j.Peers.Nearest(isAhead) == nil
}
