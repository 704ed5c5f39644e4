package restart

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A restart hears every voter that its disks name (R14). But old disks name the voters of their
// own day, and may be all or most of those while they are a minority of today's:
//
//	on the old disk   a
//	today             a  b  c      b and c have gone on, and a would restart alone
//
// Nothing on the disk shows that. Four things outside it can: what a peer has said is chosen, the voter's own
// signature, the backups' heartbeat, and the cluster file. While any gives a voter cause for doubt, it takes no part in a restart, and
// says so in its reports. `perch recover` can still go on, in a new era.
//
// A name that the disk knows to be retired gives no cause for doubt: see package removal.

// A restart waits this long for the host's first look at the backups. A location that hangs must not keep the cluster down.
const lookPatience = 5 * time.Second

// A Heartbeat is what the location of the scheduled backups says of the log. It is zero if there are none.
type Heartbeat struct {
	End      wire.Slot // the last slot that it names
	Era      wire.Tag  // in which that was chosen
	IsUnread bool      // the host has yet to look
}

// MayBeOutgrown reports whether the cluster may have voters that this node does not know of.
func (j *Judge) MayBeOutgrown(v *View) bool {
	if !j.Peers.Self().IsVoter() {
		return false
	}
	return j.lacksChosenSlots(v) || j.lacksClaimedSlots(v) || j.lacksSignedSlots(v) || j.mayLackBackedUpSlots(v) || len(j.awaitedNewcomers(v)) > 0
}

// lacksChosenSlots reports whether some peer has called a slot chosen that no node in reach holds.
func (j *Judge) lacksChosenSlots(v *View) bool { return j.isOutOfReach(v, v.KnownChosen) }

// lacksClaimedSlots is lacksChosenSlots for the word of the names that are shut out.
func (j *Judge) lacksClaimedSlots(v *View) bool {
	return !v.HasJoined && j.isOutOfReach(v, j.Door.Claim(v.Ballot.Era).Chosen)
}

func (j *Judge) lacksSignedSlots(v *View) bool {
	return !v.HasJoined && j.Signer.IsOld(v.Log, func(known wire.Slot) bool { return j.isOutOfReach(v, known) })
}

func (j *Judge) mayLackBackedUpSlots(v *View) bool {
	return !v.HasJoined && (j.awaitsBackups(v) || j.isLostToARestart(v, v.BackedUp()))
}

// BackedUp returns a slot that the backups show to have been chosen, or zero. A heartbeat of another era may be from
// before a recovery, whose loss an operator has accepted. But no era comes before the first.
func (v *View) BackedUp() wire.Slot {
	if own := v.Ballot.Era; own != 0 && own.Tag() != v.Heartbeat.Era {
		return 0
	}
	return v.Heartbeat.End
}

// awaitsBackups reports whether this node has started on its disk, and has yet to learn what the backups have.
func (j *Judge) awaitsBackups(v *View) bool {
	return j.FromDisk && v.Heartbeat.IsUnread && v.Now < awake.Start.Add(lookPatience)
}

// isLostToARestart is stricter than isOutOfReach. A restart takes a reader's slots only if that knows them to be chosen.
func (j *Judge) isLostToARestart(v *View, known wire.Slot) bool {
	holds := func(p *peers.Peer) bool {
		return p.Report().Chosen >= known && v.canLearnFrom(p) || p.IsVoter() && p.Report().Highest >= known
	}
	return known > v.Highest && j.Peers.Nearest(holds) == nil
}

func (j *Judge) isOutOfReach(v *View, known wire.Slot) bool {
	if known <= v.Highest {
		return false
	}
	return j.Peers.Nearest(func(p *peers.Peer) bool { return p.Report().Highest >= known && v.canLearnFrom(p) }) == nil
}

// Newcomers returns the nodes that the cluster file calls voters and this node's log does not,
// if they could have become voters without any good disk here knowing.
//
// That takes a majority of the known voters to have accepted the change and forgotten it. If
// those would be most of the file's voters too, it is beyond any promise, and far more likely
// that the file still lists a voter that was removed.
func (j *Judge) Newcomers(v *View) []wire.NodeID {
	unknown := j.unknownVoters(v)
	if len(unknown) == 0 {
		return nil
	}
	view, file := j.Peers.View(), j.FileVoters
	forgetful := view.Majority()
	for _, voter := range view.Voters {
		if !slices.Contains(file, voter.Node) {
			forgetful-- // It may have been removed, so it need not be among the bad disks.
		}
	}
	if 2*forgetful > len(file) {
		return nil
	}
	return unknown
}

// unknownVoters returns the nodes that the cluster file calls voters and a disk that may be old does not.
func (j *Judge) unknownVoters(v *View) (nodes []wire.NodeID) {
	if !j.FromDisk || v.HasJoined {
		return nil
	}
	for _, node := range j.FileVoters {
		if m, _ := j.Peers.View().Member(node); !m.Voter && !v.Removed.IsRetired(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// JudgedBefore returns a promise's wire.Promise.Before. That the file may be ignored holds only for the voters that
// this node knows. Another disk may bring a change, after which fewer of today's voters could hide the next.
func (j *Judge) JudgedBefore(v *View) uint64 {
	ignoresFile := len(j.Newcomers(v)) < len(j.unknownVoters(v))
	if !j.votesInRestart(v) || !ignoresFile {
		return 0
	}
	return j.Peers.View().Version + 1
}

// awaitedNewcomers returns the newcomers that keep this node out of a restart.
func (j *Judge) awaitedNewcomers(v *View) (names []string) {
	for _, node := range j.unheardNewcomers(v) {
		names = append(names, string(node))
	}
	return names
}

func (j *Judge) votesInRestart(v *View) bool {
	return v.Ballot.Quorum == wire.Disks && j.Peers.Self().IsVoter()
}

func (j *Judge) unheardNewcomers(v *View) (nodes []wire.NodeID) {
	newcomers := j.Newcomers(v)
	if len(newcomers) == 0 {
		return nil
	}
	since := j.lastArrival(newcomers)
	for _, node := range newcomers {
		if p := j.Peers.Get(node); p == nil || p != j.Peers.Self() && !isReporting(p, since) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// lastArrival returns when the newest process of a voter or a newcomer was first heard.
func (j *Judge) lastArrival(newcomers []wire.NodeID) (last time.Duration) {
	for _, p := range j.Peers.Others() {
		if p.IsVoter() || slices.Contains(newcomers, p.Node) {
			last = max(last, p.ArrivedAt())
		}
	}
	return last
}

// isReporting reports whether a peer is heard, has said how far its log of this era goes, and has
// answered a renewal that was sent after an instant. Every node was empty before it was added, and each
// may lose its disk in turn. So their words count only if they were all true at once.
func isReporting(p *peers.Peer, since time.Duration) bool {
	if p.AliveAt() <= since {
		return false
	}
	return !p.IsSilent() && p.Apart == nil && p.Report().Seq > 0
}

// NewcomersToAsk returns the newcomers that are heard and have data, if a restart is under way. This node's
// promise names them, since the ballot's owner may have an older file.
func (j *Judge) NewcomersToAsk(v *View) []wire.NodeID {
	if !j.votesInRestart(v) {
		return nil
	}
	unheard := j.unheardNewcomers(v)
	return slices.DeleteFunc(j.Newcomers(v), func(node wire.NodeID) bool {
		p := j.Peers.Get(node)
		return slices.Contains(unheard, node) || p.Cluster() == 0 || !v.canLearnFrom(p)
	})
}

// whyOutgrown says why a voter keeps a restart waiting, or nothing if none does.
func (j *Judge) whyOutgrown(v *View) string {
	if awaited := j.awaitedNewcomers(v); len(awaited) > 0 {
		return fmt.Sprintf("its data may be an old copy, since its cluster file has voters that its data does not, so it waits for %s: "+
			"if those were removed or never added, correct the file by taking them out, and restart this node; if they are voters, start them, or see `perch recover`",
			strings.Join(awaited, ", "))
	}
	if j.lacksChosenSlots(v) && v.LacksSnapshot && j.Peers.View().IsSplit() {
		return fmt.Sprintf("it lags behind all the logs, and waits for a snapshot of its share %q: start the nodes that store that or, to go on without this one, see `perch recover`", v.Share)
	}
	if j.lacksChosenSlots(v) {
		return "its data is old, since a node that is now silent had more of the log: bring that node back or, if it is gone for good, see `perch recover`"
	}
	if j.lacksClaimedSlots(v) {
		return fmt.Sprintf("its data may be an old copy, since %s, which its data says was removed, claims more of the log: if an earlier release added that again, put it in this node's cluster file and restart this node; if not, keep it away and restart this node, or see `perch recover`",
			j.Door.Claim(v.Ballot.Era).By)
	}
	if j.lacksSignedSlots(v) {
		return "its data may be an old copy, since a peer has shown it a change of members that it once signed and now lacks: if that peer's side is gone for good or not wanted, see `perch recover`; otherwise " + fork.Advice
	}
	if j.awaitsBackups(v) {
		return "it is asking the backups' location whether its data is an old copy"
	}
	if j.mayLackBackedUpSlots(v) {
		return "its data is an old copy, since the scheduled backups have more of the log than any node in reach: " +
			"bring back the voters that have it, or see `perch restore`; to go on without those writes, see `perch recover`"
	}
	if why := j.WhyRemovedNewcomer(v); why != "" {
		return why
	}
	if doubters := j.voterNames(peers.Saying(wire.Outgrown)); len(doubters) > 0 {
		return fmt.Sprintf("it waits for %s, whose data may be an old copy: see the reason there", strings.Join(doubters, ", "))
	}
	return ""
}

// WhyRemovedNewcomer names a newcomer that an earlier release removed, as far as this node knows. Even if it is heard here, a restart needs
// its promise at the ballot's owner, who shuts it out unless its own file has the name too.
func (j *Judge) WhyRemovedNewcomer(v *View) string {
	for _, node := range j.Newcomers(v) {
		if v.Removed.Has(node) {
			return fmt.Sprintf("its cluster file has the voter %s, which its data says was removed, and a restart may wait for that: "+
				"if it was not added again, correct the file by taking it out, and restart this node; if it was, put it in every node's file", node)
		}
	}
	return ""
}
