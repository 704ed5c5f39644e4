// Package stamping chooses the times that go into the log: the stop times of writes (R9), the times of
// closings (R33), and the horizons that those wait for (R32).
//
//	stamping.go   what every node measures for that
//	sites.go      how long messages take between the nodes, as package schedule needs to know
//	notices.go    how long an origin holds a write that it announces (R30)
//	turn.go       the leader's stop times
//	horizon.go    when the voters' horizons fall (R32)
//	closing.go    the leader's closings
//
// Any stop time is safe, and a poor one only makes reads or writes wait. One right answer does
// rest on this package: a closing's time is no later than its stop time, or has surely passed.
package stamping

import (
	"time"

	"github.com/perchdb/perch/internal/policy/schedule"
	"github.com/perchdb/perch/internal/protocol/release"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/clocks"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A View is the replica's state at one instant, as far as this package needs it.
type View struct {
	Now      awake.Time
	Clock    wire.Time
	Leader   wire.NodeID
	Released wire.Slot

	JustTookOver bool // this node leads, and is within its TakeoverSpell
}

// A Stamper is one node's part. It only reads the table and the clocks.
type Stamper struct {
	Meetings schedule.Meetings // the ranges in which reads have lately met writes
	Overruns schedule.Overruns // by how much this node's releases have come after their stop times

	peers       *peers.Table
	clocks      *clocks.Clocks
	writeBudget time.Duration
	timings     timings
	offer       offer
	roundDue    time.Duration
}

// New is given the write latency that the operator asks for, or zero.
func New(table *peers.Table, known *clocks.Clocks, writeBudget time.Duration) *Stamper {
	return &Stamper{peers: table, clocks: known, writeBudget: writeBudget}
}

// NoteCleared is told that a stamped write, whose keys this node serves, now waits for no more reports.
func (s *Stamper) NoteCleared(now wire.Time, slot wire.Slot, needs *release.Needs) {
	if !s.clocks.Wall.Relies() {
		return
	}
	overrun := s.clocks.StampTime(now) - needs.StopTime - max(needs.ClockBound, s.clocks.Doubt())
	if s.IsOffered() { // Nobody waits for this node, and its own pause would hold up a later stop time just as well.
		overrun -= max(now.Mono-s.roundDue-usualOversleep, 0)
	}
	s.Overruns.Note(slot, overrun)
}

// usualOversleep is how late a round may begin on a machine that is not short of processors.
const usualOversleep = 3 * time.Millisecond

// ExpectRound is told when the replica's next round is due at the latest, on the monotonic clock.
func (s *Stamper) ExpectRound(due time.Duration) { s.roundDue = due }

// hasMet reports whether a read has lately come by a write to the i-th range.
func (s *Stamper) hasMet(now awake.Time, i int) bool {
	return s.Meetings.Recent(now, s.peers.View(), i)
}

func (s *Stamper) hasMetAnywhere(now awake.Time) bool {
	for i := range s.peers.View().Ranges {
		if s.hasMet(now, i) {
			return true
		}
	}
	return false
}

// KeepsTime reports whether a node's clock is fit to stamp by. A leader with no bound stamps
// nothing, and one with a poor bound stamps too early or too late, which costs every node.
func (s *Stamper) KeepsTime(now awake.Time, p *peers.Peer) bool {
	if p.Is(wire.BadClock) && s.hasMetAnywhere(now) { // Otherwise no write needs a stamp.
		return false
	}
	return s.clocks.HasUsualError(p)
}
