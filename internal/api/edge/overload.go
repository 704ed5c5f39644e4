package edge

import (
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/outcome"
)

// This file joins a connection to its outrun.Valve.

const (
	// A shared connection may have so many times the usual commands unanswered. Its queue then
	// grows where the valve can see it, and its reads are not left unread during a takeover.
	sharedRoom = 4

	// One request stands for up to so many refused writes in a row.
	maxCopies = 256
)

var replyOverloaded = resp.AppendError(nil, outcome.ErrOverloaded.Error())

// noteCaller comes first for each command.
func (c *conn) noteCaller(w *words) {
	c.valve.NoteCommand()
	if !c.valve.HasGreeted && (w.tag != nil || w.route == keyless || w.route == ownCommand) {
		c.valve.HasGreeted = w.tag != nil || w.is("PING") || w.is("INFO") || w.is("CLIENT")
	}
}

// notePause follows the last command of the input.
func (c *conn) notePause() {
	if !c.mayHaveMoreInput {
		c.valve.NotePause(c.inputAt, !c.hasInput)
	}
}

// TakesReplies implements outrun.Client.
func (c *conn) TakesReplies() bool { return c.out.Size()+c.UnacknowledgedBytes() < allowance }

// isShared reports whether many callers may be writing on the connection.
// A client that has said how long it waits is spared, as is a file of plain words.
func (c *conn) isShared() bool {
	isPatient := c.parting.library.HasStatedTimeOut() || c.parting.library.UsesPlainWords()
	return !isPatient && (c.valve.HasWrites() && c.valve.MayBeMany() || c.valve.IsOverloaded(c.inputAt))
}

// hasSharedRoom leaves half of the memory to other connections, so that no reader waits for writers.
func (c *conn) hasSharedRoom() bool {
	return c.pending < sharedRoom*maxPending && c.pendingBytes < sharedRoom*maxPendingBytes && c.isShared() && c.edge.memory.isPlentiful()
}

// shedsWrite is asked once for each write.
// The first refusal takes the backlog with it, which would otherwise delay all replies for seconds.
func (c *conn) shedsWrite() bool {
	if !c.isShared() {
		return false
	}
	now := c.lane.Now()
	isFirst := !c.valve.IsOverloaded(now)
	if !c.valve.Refuses(now, c) {
		return false
	}
	if isFirst {
		c.lane.relay.RefuseBacklog(replyOverloaded)
	}
	return true
}

// setWindow is for each packet.
func (c *conn) setWindow() {
	c.lane.relay.Window = 0
	if c.isShared() {
		oldest, _ := c.OldestOwed()
		c.lane.relay.Window = c.valve.Window(c.now.Sub(oldest))
	}
}

// shed reports whether it has refused a command that is no part of a transaction.
// Most of an overload ends here, so it takes no memory for each write.
func (c *conn) shed(w *words) bool {
	switch {
	case w.route != write: // That spares a put-back too, whose sender may hold the only copy of its elements.
		return false
	case w.tag != nil:
		if !c.shedsWrite() {
			return false
		}
		var room [48]byte
		c.countReply(replyOverloaded)
		c.out.Add(resp.AppendBulk(resp.AppendArray(room[:0], 2), w.tag), replyOverloaded)
	case c.order.IsRefusing() && c.valve.IsOverloaded(c.inputAt):
		if last, is := c.order.Last(); is && last.isShed && last.copies < maxCopies {
			last.copies++
		} else {
			c.refuseInOrder(w)
		}
	case c.shedsWrite():
		c.refuseInOrder(w)
	default:
		return false
	}
	return true
}

func (c *conn) refuseInOrder(w *words) {
	r := c.newRequest(w)
	r.isShed = true
	c.addReply(r, replyOverloaded)
}

// countWrite is for a command that goes to the nodes. A blocking pop takes as long as it likes.
func (r *request) countWrite() {
	if r.isCounted = r.writes && r.pop == nil; r.isCounted {
		r.conn.valve.Begin()
	}
}

// endCount is for its reply.
func (r *request) endCount() {
	if r.isCounted {
		o := outcome.Of(r.reply)
		r.conn.valve.End(r.conn.lane.Now(), r.arrivedAt, o == outcome.Answered || o == outcome.Rejected)
	}
}
