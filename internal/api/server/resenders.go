package server

import (
	"io"
	"time"

	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/sys/clock"
)

// A lull is only a guess that a pipeline has ended. This file makes a wrong guess harmless for the clients that are
// likely to resend. When such a connection is to end, it starts no more writes. A pipeline that has already
// written then gets its library's farewell, or else more time. Except where it says otherwise, this runs under the connection's lock.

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
	if !c.order.Idle() && (p.isResendable() || c.lastMayBeResent) {
		c.pipelines = true
	}
	c.lastMayBeResent = p.isResendable()
	if p.isResendable() && !p.command.IsTransaction() { // The server has spelled a transaction itself.
		c.noteSpelling(r.args[0])
	}
}

// isLikelyToResend holds for the clients of Sentinel, some libraries, and whoever sends pipelines.
// For any other, a refusal would cost more than it could save.
func (c *conn) isLikelyToResend() bool {
	return c.region.Load() != nil || c.library.Resender() != 0 || c.pipelines
}

// mayResend is for the first write that waits. No client resends a watched EXEC that has failed.
func (c *conn) mayResend(p *pending) bool {
	if _, fate := c.fate(); fate != Closed || p.watches != nil || p.opensTransaction() {
		return false
	}
	return c.isLikelyToResend()
}

// refuseParked answers the first write that waits. If its client is go-redis, the connection is bound to end,
// and so to run no later write. go-redis may then be left to send the pipeline again: see refusals.go.
func (c *conn) refuseParked(p *pending, refusal error) {
	if refusal == errMoving && c.library.Resender().IsGoRedis() && c.mayResend(p) {
		c.leaving = true
		refusal = errMoved
	}
	p.done(nil, refusal)
}

// mayLinger reports whether a silent connection gets sequence.MaxStall. The next master is named before that
// is over, so in a hold a late write could only be refused.
func (c *conn) mayLinger(h *Hold, fate Fate) bool {
	mayStillRun := h == nil && !c.barred.Load()
	return fate == Closed && c.farewell() == "" && (mayStillRun || c.isLikelyToResend())
}

// farewell returns what is to follow the last reply, if the node ends the connection.
func (c *conn) farewell() string {
	if !c.wrote.Load() {
		return ""
	}
	return c.library.Farewell()
}

// noteLastReply is called once no command that has started is without its reply. Otherwise a farewell could stand for that reply.
func (c *conn) noteLastReply() {
	switch {
	case c.dead || c.hungUp.Load():
	case c.spool.hasOverflowed.Load():
		c.lastWords = c.library.Overflow(profile.TooLarge)
	case c.leaving:
		c.lastWords = c.farewell()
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
		if !clock.Sleep(c.server.abandoned, sequence.LookInterval) {
			return
		}
	}
}
