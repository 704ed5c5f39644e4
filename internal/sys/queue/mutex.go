package queue

import (
	"runtime"
	"sync"
	"time"
)

// A Mutex is a sync.Mutex that may be held while a socket is waited for.
type Mutex struct{ sync.Mutex }

// PollsMutexes is set at its start by a test on simulated time, whose clock stands still while a goroutine waits for a sync.Mutex.
var PollsMutexes bool

// Lock is sync.Mutex's.
func (m *Mutex) Lock() {
	if PollsMutexes {
		m.poll()
	} else {
		m.Mutex.Lock()
	}
}

func (m *Mutex) poll() {
	const quickTries, rest = 100, 200 * time.Microsecond
	for tries := 0; !m.TryLock(); tries++ {
		if tries < quickTries {
			runtime.Gosched()
		} else {
			time.Sleep(rest)
		}
	}
}
