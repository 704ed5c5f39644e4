package relay

import "slices"

// This file is for a host that is about to end the client's connection.

var replyStopping = []byte("-TRYAGAIN the command had no effect: the edge is stopping, or must end this connection\r\n")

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

// EndBlockedReads sends each read that has Stages again, with no time left. Only a node can say that there are no entries.
func (r *Relay) EndBlockedReads() {
	for i, c := range r.queue {
		if c.Stages == nil || c.isHurried {
			continue
		}
		if i == 0 {
			r.renew()
		}
		c.isHurried = true
		c.Stages.Hurry()
		if i < r.line.sent {
			r.move(true)
		}
	}
	r.dispatch()
}
