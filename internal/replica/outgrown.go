package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/perchdb/perch/internal/protocol/fork"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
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

// mayBeOutgrown reports whether the cluster may have voters that this node does not know of.
func (r *Replica) mayBeOutgrown() bool {
	if !r.self.IsVoter() {
		return false
	}
	return r.lacksChosenSlots() || r.lacksClaimedSlots() || r.lacksSignedSlots() || r.mayLackBackedUpSlots() || len(r.awaitedNewcomers()) > 0
}

// lacksChosenSlots reports whether some peer has called a slot chosen that no node in reach holds.
func (r *Replica) lacksChosenSlots() bool { return r.isOutOfReach(r.takeover.knownChosen) }

// lacksClaimedSlots is lacksChosenSlots for the word of the names that are shut out.
func (r *Replica) lacksClaimedSlots() bool {
	return !r.phase.HasJoined() && r.isOutOfReach(r.door.Claim(r.lead.Ballot.Era).Chosen)
}

func (r *Replica) lacksSignedSlots() bool {
	return !r.phase.HasJoined() && r.signer.IsOld(r.ownLog(), r.isOutOfReach)
}

func (r *Replica) mayLackBackedUpSlots() bool {
	return !r.phase.HasJoined() && (r.awaitsBackups() || r.isLostToARestart(r.backedUp()))
}

// isLostToARestart is stricter than isOutOfReach. A restart takes a reader's slots only if that knows them to be chosen.
func (r *Replica) isLostToARestart(known wire.Slot) bool {
	holds := func(p *peers.Peer) bool {
		return p.Report().Chosen >= known || p.IsVoter() && p.Report().Highest >= known
	}
	return known > r.log.Highest() && r.peers.Nearest(holds) == nil
}

func (r *Replica) isOutOfReach(known wire.Slot) bool {
	if known <= r.log.Highest() {
		return false
	}
	return r.peers.Nearest(func(p *peers.Peer) bool { return p.Report().Highest >= known }) == nil
}

// newcomers returns the nodes that the cluster file calls voters and this node's log does not,
// if they could have become voters without any good disk here knowing.
//
// That takes a majority of the known voters to have accepted the change and forgotten it. If
// those would be most of the file's voters too, it is beyond any promise, and far more likely
// that the file still lists a voter that was removed.
func (r *Replica) newcomers() []wire.NodeID {
	unknown := r.unknownVoters()
	if len(unknown) == 0 {
		return nil
	}
	view, file := r.chosen.view, r.cfg.FileVoters
	forgetful := view.Majority()
	for _, v := range view.Voters {
		if !slices.Contains(file, v.Node) {
			forgetful-- // It may have been removed, so it need not be among the bad disks.
		}
	}
	if 2*forgetful > len(file) {
		return nil
	}
	return unknown
}

// unknownVoters returns the nodes that the cluster file calls voters and a disk that may be old does not.
func (r *Replica) unknownVoters() (nodes []wire.NodeID) {
	if !r.life.fromDisk || r.phase.HasJoined() {
		return nil
	}
	for _, node := range r.cfg.FileVoters {
		if m, _ := r.chosen.view.Member(node); !m.Voter && !r.chosen.removed.IsRetired(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// judgedBefore returns a promise's wire.Promise.Before. That the file may be ignored holds only for the voters that
// this node knows. Another disk may bring a change, after which fewer of today's voters could hide the next.
func (r *Replica) judgedBefore() uint64 {
	ignoresFile := len(r.newcomers()) < len(r.unknownVoters())
	if !r.votesInRestart() || !ignoresFile {
		return 0
	}
	return r.chosen.view.Version + 1
}

// callNewcomers has reports sent to the newcomers. Each also gets a renewal, which
// asks for no lease, but dates its answer.
func (r *Replica) callNewcomers() {
	for _, node := range r.newcomers() {
		if p := r.peers.GetOrAdd(node); p != r.self {
			r.send(p, r.holder.Request(r.now.Mono, 0))
		}
	}
}

// awaitedNewcomers returns the newcomers that keep this node out of a restart.
func (r *Replica) awaitedNewcomers() (names []string) {
	for _, node := range r.unheardNewcomers() {
		names = append(names, string(node))
	}
	return names
}

func (r *Replica) votesInRestart() bool {
	return r.lead.Ballot.Quorum == wire.Disks && r.self.IsVoter()
}

func (r *Replica) unheardNewcomers() (nodes []wire.NodeID) {
	newcomers := r.newcomers()
	if len(newcomers) == 0 {
		return nil
	}
	since := r.lastArrival(newcomers)
	for _, node := range newcomers {
		if p := r.peers.Get(node); p == nil || p != r.self && !isReporting(p, since) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// lastArrival returns when the newest process of a voter or a newcomer was first heard.
func (r *Replica) lastArrival(newcomers []wire.NodeID) (last time.Duration) {
	for _, p := range r.peers.Others() {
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

// newcomersToAsk returns the newcomers that are heard and have data, if a restart is under way. This node's
// promise names them, since the ballot's owner may have an older file.
func (r *Replica) newcomersToAsk() []wire.NodeID {
	if !r.votesInRestart() {
		return nil
	}
	unheard := r.unheardNewcomers()
	return slices.DeleteFunc(r.newcomers(), func(node wire.NodeID) bool {
		return slices.Contains(unheard, node) || r.peers.GetOrAdd(node).Cluster() == 0
	})
}

// whyOutgrown says why a voter keeps a restart waiting, or nothing if none does.
func (r *Replica) whyOutgrown() string {
	if awaited := r.awaitedNewcomers(); len(awaited) > 0 {
		return fmt.Sprintf("its data may be an old copy, since its cluster file has voters that its data does not, so it waits for %s: "+
			"if those were removed or never added, correct the file by taking them out, and restart this node; if they are voters, start them, or see `perch recover`",
			strings.Join(awaited, ", "))
	}
	if r.lacksChosenSlots() {
		return "its data is old, since a node that is now silent had more of the log: bring that node back or, if it is gone for good, see `perch recover`"
	}
	if r.lacksClaimedSlots() {
		return fmt.Sprintf("its data may be an old copy, since %s, which its data says was removed, claims more of the log: if an earlier release added that again, put it in this node's cluster file and restart this node; if not, keep it away and restart this node, or see `perch recover`",
			r.door.Claim(r.lead.Ballot.Era).By)
	}
	if r.lacksSignedSlots() {
		return "its data may be an old copy, since a peer has shown it a change of members that it once signed and now lacks: if that peer's side is gone for good or not wanted, see `perch recover`; otherwise " + fork.Advice
	}
	if r.awaitsBackups() {
		return "it is asking the backups' location whether its data is an old copy"
	}
	if r.mayLackBackedUpSlots() {
		return "its data is an old copy, since the scheduled backups have more of the log than any node in reach: " +
			"bring back the voters that have it, or see `perch restore`; to go on without those writes, see `perch recover`"
	}
	if why := r.whyRemovedNewcomer(); why != "" {
		return why
	}
	if doubters := r.voterNames(peers.Saying(wire.Outgrown)); len(doubters) > 0 {
		return fmt.Sprintf("it waits for %s, whose data may be an old copy: see the reason there", strings.Join(doubters, ", "))
	}
	return ""
}

// whyRemovedNewcomer names a newcomer that an earlier release removed, as far as this node knows. Even if it is heard here, a restart needs
// its promise at the ballot's owner, who shuts it out unless its own file has the name too.
func (r *Replica) whyRemovedNewcomer() string {
	for _, node := range r.newcomers() {
		if r.chosen.removed.Has(node) {
			return fmt.Sprintf("its cluster file has the voter %s, which its data says was removed, and a restart may wait for that: "+
				"if it was not added again, correct the file by taking it out, and restart this node; if it was, put it in every node's file", node)
		}
	}
	return ""
}
