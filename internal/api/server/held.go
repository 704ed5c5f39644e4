package server

import (
	"sync/atomic"
	"time"
)

const (
	// A user's costly held reads may take an eighth of the loop, and this much in a burst.
	heldTimePerWork = 4 * time.Nanosecond
	heldBurst       = 256 * time.Millisecond

	// A read within these bounds is never costly.
	cheapHeldRoom = 1 << 10
	cheapHeldKeys = 16
	cheapHeldWork = 8 << 10

	// The gate looks at each key of a held read a few times.
	workPerHeldKey = 256
)

// A heldRate bounds the time that one user's held reads take from the protocol's loop, which
// resumes them in order. While the user is over its rate, a read that is not cheap is treated
// as one that the gate refused, and so has to wait for admission like a write.
type heldRate struct {
	paidAt atomic.Int64 // when the user will be out of debt, on the monotonic clock
}

func (r *heldRate) exceeded(now time.Duration) bool {
	return time.Duration(r.paidAt.Load()) > now+heldBurst
}

func (r *heldRate) charge(now time.Duration, work int) {
	if work <= cheapHeldWork {
		return
	}
	if paidAt := r.paidAt.Load(); paidAt < int64(now) {
		r.paidAt.CompareAndSwap(paidAt, int64(now))
	}
	r.paidAt.Add(int64(heldTimePerWork) * int64(work))
}
