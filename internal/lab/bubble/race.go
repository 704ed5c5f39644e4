//go:build race

package bubble

import (
	"runtime"
	"sync"
)

var narrowed struct {
	sync.Mutex
	bubbles, processors int
}

// spareRaceDetector keeps the process to one processor while any bubble runs.
//
// All timers of a bubble share one context of the race detector, and a timer that is due at once fires on
// its caller's thread. Two at a time crash the detector (https://github.com/golang/go/issues/78156).
// It finds races without parallelism too.
func spareRaceDetector() (undo func()) {
	narrowed.Lock()
	defer narrowed.Unlock()
	if narrowed.bubbles++; narrowed.bubbles == 1 {
		narrowed.processors = runtime.GOMAXPROCS(1)
	}
	return func() {
		narrowed.Lock()
		defer narrowed.Unlock()
		if narrowed.bubbles--; narrowed.bubbles == 0 {
			runtime.GOMAXPROCS(narrowed.processors)
		}
	}
}
