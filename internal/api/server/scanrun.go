package server

import "github.com/perchdb/perch/internal/protocol/wire"

// A scanRun lets the consecutive scans and XLENs of a connection share one barrier. They still run one at a time, and each hands it on.
//
// A barrier serves every read that had arrived when it was submitted. But no read may show less than the one before it:
//
//   - A scan shows what this node has saved, which is no less than the barrier saw, and only grows. So it may follow any read of the run.
//   - XLEN, and a DBSIZE that needs no count, show just what the barrier saw. Behind a scan they need a new one.
type scanRun struct {
	received int // how much input the connection had had before the first barrier

	barrier     []byte    // its reply; nil until there is one
	date        wire.Time // by which scans leave out due keys; zero until the first
	isOvertaken bool      // a read has shown a state beyond the barrier
}

func (r *scanRun) forget() { r.barrier, r.isOvertaken = nil, false }

// forgetIfOvertaken is for a read that shows just what its barrier saw.
func (r *scanRun) forgetIfOvertaken() (hasForgotten bool) {
	if hasForgotten = r.isOvertaken; hasForgotten {
		r.forget()
	}
	return hasForgotten
}

func (p *pending) passBarrierOfRun() (reply []byte, failure error) {
	if p.run.barrier == nil {
		p.run.barrier, failure = p.passBarrier()
	}
	return p.run.barrier, failure
}

func (p *pending) sharesBarriers() bool { return p.scan != nil || p.query != nil && p.query.IsLength() }

// continueRun is for an untagged read that has ended. It runs under the connection's lock.
func (c *conn) continueRun(p *pending) {
	for next := range c.order.Waiting() {
		if p.failure == nil && p.sharesBarriers() && next.sharesBarriers() && next.received <= p.run.received {
			next.run = p.run
		}
		return
	}
}
