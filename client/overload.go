package client

import (
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/policy/overload"
)

// A node that has no room for a write may be cut off, or may be working off a stall. A retry then succeeds. But in an
// overload each retry only takes another write's place, and makes the cluster refuse ten times what it is offered.
// So once the client's writes have outrun the cluster, a refusal by a node that carries others goes to the caller.

// A node counts as working for this long after it has carried a write. That outlasts a takeover.
const workingMemory = time.Second

// A strain is what a client knows of an overload.
type strain struct {
	isOverloaded atomic.Bool
	retrying     atomic.Int64 // calls that wait for their next attempt

	// These are since the last review.
	wasCrowdedOut atomic.Bool // a working node has had no room for a write
	wasInVain     atomic.Bool // and that write had used up most of its time

	// These belong to Client.watch.
	gauge     overload.Gauge
	refusedAt time.Time
}

// A workload is what a connection has seen of its node's writes.
type workload struct {
	carried   atomic.Int64 // since the last review
	isWorking atomic.Bool
	carriedAt time.Time // belongs to Client.watch
}

// reviewStrain is for Client.watch.
func (c *Client) reviewStrain(now time.Time) {
	s := &c.strain
	waiting := int(s.retrying.Load())
	for _, cn := range c.conns() {
		if carried := cn.carried.Swap(0); carried > 0 {
			s.gauge.NoteAnswers(int(carried))
			cn.carriedAt = now
		}
		cn.isWorking.Store(now.Sub(cn.carriedAt) < workingMemory)
		cn.mu.Lock()
		waiting += cn.pending.count
		cn.mu.Unlock()
	}
	s.gauge.NoteQueue(now, waiting)
	if s.wasCrowdedOut.Swap(false) {
		s.refusedAt = now
	}
	// Callers that wait for their replies make no queue grow, but may be too many for their time-out all the same.
	isOutrun := s.wasInVain.Swap(false) && s.gauge.HasFlowedFor(workingMemory) || s.gauge.IsOutrun()
	s.isOverloaded.Store(now.Sub(s.refusedAt) < overload.Memory && (isOutrun || s.isOverloaded.Load()))
}

// givesWay reports whether a write that a working node has had no room for ends with that. The caller holds k.mu.
// One that may have run is still pursued, and so is a put-back.
func (k *call) givesWay() bool {
	s := &k.client.strain
	if !s.wasCrowdedOut.Load() {
		s.wasCrowdedOut.Store(true)
	}
	if s.isOverloaded.Load() {
		return !k.inDoubt && k.attempts == 1 && !k.outlivesClose
	}
	if time.Until(k.deadline) < k.client.opts.Timeout/4 {
		s.wasInVain.Store(true)
	}
	return false
}
