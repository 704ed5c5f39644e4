package replica

import (
	"errors"
	"fmt"

	"github.com/perchdb/perch/internal/protocol/custody"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// This file joins package custody to the replica (R37).

// ErrLastCopy halts a node that would otherwise set its data aside. It must leave that in place.
var ErrLastCopy = errors.New("no running node stores some of its keys")

// PutsOff reports whether the host should keep a snapshot that has arrived, and ask again after the next Flush.
func PutsOff(r *Replica, c *wire.Checkpoint) bool {
	return r.expects(c) && c.Slot > r.log.Chosen() && needsItsLog(r, c) && r.custody.IsWorthWaiting(r.awake, c)
}

// needsItsLog reports whether a snapshot would drop slots on which other nodes' keys may still rest.
// A forced recovery has its own plan, and a disk that is not whole counts as bad until its join is safe.
func needsItsLog(r *Replica, c *wire.Checkpoint) bool {
	return r.disk.whole && !r.phase.IsFrozen() && !r.custody.MayInstall(c)
}

// wordsOfRunning leaves out the nodes that are silent, catching up or about to stop.
func wordsOfRunning(table *peers.Table) custody.Words {
	return func(m wire.Member) wire.Slot {
		if !isRunning(table.Get(m.Node)) {
			return 0
		}
		return custody.Reports(table.ReportOf).OfJoined(m)
	}
}

func isRunning(p *peers.Peer) bool {
	return p != nil && !p.IsSilent() && p.Is(wire.HasJoined) && !p.Is(wire.Leaving)
}

// whyNotInCustody says what keeps a process of a replica from joining, if R37 does.
func whyNotInCustody(r *Replica) string {
	if slot := r.phase.JoinSlot(); slot != 0 {
		if r.custody.Kept() < slot || r.custody.MayJoin(slot, r.disk.whole) {
			return ""
		}
		return fmt.Sprintf("it has a new folder, and waits until a majority of replicas have every key, for which it needs more of %v",
			custody.Awaited(r.chosen.view, slot, custody.Reports(r.peers.ReportOf).OfJoined))
	}
	if err := checkOwnShare(r); err != nil {
		return fmt.Sprintf("it cannot join with the share %q, since %v", r.cfg.Share, err)
	}
	return ""
}

// checkOwnShare returns an error if the log would void this process's join, for the share of its folder.
func checkOwnShare(r *Replica) error {
	if !r.custody.ChangesShare() {
		return nil
	}
	return roster.CheckComplete(r.chosen.view.WithShare(r.self.Node, r.cfg.Share, roster.HasEverJoined), roster.ReplicaOf(r.self.Member()))
}

// reasonToSetAside returns ErrLastCopy in place of a reason to start empty, unless the nodes that go on could fill this one again.
// Those are the ones with another log or, if only the results differ, with this one. Some may be in a dispute for a moment,
// having heard the wrong side first. If they lose it, they find that this node has gone.
func reasonToSetAside(r *Replica, reason error, isOtherLog bool) error {
	var others []share.Share
	for _, p := range r.peers.Others() {
		report := p.ReportOfAnyEra()
		if hasForked(p) {
			report = p.Fork.Report()
		}
		if !p.IsSilent() && p.HasParted() == isOtherLog && report.Flags.Has(wire.HasJoined) {
			others = append(others, report.Share)
		}
	}
	fewest, _ := share.Copies(others, r.cfg.Share)
	if fewest > 0 || !r.peers.View().IsSplit() {
		return reason
	}
	return fmt.Errorf("%s, but %w, so it keeps its data: start another node that stores the share %q, and then this one; if there is none, see perch backup folder",
		reason.Error(), ErrLastCopy, r.cfg.Share)
}
