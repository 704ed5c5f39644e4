package relay

import "slices"

var replyGone = []byte("-TRYAGAIN the command had no effect: its client hung up while it waited behind a blocked one\r\n")

// ClientGone says that the client has hung up while a command that Blocks was waiting. The writes behind that
// command will be refused, since one might take an element for nobody. It is for the command's Caller.Done.
func (r *Relay) ClientGone(blocked *Command) { r.goneAt = blocked.serial }

// refuseOrphans follows ClientGone. No node has those writes, since a command that blocks has the line to itself.
func (r *Relay) refuseOrphans() {
	if r.goneAt == 0 {
		return
	}
	first := slices.IndexFunc(r.queue, func(c *Command) bool { return c.serial > r.goneAt })
	r.goneAt = 0
	if first >= 0 {
		r.refuseWrites(r.queue[first:], replyGone)
	}
}

// RefuseUnsent is for a host whose client can take no more replies. The writes that a node may have go on.
func (r *Relay) RefuseUnsent() { r.RefuseBacklog(replyGone) }
