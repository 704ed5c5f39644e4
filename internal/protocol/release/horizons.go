package release

import (
	"math"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file is R5 for the holders of timed grants whose receipts are missing. Package horizon says why it is safe (R32).
//
// There are two steps. A slot is released once a majority's horizons have passed by the wall clocks. It is
// proved, and may be acknowledged, once each of those holders has stopped whatever the wall clocks say.
// For a slot with a stop time it is enough that no single clock could hide the contrary.

// never is the length of a wait that time alone does not end.
const never = time.Duration(math.MaxInt64)

// untilLapsed returns how long it is until a slot needs no receipts from the holders of timed grants.
func (e *Evidence) untilLapsed(a *roster.Audience, w *waiter, now wire.Time, bound time.Duration) time.Duration {
	return e.untilMajority(a, w, func(_ *wire.Report, h wire.Horizon) time.Duration {
		return untilPassed(h.Until, h.Bound, h.Bound == 0, now, bound, e.Passed)
	})
}

// untilProved returns how long it is until those holders have provably stopped serving without the slot.
// One that has the slot, and whose receipt was lost, serves until the stop time.
func (e *Evidence) untilProved(a *roster.Audience, w *waiter, now wire.Time, bound time.Duration) time.Duration {
	return e.untilMajority(a, w, func(report *wire.Report, h wire.Horizon) (left time.Duration) {
		for _, holder := range report.OwesTimed {
			if !e.lacksReceipt(holder, a, w.slot) {
				continue
			}
			record, until := e.Records(holder), max(h.Until, w.StopTime)
			at, known := record.Stops(until)
			if !known {
				return never
			}
			wait := at - now.Mono
			if by, known := record.StopsBy(until); known && wait > left && w.StopTime != 0 {
				wait = min(wait, e.untilAgreed(by, h.Bound, now, bound))
			}
			left = max(left, wait)
		}
		return left
	})
}

// untilAgreed is untilPassed for a time that a second clock must have passed too, and so must any that seems slow (R9).
func (e *Evidence) untilAgreed(t, bound time.Duration, now wire.Time, own time.Duration) time.Duration {
	if left := untilPassed(t, bound, bound == 0, now, own, e.Passed); left > 0 {
		return left
	}
	slowest, second := e.others()
	return max(t-slowest, t+max(bound, own)-second)
}

// untilMajority returns how long it is until a majority of voters satisfy R5 for a slot. A voter that lacks only
// receipts for timed debts does so after a wait, which depends on the first horizon that it gave while it held the slot.
func (e *Evidence) untilMajority(a *roster.Audience, w *waiter, wait func(*wire.Report, wire.Horizon) time.Duration) time.Duration {
	with := *e
	with.notice = w.Notice
	var room [8]time.Duration
	waits := room[:0]
	for _, voter := range a.Voters {
		left := never
		process, report := e.Report(voter.Node)
		if with.vouchedPlain(voter, a, w.slot) >= w.slot {
			if with.receivedBy(report.OwesTimed, w.slot, a, w.slot) == w.slot {
				left = 0
			} else if h, known := e.Records(wire.Peer{Node: voter.Node, Incarnation: process}).First(w.holding()); known {
				left = wait(report, h)
			}
		}
		waits = append(waits, left)
	}
	slices.Sort(waits)
	return waits[len(waits)/2]
}

func (w *waiter) holding() wire.Holding { return wire.Holding{Ballot: w.Ballot, Through: w.slot} }

// untilPassed returns how long it is until every clock within a bound has passed a time (R9), or true time has (R17).
// own is this node's bound, and passed is as in Evidence. Either is zero if this node cannot tell.
func untilPassed(t, bound time.Duration, isTrueTime bool, now wire.Time, own, passed time.Duration) time.Duration {
	switch {
	case isTrueTime && passed != 0:
		return t - passed
	case !isTrueTime && own != 0:
		return t + max(bound, own) - now.Wall
	}
	return never
}
