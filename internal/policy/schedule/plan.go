// Package schedule chooses stop times (R9): when each write starts to hold reads.
//
// Without a stop time, a write holds the reads of its keys from when a node receives it until
// that node has heard from every responder. That can be 150 ms, and on a shared connection
// every read behind a held one waits too. With a stop time, reads go on showing the old value
// until shortly before the write is released, and wait only for the doubt about the time.
//
// This package is policy. Any stop time is safe, and a poor one only makes someone wait.
//
//	meetings.go  which ranges can gain by stop times
//	plan.go      how late a stop time should be, and what it costs
//	horizon.go   when the voters' horizons should fall, so that no stop time need allow for a receipt (R32)
//	lateness.go  how much later the responders have their reports than distance explains
package schedule

import (
	"math"
	"time"
)

const (
	// A stop time may add maxAllowance to the slowest write of an audience, to keep reads from waiting. Reads wait
	// for the clock bound whatever the stop time, so that comes out of it, down to minAllowance.
	minAllowance = 35 * time.Millisecond
	maxAllowance = 80 * time.Millisecond

	// NoLimit is a Budget under which only reads count.
	NoLimit = time.Hour

	// maxOverhead bounds the part of the allowance that is set aside for lateness. In an
	// overload writes are slow anyway, and earlier stop times would only slow the reads as well.
	maxOverhead = 12 * time.Millisecond

	// Clocks that are far apart cost someone that much time. Where many reads would feel it,
	// writes bear this share of the measured skew beyond their allowance.
	skewShare = 0.4
)

// A Site is a node or a region, as seen from one leader and for one set of responders.
// Times count from when the leader orders a write.
type Site struct {
	ToLeader time.Duration // how long the site's own write takes to get there
	Received time.Duration // when the site has a write
	Chosen   time.Duration // when it sees the write chosen
	Heard    time.Duration // when it has every report that it needs to release it (R5)

	// These are for horizons (R32).
	Spared     time.Duration // when it has heard from one voter more than a majority
	HeardPlain time.Duration // Heard, without the receipts of the holders that have only timed grants

	// Ahead is how far the site's clock is ahead of the leader's.
	Ahead time.Duration

	Writes bool
	Reads  bool // it responds, and heeds stop times
}

// Conditions are what a plan depends on besides distances.
type Conditions struct {
	Bound    time.Duration // how long a release waits past the stop time
	Lateness time.Duration // see Lateness

	// CommonLateness is the part of that which most responders share. Writes would suffer it without stop times too.
	CommonLateness time.Duration

	// Horizon, unless zero, is when the voters' horizons fall. The stop time is no earlier, unless a Budget demands it.
	Horizon time.Duration

	// Budget, unless zero, takes the place of the floor plus the allowance.
	Budget time.Duration

	// Handicap is how much slower this leader is than the best would be without stop times.
	// It comes out of the allowance.
	Handicap time.Duration

	Contended bool // many reads meet a write even with stop times
}

// A Plan says how to stamp the writes of one audience.
//
// A stop time is a dial. If it is late enough, every responder has its reports by then, and
// no read waits for longer than the clock bound. But every writer must wait for it too, even
// one that had its own reports long before. Each millisecond earlier is one less for the
// slowest write, and one more for the reads at the responder that hears last. The plan takes
// the latest stop time that reads can use and that the slowest writer can afford.
type Plan struct {
	// Delay is the time from ordering a write to its stop time, or zero if a stop time would
	// not shorten the wait of reads.
	Delay time.Duration

	// Due is the Delay that reads would need if nothing were ever late.
	Due time.Duration

	Floor time.Duration // the slowest writer's latency without stop times
	Write time.Duration // and with them

	Hold time.Duration // the longest that a read would wait without stop times
	Wait time.Duration // and with them

	bound, horizon time.Duration
}

// Make returns the plan for some sites.
func Make(sites []Site, c Conditions) Plan {
	p := Plan{bound: c.Bound}
	p.Floor, p.Hold = p.worst(sites)
	if c.Bound > 0 {
		p.horizon = c.Horizon
		p.Due = max(p.lastCleared(sites)-c.Bound, c.Horizon)
		latest := affordable(sites, c, p.Floor) - c.Bound
		if c.Budget == 0 && c.Horizon != 0 { // ChooseHorizon has counted the cost.
			latest = max(latest, c.Horizon+firstLateness)
		}
		p.Delay = max(min(p.Due+c.Lateness, latest), 0)
	}
	p.Write, p.Wait = p.worst(sites)
	if p.Wait >= p.Hold {
		return Plan{Floor: p.Floor, Write: p.Floor, Hold: p.Hold, Wait: p.Hold}
	}
	return p
}

// lastCleared returns when the last responder waits for no more reports, by the clocks of those who wait.
func (p Plan) lastCleared(sites []Site) (latest time.Duration) {
	for _, s := range sites {
		if s.Reads {
			latest = max(latest, p.cleared(s)+s.Ahead)
		}
	}
	return latest
}

func (p Plan) cleared(s Site) time.Duration {
	if p.horizon == 0 {
		return s.Heard
	}
	return max(s.HeardPlain, min(s.Heard, p.horizon+p.bound-s.Ahead))
}

// affordable returns the latest release that keeps every writer within its limit.
func affordable(sites []Site, c Conditions, floor time.Duration) time.Duration {
	limit := c.Budget
	if limit == 0 {
		limit = floor + max(maxAllowance-c.Bound, minAllowance) - c.Handicap + c.CommonLateness
		if c.Contended {
			limit += time.Duration(skewShare * float64(skew(sites)))
		}
	}
	overhead := min(c.Lateness*3/2, maxOverhead) // Lateness is of two trips, and a write makes three.
	return latestRelease(sites, max(limit-overhead, floor))
}

// latestRelease returns the latest release with which no write takes longer than a limit.
func latestRelease(sites []Site, limit time.Duration) time.Duration {
	latest := time.Duration(math.MaxInt64)
	for _, s := range sites {
		if s.Writes {
			latest = min(latest, limit-s.ToLeader+s.Ahead)
		}
	}
	return latest
}

// skew returns how far apart the clocks are.
func skew(sites []Site) time.Duration {
	var slowest, fastest time.Duration // the leader's is zero
	for _, s := range sites {
		slowest = min(slowest, s.Ahead)
		fastest = max(fastest, s.Ahead)
	}
	return fastest - slowest
}

func (p Plan) worst(sites []Site) (write, wait time.Duration) {
	for _, s := range sites {
		if s.Writes {
			write = max(write, p.Latency(s))
		}
		if s.Reads {
			wait = max(wait, p.release(s)-p.holdsFrom(s))
		}
	}
	return write, wait
}

// Latency returns how long a site's writes take. A reply waits for the receipts even if the release does not.
func (p Plan) Latency(s Site) time.Duration { return s.ToLeader + max(p.release(s), s.Heard) }

// Excess returns how much longer than the clock bound a read may wait because the stop time
// is as early as writes need it to be.
func (p Plan) Excess() time.Duration {
	if p.Delay == 0 {
		return 0
	}
	return max(p.Wait-p.bound, 0)
}

func (p Plan) release(s Site) time.Duration {
	if p.Delay == 0 {
		return s.Heard
	}
	return max(p.cleared(s), p.Delay+p.bound-s.Ahead)
}

func (p Plan) holdsFrom(s Site) time.Duration {
	if p.Delay == 0 {
		return s.Received
	}
	return max(s.Received, p.Delay-s.Ahead)
}
