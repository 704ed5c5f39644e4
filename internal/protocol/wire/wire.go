// Package wire is the protocol's vocabulary: the names, log entries and
// messages that nodes exchange and save. It holds plain values only. Package
// codec turns them into bytes.
//
// A value that has been sent, saved or put in the log is never changed again,
// so its slices and pointers may be shared freely.
package wire

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
)

// NodeID is a node's name in the cluster file.
type NodeID string

// Incarnation names one run of a node's process. It is random, never zero, and
// new at each start, so nothing said by or to one run can be mistaken for
// another's (R3, R13).
type Incarnation uint64

// IsListed reports whether a process had put itself on its folder's list before it sent anything (R14).
// Such a process takes an even number. Those of earlier releases are all odd.
func (i Incarnation) IsListed() bool { return i%2 == 0 }

// Peer is one run of one node.
type Peer struct {
	Node        NodeID
	Incarnation Incarnation
}

// Slot is a place in the log. The first is 1.
type Slot uint64

// Time is one reading of a node's two clocks.
type Time struct {
	// Mono never steps and runs through suspend. Leases are counted on it. It
	// is positive, and means nothing to any other node or incarnation.
	Mono time.Duration

	// Wall is the time since the Unix epoch. Only stop times trust it (R9).
	Wall time.Duration
}

// Interval says that true time is within Error of Middle, which counts from the Unix epoch
// (R17). The zero Interval says nothing.
type Interval struct{ Middle, Error time.Duration }

// Earliest returns a time that true time must have reached.
func (i Interval) Earliest() time.Duration { return i.Middle - i.Error }

// Latest returns a time that true time cannot have passed.
func (i Interval) Latest() time.Duration { return i.Middle + i.Error }

// Drift returns how far one node's two clocks may move apart in the given time, if neither is
// set. That is 500 ppm, the most by which a kernel corrects the rate of its wall clock.
func Drift(elapsed time.Duration) time.Duration { return elapsed / 2000 }

// A time daemon works off a correction by slewing both of a machine's clocks, and gives no warning.
// By default chronyd changes their rate by up to a twelfth. With room for the crystal's own
// error, any clock counts between 10 and 12 ms in every 11 ms of true time.

// TrueAtLeast returns the least true time that passes while a clock counts so much.
func TrueAtLeast(counted time.Duration) time.Duration { return counted - counted/12 }

// CountedAtLeast returns the least that a clock counts while so much true time passes.
func CountedAtLeast(passed time.Duration) time.Duration { return passed - passed/11 }

// A Ceiling says that true time was at most Latest when a node's monotonic clock read At (R17).
// The zero Ceiling says nothing.
type Ceiling struct{ At, Latest time.Duration }

// MayReach returns the first reading of that clock at which true time may have reached t, or
// zero if it may have done so already.
func (c Ceiling) MayReach(t time.Duration) time.Duration {
	if c.At == 0 || t <= c.Latest {
		return 0
	}
	return c.At + CountedAtLeast(t-c.Latest)
}

// Ballot is a Paxos ballot. It names its owner's incarnation, so a node that
// restarts with an old disk cannot use one of its ballots twice (R13).
type Ballot struct {
	Round  uint64
	Owner  Incarnation
	Quorum Quorum

	// A recovery may lose chosen slots, so it starts a new Era.
	Era Era

	// Kept is zero, except in an era that an earlier release began: see package migrate.
	Kept Slot
}

// Compare orders ballots.
func (b Ballot) Compare(o Ballot) int {
	return cmp.Or(cmp.Compare(b.Era, o.Era), cmp.Compare(b.Round, o.Round), cmp.Compare(b.Owner, o.Owner),
		cmp.Compare(b.Quorum, o.Quorum), cmp.Compare(b.Kept, o.Kept))
}

func (b Ballot) String() string {
	text := fmt.Sprintf("%d.%04x", b.Round, uint16(b.Owner))
	if b.Era != 0 {
		text += fmt.Sprintf("/era%x", uint64(b.Era))
	}
	return text
}

// Era numbers the log from one recovery on (R14). A cluster starts in era zero, and each recovery
// takes a higher number than any that it knows of.
type Era uint64

// FirstNumberedEra is above the eras of earlier releases, whose numbers also said where they came from.
const FirstNumberedEra Era = 1 << 60

// TagBits is the size of a Tag.
const TagBits = 24

// Tag is the random end of an era's number. It marks the slots that the era was the first to propose.
type Tag uint32

// Tag returns the era's tag. It is zero only if no recovery has had a part in the log.
func (e Era) Tag() Tag { return Tag(e % (1 << TagBits)) }

// Quorum says whose votes decide under a ballot.
type Quorum uint8

const (
	// Joined is the usual quorum: a majority of voters, each in the incarnation
	// that the log names (R13).
	Joined Quorum = iota

	// Disks also accepts all the voters together, in the incarnations that the ballot's owner
	// has enrolled. It restarts a cluster that has lost its majority (R14).
	Disks
)

// Lead says who orders writes. A ballot starts at turn 0, led by its owner
// after phase 1. A leader may then pass the rest of the log to a successor
// within the same ballot: each slot still has one proposer, so no second phase
// 1 is needed and writes in flight are not disturbed.
type Lead struct {
	Ballot Ballot
	Turn   uint64
	Leader Peer
	After  Slot // from turn 1 on: the last slot that earlier turns proposed
}

// Compare orders leads.
func (l Lead) Compare(o Lead) int {
	return cmp.Or(l.Ballot.Compare(o.Ballot), cmp.Compare(l.Turn, o.Turn))
}

// Author names the ballot that first proposed a slot's value: see package lineage. It is
// zero in logs of the first release.
//
//	|  the tag of the ballot's era: 24 bits  |  a hash of the ballot: 40 bits  |
type Author uint64

// NewAuthor returns an author that is not zero.
func NewAuthor(era Tag, hash uint64) Author {
	return Author(era)<<(64-TagBits) | Author(max(hash>>TagBits, 1))
}

// Era returns the tag of the author's era.
func (a Author) Era() Tag { return Tag(a >> (64 - TagBits)) }

// Run is a stretch of the chosen log whose slots all have one author.
type Run struct {
	First  Slot
	Author Author
	Digest uint64 // of this run and all before it
}

// Entry is one slot of the log.
type Entry struct {
	Slot   Slot
	Ballot Ballot // at which this node accepted it; not part of the slot's value
	Author Author // part of the slot's value

	// StopTime, if not zero, is the wall time until which reads ignore the
	// write (R9).
	StopTime time.Duration

	// ClockBound comes with StopTime. Every node waits at least this long past the stop time
	// before it releases the write, whatever its own file says. If it is zero, as in logs
	// from before it existed, no read ignores the write.
	ClockBound time.Duration

	// TrueTime says that StopTime is true time, as time daemons bound it (R17). ClockBound is
	// then zero.
	TrueTime bool

	Write
}

// Write is what a node asks the leader to order. At most one of its bodies is
// set; with none it is a no-op.
type Write struct {
	// A write takes effect only if Seq follows the last that took effect from
	// Origin, so it applies once and in its origin's order. A Join has neither, and a closing has an Origin only for its notice.
	Origin Incarnation
	Seq    uint64

	// Level is the feature level that Origin had seen chosen (R29).
	Level Level

	// A write with an origin and none of these asks the voters for an audit (R21).
	Offer     Level  // the newest that Origin's build has
	Raise     Level  // to switch on, if every member has offered it
	Command   []byte // for the state machine: one command, or a batch (R26)
	Roster    *RosterChange
	Members   *MemberChange
	Drain     *Drain
	Join      *Join
	Signature *Signature
	Sweep     bool // voids the notices from before its slot (R30)

	Notice *Notice // if the origin has announced the command's keys (R30)

	Packing *Packing // may be nil
}

// IsClosing reports whether the write is a closing (R33). That is the leader's own command, and has no Seq:
// its time goes with the stop time of its slot, so it must never be ordered again.
func (w *Write) IsClosing() bool { return w.Seq == 0 && w.Command != nil }

// Size is roughly the memory and the bytes on the wire that w takes.
func (w *Write) Size() int {
	if c := w.Roster; c != nil {
		return CommandSize(len(c.Start) + len(c.End) + len(c.Share))
	}
	return CommandSize(len(w.Command))
}

// CommandSize is the Size of a write whose command has so many bytes.
func CommandSize(bytes int) int {
	const overhead = 64
	return overhead + bytes
}

// Join records a member's new incarnation (R13). It takes effect only if the
// log still names Replaces, so a late copy cannot undo a newer one.
type Join struct {
	Peer     Peer
	Replaces Incarnation

	// Before, unless zero, voids the join once the membership has reached that version.
	// A name's first join has it, since earlier releases could remove a name and add it again. It then
	// replaced nothing once more, and a late copy would have let the old process's writes apply again.
	Before uint64

	// RetiresNames says that no later slot adds a removed name again. Joins of earlier releases lack it (R15).
	RetiresNames bool

	// Share is what the process's folder stores. The join takes effect only if its replica then has every bin (R37).
	Share share.Share
}

// Member is a node of the cluster.
type Member struct {
	Node    NodeID
	Region  string
	Address string // where peers reach it, unless their cluster file says otherwise
	Voter   bool

	// Drained says that it gets no lease and should not lead. It votes all the same (R40).
	Drained bool

	// Incarnation is the run that joined last, or zero.
	Incarnation Incarnation

	// Share is what that run stores. Before the first join it is what the operator has planned.
	Share share.Share

	// Completes, if set, is the voter whose replica this reader belongs to, as one of its keepers (R37).
	Completes NodeID
}

// Drain takes a node, or the members of a region, out of service, or puts them back (R40).
type Drain struct {
	Target string
	Ends   bool
}

// Covers reports whether a member is the target, or is in it.
func (d *Drain) Covers(m Member) bool { return d.Target == string(m.Node) || d.Target == m.Region }

// MemberChange replaces the membership, if that is still at version Base.
// Members that stay keep their incarnations and shares (R15).
type MemberChange struct {
	Base    uint64
	Members []Member
}

// Everyone stands for all members in a list of responders.
const Everyone = "*"

// Range gives the responders for the keys from Start up to the next range's.
type Range struct {
	Start string

	// Responders is a sorted list of nodes and regions, or just Everyone.
	Responders []string

	// Pinned ranges were set by an operator, and the planner leaves them alone.
	Pinned bool

	// Budget, if set, is a strict one: the planner keeps the range's responders within
	// it, whatever that costs its reads.
	Budget time.Duration
}

// SameSetting reports whether two ranges differ in nothing but their keys.
func (r Range) SameSetting(other Range) bool {
	return r.Pinned == other.Pinned && r.Budget == other.Budget && slices.Equal(r.Responders, other.Responders)
}

// RosterChange states the whole new set of responders for the keys in
// [Start, End). An empty End means no upper bound (R8).
type RosterChange struct {
	Start, End string
	Responders []string
	Pinned     bool
	Budget     time.Duration

	// Planned marks a change by the planner. It has no effect if it touches a
	// pinned range, or would change a budget.
	Planned bool

	// Bounded marks an operator's change, which has no effect if it makes the roster too large.
	// Changes in the logs of earlier releases lack it, and take effect as they did then.
	Bounded bool

	// Share is the prefix that the operator administers. Its ranges have a bound of their own.
	Share string
}

// Session is the last write that took effect from one incarnation.
type Session struct {
	Origin Incarnation
	Seq    uint64
}

// Checkpoint is the protocol's own state as of a slot through which everything
// is released. It is saved together with the data as of that slot.
type Checkpoint struct {
	Cluster  uint64 // random, drawn when the cluster was formed; never zero
	Slot     Slot
	Ballot   Ballot   // at least as high as any that chose a slot through Slot
	Version  uint64   // counts membership changes
	Members  []Member // sorted by name
	Roster   []Range  // sorted; the first starts at ""
	Sessions []Session
	Lineage  []Run // the latest runs through Slot, oldest first

	Changes uint64 // a running hash of the changes to keys (R21)

	// Source names the node that worked this state out. A node that takes it as a snapshot keeps that
	// name until its results are confirmed (R21). It is empty in checkpoints of earlier releases.
	Source NodeID

	// FormerRegions have lost their last member, the latest last. They only direct clients.
	// Nodes may differ on those that were lost before checkpoints recorded them.
	FormerRegions []string

	// Removed are the names that were members and are not now, the latest last. Nodes shut them out (R15).
	// They too may differ on those that were removed before checkpoints recorded them.
	Removed []NodeID

	// RemovedForGood says that the log has a Join with RetiresNames.
	RemovedForGood bool

	// MembersAt is the slot of the last change of members, or a later one if an earlier release made that change.
	MembersAt Slot

	Milestones []Run       // see lineage.Milestones
	Archive    Archive     // of the milestones before those
	Signatures []Signature // see signature.Book

	Levels Levels // R29
}

// Vote is what an acceptor must remember besides its log.
type Vote struct {
	// Promised is the highest ballot seen. Nothing lower is accepted.
	Promised Ballot

	// Whole says that this disk was there when the cluster was formed, or has
	// caught up past one of its node's joins. Only such a disk counts in a
	// restart: one that began empty may lack votes that its node once cast (R14).
	Whole bool

	// Released is the last membership change through which everything is released.
	// The saved checkpoint may be older, and a restart that went by that alone would
	// wait for voters that have been thrown away.
	Released Slot

	// Chosen is a slot through which the saved entries are chosen. A recovery moves it, and so do a restart and a reader (R21), and a node
	// of a cluster with shares (R37). The saved checkpoint may be older, and a restart that went by that
	// alone would take the era for an attempt that had failed, or chosen slots for proposals (R14).
	Chosen Slot

	// Attempt is the highest recovery that has sealed this disk. While it is Sealed, it counts in no restart (R14).
	Attempt Era
	Sealed  bool
}
