package profile

import "time"

// This file says which writes may start before a Pipeline's deadline. One that has started can no longer be refused,
// and would be in doubt if its reply came late. A write takes if its reply may be the only copy of some data.

// IsTooLate reports whether a write must be refused, with some time left.
func IsTooLate(left time.Duration, takes bool) bool {
	return left < WriteTime || takes && left < TakingTime
}

const (
	// A write counts as 1, and 1 more for each KiB. One that takes may be a slow script.
	takingWork = 32

	// assumedWork counts as done in the second before a pipeline began.
	assumedWork = 8 << 10
)

// Work returns what a write of some bytes counts as, for HasEnoughWork.
func Work(bytes int, takes bool) int {
	if takes {
		return takingWork + bytes>>10
	}
	return 1 + bytes>>10
}

// HasEnoughWork reports whether the next write must wait for some of those under way. They are
// only as much work as is likely to be done in half of the time that is left, going by what has been done so far.
func HasEnoughWork(underWay, done int, elapsed, left time.Duration) bool {
	rate := float64(assumedWork+done) / (elapsed + time.Second).Seconds()
	return float64(underWay) > rate*left.Seconds()/2
}

// A Lap is how long a write took, and how much work was under way when it started, its own included.
// All of that was done in that time. So a Lap shows a high rate sooner than the total does, most of whose time may be distance.
type Lap struct {
	Work int
	Took time.Duration
}

// Allows reports whether some work is likely to be done in half of the time that is left.
func (l Lap) Allows(underWay int, left time.Duration) bool {
	return float64(underWay)*l.Took.Seconds() < float64(l.Work)*left.Seconds()/2
}
