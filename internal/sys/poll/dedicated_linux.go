package poll

import (
	"runtime"
	"time"
	_ "unsafe" // for go:linkname

	"golang.org/x/sys/unix"

	"github.com/perchdb/perch/internal/sys/priority"
)

// A dedicated worker waits for input in the kernel, and keeps its thread and one of Go's processors meanwhile.
//
// Through Go's poller a packet wakes whichever thread is waiting there, if any is, and the kernel may
// queue that one behind a compaction. Here it wakes the worker itself, with a priority that lets it
// take a core at once. No other thread has a part in a read. See journal/read-latency.md.

const (
	// It yields once in each stint. After 10 ms Go would preempt it, and wake another thread to take it over.
	stint = 4 * time.Millisecond

	// It is boosted only after a stint with less work than this, so a flood of reads starves nobody.
	lightStint = stint * 3 / 4

	// After one with more work than this it is an ordinary worker again, since it hardly waits.
	fullStint = stint * 7 / 8

	// So it is when no guest has replied for this long. Writes alone are better off with an
	// ordinary worker, whose thread goes on to run the goroutine that they wake.
	quietAfter = 20 * time.Millisecond

	// With fewer processors, Go has none to spare.
	minProcessors = 2 + KeptProcessors
)

// goyield is runtime.Gosched, except that it wakes no thread. Go keeps it for callers like this one.
//
//go:linkname goyield runtime.goyield
func goyield()

// leavePoller comes before a goroutine keeps its thread. That may have been the one that waited
// for Go's timers and sockets, and no other takes that job unless it is woken.
func leavePoller() { runtime.Gosched() }

// workDedicated makes the caller the dedicated worker, if there is to be one. Like workShift, it
// reports whether it ran out of work.
func (p *poller) workDedicated(r *round) (idle bool) {
	if runtime.NumCPU() == 1 || runtime.GOMAXPROCS(0) < minProcessors {
		return true
	}
	if !p.dedicated.CompareAndSwap(false, true) {
		return true
	}
	defer p.dedicated.Store(false)
	leavePoller()
	var boost priority.Boost
	defer boost.Drop()
	busy := lightStint
	for replied := time.Now(); time.Since(replied) < quietAfter; {
		r.replied = false
		beforeWait := boost.Drop
		if busy < lightStint {
			beforeWait = boost.Follow
		}
		busy = p.workStint(r, beforeWait)
		if r.rescued || busy > fullStint {
			return false
		}
		if r.replied {
			replied = time.Now()
		}
	}
	return true
}

// workStint returns how much of the stint it spent in rounds.
func (p *poller) workStint(r *round, beforeWait func()) (busy time.Duration) {
	var room [mostInRounds]unix.EpollEvent
	cores, places := p.size()
	for start, yielded := time.Now(), false; time.Since(start) < stint && !r.rescued; yielded = true {
		beforeWait()
		wanted := p.roundSize(cores, places)
		events := p.events.block(room[:wanted], stint)
		if !yielded {
			goyield() // Right after a round, the goroutines that it has woken would take this thread.
		}
		if len(events) == wanted {
			p.hire(cores)
		}
		if len(events) > 0 {
			busy += p.serve(r, events, places)
		}
	}
	return busy
}
