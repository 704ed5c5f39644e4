package node

import (
	"sync"
	"time"
)

const (
	// The allowance covers 16,384 small reads at once, and grows back by 1,000 a second.
	fullAllowance = 16384 * readCost
	readCost      = time.Millisecond

	// A read counts once more for each so many bytes of its command.
	bytesPerRead = 256
)

// An allowance lets a node that seems overloaded put some reads through the log, and not shed them.
//
// A node that wakes from a freeze looks overloaded: it has no lease, its connections queue for a
// processor, and its commands have waited long. But that backlog is bounded, and the log can answer it.
// A real overload goes on, soon spends the allowance, and is then shed.
//
// The zero allowance is full. Any goroutine may use it.
type allowance struct {
	mu     sync.Mutex
	fullAt time.Duration // when it will have grown back, on the monotonic clock
}

// take reports whether the allowance covers a read, and if so charges for it.
func (a *allowance) take(command []byte, now time.Duration) bool {
	cost := readCost * time.Duration(1+len(command)/bytesPerRead)
	a.mu.Lock()
	defer a.mu.Unlock()
	fullAt := max(a.fullAt, now) + cost
	if fullAt-now > fullAllowance {
		return false
	}
	a.fullAt = fullAt
	return true
}
