package server

import (
	"errors"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/logid"
)

var errTokenOfAnother = errors.New("ERR the transaction had no effect, because another write has used its ONCE token: give each write its own")

func (r *request) isOnceTransaction() bool {
	return r.once && r.is(kv.Write) && r.command.IsTransaction()
}

// hasReplyOfAnother reports whether a transaction has got a kept reply that its client could misread.
// Zero is the documented sign that the token was settled by a DEL of no key.
func (p *pending) hasReplyOfAnother() bool {
	return p.isOnceTransaction() && string(p.reply) != ":0\r\n" && !kv.FitsTransaction(p.reply, p.steps)
}

// claimOnce gives an encoded ONCE write its owner and its tick (R16).
//
// The tick is that of the socket's latest read. So the write must come here before the
// connection is read again, and not later, when its turn comes.
func (c *conn) claimOnce(command []byte, final bool) []byte {
	rule := c.server.options.Machine.Once
	kv.SetKnownTick(command, rule.Understate(c.knownBeforeInput()))
	if final {
		command = kv.MakeFinal(command)
	}
	return c.owner.Claim(command)
}

// lastTick answers LASTTICK. An old tick is safe to state, so it needs no lease.
func lastTick(c *conn, _ [][]byte) {
	c.out = resp.AppendInt(c.out, int64(c.server.options.Machine.Tick()))
}

var errLogUnknown = errors.New("NOLEASE this node cannot prove that its log is still the cluster's")

// logID answers LOGID. A restore changes the cluster's id and a forced recovery its era, and
// either may lose writes. A node that was left out has the old ones, but holds no lease.
func logID(c *conn, _ [][]byte) {
	o := &c.server.options
	if !o.Gate.Leased(o.Backend.Now()) {
		c.fail(errLogUnknown)
		return
	}
	status := o.Backend.Status()
	c.out = resp.AppendBulk(c.out, logid.ID{Cluster: status.Cluster, Era: status.Lead.Ballot.Era}.Short())
}
