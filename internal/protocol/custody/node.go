package custody

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A node saves how far its log is chosen this often. Under load that rides on the sync of some entries.
	keepInterval = 200 * time.Millisecond

	// A snapshot waits this long to be safe. Its members may be too old to tell by, and those of the next are not.
	snapshotPatience = 10 * time.Second
)

// A Node is one process's part in R37. It does nothing until some member has a share.
//
// Invariant: kept <= noted <= the last slot chosen, and safe is no later than that either.
type Node struct {
	self    wire.NodeID
	share   share.Share
	reports Reports

	view       *roster.View // as of the last slot chosen
	usesShares bool         // that or an earlier one does

	noted wire.Slot // in the last vote that was given to the disk
	kept  wire.Slot // in the last that is on it
	notes awake.Timer
	safe  wire.Slot

	snapshot   wire.Slot // the last that has had to wait
	snapshotAt awake.Time
}

// New is given the share of the process's folder.
func New(self wire.NodeID, part share.Share, reports Reports) *Node {
	return &Node{self: self, share: part, reports: reports, view: roster.New(0, nil, roster.Default())}
}

// SetView takes each view as it is chosen.
func (n *Node) SetView(view *roster.View) {
	n.view, n.usesShares = view, n.usesShares || view.UsesShares()
}

// Record notes in a vote how far the log is chosen. The disk then has the node's share through that slot, as a
// state and a log that need no other node. The vote must be saved with or after the entries.
func (n *Node) Record(vote *wire.Vote, now awake.Time, chosen, joinSlot wire.Slot) {
	if n.usesShares && chosen > n.noted && (n.noted < joinSlot || n.notes.Due(now, keepInterval)) {
		n.noted = chosen
	}
	vote.Chosen = max(vote.Chosen, n.noted)
}

// Saved is told that a vote is on disk.
func (n *Node) Saved(vote wire.Vote) { n.kept = min(vote.Chosen, n.noted) }

// Kept returns the node's own word.
func (n *Node) Kept() wire.Slot { return n.kept }

// Review works out what is safe. Other members may vouch for the slots beyond those that this node has seen chosen.
func (n *Node) Review(chosen wire.Slot) {
	if n.view.IsSplit() {
		n.safe = max(n.safe, min(Safe(n.view, n.reports.OfJoined), chosen))
	}
}

// Safe returns the last slot that the node knows to be. It stands still while all voters have every key.
func (n *Node) Safe() wire.Slot { return n.safe }

// Needed returns the first slot that the node must not trim, or zero if it may trim whatever its state has.
func (n *Node) Needed() wire.Slot {
	if n.isPartialVoterIn(n.view) {
		return n.safe + 1
	}
	return 0
}

func (n *Node) isPartialVoterIn(view *roster.View) bool {
	if n.share.IsWhole() {
		return false
	}
	m, _ := view.Member(n.self)
	return m.Voter
}

// ChangesShare reports whether a join would change what the node stores for its replica.
// Its disk must then be saved as not whole before it asks, since that is what MayJoin goes by after a crash.
func (n *Node) ChangesShare() bool {
	m, _ := n.view.Member(n.self)
	return roster.ReplicaOf(m) != "" && m.Share != n.share
}

// MayJoin reports whether a process whose join is chosen may pass for good.
//
// Its earlier processes have vouched only for earlier slots, so their words are true again once it has kept that one.
// But a new disk may have another share, and lacks the log before its snapshot. It waits until nothing rests on those.
func (n *Node) MayJoin(joinSlot wire.Slot, isWhole bool) bool {
	if n.usesShares && n.kept < joinSlot {
		return false
	}
	m, _ := n.view.Member(n.self)
	return isWhole || n.share.IsWhole() || roster.ReplicaOf(m) == "" || n.safe >= joinSlot
}

// MayInstall reports whether a whole disk may give up its log for a snapshot. A voter with a share may not, unless the
// snapshot is safe once it has it. The others may not have joined yet, as in a restart from disks.
func (n *Node) MayInstall(c *wire.Checkpoint) bool {
	view := roster.New(c.Version, c.Members, roster.Default())
	return !n.isPartialVoterIn(view) || c.Slot <= Safe(view, func(m wire.Member) wire.Slot {
		if m.Node == n.self {
			return c.Slot
		}
		_, report := n.reports(m.Node)
		return report.Kept
	})
}

// IsWorthWaiting reports whether a snapshot that fails MayInstall should be kept for a little longer.
func (n *Node) IsWorthWaiting(now awake.Time, c *wire.Checkpoint) bool {
	if c.Slot != n.snapshot {
		n.snapshot, n.snapshotAt = c.Slot, now
	}
	if now >= n.snapshotAt.Add(snapshotPatience) {
		n.snapshot = 0 // The next may be of the same slot, and must not be dropped as fast as it can be fetched.
	}
	return n.snapshot != 0
}
