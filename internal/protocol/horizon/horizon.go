// Package horizon lets a write be released on time without the receipt of a holder that has stopped (R32).
//
// Each voter keeps promising that its word releases nothing which it has yet to receive before some time: its
// horizon. A holder of timed grants reads only as far as a majority has promised. So a holder that falls behind
// stops by itself, and nobody need wait for it.
//
// A read's majority and a release's majority share a voter. Take the horizon of that voter by which the read went:
//
//   - If the voter gave it before it held the slot, then the release waited for that time or a later
//     one, since horizons never fall. By the bound on the clocks, the read had arrived before.
//   - Otherwise the holder counted it only once it had marked the slot, and R9 does the rest.
//
// The voter's own clock does not matter. If the bound is broken, the write's reply still waits until the holder
// has provably stopped, so no read misses an acknowledged write: see Record.Stops.
//
//	horizon.go  the voter's promise, and the holder's lease
//	marked.go   which slots a node has, so which horizons it may count
//	record.go   what a peer has promised, and said of its clock
//	second.go   a quicker proof that a holder has stopped, for a write with a stop time
//	clock.go    the time by which all this goes
//
// The rule for the node that releases is in package release, and that for a read in package gate.
package horizon

import (
	"math"
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/paxos"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Plan is what policy chooses. Any Plan is safe, and the zero Plan leaves horizons off.
type Plan struct {
	// Reach is how far ahead of its Clock a voter puts its horizon. With zero that stands still.
	Reach time.Duration

	// StatedReach is what it tells its peers of that: see wire.Horizon.
	StatedReach time.Duration

	// Gap, unless zero, is the longest time between two reports while the horizon moves.
	Gap time.Duration

	// Timed has a holder ask for timed grants, and NotPlain for no others.
	Timed, NotPlain bool
}

// Records returns the Record of a process, or an empty one. That of this node is among them.
type Records func(wire.Peer) *Record

// Node is one process's part in R32. It is not safe for concurrent use.
type Node struct {
	Plan  Plan
	Clock Clock

	// Timed grants are debts of their own, under R1 to R4.
	Holder  *lease.Holder
	Grantor *lease.Grantor

	Records Records

	marked marked
	second secondClock

	until time.Duration // of this voter's horizon

	leaseEnd time.Duration // by timed grants, as last worked out
	lead     time.Duration
	covered  time.Duration

	// Stamps that the Clock has not limited may put marks off until then, on the monotonic clock.
	unlimited time.Duration
}

// New returns the Node of a process that starts now.
func New(self wire.Incarnation, now time.Duration, records Records) *Node {
	return &Node{Holder: lease.NewHolder(self), Grantor: lease.NewGrantor(now), Records: records}
}

// Receive takes a slot that this node marks before its next report or Lease.
func (n *Node) Receive(ballot wire.Ballot, slot wire.Slot) {
	n.marked.note(wire.Holding{Ballot: ballot, Through: slot})
}

// Advance moves a voter's horizon on. It goes by the Clock whether or not that is trusted,
// or a few small steps of the voters' clocks would hold every read in the cluster.
func (n *Node) Advance() {
	if n.Plan.Reach > 0 && n.Clock.HasStarted() {
		n.until = max(n.until, n.Clock.Now()+min(n.Plan.Reach, Longest))
	}
}

// Horizon returns this voter's promise, with what it holds at the same instant.
func (n *Node) Horizon() wire.Horizon {
	if n.until == 0 {
		return wire.Horizon{}
	}
	return wire.Horizon{Until: n.until, Bound: n.Clock.trusted.Bound, Held: n.marked.held(), Reach: n.Plan.StatedReach}
}

// Limit makes a stamp take effect no later than the Clock reaches its stop time, so that the Clock's
// statements hold for stamps too. A node without timed grants keeps its stamps, and has no timed lease while they last.
func (n *Node) Limit(stamp gate.Stamp, stopTime time.Duration) gate.Stamp {
	now := n.Clock.now.Mono
	if !n.Clock.HasStarted() || !n.Plan.Timed && now >= n.leaseEnd {
		n.unlimited = max(n.unlimited, stamp.From.Mono)
		return stamp
	}
	if stamp.From.Mono = min(stamp.From.Mono, n.Clock.Reaches(stopTime)); stamp.From.Mono <= now {
		stamp.From = wire.Time{}
	}
	return stamp
}

// A Log is how far a holder has come.
type Log struct {
	Chosen wire.Slot
	Floor  wire.Slot // the highest floor of a grant that it may count (R2)
}

// Lease returns when the lease from timed grants ends, and when the horizons of those grants' voters do. Both are on
// the monotonic clock, and each needs a majority of every set of voters (R15).
func (n *Node) Lease(sets [][]wire.Peer, log Log) (until, horizon time.Duration) {
	until, horizon = math.MaxInt64, math.MaxInt64
	promised := time.Duration(math.MaxInt64)
	for _, voters := range sets {
		var endsRoom, promisesRoom [8]time.Duration
		ends, promises := endsRoom[:0], promisesRoom[:0]
		for i, voter := range voters {
			if h := n.Records(voter).latestCovered(&n.marked, log.Chosen); n.Clock.Heeds(h) {
				granted := n.Holder.Until(voters[i:i+1], log.Floor)
				ends = append(ends, min(n.Clock.deadline(h.Until), granted))
				promises = append(promises, h.Until)
			}
		}
		majority := len(voters)/2 + 1
		until = min(until, n.Holder.Until(voters, log.Floor))
		horizon = min(horizon, paxos.Reached(ends, majority))
		promised = min(promised, paxos.Reached(promises, majority))
	}
	n.leaseEnd = until
	if n.covered = max(promised, 0); n.covered > 0 {
		n.lead = n.Clock.deadline(promised) - n.Clock.now.Mono
	}
	if !n.Clock.IsUsable() || n.Clock.now.Mono < n.unlimited {
		return 0, 0
	}
	return until, horizon
}

// IsAhead reports whether one voter's horizon was ahead at the last call of Lease. Only speed rests on it.
func (n *Node) IsAhead(voter wire.Peer) bool { return n.Records(voter).covered.Until > n.Clock.Now() }

// Lead returns how far the horizons of a majority were ahead at the last call of Lease, whatever grants this
// node has. It is negative if they were behind. Only speed rests on it.
func (n *Node) Lead() (_ time.Duration, ok bool) { return n.lead, n.covered > 0 }

// Covered returns where those horizons stood, or zero.
func (n *Node) Covered() time.Duration { return n.covered }
