// Package expiry keeps writes from outrunning the ending of keys.
package expiry

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// promise is how late a key may end in a healthy cluster.
	promise = time.Second

	// minWeight is what a short key counts as. Short keys cost by their number, and long ones by their bytes.
	minWeight = 64

	// maxCredit is the most that writers can save up.
	maxCredit = 1 << 20

	// trickle is the weight that may be given lifetimes in a second even if no key ends: 1,024 short keys.
	trickle = 64 << 10
)

// Weight is about what it costs to end a key.
func Weight(key []byte) int { return max(len(key), minWeight) }

// A Brake holds back this node's writes that set lifetimes, while keys are ending late.
//
// The leader ends keys as fast as the cluster bears, but writers can be faster. Then every key, a lock
// too, would end later and later. To stop all such writes would turn one mass expiry into an outage.
// So they go on at half the rate at which keys end, and the backlog shrinks whatever that rate is.
//
// Every node sees in the log which keys get a lifetime and which end. So all keep the same
// account without a message. Several may spend one credit, and the debt is then paid off.
//
// A brake only withholds. No answer depends on it. The loop and the applier both use it.
type Brake struct {
	isOn atomic.Bool

	mu       sync.Mutex
	credit   int // weight that may still be given lifetimes, by the log
	inFlight int // weight of this node's writes that are not in that account yet
	spare    int // weight that this node may give to lone keys, whatever the credit
	at       time.Duration
}

// Earn is told the monotonic time, a few times a second.
func (b *Brake) Earn(now time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	earned := int(trickle * min(now-b.at, time.Second).Seconds())
	b.at = now
	b.credit = min(b.credit+earned, maxCredit)
	b.spare = min(b.spare+earned, trickle)
}

// Review is told how long the oldest key has been due.
func (b *Brake) Review(late time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.IsOn() {
		b.credit = 0 // The account starts when the brake goes on.
	}
	b.isOn.Store(late > promise)
}

// IsOn reports whether keys are ending late.
func (b *Brake) IsOn() bool { return b.isOn.Load() }

// Added is told of each key that gets a lifetime in the log.
func (b *Brake) Added(key []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.credit -= Weight(key)
}

// Removed is told of each key that ends in the log, or loses its lifetime.
func (b *Brake) Removed(key []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.credit += Weight(key) / 2
}

// Holds reports whether a write that sets lifetimes must wait. A lone write has one key, and nothing
// waits before it on its connection. That is how a lock is taken, and it need not wait behind a flood.
func (b *Brake) Holds(isLone bool) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.IsOn() && b.credit <= b.inFlight && (!isLone || b.spare <= 0)
}

// Start is told of a write that goes on its way.
func (b *Brake) Start(weight int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.credit <= b.inFlight {
		b.spare = max(b.spare-weight, -trickle)
	}
	b.inFlight += weight
}

// Finish follows Start, once the write has run or is lost.
func (b *Brake) Finish(weight int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.inFlight -= weight
}
