package relay

import "github.com/perchdb/perch/internal/protocol/outcome"

// A read can be sent again only while no write behind it may have taken effect. Otherwise the new node
// could show it that write, or something that came after. So no write follows a plain read on a line:
//
//   - A write waits for the reads that have no write ahead of them. That takes one trip within the region.
//   - A read behind a write waits here, as it would at the node. If no other write comes first, it is then
//     a read of the first kind.
//   - A read between two writes cannot hold up the second, or each write would wait for the one before it to
//     cross the world. A node would send it through the log. The relay gives it a number as well, so the log
//     keeps its reply like a write's (R27). From then on it is treated as one, and its repeats get that reply.
//   - A slow read, such as a scan, cannot be kept. So a write waits for it here, as it would at the node.
//
// A read that has a token of the application's own is not kept either. move.go has what becomes of that.

// awaitsItsPlace reports whether a command is a read behind a write, with none behind it so far.
func (r *Relay) awaitsItsPlace(c *Command) bool {
	return c.isQuickRead() && r.line.writes > 0 && c.serial > r.lastWrite && !r.isCatchingUp()
}

// isCatchingUp reports whether a short pipeline is being sent again after a move. That has used much of its time, and may have led to
// a far node. So even its last reads are kept, which saves them two more trips.
func (r *Relay) isCatchingUp() bool {
	return r.line.fresh && r.trouble.failures > 0 && len(r.queue) < LongPipeline
}

// wouldTrapASlowRead reports whether a command would go on the line as a write, behind a slow read that then could not move.
func (r *Relay) wouldTrapASlowRead(c *Command) bool {
	return r.line.slowReads > 0 && (c.isNewWrite() || c.isQuickRead() && r.line.writes > 0)
}

// keepIfBetween comes just before a command goes on the line.
func (r *Relay) keepIfBetween(c *Command) {
	if !c.isQuickRead() || r.line.writes == 0 || !r.host.Keep(c) {
		return
	}
	c.isKept = true
	if c.Kind == ExecRead {
		c.Kind = ExecWrite
	} else {
		c.Kind = Write
	}
}

var replyNotKept = []byte("-NOLEASE there was no memory to keep the read's reply: put fewer large reads between writes\r\n")

// replyOfKeptRead turns the ways in which a write fails into those of a read.
func replyOfKeptRead(reply []byte) []byte {
	switch o := outcome.Of(reply); {
	case o == outcome.ReplyLost:
		return replyNotKept
	case o == outcome.Unknown, o.IsTooOld(), o.IsRefusal():
		return replyNoNode
	}
	return reply
}
