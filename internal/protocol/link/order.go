package link

import "time"

// An Order is calls that take effect in the order of their start, such as the reads of one client's connection (R36).
//
// Two peers could answer two of them in the wrong order. So all that are open are with one peer, as one stream on one
// connection, and that peer keeps their order. If they have to move, all are sent again, and the first peer's further
// replies are void. Any two calls are therefore either answered by one stream, or the second is sent after the
// first was answered.
//
// Once a call has ended without an answer, all behind it are Returned, even those that start later. The zero Order is ready.
type Order struct {
	calls    []*Call // that are open
	stream   uint64
	isBroken bool
	reviewed time.Duration // when a nearer peer was last looked for
}

func (call *Call) isFirst() bool { return call.Order == nil || call.Order.calls[0] == call }

func (o *Order) removeFirst() {
	if o != nil {
		o.calls[0] = nil
		o.calls = o.calls[1:]
	}
}

// joinOrder returns the peer to which a new call must go, or nil.
func (c *Caller) joinOrder(call *Call, now time.Duration) (to *peer) {
	o := call.Order
	if len(o.calls) > 0 && now-o.reviewed >= unfitTime { // A busy Order would otherwise never come back from afar.
		o.reviewed = now
		if first := o.calls[0]; first.peer.isReachable() {
			if better := c.betterPeer(first, now); better != nil {
				c.moveOrder(o, better)
			}
		}
	}
	switch {
	case o.isBroken:
	case len(o.calls) == 0:
		to, _ = c.choose(call, now)
		c.beginStream(o)
	case c.mayFollow(call, o.calls[0].peer):
		to = o.calls[0].peer
	}
	if to == nil {
		o.isBroken = true
		return nil
	}
	o.calls = append(o.calls, call)
	return to
}

func (c *Caller) mayFollow(call *Call, p *peer) bool {
	return p.isReachable() && call.Task.Suits(c.view, p.Peer)
}

func (c *Caller) beginStream(o *Order) {
	c.lastID++
	o.stream = c.lastID
}

func (c *Caller) moveOrder(o *Order, to *peer) {
	c.beginStream(o)
	for i, call := range o.calls {
		if i > 0 && !c.mayFollow(call, to) {
			c.breakOrder(o, i, Returned)
			return
		}
		c.send(call, to)
	}
}

// breakOrder ends one call with a status, and returns all behind it.
func (c *Caller) breakOrder(o *Order, from int, status Status) {
	ended := o.calls[from:]
	o.calls, o.isBroken = o.calls[:from:from], true
	for _, call := range ended {
		c.end(call, status, nil)
		status = Returned
	}
}
