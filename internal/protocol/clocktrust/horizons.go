package clocktrust

import "github.com/perchdb/perch/internal/protocol/horizon"

// ForHorizons returns the verdict on the reading that was last given to Read (R32). As with a stamp,
// a clock that seems slow is taken to be ahead by its whole error.
func (j *Judge) ForHorizons() horizon.Reading {
	now := j.steps.last
	switch {
	case !j.trusted:
		return horizon.Reading{Now: now, Interrupted: j.steppedAt == now.Mono && !j.bad}
	case j.daemon != nil:
		return horizon.Reading{Now: now, Trusted: j.Claim().Middle + j.lag(), Ceiling: j.Ceiling()}
	}
	return horizon.Reading{Now: now, Trusted: now.Wall + j.lag(), Bound: j.promised}
}
