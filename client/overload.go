package client

import (
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/policy/outrun"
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
	wasInVain    atomic.Bool  // since the last review, a write has been crowded out for most of its time

	gauge outrun.Gauge // belongs to Client.watch
}

// A workload is what a connection has seen of its node's writes.
type workload struct {
	isWorking atomic.Bool

	// These are since the last review.
	carried    atomic.Int64
	crowdedOut atomic.Bool

	carriedAt, crowdedOutAt time.Time // belong to Client.watch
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
		if cn.crowdedOut.Swap(false) {
			cn.crowdedOutAt = now
		}
		cn.isWorking.Store(now.Sub(cn.carriedAt) < workingMemory)
		waiting += cn.writesAtNode()
	}
	s.gauge.NoteQueue(now, waiting)

	// Callers that wait for their replies make no queue grow, but may be too many for their time-out all the same.
	isOutrun := s.wasInVain.Swap(false) && s.gauge.HasFlowedFor(workingMemory) || s.gauge.IsOutrun(max(outrun.Patience, c.opts.Timeout/2))
	s.isOverloaded.Store((isOutrun || s.isOverloaded.Load()) && c.areMostNodesFull(now))
}

// areMostNodesFull goes by the nearest nodes that have lately carried writes. One that is full by itself has neighbours with room.
func (c *Client) areMostNodesFull(now time.Time) bool {
	r := c.routes.Load()
	for _, conns := range [...][]*conn{r.local, r.remote} {
		used, full := 0, 0
		for _, cn := range conns {
			if now.Sub(cn.carriedAt) >= outrun.Memory {
				continue
			}
			if used++; now.Sub(cn.crowdedOutAt) < outrun.Memory {
				full++
			}
		}
		if used > 0 {
			return 2*full > used
		}
	}
	return false
}

// writesAtNode counts the attempts on a connection and its sides.
func (cn *conn) writesAtNode() int {
	cn.mu.Lock()
	writes := cn.pending.writes
	cn.mu.Unlock()
	for _, side := range cn.sideConns() {
		writes += side.writesAtNode()
	}
	return writes
}

// givesWay reports whether a write that a working node has had no room for ends with that. The caller holds k.mu.
// One that may have run is still pursued, and so is a put-back.
func (k *call) givesWay() bool {
	s := &k.client.strain
	if s.isOverloaded.Load() {
		return !k.inDoubt && k.attempts == 1 && !k.outlivesClose
	}
	if time.Until(k.deadline) < k.client.opts.Timeout/4 {
		s.wasInVain.Store(true)
	}
	return false
}
