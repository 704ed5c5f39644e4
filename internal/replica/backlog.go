package replica

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/wire"
)

// A node whose disk is full may take more of the log into memory, counted in FlightBytes. It may
// keep its lease for leasedOverdraft, and has the rest in which to give the lease up.
const (
	leasedOverdraft = 4
	maxOverdraft    = 6
)

var errOutrun = fmt.Errorf("%w: this node's disk is too far behind", ErrTryAgain)

// backlog decides what a node does when the log outruns its disk.
//
// A receipt needs no sync (R6), so a slow disk delays nobody while the saves that wait for it fit
// in memory. Once they do not, the disk is "full": the node runs no more commands, and must soon
// stop taking the log. But every write waits for a holder's receipt, the leader's log lane brings
// all writes, and a region's readers get the log from their feed. So the node goes in this order:
//
//  1. It steps aside. It hands back its lease and its turn as leader, and sits out, so that its
//     readers find another feed.
//  2. It goes on receiving and reporting, on an overdraft of memory, until nobody depends on it.
//  3. Only then does it refuse the log.
//
// So it never holds a lease and withholds receipts. It comes back when it has caught up, with
// room to spare.
//
// If most disks are behind, the cluster has too many writes and the origins are refusing them. To
// step aside would only cost local reads, so a node then draws on its overdraft first. Disks that
// drain together do not fill again at the same instant, so the first to do so waits for news of the rest.
type backlog struct {
	outrun    bool          // the node has stepped aside
	overdraft int           // the memory taken while the disk was full, since it last had room to spare
	neededAt  time.Duration // when another node last depended on this one, on the awake clock

	sharedUntil time.Duration // this disk has lately been full while most were behind; on the same clock
}

func (r *Replica) diskIsFull() bool { return r.cfg.DiskBehind != nil && r.cfg.DiskBehind() }

// chargeOverdraft accounts for entries that are on their way to the disk.
func (r *Replica) chargeOverdraft(entries, bytes int) {
	if r.diskIsFull() {
		r.backlog.overdraft += bytes + entries*slotOverhead
	}
}

func (r *Replica) overdrawn(flights int) bool {
	return r.backlog.overdraft > flights*r.cfg.Tuning.FlightBytes
}

// watchBacklog decides when to step aside, and when to come back.
func (r *Replica) watchBacklog() {
	b := &r.backlog
	switch {
	case r.diskIsFull():
		if r.mostDisksAreBehind() {
			b.sharedUntil = r.awake + r.farthest() + silence
		}
		b.outrun = b.outrun || r.awake >= b.sharedUntil || r.overdrawn(leasedOverdraft)
	case !r.pressure.burdened && !r.executor.busy && r.log.Received() >= r.takeover.knownChosen:
		*b = backlog{sharedUntil: b.sharedUntil}
	}
	if b.outrun && r.isNeeded() {
		b.neededAt = r.awake
	}
}

func (r *Replica) mostDisksAreBehind() bool {
	return r.overloaded() || r.countVoters(saying(wire.DiskFilling)) >= r.chosen.view.Majority()
}

// isNeeded reports whether some write might wait for this node to receive it.
func (r *Replica) isNeeded() bool {
	if r.leader != nil {
		return true
	}
	return slices.ContainsFunc(r.peers, func(p *peer) bool {
		owes := slices.ContainsFunc(p.report.Owes, func(d wire.Debt) bool { return d.Holder == r.self.Peer })
		return !p.silent && (owes || p.report.Feed == r.self.Node)
	})
}

// refusesLog reports whether the log must wait for the disk.
func (r *Replica) refusesLog() bool {
	if !r.backlog.outrun || r.permit.wanting || !r.diskIsFull() {
		return false
	}
	// Writes that were sent to it as leader are still on their way, and so is its readers' new feed.
	return r.awake > r.backlog.neededAt+r.farthest() || r.overdrawn(maxOverdraft)
}
