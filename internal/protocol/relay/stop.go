package relay

import "slices"

// This file is for a host that is about to end the client's connection.

var replyStopping = []byte("-TRYAGAIN the command had no effect: the edge is stopping\r\n")

// Unhold lets a held write go.
func (r *Relay) Unhold(c *Command) {
	c.IsHeld = false
	r.dispatch()
}

// RefuseHeld refuses a held write, and all writes behind it.
func (r *Relay) RefuseHeld(c *Command) {
	if c.done || c.serial == 0 { // The host may have refused it itself.
		return
	}
	r.refuseWrites(r.queue[slices.Index(r.queue, c):], replyStopping)
	r.dispatch()
}

// EndBlockedReads gives each read that has Stages a reply, as if its time were up.
func (r *Relay) EndBlockedReads(reply []byte) {
	for i, c := range r.queue {
		if c.Stages == nil {
			continue
		}
		c.finish(reply, false)
		r.renew()
		if i < r.line.sent {
			r.move(true)
		}
		c.disarm()
	}
	r.dispatch()
}
