package server

import "github.com/perchdb/perch/internal/data/kv"

// This file is CLIENT STRICT, with which `perch edge` begins each of its ordered connections.
// Once a write of such a connection has not taken effect, none of its later writes does.
// sequence/strict.go has the reason, and kv/final.go has what the log does about it.

func clientStrict(c *conn, args [][]byte) {
	c.order.MakeStrict()
	c.watcher.isAnonymous = true // until CLIENT FOR
	replyOK(c, args)
}

// noteScreened follows the check of a request's rights. Each node has its own file of users,
// and they differ while an operator changes them. So a write that is forbidden here may run at
// another node, as may a transaction with a forbidden step.
func (c *conn) noteScreened(r *request) {
	if r.err == nil || r.tagged || !c.order.IsStrict() {
		return
	}
	if r.once || c.multi.IsOpen() {
		c.order.RefuseLaterWrites()
	}
}

// isFinal reports whether a ONCE write must use its token, whatever else becomes of it in the log.
func (p *pending) isFinal() bool { return !p.tagged && p.conn.order.IsStrict() }

// keepRead makes a numbered read of a strict connection into a write, whose reply the log keeps: see kv/keptread.go.
func (c *conn) keepRead(r *request) {
	if !r.tagged && r.is(kv.Read) && c.keepsRead(r.command, r.oncePrefix()) {
		r.command = r.command.AsKept()
	}
}

func (c *conn) keepsRead(command *kv.Command, prefix [][]byte) bool {
	return c.order.IsStrict() && command.IsKeptRead(prefix)
}
