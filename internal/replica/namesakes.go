package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// A status lists this many of the voters' latest Joins.
const maxRecentJoins = 16

// A namesake is another process under this node's name, which the log has a Join of. Usually it is
// a predecessor, and has ended. But it may be a replacement that runs elsewhere, and this disk then lacks
// its votes. No node can tell which, so the operator must say (R14). `perch recover` does that only for
// the processes that had started before the operator confirmed:
//
//   - A node withdraws its consent when it learns of a new namesake: see noteNamesake. It receives
//     slots in order, so it has done that before it votes for any slot after the Join.
//   - A disk's promise to a forced ballot counts only up to a namesake's Join that the promise lacks:
//     see discountUnaware, and paxos.Recovery.Tail.
//   - The command asks again before it renews the consent of a voter that lists a namesake which no node
//     knew of when the operator confirmed: see joiners.
type namesakes struct {
	known    []wire.Incarnation // only appended to, as statuses share it
	latestAt time.Duration      // when the last was added, on the monotonic clock

	recentJoins []wire.Incarnation // under any voter's name, oldest first
}

// noteJoin takes a Join that this node is about to accept.
func (r *Replica) noteJoin(joiner wire.Peer) {
	r.noteNamesake(joiner)
	n := &r.life.namesakes
	if m, _ := r.chosen.view.Member(joiner.Node); m.Voter && !slices.Contains(n.recentJoins, joiner.Incarnation) {
		kept := n.recentJoins[max(0, len(n.recentJoins)+1-maxRecentJoins):]
		n.recentJoins = append(kept, joiner.Incarnation)
	}
}

// joiners lists the voters' processes that the log shows to have started. To omit one costs only a question.
func (r *Replica) joiners() []wire.Incarnation {
	joiners := slices.Clone(r.life.namesakes.recentJoins)
	for _, v := range r.chosen.view.Voters {
		if v.Incarnation != 0 && !slices.Contains(joiners, v.Incarnation) {
			joiners = append(joiners, v.Incarnation)
		}
	}
	return joiners
}

// noteNamesake takes a process that a Join or a view names.
func (r *Replica) noteNamesake(p wire.Peer) {
	n := &r.life.namesakes
	if p.Node != r.self.Node || p == r.self.Peer || p.Incarnation == 0 || slices.Contains(n.known, p.Incarnation) {
		return
	}
	n.known = append(n.known, p.Incarnation)
	n.latestAt = r.now.Mono
	if r.consents() {
		r.cfg.Log.Warn("another process has asked to join under this name, so this disk no longer counts in the forced recovery")
	}
	r.life.consentUntil = 0
}

// discountUnaware stops counting the disks that promised before they had the last chosen Join under their names.
// Promises are repeated, so each counts again once it has caught up, if it still consents.
func (r *Replica) discountUnaware() {
	for _, m := range r.chosen.view.Members {
		if m.Incarnation != 0 {
			r.takeover.recovery.Discount(wire.Peer{Node: m.Node, Incarnation: m.Incarnation}, r.byName[m.Node].memberSince)
		}
	}
}
