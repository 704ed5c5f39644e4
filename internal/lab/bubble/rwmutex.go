package bubble

import "sync"

// An RWMutex is like sync's, but simulated time goes on while a goroutine waits for it. It works outside a bubble too.
type RWMutex struct {
	mu       sync.Mutex
	changed  sync.Cond
	readers  int
	isLocked bool // A writer has the lock, or waits for the readers to leave.
}

// Lock keeps new readers out, and waits for the others.
func (m *RWMutex) Lock() {
	m.when(func() bool { return !m.isLocked }, func() { m.isLocked = true })
	m.when(func() bool { return m.readers == 0 }, func() {})
}

// Unlock ends a Lock.
func (m *RWMutex) Unlock() { m.when(always, func() { m.isLocked = false }) }

// RLock waits for any writer.
func (m *RWMutex) RLock() { m.when(func() bool { return !m.isLocked }, func() { m.readers++ }) }

// RUnlock ends an RLock.
func (m *RWMutex) RUnlock() { m.when(always, func() { m.readers-- }) }

func always() bool { return true }

func (m *RWMutex) when(isReady func() bool, change func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.changed.L == nil {
		m.changed.L = &m.mu
	}
	for !isReady() {
		m.changed.Wait()
	}
	change()
	m.changed.Broadcast()
}
