package relay

// A write that is on the line can no longer be refused, however long its node leaves it in the socket.
// So a host that may have to shed load gives the line a Window, and the rest waits here.

func (r *Relay) isBeyondWindow(c *Command) bool {
	return r.Window > 0 && r.line.writes >= r.Window && c.isNewWrite()
}

// RefuseBacklog refuses the writes that no node has or may have.
func (r *Relay) RefuseBacklog(reply []byte) {
	for i, c := range r.queue {
		if c.Kind.Writes() && !r.mayTakeEffect(i) {
			r.refuseWrites(r.queue[i:], reply)
			break
		}
	}
	r.dispatch()
}
