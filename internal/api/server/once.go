package server

import (
	"errors"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/voucher"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/logid"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

var errTokenOfAnother = errors.New("ERR the transaction had no effect, because another write has used its ONCE token: give each write its own")

func (r *request) isOnceTransaction() bool {
	return r.once && r.is(kv.Write) && r.command.IsTransaction()
}

// hasReplyOfAnother reports whether a transaction has got a kept reply that its client could misread.
// Zero is the documented sign that the token was settled by a DEL of no key.
func (p *pending) hasReplyOfAnother() bool {
	if !p.isOnceTransaction() || string(p.reply) == ":0\r\n" {
		return false
	}
	return !kv.FitsTransaction(p.reply, p.steps) && !p.locals.hasKeptTime(p.conn, p.reply)
}

// claimOnce gives an encoded ONCE write its owner and its tick (R16).
//
// The tick is that of the socket's latest read. So the write must come here before the
// connection is read again, and not later, when its turn comes.
func (c *conn) claimOnce(command, token []byte, final bool) []byte {
	rule := c.server.options.Machine.Once
	kv.SetKnownTick(command, rule.Understate(c.knownBeforeInput()))
	if tick := c.vouchers.Tick(c.owner, token); tick != 0 {
		kv.StateTick(command, max(tick, c.assumedTick()))
	}
	if final {
		command = kv.MakeFinal(command)
	}
	return c.owner.Claim(command)
}

// assumedTick returns the date of a token in the input in hand.
func (c *conn) assumedTick() once.Tick {
	rule := c.server.options.Machine.Once
	return rule.Assume(rule.Understate(c.knownBeforeInput()))
}

// renewVouchers is for the receiver, while it waits behind a pop.
func (c *conn) renewVouchers(pop *blockedPop) {
	o := &c.server.options
	backlog := voucher.Backlog{Assumed: c.assumedTick(), Now: o.Machine.Tick(), Key: pop.Keys[0]}
	if !c.input.parser.Skipping() {
		backlog.Tokens = voucher.Tokens(c.input.buffer[c.input.start:c.input.end])
	}
	for _, r := range c.batch.requests[c.batch.taken:] {
		backlog.Tokens = voucher.AppendToken(backlog.Tokens, r.all)
	}
	c.vouchers.Renew(o.Machine.Once, c.owner, backlog, func(words [][]byte, done func([]byte)) {
		command, err := kv.AppendEncoded(nil, words, 0, wire.Time{}) // The log would take any date as vouched for.
		if err != nil {
			done(nil)
			return
		}
		o.Backend.Submit(c.owner.Meter(c.owner.Claim(command)), nil, func(reply []byte, _ error) { done(reply) })
	})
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
	status := o.Backend.Status() // It may be from before the gate's lease, and so from before the node had its log.
	if !o.Gate.Leased(o.Backend.Now()) || !status.Flags.Has(wire.Leased) {
		c.fail(errLogUnknown)
		return
	}
	c.out = appendLogID(c.out, status)
}

func appendLogID(out []byte, status *replica.Status) []byte {
	return resp.AppendBulk(out, logid.ID{Cluster: status.Cluster, Era: status.Lead.Ballot.Era}.Short())
}

func (r *request) isLogID() bool { return r.err == nil && r.local != nil && r.local.name == "LOGID" }

// provesLogByBarrier is for a node that is ready, but too far from the voters ever to hold a lease.
// An edge asks as it opens each line, and has a quicker way, so it still gets the refusal.
func (c *conn) provesLogByBarrier() bool {
	status := c.server.options.Backend.Status()
	return status.Ready && !status.Flags.Has(wire.Leased) && !c.order.IsStrict()
}

// proveLog answers such a LOGID. Only the cluster's own log can order a barrier.
func (p *pending) proveLog() (reply []byte, failure error) {
	if _, failure := p.passBarrier(); failure != nil {
		return nil, failure
	}
	return appendLogID(nil, p.conn.server.options.Backend.Status()), nil
}
