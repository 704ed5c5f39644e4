package health

import (
	"math"
	"time"
)

const (
	// A record is forgotten over about this time.
	recordMemory = 3 * time.Minute

	// One freeze adds this much at most, so that it takes several to make a pattern.
	heaviestFreeze = 200 * time.Millisecond

	// A longer one is an outage, or an operator's drill, and says little about the next minutes.
	longestFreeze = 1500 * time.Millisecond

	// BadRecord is where a record becomes bad. That takes four freezes or more, and is 0.4% of the
	// time if they go on. A p99 allows 1% to all nodes together.
	BadRecord = 700 * time.Millisecond

	// A node that has been mended asks for a lease after this long, and so has one within the
	// 75 s that are promised. One that has not shows it by its next freeze, as its record is still bad.
	longestUnsteady = 70 * time.Second

	// Every machine has a hiccup now and then. It is no relapse unless it is this long,
	// with any others of the last few seconds.
	leastRelapse  = 100 * time.Millisecond
	relapseMemory = 5 * time.Second

	// And a slight relapse earns only a short rest: this many times its length.
	restFactor = longestUnsteady / heaviestFreeze
)

// Record is a node's long memory of the time that it has lost to freezes.
//
// A node on a noisy host is well for seconds or minutes between them. That is long enough
// for its peers to forgive it (see Standing), and yet it sets the tail of every write. So
// once its record is bad, it counts as unsteady until it has been well for about as long
// as the trouble had lasted. One bad spell is then soon over, and a second is not.
type Record struct {
	at       time.Duration // of the last freeze, as of when these three hold
	lost     time.Duration // fading over recordMemory
	lately   time.Duration // the same, over relapseMemory
	age      time.Duration // of what is in lost, on average
	steadyAt time.Duration
}

// Froze records a freeze that ended now.
func (r *Record) Froze(now, length time.Duration) {
	if length > longestFreeze {
		return
	}
	length = min(length, heaviestFreeze)
	elapsed, before := now-r.at, r.Lost(now)
	r.at, r.lost, r.lately = now, before+length, fade(r.lately, elapsed, relapseMemory)+length
	r.age = time.Duration(float64(r.age+elapsed) * float64(before) / float64(r.lost))
	if r.lost > BadRecord && r.lately > leastRelapse {
		r.steadyAt = max(r.steadyAt, now+min(2*r.age, restFactor*r.lately, longestUnsteady))
	}
}

// Lost returns about how much time was lost in the last few minutes.
func (r *Record) Lost(now time.Duration) time.Duration { return fade(r.lost, now-r.at, recordMemory) }

// Unsteady reports whether more freezes are to be expected.
func (r *Record) Unsteady(now time.Duration) bool { return now < r.steadyAt }

func fade(sum, elapsed, memory time.Duration) time.Duration {
	return time.Duration(float64(sum) * math.Exp(-float64(elapsed)/float64(memory)))
}
