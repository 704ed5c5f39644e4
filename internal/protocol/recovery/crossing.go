package recovery

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/lease"
	"github.com/perchdb/perch/internal/protocol/lineage"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A node that missed a recovery has one way into its era, and never goes back. It crosses once the era has
// chosen a slot, and has all that the node has seen chosen. That is no more than promising a higher ballot.
// The node's unchosen entries stay until it catches up, and are then displaced: see paxos/leftovers.go.
//
// If its chosen log differs, or cannot be compared, it waits with its data. It sets that aside and starts
// empty only when it has seen the cluster serve without it: see Apart.

// NewEra returns a number for an attempt, above the highest that its command has seen.
//
// An old disk forgets the attempts that it knew of. The time keeps a later recovery above those all the
// same, so that their nodes give way to it. Nothing else rests on the operator's clock.
func NewEra(highest wire.Era, now time.Time, random uint64) wire.Era {
	const tick = 16 * time.Millisecond
	ticks := wire.Era(max(now.UnixNano(), 0) / int64(tick))
	ticks = max(ticks, highest>>wire.TagBits+1, wire.FirstNumberedEra>>wire.TagBits)
	tag := max(wire.Era(random).Tag(), 1)
	return ticks<<wire.TagBits | wire.Era(tag)
}

// HasStarted reports whether a chosen log shows that its era is more than an attempt.
func HasStarted(log wire.ChosenLog) bool {
	tag := log.Era.Tag()
	return tag == 0 || lineage.Lineage(log.Lineage).LastRunOf(tag, log.Through) != 0
}

// WentOnFrom reports whether one log is proven to be of a recovery that came after the era which wrote another's last slot.
// A higher number alone does not show that, since an old disk forgets numbers.
func WentOnFrom(later, earlier wire.ChosenLog) bool {
	writer := func(log wire.ChosenLog) wire.Tag { return lineage.Lineage(log.Lineage).Author(log.Through).Era() }
	from := writer(earlier)
	if writer(later) == from || writer(later) == 0 {
		return false
	}
	return from == 0 || lineage.Lineage(later.Lineage).LastRunOf(from, later.Through) != 0
}

// A Relation says how two chosen logs compare, through the last slot that both have.
type Relation uint8

const (
	// Agree means that one is a prefix of the other.
	Agree Relation = iota

	// Differ means that they have different values in some slot. That takes an old disk.
	Differ

	// Unknown means that the shorter is too old to tell: see package lineage.
	Unknown
)

// Compare compares two chosen logs, of any eras.
func Compare(a, b wire.ChosenLog) Relation {
	if a.Through > b.Through {
		a, b = b, a
	}
	switch {
	case lineage.Differ(a, b, a.Through):
		return Differ
	case a.Through == 0:
		return Agree
	case a.Era == b.Era && !lineage.Lineage(b.Lineage).HasDropped(a.Through):
		return Agree
	case lineage.Lineage(b.Lineage).Digest(a.Through) != 0:
		return Agree
	case a.Era > b.Era && a.Era >= wire.FirstNumberedEra && HasStarted(a):
		return Differ // No node of a lower era has that era's slots.
	}
	return Unknown
}

// MayCross reports whether a node with one log may enter the era of another.
func MayCross(own, other wire.ChosenLog) bool {
	if other.Era <= own.Era || !HasStarted(other) {
		return false
	}
	return own.Through <= other.Through && Compare(own, other) == Agree
}

// Apart is what a node knows of a peer in another era.
type Apart struct {
	Report wire.Report

	heardAt time.Duration // when it was first heard in that era, on the monotonic clock
	leased  spell
}

// NewApart begins to follow a peer. The time is on the monotonic clock.
func NewApart(now time.Duration) *Apart { return &Apart{heardAt: now} }

// Era returns the peer's era.
func (a *Apart) Era() wire.Era { return a.Report.Lead.Ballot.Era }

// Hear takes the peer's next report. The time is on a clock that stands still while this node is paused.
func (a *Apart) Hear(report *wire.Report, now awake.Time) {
	a.Report = *report
	a.leased.note(report.Flags.Has(wire.HasJoined|wire.Leased), now)
}

// Serves reports whether the peer has had a lease for longer than any grant lasts. A majority of
// voters then runs in its era.
func (a *Apart) Serves() bool { return a.leased.outlastsALease() }

// Predates reports whether the peer was first heard in its era before a request was sent.
// An answer to that request then shows that its reports were not merely slow to arrive.
func (a *Apart) Predates(sent time.Duration) bool { return sent > a.heardAt }

// A spell is for how long something has been true each time that it was looked at.
type spell struct {
	length time.Duration
	seenAt awake.Time
}

// A silence adds only this much to a spell. The reports on either side of it may have been made together, and one held up.
const longestGap = 250 * time.Millisecond

func (s *spell) note(isTrue bool, now awake.Time) {
	if !isTrue {
		*s = spell{}
		return
	}
	if s.seenAt != 0 {
		s.length += min(now.Sub(s.seenAt), longestGap)
	}
	s.seenAt = now
}

func (s *spell) outlastsALease() bool { return s.length > lease.Longest }
