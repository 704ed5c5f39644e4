package server

import (
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/forward"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Forwarder is a forward.Forwarder.
type Forwarder interface {
	Forward(forward.Read)
	HasResponder(keys [][]byte) bool
}

// readElsewhere is for a read that this node cannot answer, and that goes alone. Any goroutine may call it.
func (o *Options) readElsewhere(p *pending, now wire.Time, done machine.Done) {
	command := o.redate(p, p.meter(p.encoded), now)
	if o.Forwarder == nil || p.verdict == gate.Lapsed {
		o.Backend.Read(command, done)
		return
	}
	o.Forwarder.Forward(forward.Read{Command: command, Keys: p.keys, Done: done})
}

// forwardInOrder is for a read of a run: see sequence/forwarded.go.
func (c *conn) forwardInOrder(p *pending) {
	if !p.IsAhead() || c.forwarded == nil {
		c.forwarded = new(link.Order)
	}
	p.verdict = gate.Refused
	done := p.done
	if limit, found := c.timeForRead(); found {
		done = p.attemptWithin(limit)
	}
	o := &c.server.options
	command := o.redate(p, p.meter(p.encoded), c.now())
	o.Forwarder.Forward(forward.Read{Command: command, Keys: p.keys, Done: done, Order: c.forwarded, IsAhead: p.IsAhead()})
}

// attemptWithin is doneWithin for a read that may be started again, while the attempt that was given up is still open.
func (p *pending) attemptWithin(limit time.Duration) machine.Done {
	var hasEnded atomic.Bool
	end := func(reply []byte, err error) {
		if !hasEnded.Swap(true) {
			p.done(reply, err)
		}
	}
	timer := time.AfterFunc(limit, func() { end(nil, errTimeIsUp) })
	return func(reply []byte, err error) {
		timer.Stop()
		end(reply, err)
	}
}
