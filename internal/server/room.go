package server

import "sync"

// Between packets a connection gives up the room in which it parses requests and builds
// replies. The next connection on that core then finds it in the processor's cache. With
// a few hundred connections each one's own would have left it, and quiet ones need none.
var (
	spareBatches = sync.Pool{New: func() any { return new(batch) }}
	spareOuts    = sync.Pool{New: func() any { return new([]byte) }}
)

// loans are the holders that a connection's room came in, and goes back in.
type loans struct {
	batch *batch
	out   *[]byte
}

// borrowBatch keeps a batch that the receiver has made for itself.
func (c *conn) borrowBatch() {
	if c.loans.batch != nil {
		return
	}
	c.loans.batch = spareBatches.Get().(*batch)
	if c.batch.requests == nil {
		c.batch = *c.loans.batch
	}
	*c.loans.batch = batch{}
}

// returnBatch is for when every request has been taken.
func (c *conn) returnBatch() {
	*c.loans.batch = c.batch
	spareBatches.Put(c.loans.batch)
	c.batch = batch{}
	c.loans.batch = nil
}

// borrowOut keeps replies that are yet to be written.
func (c *conn) borrowOut() {
	if c.loans.out != nil {
		return
	}
	c.loans.out = spareOuts.Get().(*[]byte)
	c.out = append(*c.loans.out, c.out...)
	*c.loans.out = nil
}

// returnOut is for when every reply has been flushed.
func (c *conn) returnOut() {
	*c.loans.out = c.out
	spareOuts.Put(c.loans.out)
	c.out = nil
	c.loans.out = nil
}
