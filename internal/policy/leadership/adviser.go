// Package leadership advises a voter on when to want another leader, and on who that should be.
//
//	suspicion.go    whether the leader has stopped, is slow, or serves no majority
//	patience.go     how long to wait for it
//	succession.go   whose turn is next
//	budget.go       how far away a holder may be, if a takeover is to fit in a second
//	tails.go        how long a restart may wait for a long tail on a narrow link
//
// No right answer rests on any of this. Paxos is safe whoever begins a ballot, and whenever they do.
package leadership

import (
	"log/slog"
	"time"

	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Timing is the pace at which nodes speak.
type Timing struct {
	Beat          time.Duration // a peer speaks at least this often
	Silence       time.Duration // and is silent once it has not for this long
	ProbeInterval time.Duration // a voter probes the leader this often
	Slack         time.Duration // a message is late once it takes this much longer than distance explains

	// No distance makes a round trip this much longer than a majority's.
	MaxExtraRoundTrip time.Duration

	// Patience, if set, takes the place of the one that is worked out from the round trip.
	Patience time.Duration
}

// An Adviser is one node's opinion of its leader, and of those who might follow it.
//
// There is no election. Each voter sends probes through the leader's whole path for writes. One whose
// probes stop coming back says so in its reports, which binds it to nothing. Any voter that sees a majority
// saying so moves to the first backup's ballot, and sends its promise unasked. So suspicion and phase 1 take one
// round trip together, while the old leader's lease as a responder is running out anyway.
//
// An Adviser reads a View, and changes nothing but itself. Its owner acts on the advice.
type Adviser struct {
	Timing
	log *slog.Logger

	// These start afresh with each leader.
	suspects     bool
	misses       bool // see noteSilence
	isLost       bool
	slowness     health.Lateness
	progressAt   awake.Time // when the latest probe to come back was sent
	echoed       bool
	chosenBefore wire.Slot
	servingAt    awake.Time // when it last served a majority: see lacksMajority
	contentAt    awake.Time // when no voter last suspected it
	waitUntil    awake.Time // zero until this voter has waited: see AwaitsFresherNews

	// These start afresh with each ballot.
	ballotAt  awake.Time
	calmSince awake.Time
	transit   transit

	hasty    int        // how many times patience is doubled
	quorumAt awake.Time // when a majority of joined voters was last heard
	cutAt    awake.Time // the end of the last cut that excuses the leader: see noteCut

	succession
}

// New returns the adviser of a node that has just started.
func New(timing Timing, log *slog.Logger) *Adviser {
	return &Adviser{Timing: timing, log: log, succession: succession{backOffs: map[wire.NodeID]backOff{}}}
}

// NoteBallot is told that this node is about to leave the view's ballot for a higher one.
func (a *Adviser) NoteBallot(v *View, next wire.Lead) {
	old := v.Lead.Ballot
	// When voters name different backups in one round, the loser has not failed: it never had its turn.
	outbid := next.Ballot.Era == old.Era && next.Ballot.Round == old.Round
	// A restart takes a few ballots however patient its voters are.
	if old.Quorum == next.Ballot.Quorum && !outbid && a.wasHasty(v) {
		a.hasty = min(a.hasty+1, maxHasty)
	} else if v.isRestart() && next.Ballot.Quorum == wire.Joined {
		a.hasty = 0
	}
	a.ballotAt = v.Now
	a.calmSince = v.Now
	a.transit = transit{}
	isReplaced := !outbid && v.Lead.Leader != next.Leader && !v.isRestart()
	if isReplaced && v.hasLeader() {
		a.noteFailure(v.Now, v.Lead.Leader.Node)
	}
}

// NoteLeader is told that this node has just begun to follow the view's leader.
func (a *Adviser) NoteLeader(v *View) {
	a.suspects = false
	a.misses = false
	a.isLost = false
	a.slowness = 0
	a.progressAt = v.Now.Add(v.Farthest) // time for phase 1
	a.echoed = false
	a.chosenBefore = v.Chosen
	a.servingAt = v.Now
	a.contentAt = v.Now
	a.waitUntil = 0
	a.byDistance = nil
}

// NoteEcho is told that the leader has returned the probe that was sent at a time.
func (a *Adviser) NoteEcho(probeAt awake.Time) {
	a.progressAt = max(a.progressAt, probeAt)
	a.echoed = true
}

// Suspects reports whether this voter wants another leader.
func (a *Adviser) Suspects() bool { return a.suspects }

// Misses reports whether this voter has not heard the leader for a moment.
func (a *Adviser) Misses() bool { return a.misses }

// FindsLeaderSlow reports whether the leader has been late enough to make every node's log late too.
func (a *Adviser) FindsLeaderSlow() bool { return a.slowness.Over(2 * a.Slack) }

// ProgressAt returns when the latest probe to come back was sent.
func (a *Adviser) ProgressAt() awake.Time { return a.progressAt }

// BallotAt returns when the ballot began.
func (a *Adviser) BallotAt() awake.Time { return a.ballotAt }

// IsSettled reports whether the ballot is past its first seconds.
func (a *Adviser) IsSettled(now awake.Time) bool { return now > a.ballotAt.Add(settledBallot) }

// QuorumAt returns when a majority of joined voters was last heard.
func (a *Adviser) QuorumAt() awake.Time { return a.quorumAt }

// ChosenBefore returns the last slot that was known to be chosen when the leader was named.
func (a *Adviser) ChosenBefore() wire.Slot { return a.chosenBefore }
