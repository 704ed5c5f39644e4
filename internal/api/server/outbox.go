package server

import (
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/sys/stock"
)

// This file makes a pipeline of writes cheap. It runs under the connection's lock.

// A Submission is the arguments of one Backend.Submit.
type Submission struct {
	Command []byte
	Place   *sequence.Place
	Done    machine.Done
}

// An outbox lets the writes of one packet go to the backend together.
//
// The backend's inbox and the count of memory are shared by all connections. To take their
// cache lines from another core for each write would be a third of a connection's work.
//
// A write stays here only while the connection takes the next, which it has already parsed.
type outbox struct {
	submissions []Submission
	pendings    stock.Stock[pending]
	isGathering bool
	billed      int           // of the connection's pendingBytes, to its share
	head        [64]byte      // room for a kv.Draft
	age         time.Duration // see ageOfRun
}

// ageOfRun is age, with one look at the clock for the writes that go together.
func (c *conn) ageOfRun() time.Duration {
	o := &c.outbox
	if !o.isGathering {
		return c.age()
	}
	if o.age == 0 {
		o.age = c.age()
	}
	return o.age
}

// mayGatherMore keeps what is not yet counted within the allowance that every connection has anyway.
func (c *conn) mayGatherMore() bool {
	return c.pendingBytes-c.outbox.billed < allowance && c.batch.writeFollows()
}

// writeFollows reports whether the request after the next is a write that can be taken without waiting.
func (b *batch) writeFollows() bool {
	if b.taken+1 == len(b.requests) {
		return false
	}
	r := &b.requests[b.taken+1]
	return r.is(kv.Write) && !r.isForScripts()
}

func (c *conn) addToOutbox(s Submission) {
	c.outbox.submissions = append(c.outbox.submissions, s)
	if !c.outbox.isGathering {
		c.handOver()
	}
}

// handOver empties the outbox, and brings the count of memory up to date. It must come before any wait.
func (c *conn) handOver() {
	o := &c.outbox
	o.age = 0
	o.pendings.Return(&sparePendings)
	if o.billed != c.pendingBytes {
		c.share.buffered.add(c.pendingBytes - o.billed)
		o.billed = c.pendingBytes
	}
	if len(o.submissions) > 0 {
		c.server.options.SubmitAll(o.submissions)
		clear(o.submissions)
		o.submissions = o.submissions[:0]
	}
}

func submitEachTo(backend Backend) func([]Submission) {
	return func(all []Submission) {
		for _, s := range all {
			backend.Submit(s.Command, s.Place, s.Done)
		}
	}
}
