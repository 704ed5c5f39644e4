package server

import (
	"io"
	"time"

	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/sys/clock"
)

// A lull is only a guess that a pipeline has ended. This file tells which clients are likely to resend after a wrong guess,
// and gives them their library's farewell. Except where it says otherwise, it runs under the connection's lock.

// noteLibrary follows each change of c.library.
func (c *conn) noteLibrary() {
	if resender := uint32(c.library.Resender()); resender != c.resender.Load() {
		c.resender.Store(resender)
	}
}

func (c *conn) noteSpelling(name []byte) {
	c.library.NoteSpelling(name)
	c.noteLibrary()
}

// noteHabits takes each untagged command that is about to join the queue.
func (c *conn) noteHabits(p *pending, r *request) {
	c.drain.NoteHabits(p.isResendable(), !c.order.Idle())
	if p.isResendable() && !p.command.IsTransaction() { // The server has spelled a transaction itself.
		c.noteSpelling(r.args[0])
	}
}

// noteLastReply is called once no command that has started is without its reply. Otherwise a farewell could stand for that reply.
func (c *conn) noteLastReply() {
	switch {
	case c.dead || c.hungUp.Load():
	case c.pipeline.isCut:
		c.lastWords = c.library.Overflow(profile.TooLate)
	case c.spool.hasOverflowed.Load():
		c.lastWords = c.library.Overflow(profile.TooLarge)
	case !c.drain.IsLeaving() || !c.wrote.Load():
	case c.drain.IsSending() || c.library.HasStatedTimeOut():
		c.lastWords = c.library.FarewellInPipeline()
	default:
		c.lastWords = c.library.Farewell()
	}
}

// bidFarewell is the connection's last output, and needs no lock. A hold waits for it, so that
// the client has its error before the news of a master makes it hang up.
func (c *conn) bidFarewell(words string) {
	deadline := time.Now().Add(deliveryPatience)
	if words == "" || c.socket.SetWriteDeadline(deadline) != nil {
		return
	}
	if _, err := io.WriteString(c.socket, words); err != nil {
		return
	}
	for c.lender != nil && c.lender.Unacknowledged() > 0 && !c.isReset() && time.Now().Before(deadline) {
		if !clock.Sleep(c.server.abandoned, drain.LookInterval) {
			return
		}
	}
}
