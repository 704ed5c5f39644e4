package server

import (
	"errors"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/api/slowreader"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/outcome"
)

// done is a machine.Done.
func (p *pending) done(reply []byte, err error) {
	p.reply, p.failure = reply, err
	p.End(p.outcome())
	if wait := p.timeUntilLifetime(); wait > 0 && reply != nil {
		time.AfterFunc(wait, func() { p.conn.mail.post(p) })
		return
	}
	p.conn.mail.post(p)
}

// doneByBackend is the backend's own word, which alone can tell a pop's claim what has become of it.
func (p *pending) doneByBackend(reply []byte, err error) {
	p.noteAttempt(reply, err)
	p.doneOnce(reply, err)
}

// doneOnce is done for a command that the server may give up on before the backend does.
func (p *pending) doneOnce(reply []byte, err error) {
	if p.ended.CompareAndSwap(false, true) {
		p.done(reply, err)
	}
}

// finish is the finisher's goroutine.
func (c *conn) finish() {
	for range c.mail.wake {
		c.mu.Lock()
		c.begin()
		c.progressAt = c.age()
		c.mail.collect(c.accept)
		c.order.Advance()
		c.flush()
		c.roomy.Signal()
		c.mu.Unlock()
	}
}

func (c *conn) accept(p *pending) {
	if p.Unready {
		c.resume(p)
		return
	}
	if c.retryOutgrown(p) || p.EndsRun && c.retryContested(p) {
		return
	}
	if p.pop != nil && c.continuePop(p) {
		return
	}
	if p.hasBlocked && !p.tagged {
		c.endIfGone(p)
	}
	if p.watches != nil {
		c.noteWatchOutcome(p)
	}
	if p.wanted != nil && !p.tagged {
		c.endBarrierRead(p)
	}
	if p.tagged {
		c.sendReply(p)
		c.discard(p)
		p.recycle()
		return
	}
	if p.is(kv.Write) && errors.Is(p.failure, machine.ErrUnknown) && c.mustWait() {
		c.order.RefuseUnread()
	}
	c.order.Finish(p)
}

func (c *conn) sendReply(p *pending) {
	p.checkRightsToReply()
	c.count(p)
	c.beginReply(&p.request)
	c.tellsTime = p.timeToTell()
	c.noteScriptsTime(p)
	defer func() { c.tellsTime = 0 }()
	switch {
	case p.err != nil:
		c.fail(p.err)
	case p.failure == nil && p.claim.HasTaken() && !c.deliverElements(p):
		c.fail(putback.ErrHungUp)
	case p.isTime() && (p.failure == nil || c.tellsTime >= c.mostTold):
		answerTime(c, nil)
	case !p.is(kv.Write) && errors.Is(p.failure, machine.ErrUnknown):
		c.fail(errReadTimedOut)
	case p.isRefusedWatchedExec():
		c.sendNullExec(p)
	case p.failure != nil:
		c.fail(p.withCode(p.failure))
	case p.hasReplyOfAnother():
		c.fail(errTokenOfAnother)
	case p.is(kv.Read) && len(p.reply) > slowreader.Small && c.reprieve.Shortens(c.lender):
		c.fail(errShortened)
	case !p.tagged && !p.is(kv.Write) && (p.query != nil || len(p.reply) > slowreader.Small) && c.isLate():
		c.fail(p.withCode(errReadTooLate))
	case p.query != nil:
		c.sendPages(p)
	case p.locals != nil && p.reply[0] == '*':
		p.locals.replyAmong(c, p.reply, p.shapes)
	case p.shapes != nil && p.command.IsTransaction() && p.reply[0] == '*':
		new(localSteps).replyAmong(c, p.reply, p.shapes)
	case string(p.reply) == "_\r\n" && p.command.IsTransaction():
		c.sendNullExec(p)
	case p.borrows:
		c.appendReply(c.passLoan(p.reply), p.shapes.At(0))
	default:
		c.appendReply(p.reply, p.shapes.At(0))
	}
	c.unsent.end(c)
	c.endReply()
}

// sendPages reads the stream as fast as the client takes it. A reply that has begun cannot become an error.
// A page waits for the disk, so it has other turns than the replies from memory.
func (c *conn) sendPages(p *pending) {
	for more, isFirst := true, true; more && !c.dead; isFirst = false {
		if p.checkRightsToReply(); p.err != nil {
			c.failWrite()
			return
		}
		c.buildInTurn(c.server.paging, func(*builder) { more = c.appendPage(p, isFirst) })
	}
}

func (c *conn) appendPage(p *pending, isFirst bool) (more bool) {
	isHung := false
	state := c.slicedState(func() { isHung = true })
	page, more := p.query.Page(c.out, c.version, state)
	switch {
	case !isHung:
		c.out = page
	case isFirst:
		c.fail(p.withCode(errDiskHangs))
	default:
		c.failWrite()
	}
	return more && !isHung
}

// appendReply takes a reply of the machine, which is in RESP3.
func (c *conn) appendReply(reply []byte, shape kv.Shape) {
	if len(reply) > ownRoom {
		c.build(func(*builder) { c.out = shape.Append(c.out, c.version, reply) })
	} else {
		c.out = shape.Append(c.out, c.version, reply)
	}
}

// withCode makes a failure into a reply. It says UNKNOWN of any write that is not known to have had no effect.
func (p *pending) withCode(failure error) error {
	code := "UNKNOWN"
	switch {
	case !p.is(kv.Write):
		code = "NOLEASE"
	case p.isOutOfSpace():
		code = "OOM"
	case !hadNoEffect(failure):
	case p.tagged && errors.Is(failure, machine.ErrLoading): // No stock client sends TAGGED: see refusals.go.
		code = "LOADING"
	case errors.Is(failure, errMoved):
		code = "TRYAGAIN"
	default:
		return outcome.Refusal(failure.Error())
	}
	return fmt.Errorf("%s %w", code, failure)
}

// isOutOfSpace reports whether a write gets OOM, which clients do not retry by themselves. OOM also says
// that no earlier copy of the write has run. That is not known here of one with a token.
func (p *pending) isOutOfSpace() bool {
	return errors.Is(p.failure, machine.ErrDisksFull) && !p.once
}

func (c *conn) count(p *pending) {
	switch took := c.now().Mono - p.arrived; {
	case p.failure != nil: // a quick refusal is not a quick answer
	case p.is(kv.Write):
		c.server.writeTimes.Add(took, 1)
	default:
		c.server.readTimes.Add(took, len(p.keys))
	}
	switch keys := uint64(len(p.keys)); {
	case p.is(kv.Write) && p.failure == nil:
		c.counters.writes.Add(1)
	case p.is(kv.Write) && !hadNoEffect(p.failure):
		c.counters.writesUnknown.Add(1)
	case p.is(kv.Write):
		c.counters.writesRefused.Add(1)
	case p.failure != nil:
		c.counters.refused.Add(keys)
	case p.verdict == gate.Held:
		c.counters.held.Add(keys)
	default:
		c.counters.forwarded.Add(keys)
	}
}
