package queue

import "sync"

// A Mutex is a sync.Mutex that may be held while time passes, even simulated time.
// The clock of testing/synctest stands still while a goroutine waits for a sync.Mutex, but not for a channel.
type Mutex struct {
	plain sync.Mutex
	held  chan struct{} // nil on real time; full while it is locked
}

// AllowSimulatedTime comes before the first Lock. It makes a contended lock slower.
func (m *Mutex) AllowSimulatedTime() { m.held = make(chan struct{}, 1) }

// Lock is as for a sync.Mutex.
func (m *Mutex) Lock() {
	if m.held == nil {
		m.plain.Lock()
		return
	}
	m.held <- struct{}{}
}

// TryLock is as for a sync.Mutex.
func (m *Mutex) TryLock() bool {
	if m.held == nil {
		return m.plain.TryLock()
	}
	select {
	case m.held <- struct{}{}:
		return true
	default:
		return false
	}
}

// Unlock is as for a sync.Mutex.
func (m *Mutex) Unlock() {
	if m.held == nil {
		m.plain.Unlock()
		return
	}
	select {
	case <-m.held:
	default:
		panic("unlock of an unlocked Mutex")
	}
}
