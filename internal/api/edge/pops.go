package edge

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/protocol/redisconn"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/poll"
)

// This file makes the attempts of a blocking pop, and waits between them: see package blocking.
// Each attempt is under ONCE, so its node answers at once. One under the application's own token is the only one.

const (
	// A waiting pop looks so often at whether its client is still there.
	popCheck = time.Second

	// It fails once no node has let it wait for this long.
	popPatience = 2 * relay.Timeout
)

var (
	replyEnding     = resp.AppendError(nil, "TRYAGAIN the command had no effect: its connection is ending")
	replyCannotWait = resp.AppendError(nil, "TRYAGAIN the command had no effect: no node would tell the edge of new elements")
)

// A blockedPop is the part of a request that may take several attempts.
type blockedPop struct {
	redisconn.Pop
	words  words // as the nodes get them, but for ONCE
	keys   [][]byte
	waiter *client.Waiter

	timeOut     time.Time // of its client, or zero: see limitLoneMove
	attemptedAt time.Time // the last time

	// wanted ends when its pipeline must be answered.
	wanted context.Context

	// waiting is set at its first wait. It ends soon after the deadline, even if the node that was asked has frozen.
	waiting context.Context
	endWait context.CancelFunc
}

func cloneWords(args [][]byte) (clones [][]byte) {
	for _, word := range args {
		clones = append(clones, bytes.Clone(word))
	}
	return clones
}

// notePop is for each new write. While an untagged pop lasts, its connection takes no more commands.
func (c *conn) notePop(r *request, w *words) {
	pop, blocks := blocking.Parse(w.args)
	if !blocks || r.hasToken {
		return
	}
	r.pop = &blockedPop{
		words:  words{args: cloneWords(c.listening.marked(w).args), undo: w.undo},
		keys:   cloneWords(pop.Keys),
		waiter: r.upstream.NewWaiter(cloneWords(w.args)),
		Pop:    redisconn.Pop{Deadline: time.Now().Add(pop.Timeout)},
		wanted: c.alive,
	}
	r.relayed.IsPop = true
	r.logChanges = r.upstream.LogChanges()
	if w.tag == nil {
		c.blockedBy = r
		r.pop.wanted, c.pipeline.endWaits = context.WithCancel(c.alive)
	}
}

// continuePop takes an attempt's reply, and reports whether the pop goes on.
func (r *request) continuePop(reply []byte) bool {
	if !bytes.HasPrefix(reply, []byte("-")) {
		r.conn.pipeline.NoteAttempt(time.Since(r.pop.attemptedAt))
	}
	if r.pop.Attempted(time.Now(), blocking.FoundNothing(reply)) == redisconn.End {
		r.endPop()
		return false
	}
	go r.awaitTurn(bytes.Clone(reply))
	return true
}

// defersPop is for a request that is about to start, and sees to it if it is a pop. That goes behind those that already wait for its keys.
func (r *request) defersPop() bool {
	switch {
	case r.pop == nil:
		return false
	case r.pop.waiter.GoesBehindOthers():
		r.beginPop(true)
	case r.relayed.IsHeld, r.conn.hasBlockedRead(): // Its relay decides whether it runs at all.
		r.beginPop(false)
	case r.mustWaitFirst():
		r.beginPop(true)
	default:
		go r.askForLine()
	}
	return true
}

// mustWaitFirst is for a pop that has made no attempt. One that is malformed takes nothing, and so may always make one.
func (r *request) mustWaitFirst() bool { return r.isTooLate() && r.pop.waiter.GoesLater() }

func (c *conn) hasBlockedRead() bool {
	for r := range c.order.Started() {
		if r.relayed.Blocks {
			return true
		}
	}
	return false
}

// askForLine runs without the lock. Clients may be waiting at the node, or by way of other edges and logins.
func (r *request) askForLine() {
	c := r.conn
	hasLine, isAlive := r.pop.waiter.FindsLine(r.pop.wanted), false
	c.visit(func() {
		isAlive = true
		if r.Vetoed() || c.isGone {
			r.relayed.Number.Release()
			r.refusePop(replyBehindRefusal)
			return
		}
		r.beginPop(hasLine || r.mustWaitFirst())
	})
	if !isAlive {
		r.relayed.Number.Release()
	}
}

func (r *request) beginPop(goesBehindOthers bool) {
	if r.pop.Begin(goesBehindOthers) == redisconn.Attempt {
		r.attempt()
		return
	}
	r.relayed.Number.Release()
	nothing := r.upstream.login.version.AppendNullArray(nil)
	go func() {
		r.awaitEarlierCommands()
		r.awaitTurn(nothing)
	}()
}

// awaitEarlierCommands runs without the lock. One of them may give a key another type, which the pop's first round must see.
func (r *request) awaitEarlierCommands() {
	c := r.conn
	for isFirst := r.header != nil; !isFirst; {
		c.visit(func() { isFirst = c.order.IsFirst(r) })
		if !isFirst && !clock.Sleep(c.alive, popCheck/100) {
			return
		}
	}
}

// awaitTurn runs without the lock. It starts the next attempt, or ends the pop.
func (r *request) awaitTurn(nothing []byte) {
	called, err := r.awaitElements()
	if called {
		r.outwaitTimeOut()
	}
	r.conn.visit(func() {
		r.hasWaited = true
		now, isTooLate, isRefused := time.Now(), r.isTooLate(), r.isRefusedUntried()
		switch next := r.pop.Woken(now, called, !isRefused && !isTooLate && r.conn.isPresent()); {
		case next == redisconn.Attempt:
			r.attemptAgain()
		case isRefused:
			r.refusePop(replyBehindRefusal)
		case isTooLate && (called || !r.pop.IsDue(now)):
			r.refusePop(relay.ReplyTooLate)
		case err != nil:
			r.refusePop(replyCannotWait)
		case next == redisconn.Refuse:
			r.refusePop(replyEnding)
		case next == redisconn.EndUntried:
			r.endUntried(nothing, isTooLate)
			r.endPop()
		default:
			r.endPop()
			r.Done(nothing, false)
		}
	})
}

func (r *request) isRefusedUntried() bool { return r.pop.IsInLine() && r.Vetoed() }

func (r *request) refusePop(refusal []byte) {
	r.endPop()
	r.Done(refusal, true)
}

// endUntried is for a pop that has made no attempt, and must make none.
func (r *request) endUntried(nothing []byte, isTooLate bool) {
	exists := client.Spelled(resp.AppendCommand(nil, slices.Concat([][]byte{[]byte("EXISTS")}, r.pop.keys)...), true)
	ctx := r.pop.wanted
	go func() {
		count, err := r.upstream.Run(ctx, &exists)
		r.conn.visit(func() {
			switch {
			case err == nil && count.Int == 0:
				r.Done(nothing, false)
			case isTooLate:
				r.Done(relay.ReplyTooLate, true)
			default:
				r.Done(replyEnding, true)
			}
		})
	}()
}

func (r *request) endPop() {
	r.pop.waiter.Close()
	if r.pop.endWait != nil {
		r.pop.endWait()
	}
	r.pop = nil
}

// endIfGone takes a command that is over. If it blocked, and its client has gone meanwhile, no write behind it runs.
func (r *request) endIfGone() {
	hasBlocked := r.hasWaited || r.relayed.Blocks
	if r.relayed.IsPop && r.conn.wouldRepeat() && r.conn.pipeline.Age(time.Now()) > relay.Timeout { // Its attempt may have outwaited an outage, and its client.
		hasBlocked = true
	}
	if !hasBlocked || r.header != nil || !poll.HasHungUp(r.conn.lender) {
		return
	}
	r.conn.ending = true
	if r.relayed.Blocks { // The commands behind a pop have not been taken yet.
		r.lane.relay.ClientGone(&r.relayed)
	}
}

// isPresent is false if an element might be lost on the client, or if the pop would hold up a stop.
func (c *conn) isPresent() bool {
	return c.isTaking() && !c.parting.IsLeaving() && !poll.HasHungUp(c.lender)
}

// awaitElements runs without the lock.
func (r *request) awaitElements() (called bool, err error) {
	c := r.conn
	if r.pop.waiting == nil {
		r.pop.waiting, r.pop.endWait = context.WithDeadline(r.pop.wanted, r.pop.Deadline.Add(relay.LookInterval))
	}
	for heardAt := time.Now(); time.Since(heardAt) < popPatience; {
		present := false
		c.visit(func() { present = c.isPresent() && !r.isRefusedUntried() })
		left := time.Until(r.pop.Deadline)
		if !present || left <= 0 || r.pop.wanted.Err() != nil {
			return false, nil
		}
		called, err = r.pop.waiter.Await(r.pop.waiting, time.Now().Add(min(left, popCheck)))
		switch {
		case called:
			return true, nil
		case err == nil:
			heardAt = time.Now()
		default:
			clock.Sleep(r.pop.wanted, popCheck/10)
		}
	}
	return false, err
}

func (r *request) attemptAgain() {
	r.relayed = relay.Command{Kind: relay.Write, Taggable: true, Caller: r, Token: r, IsPop: true}
	r.wasInDoubt = false
	r.logChanges = r.upstream.LogChanges()
	r.relayed.Wire, r.relayed.Number = r.conn.spell(nil, &r.pop.words, true)
	r.attempt()
}

func (r *request) attempt() {
	r.beginTaking()
	r.pop.attemptedAt = time.Now()
	// Its pipeline's deadline ends it otherwise. Where nothing is put back, to end it would lose its element.
	if (r.header != nil || !r.conn.wouldRepeat()) && !r.upstream.all.levelTest.hasFailed.Load() {
		r.relayed.PopDue = r.pop.Deadline
	}
	if r.lane != nil {
		r.lane.add(&r.relayed)
	} else {
		r.conn.queue(r)
	}
}
