package server

import (
	"sync"

	"github.com/perchdb/perch/internal/machine"
)

const maxBarriersInFlight = 32

// barriers keeps one user's reads of the log and of all keys from filling the log. A barrier serves
// every read that began before it was submitted. So once some are in flight, further reads share the next.
type barriers struct {
	mu       sync.Mutex
	inFlight int
	next     *sharedBarrier // nil unless a read waits for room
}

// A sharedBarrier has its reply or its error once passed is closed.
type sharedBarrier struct {
	passed chan struct{}
	reply  []byte
	err    error
}

// join returns a barrier that had not been submitted when it was called.
func (all *barriers) join(submit func(machine.Done)) *sharedBarrier {
	all.mu.Lock()
	if all.next == nil {
		all.next = &sharedBarrier{passed: make(chan struct{})}
	}
	b := all.next
	all.mu.Unlock()
	all.submitNext(submit)
	return b
}

func (all *barriers) submitNext(submit func(machine.Done)) {
	b := all.takeNext()
	if b == nil {
		return
	}
	submit(func(reply []byte, err error) {
		b.reply, b.err = reply, err
		close(b.passed)
		all.mu.Lock()
		defer all.mu.Unlock()
		all.inFlight--
		if all.next != nil {
			go all.submitNext(submit) // The backend may hold a lock of its own.
		}
	})
}

func (all *barriers) takeNext() *sharedBarrier {
	all.mu.Lock()
	defer all.mu.Unlock()
	b := all.next
	if b == nil || all.inFlight == maxBarriersInFlight {
		return nil
	}
	all.next = nil
	all.inFlight++
	return b
}
