package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Message carries one body from one node to another. Messages may be lost,
// repeated, delayed and reordered.
type Message struct {
	Cluster uint64 // zero from a node that is still empty
	From    Peer
	To      NodeID

	// Via, if set, is the peer that passes the message on because the direct
	// way is silent (R11). Then, if set, is a second one that does so after it.
	Via, Then NodeID

	// Log is what the sender had seen chosen. A node takes nothing from a peer of its own era
	// whose log has gone another way (R21).
	Log ChosenLog

	Body Body

	// Omitted lists the commands of Body that are not whole, in order.
	Omitted []Omission
}

// ChosenLog names a node's chosen log, and every start of it: see package lineage.
type ChosenLog struct {
	Era     Era
	Through Slot
	Lineage []Run

	Milestones []Run // see lineage.Milestones

	Level Level // R29
}

// Outcome is what came of a log, through a slot (R21).
type Outcome struct {
	Slot   Slot
	Log    uint64 // the log's digest
	Result uint64 // a hash of the stream, and of the changes to keys
}

// Hop returns the node to which self must hand the message.
func (m *Message) Hop(self NodeID) NodeID {
	switch {
	case m.Via == "" || m.Then == self:
		return m.To
	case m.Via == self:
		return cmp.Or(m.Then, m.To)
	}
	return m.Via
}

// LastHop returns the node from which self must have had the message, or none if self is not on its way.
func (m *Message) LastHop(self NodeID) NodeID {
	switch {
	case m.Via == "" && m.Then != "":
		return ""
	case m.Via == "" || m.Via == self:
		return m.From.Node
	case m.Then == self:
		return m.Via
	case m.To == self:
		return cmp.Or(m.Then, m.Via)
	}
	return ""
}

// Entries returns the slots of the log that m carries.
func (m *Message) Entries() []Entry {
	switch b := m.Body.(type) {
	case *Append:
		return b.Entries
	case *Promise:
		return b.Entries
	case *Page:
		return b.Entries
	}
	return nil
}

// Weight is roughly the memory that m keeps alive.
func (m *Message) Weight() int {
	weight := 256 + 40*len(m.Omitted)
	entries := m.Entries()
	switch b := m.Body.(type) {
	case *Submit:
		for i := range b.Writes {
			weight += b.Writes[i].Size()
		}
	case *Notices:
		weight += b.weight()
	case *Sounding:
		weight += len(b.Ballast)
	case *Parcel:
		weight += len(b.Body)
	case *Segment:
		weight += len(b.Data)
	case *Query:
		weight += len(b.Command)
	case *Answer:
		weight += len(b.Reply)
	case *Traffic:
		weight += 64 * (len(b.Local.Keys) + len(b.Forwarded.Keys) + len(b.Writes.Keys))
	}
	for i := range entries {
		weight += entries[i].Size()
	}
	return weight
}

// Body is one of the pointer types in this file.
type Body interface {
	// Lane says which connection carries the body.
	Lane() Lane
}

// Lane separates traffic so that bulk data never delays reports and leases.
type Lane uint8

// The lanes between two nodes. Each keeps its order as far as it can.
const (
	ControlLane Lane = iota // reports and leases
	LogLane                 // writes and the log
	ReadLane                // forwarded reads, and samples
	Lanes                   // the number of lanes
)

// Report is a node's cumulative account of itself. Every node sends it to
// every other, and works out from the reports it has what is chosen and what is
// released. Each report is true for ever, so acting on an old one is safe.
type Report struct {
	Seq  uint64 // orders one incarnation's reports
	Lead Lead

	Received Slot // in memory, without gaps, at Lead's ballot or seen chosen (R6)
	Accepted Slot // the same, on disk
	Chosen   Slot
	Highest  Slot // held at any ballot (R7)
	Released Slot // everything through it is released

	// Withheld, unless zero, is the first slot that must not yet count as received for
	// a release, since a cache may still be serving what it writes (R25).
	Withheld Slot

	// Owes lists the holders that may have a live grant from this voter (R5).
	// It is complete only if Witness is set (R4).
	Owes []Peer

	// These are for R32. OwesTimed is Owes for timed grants, which count only as far as Horizon.
	OwesTimed []Peer
	Horizon   Horizon
	Proved    Slot // everything through it is released, and may be acknowledged

	// Covered is where the horizons of a majority stand at the reporter, on their clock, or zero. Only speed rests on it.
	Covered time.Duration

	// Clock is as in horizon.Clock.Statement. SecondClock, unless zero, is a time that another node's trusted clock had not passed then.
	Clock, SecondClock time.Duration

	Noticed []NoticeRun // at most one for each origin (R30)

	// In a large cluster, a node speaks for the readers that it feeds. Each of Gathered has
	// reported receiving through GatheredThrough, at Lead's ballot.
	Gathered        []Peer
	GatheredThrough Slot

	Flags Flags

	// Passed, unless zero, is a time that true time had reached when the report was made (R17).
	Passed time.Duration

	Feed   NodeID   // the node it wants the log from
	Silent []NodeID // peers that it has not heard directly of late, sorted (R11)

	// LoadTime is how long its loaders take for each key, or zero while all its data is in memory.
	// Loading has the slots of the requests to load keys that it has received and not finished.
	LoadTime time.Duration
	Loading  []Slot

	// MembersVersion counts the changes of members that the sender has seen chosen. It is sent while a peer has another log, and with ShutsOut.
	MembersVersion uint64

	// Share is what the sender stores. An empty node chooses the source of its snapshot by it, since it knows no members (R35).
	Share share.Share

	// Kept is a chosen slot through which its disk has that share, whatever other nodes trim. It is zero
	// unless some member has a share. KeepsLog says that it trims only the slots that are safe (R37).
	Kept     Slot
	KeepsLog bool

	// Pacing is for package debt. An earlier build sends none, and overlooks it.
	Pacing Pacing
}

// Pacing is what a node can carry of clients' writes, and what it asks for as their origin. Only speed rests on it.
type Pacing struct {
	Runs, Saves Capacity // by its processors, and by its disk
	Wants       uint64
}

// A Capacity is a rate, as package debt counts it, and how far behind the node is. A Rate of zero is not known.
type Capacity struct {
	Rate uint64
	Debt time.Duration
}

// OwesOnlyTimed reports whether a holder has timed grants from this voter, and no plain ones (R32).
func (r *Report) OwesOnlyTimed(holder Peer) bool {
	return slices.Contains(r.OwesTimed, holder) && !slices.Contains(r.Owes, holder)
}

// Receipt returns how much of the log through a slot the reporter lets others release.
func (r *Report) Receipt(held Slot) Slot {
	if r.Withheld == 0 {
		return held
	}
	return min(held, r.Withheld-1)
}

// Hears reports whether the reporter hears a node directly.
func (r *Report) Hears(node NodeID) bool {
	_, silent := slices.BinarySearch(r.Silent, node)
	return !silent
}

// Flags are the yes-or-no parts of a report.
type Flags uint32

// What a node may say of itself.
const (
	HasJoined     Flags = 1 << iota // its incarnation is in the log, and its disk has caught up past it
	WholeDisk                       // its disk counts in a restart: see Vote.Whole
	Witness                         // it can name all its debts, so its reports count toward a release (R4)
	Leading                         // it is Lead's leader and is ordering writes
	Suspects                        // it wants another leader than Lead's
	Current                         // the log is reaching it promptly
	Leased                          // it holds a lease
	Leaving                         // it is about to stop
	BadClock                        // it has evidence that its wall clock is out of bounds
	MembersSaved                    // its disk knows of the last membership change that it has settled
	Strained                        // it keeps waking late, or its disk is slow
	Refusing                        // it has lately refused writes for want of room
	Burdened                        // its disk is so far behind that it would take no more writes
	DiskFilling                     // its disk takes less than the log brings, so bulk loads should wait
	GoingRound                      // some peer is in Silent because the link with it only trickles
	Sealed                          // a recovery has sealed its disk, which counts in no restart (R14)
	Outgrown                        // the cluster may have voters that it does not know of, so it joins no restart (R14)
	LargeWrite                      // it leads, and has ordered a large write that is not yet chosen
	DiskScarce                      // its disk has room only for writes that remove data
	DiskExhausted                   // its disk has none for those either
	Disputed                        // a voter's data differs from its own, and no majority sides with it (R21)
	ShutsOut                        // it has seen the receiver's removal released, and takes nothing from it (R15)
	Dismisses                       // a running majority has that removal on disk, so the receiver may stop
	LongTail                        // a long promise or proposal may still be on its way, while disks decide (R14)
	Misses                          // it has not heard Lead's leader for a moment, and may come to suspect it
	Burst                           // it leads, and has ordered a burst of writes that is not yet chosen
	ApplierLags                     // released slots have lately had to wait for its applier
	WantsNotices                    // it leads, and asks the origins to announce their writes (R30)
	HasBackups                      // it makes scheduled backups, and has not found their location empty
	DiskLow                         // its disk has room for deletions, but not for expiry
	Lends                           // caches borrow keys from it (R25)
	Narrow                          // a link from it could not carry the log, so others should lead first
)

// Has reports whether all of the flags in want are set.
func (f Flags) Has(want Flags) bool { return f&want == want }

// Survey carries what changes slowly and matters only for speed.
type Survey struct {
	Seq uint64 // rises with each survey of one incarnation

	Links   []Link
	Backups []NodeID // from the leader: who should follow it, best first
	Met     []string // the starts of the ranges in which a read here has come by a write in flight

	Lost       time.Duration // to its own freezes, in the last few minutes
	SittingOut bool          // for that reason it should neither respond, lead nor feed
	Hiccups    time.Duration // the part of Lost that was in freezes short enough to sit through

	TokenMemory int64 // the bytes that it has for ONCE tokens; zero if it sets no limit
	Disk        Disk

	ClockError time.Duration // of the interval on which it relies (R17); zero if it has none

	Overrun Overrun // the greatest since its last survey

	Lateness time.Duration // from the leader: what it adds to stop times, beyond what distances explain
	Horizon  time.Duration // from the leader: how long after it orders a slot the horizons should fall; zero for none (R32)
}

// A Disk says how much room a node has for a longer stream.
type Disk struct {
	Spare  int64 // what is free beyond what it wants free; zero only if it does not know
	Others int64 // what is taken by anything but its state and its log
}

// An Overrun says how long after a slot's planned release (R9) a responder had all the reports
// for it. That is negative if they came in time. The zero Overrun says nothing.
type Overrun struct {
	Slot Slot
	By   time.Duration
}

// Link is what a node has measured of its way to a voter.
type Link struct {
	To        NodeID
	RoundTrip time.Duration
	Offset    time.Duration // how far the voter's wall clock seems ahead
}

// Renew asks a voter for a grant. It also measures the round trip, so it is
// sent, with no Length, by nodes that want no lease too.
type Renew struct {
	Sent   time.Duration // on the holder's clock
	Length time.Duration

	// Disowned hands a lease back: the holder will use no grant for a request
	// that it sent at or before this time.
	Disowned time.Duration

	// Timed asks for a timed grant (R32), and NotPlain for no other.
	Timed, NotPlain bool

	Clock Sighting // zero unless the holder is a reader with a max_clock_offset

	Compare Slot // asks for the grantor's Outcome there (R21)
}

// A Sighting is what a reader has measured of its wall clock against one voter's (R9).
type Sighting struct {
	Ahead  time.Duration // how far the reader's clock seems ahead
	Margin time.Duration // by how much that may be wrong
	Bound  time.Duration // the reader's max_clock_offset
}

// Grant answers a Renew. With no Length it is a refusal.
type Grant struct {
	Holder Incarnation
	Sent   time.Duration // copied from the request
	Length time.Duration
	Floor  Slot          // R2
	Wall   time.Duration // the grantor's wall clock

	// These are Length and Floor for a timed grant, which is a debt of its own (R32).
	TimedLength time.Duration
	TimedFloor  Slot

	// ClockBound is the max_clock_offset on which the grantor relies, or zero while it does
	// not trust its wall clock (R9).
	ClockBound time.Duration

	// Claim is what the grantor's time daemon says, if it has one that knows, and Relies says
	// that the grantor believes it (R17).
	Claim  Interval
	Relies bool

	// Defends says that the grantor promises something of its clock, and has not been outvoted (R9).
	Defends bool

	// Outcome is the one that was asked for, or zero. Source is that of its state: see Checkpoint.
	Outcome Outcome
	Source  NodeID

	// Audit is the grantor's latest hash of all its keys and values, or zero (R21).
	Audit Outcome

	// AuditIsCopied says that Audit rests on data whose source no name could give, so it counts as no source (R38).
	AuditIsCopied bool

	// ReaderGap, unless zero, is how far the holder's wall clock is ahead of some other
	// reader's. That is more than max_clock_offset allows (R9).
	ReaderGap time.Duration

	// Sightings are the grantor's measurements of the other voters' clocks (R9). They have no RoundTrip.
	Sightings []Link

	// SawMove says that the grantor has seen its clock and the holder's move apart. No lopsided link excuses that (R9).
	SawMove bool

	// Members is the newest version of the membership that the grantor knows of, chosen or not.
	Members uint64
}

// Promise is a voter's half of phase 1, sent unasked to the ballot's owner.
type Promise struct {
	Ballot  Ballot
	Flags   Flags   // WholeDisk, or none
	After   Slot    // at most what the voter has seen chosen
	Entries []Entry // what it holds beyond After
	More    bool    // it holds more, which a later promise will bring

	// Newcomers may have become voters without the sender knowing. A restart that counts this
	// promise needs theirs too (R14).
	Newcomers []NodeID

	// Before, unless it is zero, says that the sender has passed over silent voters in its cluster file.
	// That was judged by the members that it knew, so a restart counts this promise only for the slots
	// whose version of the membership is lower (R14).
	Before uint64
}

// Append carries the log from any node to any other. Its entries are those that
// Lead's ballot proposes, or that are chosen. With none it is a heartbeat.
type Append struct {
	Lead    Lead
	Epoch   uint64 // counts the sender's rewinds for this receiver
	After   Slot   // the slot before the first entry
	Entries []Entry
	Chosen  Slot

	// Trimmed says that the sender no longer has the slot after After, and the
	// receiver needs a snapshot.
	Trimmed bool
}

// Rewind tells the sender of an Append that it left a gap.
type Rewind struct {
	Ballot   Ballot
	Epoch    uint64
	Received Slot
}

// Submit asks the leader to order writes.
type Submit struct {
	Writes []Write
	Probe  *Probe

	// Passed is set by a former leader that passes the writes on.
	Passed bool
}

// Probe follows an origin's writes through the leader's whole path.
type Probe struct {
	At   awake.Time // on the origin's clock
	Sent uint64     // the last Seq sent before it
}

// Echo returns a Probe from a leader that is ordering writes.
type Echo struct {
	Lead    Lead
	Origin  Incarnation
	Probe   Probe
	Ordered uint64 // the origin's last Seq in the leader's log

	// Unpromised says instead that the sender does not lead yet, and that the probe
	// has reached it with no promise of the origin's ahead of it.
	Unpromised bool
}

// Sounding tests whether a link that trickled can carry the log again. Its receiver sends
// it straight back.
type Sounding struct {
	Sent     awake.Time // on the clock of the node that first sent it
	Ballast  []byte
	Returned bool
}

// Segment carries some bytes of package link to another region. The transport takes it, and no replica sees it.
type Segment struct {
	Tunnel, Number uint64
	IsReply        bool // it is from the answering end
	IsEnd          bool // that end has no such tunnel
	Data           []byte
}

// Query is how an earlier release forwards a read. This one refuses it.
type Query struct {
	ID      uint64
	Command []byte
}

// Answer answers a Query.
type Answer struct {
	Asker   Incarnation
	ID      uint64
	Reply   []byte
	Refused bool
}

// Traffic tells the leader's planner which keys a node's clients have used since
// its last such message.
type Traffic struct {
	Period time.Duration // for how much of that time the node was serving

	Local, Forwarded, Writes Sample
}

// Sample is keys drawn at random, and cut short if they are long.
type Sample struct {
	Keys []string
	Of   uint64 // about how many they were drawn from
}

// Lane implements Body.
func (*Traffic) Lane() Lane { return ReadLane }

// Lane implements Body.
func (*Report) Lane() Lane { return ControlLane }

// Lane implements Body.
func (*Survey) Lane() Lane { return ControlLane }

// Lane implements Body.
func (*Renew) Lane() Lane { return ControlLane }

// Lane implements Body.
func (*Grant) Lane() Lane { return ControlLane }

// Lane implements Body.
func (*Rewind) Lane() Lane { return ControlLane }

// Lane implements Body. A takeover waits for promises, and most are short. On the log's
// lane they would queue behind the writes that are sent to the new leader, on a
// connection that has been quiet until then and is slow to start.
func (p *Promise) Lane() Lane {
	const short = 8 << 10
	size := 0
	for i := range p.Entries {
		if size += p.Entries[i].Size(); size > short {
			return LogLane
		}
	}
	return ControlLane
}

// Lane implements Body.
func (*Append) Lane() Lane { return LogLane }

// Lane implements Body.
func (*Submit) Lane() Lane { return LogLane }

// Lane implements Body.
func (*Echo) Lane() Lane { return LogLane }

// Lane implements Body.
func (*Sounding) Lane() Lane { return LogLane }

// Lane implements Body.
func (*Query) Lane() Lane { return ReadLane }

// Lane implements Body.
func (*Segment) Lane() Lane { return ReadLane }

// Lane implements Body.
func (*Answer) Lane() Lane { return ReadLane }
