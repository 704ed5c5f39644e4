// Package once is rule R16: a retry must not outlive its token.
//
// A ONCE token cannot be remembered for ever, but a copy of its write can be delayed
// for ever: an origin resends until the write is chosen, and a paused node reads its
// sockets when it wakes. So the log keeps its own time, in numbered ticks, and every
// ONCE write carries one. A token is forgotten a fixed number of ticks after it ran,
// and a write whose tick is that old has no effect.
//
// A second copy can therefore take effect only if its tick is later than the tick at
// which the first copy ran. There are two ways to rule that out:
//
//   - The client states a tick that it saw before it sent the first copy, and puts the
//     same tick on every copy. That needs no clock and has no time limit.
//   - The client states nothing. The origin then takes the tick that it knew before the
//     copy reached its machine (see [Arrivals]), less [Rule.Backdate] and [Rule.ForSlew].
//     Ticks are at least [Rule.Interval] apart, so that is enough if the copy arrived within
//     [Rule.Window] of the first being sent.
package once

import "time"

// A Tick counts the log's own time. It is zero until the first is logged.
type Tick uint64

// A Rule holds the numbers of R16. Results depend on Lifetime and Backdate, so they are
// part of the log's format. Only the simulator uses any rule but [Standard].
type Rule struct {
	// Interval is how long the leader waits after it sees one tick chosen, before it
	// proposes the next.
	Interval time.Duration

	// Lifetime is how many ticks after it ran a token is forgotten.
	Lifetime Tick

	// Backdate is how many ticks earlier than its arrival a write counts as having been
	// first sent, if its client does not say. The rest of Lifetime is its time to reach the log.
	Backdate Tick

	// ForSlew is how many more ticks a time daemon could fit into those, by slewing the leader's
	// clock fast. The origin takes them off, since old entries must keep their Backdate.
	ForSlew Tick
}

// Standard keeps a token for at least 132 s, and gives stock clients a window of 123 s,
// even if the leader's clock runs an eleventh fast.
var Standard = Rule{Interval: 5 * time.Second, Lifetime: 30, Backdate: 25, ForSlew: 2}

// Window is the time after the first copy is sent, within which every copy that states
// no tick must reach a node's machine.
//
// One tick may be chosen just after the first copy is sent, so it takes n intervals for
// more than n ticks to pass. This allows for a leader's clock that runs 2.5% fast. One that
// is slewed faster shortens the window, but not below 2 minutes under [Standard].
func (r Rule) Window() time.Duration {
	return r.Interval * time.Duration(r.Backdate+r.ForSlew) * 1000 / 1025
}

// Understate returns the tick that an origin writes into a command whose client states none,
// given the tick that it knew before the command arrived.
func (r Rule) Understate(known Tick) Tick {
	return known - min(known, r.ForSlew)
}

// CountBack returns a tick that the log had reached some time before it had another, even if the leader's clock runs an eleventh fast.
func (r Rule) CountBack(known Tick, ago time.Duration) Tick {
	return known - min(known, 1+Tick(ago*12/11/r.Interval))
}

// Assume returns the tick of a write whose client states none, given the tick that its
// origin wrote into it.
func (r Rule) Assume(known Tick) Tick {
	return known - min(known, r.Backdate)
}

// Admits reports whether a write whose token is unknown may take effect at tick now.
//
// A tick from the future is refused because the token would be forgotten while the
// write was still young.
func (r Rule) Admits(write, now Tick) bool {
	if write > now {
		return false
	}
	return now-write < r.Lifetime
}

// Oldest returns the earliest tick whose tokens are still remembered at tick now.
func (r Rule) Oldest(now Tick) Tick {
	return now - min(now, r.Lifetime-1)
}
