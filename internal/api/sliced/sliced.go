// Package sliced scans a node's saved state on behalf of clients, so that no scan starves the others, or waits for a disk that hangs.
//
// Scans run in short turns, on at most a quarter of the processors. Go would let each
// keep one for 10 ms at a time, and a few of those in a row starve all clients.
package sliced

import (
	"bytes"
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/sys/fair"
)

const (
	// A scan lets others have its processor this often. It looks at the clock after so many bytes of keys and values.
	sliceTime = 500 * time.Microsecond
	checkSize = 2 << 10

	hangInterval = 100 * time.Millisecond
)

// A Visitor is given one key after another, until it returns false.
type Visitor = func(key, value []byte) bool

// Host is what scans need of their server. Any goroutine may call these.
type Host struct {
	// Yield comes before each turn.
	Yield func()

	// DiskIsHung reports whether a scan may never end.
	DiskIsHung func() bool

	// Go starts a goroutine. The state must stay open until that ends.
	Go func(func())
}

// Scans is what all scans of a server share.
type Scans struct {
	host  Host
	turns *fair.Turns
}

// New returns Scans for the processors that there are.
func New(host Host) *Scans { return &Scans{host, fair.NewTurns(max(runtime.GOMAXPROCS(0)/4, 1))} }

// A State is one whose scans take their user's turns.
type State struct {
	machine.State
	scans  *Scans
	user   string
	onHang func()
}

// Of returns a state for one user. If onHang is set, a scan that meets a hung disk calls it and
// ends early. What it has found then means nothing.
func (s *Scans) Of(state machine.State, user string, onHang func()) State {
	return State{state, s, user, onHang}
}

// Scan implements machine.State.
func (s State) Scan(space machine.Space, from, to []byte, visit Visitor) {
	from, to = bytes.Clone(from), bytes.Clone(to) // The walk may outlast this call.
	s.run(func(sliced Visitor) { s.State.Scan(space, from, to, sliced) }, visit)
}

// ScanAround implements machine.Skipper.
func (s State) ScanAround(from []byte, gap machine.Gap, visit Visitor) {
	from = bytes.Clone(from)
	s.run(func(sliced Visitor) { machine.ScanAround(s.State, from, gap, sliced) }, visit)
}

// Count runs a function that counts keys, and visits those that it has to read. The result means nothing if ctx has ended.
func (s State) Count(ctx context.Context, count func(Visitor) int64) int64 {
	var keys atomic.Int64
	isWanted := func(_, _ []byte) bool { return ctx.Err() == nil }
	s.run(func(sliced Visitor) { keys.Store(count(sliced)) }, isWanted)
	return keys.Load()
}

func (s State) run(walk func(Visitor), visit Visitor) {
	if s.onHang == nil {
		s.slice(walk, visit)
	} else if !s.sliceUnlessHung(walk, visit) {
		s.onHang()
	}
}

// slice takes its first turn only at the first key. The state may have a lock that other scans
// hold while they wait for a turn, so a scan that has a turn must not wait for that lock.
func (s State) slice(walk func(Visitor), visit Visitor) {
	var turn fair.Turn
	var began time.Time // zero without a turn
	unchecked := 0
	walk(func(key, value []byte) bool {
		if began.IsZero() {
			turn, _ = s.scans.turns.Take(context.Background(), s.user) // only its context could fail it
			runtime.Gosched()
			s.scans.host.Yield()
			began = time.Now()
		}
		more := visit(key, value)
		unchecked += len(key) + len(value)
		if unchecked < checkSize {
			return more
		}
		unchecked = 0
		if time.Since(began) >= sliceTime {
			turn.End()
			began = time.Time{}
		}
		return more
	})
	if !began.IsZero() {
		turn.End()
	}
}

// sliceUnlessHung walks on another goroutine, which it leaves behind if the disk hangs. Either way, visit
// is not called after it has returned. No walk begins during a hang, so those goroutines do not pile up.
func (s State) sliceUnlessHung(walk func(Visitor), visit Visitor) (isWhole bool) {
	host := &s.scans.host
	if host.DiskIsHung() {
		return false
	}
	var mu sync.Mutex
	isWanted := true
	done := make(chan struct{})
	host.Go(func() {
		defer close(done)
		s.slice(walk, func(key, value []byte) bool {
			mu.Lock()
			defer mu.Unlock()
			return isWanted && visit(key, value)
		})
	})
	for !host.DiskIsHung() {
		select {
		case <-done:
			return true
		case <-time.After(hangInterval):
		}
	}
	mu.Lock()
	defer mu.Unlock()
	isWanted = false
	return false
}
