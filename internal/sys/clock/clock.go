// Package clock reads the two clocks that the protocol runs on.
package clock

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// origin is Mono at the start. It is far from zero so that a time that was
	// never set looks long past.
	origin = time.Hour

	// tolerance bounds how much suspended time can go uncounted. Leases allow
	// 50 ms for the error of clocks (R1).
	tolerance = time.Millisecond

	// maxWander is how far drift may take the wall clock from true time.
	maxWander = 25 * time.Millisecond
)

// Skew makes a clock wrong on purpose, for tests. Either part may be negative. It lets one machine show how nodes
// treat bad clocks, and gains no speed. It is off because a wrong clock can break the bounds that reads rely on,
// so never set it in production. journal/hot-keys.md ("Wrong clocks") has a run with offsets of an hour.
type Skew struct {
	Offset   time.Duration // of the wall clock
	DriftPPM float64       // of both clocks

	// If StepAfter is set, the wall clock is right at first, and steps by Offset after so long.
	StepAfter time.Duration
}

// Clock gives readings whose Mono runs through suspend, as leases need (R1).
//
// Every local read needs one. The system has such a clock, but Go can reach it
// only by a system call, while time.Now stays in user space. So Clock uses the
// monotonic clock of time.Now, which stops during suspend, and adds the time
// spent suspended. It asks the system for that again whenever the wall clock has
// jumped against the monotonic one, as it does at every resume. The wall clock
// is only that hint: setting it costs one system call, and never moves Mono.
//
// A Clock is safe for concurrent use.
type Clock struct {
	skew   Skew
	source source
	base   time.Duration // what source.boot said when source.now said zero

	mu     sync.Mutex // held to replace anchor
	anchor atomic.Pointer[anchor]
}

// source is the system's clocks.
type source struct {
	now  func() (awake, wall time.Duration) // cheap; awake stops during suspend
	boot func() time.Duration               // dear; runs through suspend
}

// An anchor holds for as long as the wall clock stays at lead.
type anchor struct {
	lead      time.Duration // wall less awake, read before suspended was
	suspended time.Duration // since the Clock was made; never shrinks
}

// New returns a clock with the given skew.
func New(skew Skew) *Clock { return NewWithBootTime(skew, bootTime) }

// NewWithBootTime is New for a machine whose time since its boot, suspended or not, comes from boot.
func NewWithBootTime(skew Skew, boot func() time.Duration) *Clock {
	start := time.Now()
	s := source{boot: boot, now: func() (awake, wall time.Duration) {
		t := time.Now()
		return t.Sub(start), time.Duration(t.UnixNano())
	}}
	if skew.StepAfter > 0 {
		return newClock(Skew{DriftPPM: skew.DriftPPM}, s.stepping(skew.Offset, skew.StepAfter))
	}
	return newClock(skew, s)
}

func (s source) stepping(by, after time.Duration) source {
	return source{boot: s.boot, now: func() (awake, wall time.Duration) {
		awake, wall = s.now()
		if awake >= after {
			wall += by
		}
		return awake, wall
	}}
}

func newClock(skew Skew, s source) *Clock {
	c := &Clock{skew: skew, source: s}
	var lead time.Duration
	lead, c.base = s.measure()
	c.anchor.Store(&anchor{lead: lead})
	return c
}

// Now reads both clocks.
func (c *Clock) Now() wire.Time {
	awake, wall := c.source.now()
	a := c.anchor.Load()
	for (wall - awake - a.lead).Abs() > tolerance {
		// The thread may only have been preempted between the two clocks. That must not
		// look like a step (R9), so read them again.
		a = c.reanchor()
		awake, wall = c.source.now()
	}
	elapsed := awake + a.suspended
	drift := time.Duration(float64(elapsed) * c.skew.DriftPPM * 1e-6)
	bound := max(maxWander, c.skew.Offset.Abs())
	return wire.Time{
		Mono: origin + elapsed + drift,
		Wall: wall + min(max(c.skew.Offset+drift, -bound), bound),
	}
}

// Mono is Now for a caller that needs no wall clock.
func (c *Clock) Mono() time.Duration { return c.Now().Mono }

func (c *Clock) reanchor() *anchor {
	c.mu.Lock()
	defer c.mu.Unlock()
	lead, base := c.source.measure()
	a := &anchor{lead: lead, suspended: max(c.anchor.Load().suspended, base-c.base)}
	c.anchor.Store(a)
	return a
}

// measure returns how far the wall and boot clocks are ahead of the awake one.
// It tries again if it was interrupted, which would count as error.
func (s source) measure() (wallLead, bootLead time.Duration) {
	for {
		before, wall := s.now()
		boot := s.boot()
		if after, _ := s.now(); after-before <= tolerance {
			return wall - before, boot - after
		}
	}
}

func bootTime() time.Duration {
	var t unix.Timespec
	if err := unix.ClockGettime(throughSuspend, &t); err != nil {
		panic(fmt.Sprintf("clock: this system has no clock that runs through suspend: %v", err))
	}
	return time.Duration(t.Nano())
}
