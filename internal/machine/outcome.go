package machine

import (
	"errors"
	"fmt"
)

// Done receives the outcome of a command, exactly once, on the protocol's loop. Only the reply
// to a command that was submitted to the log may come on another goroutine.
type Done func(reply []byte, err error)

// The ways in which a command can fail. Errors wrap one of these with a reason.
var (
	ErrNoLease  = errors.New("this node cannot prove that it is current")
	ErrTryAgain = errors.New("the command had no effect")
	ErrLoading  = errors.New("this node is not ready")
	ErrUnknown  = errors.New("the write may or may not take effect")
)

// ErrDisksFull refuses a write for want of room on the voters' disks.
var ErrDisksFull = fmt.Errorf("%w: the cluster's disks are nearly full; delete keys, or give the nodes more space", ErrTryAgain)

// ErrClocksInDoubt is for a write that would give a key a deadline: see calendar.Dating.
var ErrClocksInDoubt = fmt.Errorf("%w: too few of the voters' clocks are seen to agree to give a key a lifetime, or they have stepped", ErrTryAgain)

// ErrTimeGoingBack is for such a write while the closed time is far ahead of the clocks (R33).
var ErrTimeGoingBack = fmt.Errorf("%w: the clocks were set back, and no key gets a lifetime until the keys that had ended are cleared away", ErrTryAgain)

// ErrDeadlineInDoubt is for a command that has no date, and names a key that seems overdue.
var ErrDeadlineInDoubt = fmt.Errorf("%w: too few of the voters' clocks are seen to agree to tell whether a key has expired, or they have stepped", ErrTryAgain)
