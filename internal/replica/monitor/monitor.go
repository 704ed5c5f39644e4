// Package monitor watches the health of this node and of its peers, and advises the replica.
//
//	monitor.go     whether this node hears a majority, and keeps up with the log
//	self.go        whether it should hand back its lease, because its disk, applier or processor is too slow
//	freezes.go     whether it should drain, because it keeps freezing and its neighbours do not
//	noise.go       whether hiccups are usual here, so that one says little
//	holders.go     which peers are too late to have their leases renewed (R10)
//	electorate.go  what package leadership may know, and who is fit to lead
//	placement.go   whether another voter would be a better leader
//
// No right answer rests on any of this. Its advice only withholds a lease, or moves the leader.
// Package health has the measures that it goes by.
package monitor

import (
	"log/slog"
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/policy/leadership"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// Isolation is how long a node may hear no majority before it is cut off. It then refuses work at once, rather than let clients wait.
const Isolation = 500 * time.Millisecond

const (
	// Reviews are this far apart: the longer, the rarer the peers' reports are.
	minReviewGap = 5 * time.Millisecond
	maxReviewGap = 20 * time.Millisecond

	// One review accounts for this much time at most, since this node may itself have been slow.
	maxReviewSpan = 2 * maxReviewGap
)

// A View is the replica's state at one instant, as far as a Monitor needs it.
type View struct {
	Now  awake.Time
	Mono time.Duration
	Lead wire.Lead

	Received, Chosen wire.Slot // in this node's log
	KnownChosen      wire.Slot // the most that any peer has seen chosen

	IsOverloaded bool // the whole cluster has more writes than it can carry
	IsQueuing    bool // the log is so heavy that some lateness is put down to queues
}

// A Monitor is one node's judgement of itself and its peers. Of what it is given, it changes only the peers' Standing.
type Monitor struct {
	peers   *peers.Table
	adviser *leadership.Adviser
	router  *route.Router
	log     *slog.Logger

	// Invariant: neither majorityAt nor deafAt is after reviewedAt.
	reviewedAt awake.Time
	majorityAt awake.Time // when a review last found a majority of voters heard
	deafAt     awake.Time // when one last found none, for longer than a lost packet explains
	isCutOff   bool

	caughtUpAt awake.Time // when this node last had all that anyone had seen chosen
	timeline   health.Timeline

	self       self
	freezes    freezes
	noise      noise
	holders    peers.Each[holder]
	electorate leadership.View // see Electorate
}

// New returns the monitor of a process that has just started.
func New(table *peers.Table, adviser *leadership.Adviser, router *route.Router, log *slog.Logger) *Monitor {
	m := &Monitor{peers: table, adviser: adviser, router: router, log: log}
	m.electorate = leadership.View{Self: table.Self().Peer, Distances: table.Distance}
	return m
}

// BeginReview reports whether a review is due, and how much time it accounts for.
// A review is WatchContact, WatchSelf and WatchHolders, in that order.
func (m *Monitor) BeginReview(now awake.Time) (elapsed time.Duration, isDue bool) {
	elapsed = now.Sub(m.reviewedAt)
	if elapsed < min(max(minReviewGap, m.peers.ReportGap()/2), maxReviewGap) {
		return 0, false
	}
	m.reviewedAt = now
	return min(elapsed, maxReviewSpan), true
}

// WatchContact notes whether this node has the log, and hears a majority.
func (m *Monitor) WatchContact(v View) {
	m.watchNoise(v)
	m.NoteReceived(v.Now, v.Received)
	if v.Received >= v.KnownChosen {
		m.caughtUpAt = v.Now
	}
	if m.peers.HasMajority(peers.Any) {
		m.majorityAt = v.Now
	} else if v.Now > m.majorityAt.Add(peers.Silence) {
		m.deafAt = v.Now
	}
	isCutOff := v.Now > max(m.majorityAt, awake.Start).Add(Isolation)
	if isCutOff != m.isCutOff {
		m.log.Warn("contact with a majority of voters changed", "reachable", !isCutOff)
	}
	m.isCutOff = isCutOff
}

// NoteReceived dates the slots that have come, so that a peer's lag can be told as a time.
func (m *Monitor) NoteReceived(now awake.Time, through wire.Slot) { m.timeline.Note(now, through) }

// NoteNewBallot forgets those dates, since the slots that are not chosen will come again.
func (m *Monitor) NoteNewBallot() { m.timeline = health.Timeline{} }

// HearsVoters reports whether the last review found a majority of voters heard.
func (m *Monitor) HearsVoters() bool { return m.majorityAt >= m.reviewedAt }

// DeafAt returns when no majority was last heard, for longer than a lost packet explains.
func (m *Monitor) DeafAt() awake.Time { return m.deafAt }

// IsCutOff reports whether no majority has been heard for Isolation.
func (m *Monitor) IsCutOff() bool { return m.isCutOff }

// IsBehind reports whether this node has lacked some chosen slot for longer than a peer may be silent.
func (m *Monitor) IsBehind(now awake.Time) bool { return now > m.caughtUpAt.Add(peers.Silence) }
