package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A namesake is another process under this node's name, which the log has a Join of. Usually it is
// a predecessor on the same disk, and has ended. But it may be a replacement that runs elsewhere, and this disk
// then lacks its votes. No node can tell whether it still runs, so the operator must say (R14):
//
//   - A node withdraws its consent when it learns of a new namesake from another disk: see noteNamesake. It
//     receives slots in order, so it has done that before it votes for any slot after the Join.
//   - A disk's promise to a forced ballot counts only up to a namesake's Join that the promise lacks:
//     see discountUnaware, and paxos.Recovery.Tail.
//   - `perch recover` asks before it gives or renews the consent of a voter whose namesake
//     is not in the History of its disk.
type namesakes struct {
	known    []wire.Incarnation // only appended to, as statuses share it
	latestAt time.Duration      // when the last was added, on the monotonic clock

	received []Sighting // the Joins under any name that may not be chosen yet

	history        machine.History
	historyChanged bool // since the last save

	// A change can wait for the checkpoint that the Join brings, unless the disk's past was unknown.
	historyIsUrgent bool
}

// noteJoined records that this disk has caught up past its process's Join. The saved checkpoint
// may trail, and after a restart still name a process of the disk that this one has replaced.
func (r *Replica) noteJoined() {
	n := &r.life.namesakes
	all := n.history.Processes
	n.historyIsUrgent = n.history.Since == 0
	n.history = machine.History{Processes: all[max(0, len(all)-machine.PastProcesses):], Since: r.life.joinedAt}
	n.historyChanged = true
}

// unsavedHistory returns the History for a Save, or nil.
func (r *Replica) unsavedHistory() *machine.History {
	n := &r.life.namesakes
	if !n.historyChanged {
		return nil
	}
	n.historyChanged, n.historyIsUrgent = false, false
	return new(n.history)
}

// A Sighting says that a process holds its name just after a slot, or asks for it in that slot.
type Sighting struct {
	wire.Peer
	Slot wire.Slot
}

// noteJoin takes a Join that this node is about to accept.
func (r *Replica) noteJoin(e *wire.Entry) {
	r.noteNamesake(e.Join.Peer)
	n := &r.life.namesakes
	n.received = slices.DeleteFunc(n.received, func(s Sighting) bool {
		return s.Slot <= r.chosen.slot || s.Peer == e.Join.Peer && s.Slot <= e.Slot
	})
	n.received = append(n.received, Sighting{e.Join.Peer, e.Slot})
}

// sightings lists the members' processes as of the last chosen slot, and the Joins beyond it.
func (r *Replica) sightings() (all []Sighting) {
	for _, m := range r.chosen.view.Members {
		if m.Incarnation != 0 {
			all = append(all, Sighting{wire.Peer{Node: m.Node, Incarnation: m.Incarnation}, r.chosen.slot})
		}
	}
	for _, s := range r.life.namesakes.received {
		if s.Slot > r.chosen.slot {
			all = append(all, s)
		}
	}
	return all
}

// noteNamesake takes a process that a Join or a view names.
func (r *Replica) noteNamesake(p wire.Peer) {
	n := &r.life.namesakes
	if p.Node != r.self.Node || p == r.self.Peer || p.Incarnation == 0 || slices.Contains(n.known, p.Incarnation) {
		return
	}
	n.known = append(n.known, p.Incarnation)
	if slices.Contains(n.history.Processes, p.Incarnation) {
		return // It ran on this disk before this process did, so the operator's word covers it.
	}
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
