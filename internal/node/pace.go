package node

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/replica"
)

const (
	// Rounds are this share of the round trip to a majority apart, within these bounds.
	roundsPerTrip                     = 32
	shortestInterval, longestInterval = time.Millisecond, 2 * time.Millisecond

	roundBurst = 8

	// A reader syncs once in so many of those intervals.
	readerSyncs = 10

	// A busy loop does not wait at all if a majority is this near. Its clients' own queues make the batches.
	nearby = 10 * time.Millisecond

	// With fewer slots than this in flight there is no batch to wait for.
	worthBatching = 4

	// A loop is busy once it has taken in busyMargin more than busyRate allows: about
	// 16,000 small writes a second.
	busyRate   = 3 << 20 // bytes a second
	busyMargin = busyRate / 10
)

// pacer makes batches. It lets a few rounds start at once, and after that one in
// each interval, so the cost of reports and syncs does not grow with the
// rate of writes.
//
// A round costs as much as dozens of writes, most of it in system calls and in waking
// threads. So where every write waits for distant peers anyway, rounds are fewer. That is
// not so for a busy loop, whose rounds are worth their cost, and whose writes have no
// time to spare.
type pacer struct {
	next     time.Duration // the earliest start of the next round
	distance time.Duration // the round trip to a majority of voters
	isReader bool

	excess   float64 // bytes taken in beyond busyRate
	excessAt time.Duration
}

// delay counts a round, and returns how long it must wait.
func (p *pacer) delay(now time.Duration) time.Duration {
	if p.excess > busyMargin && p.distance < nearby {
		return 0
	}
	interval := max(p.slack(), shortestInterval)
	// A round that was due sooner has not waited, and leaves no debt.
	start := min(max(p.next, now-(roundBurst-1)*interval), now+interval)
	p.next = start + interval
	return max(start-now, 0)
}

// slack is a wait that is small beside a write's own time.
func (p *pacer) slack() time.Duration {
	if p.excess > busyMargin {
		return 0
	}
	return min(p.distance/roundsPerTrip, longestInterval)
}

// syncSpacing lets several rounds share a sync. Receipts do not wait for one, and a write needs only the quicker
// votes. But a write with a notice waits for nothing else (R30). No write waits for a reader's syncs.
func (p *pacer) syncSpacing(announcing bool) time.Duration {
	slack := min(p.distance/roundsPerTrip, longestInterval)
	switch {
	case slack < shortestInterval:
		return 0
	case p.isReader:
		return readerSyncs * slack
	case announcing:
		return 0
	}
	return 2 * slack
}

// count is told the size of each command, and of each message that carries any.
func (p *pacer) count(bytes int) { p.excess += float64(bytes) }

func (p *pacer) isBusy(now time.Duration) bool {
	p.excess = min(max(p.excess-busyRate*(now-p.excessAt).Seconds(), 0), 2*busyMargin)
	p.excessAt = now
	return p.excess > busyMargin
}

// toMajority returns the round trip within which a majority of voters are.
func toMajority(s *replica.Status) time.Duration {
	trips := make([]time.Duration, 0, 8)
	for _, m := range s.Members {
		if !m.Voter {
			continue
		}
		var trip time.Duration // to this node itself
		if i := slices.IndexFunc(s.Peers, func(p replica.PeerStatus) bool { return p.Node == m.Node }); i >= 0 {
			trip = s.Peers[i].RoundTrip
		}
		trips = append(trips, trip)
	}
	slices.Sort(trips)
	if len(trips) == 0 {
		return 0
	}
	return trips[len(trips)/2]
}
