package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/voucher"
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/protocol/redisconn"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/sys/access"
	"github.com/perchdb/perch/internal/sys/clock"
)

// This file makes the attempts of a blocking pop, and waits between them: see package blocking.
//
// A pop under ONCE is one attempt, since a token can be spent only once. The edge and the Go client
// number their own attempts, and wait between them with AWAITKEYS.

var errCannotWait = fmt.Errorf("%w: this node is cut off from the log, and would not hear of new elements", machine.ErrTryAgain)

var errNoRoomToWait = fmt.Errorf("%w: this node has no memory to spare for a wait on so many keys", machine.ErrTryAgain)

var errTooManyAwaited = fmt.Errorf("ERR a wait may name at most %d keys: split it", kv.MaxWrittenKeys)

var errWaitEnded = fmt.Errorf("%w: the pop cannot wait any longer on this connection, which is ending or has too many commands waiting", machine.ErrTryAgain)

var errMayNotPop = errors.New("NOPERM only a user who may write these keys may wait in line for their elements")

// A blockedPop is the part of a pending command that may take several attempts.
type blockedPop struct {
	blocking.Pop
	series redisconn.Pop
	writer uint64 // of its request

	waiter *blocking.Waiter // nil until it first waits

	atFront chan struct{} // if set, it is closed once the commands before the pop have been answered

	isCalled bool        // in its last wait
	timeOut  time.Time   // see limitLoneMove
	timer    *time.Timer // likewise
}

// keepPop follows keep, for a write.
func (c *conn) keepPop(p *pending, r *request) {
	if pop, blocks := blocking.Parse(r.args); !blocks || p.once || len(pop.Keys) > kv.MaxWrittenKeys { // The last is refused.
		return
	}
	p.copyArgs(r.args)
	p.size += goroutineSize
	pop, _ := blocking.Parse(p.args)
	pop.Keys = blocking.Distinct(pop.Keys)
	p.pop = &blockedPop{Pop: pop, series: redisconn.Pop{Deadline: time.Now().Add(pop.Timeout)}, writer: r.writer}
	if !p.tagged {
		c.blockedBy = p
	}
}

// keepAwait is keepPop for an AWAITKEYS, whose arguments have been copied.
func (p *pending) keepAwait() {
	last := len(p.args) - 1
	if last-1 > kv.MaxWrittenKeys {
		p.err = errTooManyAwaited
		return
	}
	p.awaited = blocking.Distinct(p.args[1:last])
}

// enterRoom returns nil unless the user has memory for all that the waiter could take. The room charges the user, and not
// the connection: an edge has all its clients' waits on a few of those.
func (c *conn) enterRoom(keys [][]byte, kind blocking.Kind, enter func(blocking.Payer) *blocking.Waiter) *blocking.Waiter {
	memory := c.share.buffered
	if most := blocking.Memory(keys, kind); most > allowance {
		if !memory.take(most) {
			return nil
		}
		defer memory.add(-most)
	}
	return enter(memory.add)
}

// awaitPop keeps the receiver from taking the commands behind an untagged pop, as Redis does. They would
// otherwise be dated, and run out of time, long before their turn. It reports false to a guest, who may not wait.
func (c *conn) awaitPop() (mayTake bool) {
	if c.hurried {
		return false
	}
	c.flush()
	for renewedAt := time.Now(); c.blockedBy != nil && !c.dead && !c.order.WithholdsReply(); {
		if c.blockedBy.pop != nil && time.Since(renewedAt) >= voucher.Interval {
			renewedAt = time.Now()
			c.renewVouchers(c.blockedBy.pop)
		}
		alarm := time.AfterFunc(voucher.Interval, c.roomy.Broadcast)
		c.roomy.Wait()
		alarm.Stop()
	}
	c.begin()
	c.pipeline.NoteBacklog(c.timeNow())
	c.heedDismissal()
	return !c.ending
}

// continuePop takes a pop whose attempt or wait has ended, and reports whether it goes on.
func (c *conn) continuePop(p *pending) bool {
	if c.startNextStage(p) {
		return true
	}
	if p.pop.waiter != nil {
		c.room().Leave(p.pop.waiter)
	}
	delete(c.inRoom, p.pop)
	return false
}

// leaveRoom is for a connection that has ended. If it has died, its pops are never finished.
func (c *conn) leaveRoom() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for pop := range c.inRoom {
		if pop.waiter != nil {
			c.room().Leave(pop.waiter)
		}
	}
}

func (c *conn) startNextStage(p *pending) (started bool) {
	pop, now := p.pop, time.Now()
	if !pop.series.IsWaiting() {
		if p.failure != nil || p.err != nil {
			return false
		}
		if c.pipeline.NoteAttempt(c.age() - p.taken); pop.series.Attempted(now, blocking.FoundNothing(p.reply)) == redisconn.End {
			return false
		}
		c.startWait(p)
		return true
	}
	p.arrived = c.now().Mono
	p.taken = c.age()
	switch next := pop.series.Woken(now, pop.isCalled, !c.drain.IsLeaving() && !c.hasGone()); {
	case p.failure != nil:
	case p.isTooLate() && (next == redisconn.Attempt || !pop.series.IsDue(now)):
		p.failure = errTooLate
		p.End(sequence.Refused)
	case next == redisconn.Attempt:
		c.attemptAgain(p)
		return true
	case next == redisconn.Refuse, next == redisconn.EndUntried:
		p.failure = errWaitEnded
		p.End(sequence.Refused)
	}
	return false
}

// defersPop is for a pop that is being launched. It sends a new one behind those that already wait for its keys.
func (c *conn) defersPop(p *pending) bool {
	pop := p.pop
	if !pop.series.IsFresh() || pop.series.Begin(pop.IsWellFormed && c.room().HasLine(pop.Pop)) == redisconn.Attempt {
		return false
	}
	if !p.tagged && !c.drain.IsNext(p.number) {
		pop.atFront = make(chan struct{})
		c.queuedPops = append(c.queuedPops, p)
	}
	c.startWait(p)
	return true
}

// advancePops follows the reply to each untagged command.
func (c *conn) advancePops() {
	if len(c.queuedPops) > 0 && c.drain.IsNext(c.queuedPops[0].number) {
		close(c.queuedPops[0].pop.atFront)
		c.queuedPops = slices.Delete(c.queuedPops, 0, 1)
	}
}

func (c *conn) room() *blocking.Room { return c.server.options.Machine.Waiters() }

func (c *conn) startWait(p *pending) {
	pop := p.pop
	if pop.waiter == nil {
		if c.inRoom == nil {
			c.inRoom = map[*blockedPop]struct{}{}
		}
		c.inRoom[pop] = struct{}{}
		pop.waiter = c.enterRoom(pop.Keys, pop.Kind, func(payer blocking.Payer) *blocking.Waiter { return c.room().Join(pop.Keys, pop.Kind, payer) })
	} else {
		c.room().Return(pop.waiter)
	}
	ctx, cancel := c.untilDeadline(p)
	attemptTime := c.pipeline.AttemptTime()
	c.server.running.Go(func() {
		defer cancel()
		var failure error
		pop.isCalled, failure = p.awaitTurn(ctx)
		if wait := profile.TimeToOutwait(pop.timeOut, time.Now(), attemptTime); pop.isCalled && wait > 0 {
			clock.Sleep(ctx, wait)
		}
		p.done(resp.V3.AppendNull(nil), failure)
	})
}

// awaitTurn runs on a goroutine of its own.
func (p *pending) awaitTurn(ctx context.Context) (isCalled bool, failure error) {
	pop := p.pop
	if pop.atFront != nil { // A write before it may give a key another type.
		select {
		case <-pop.atFront:
		case <-ctx.Done():
			return false, nil
		}
	}
	if pop.waiter == nil {
		return false, errNoRoomToWait
	}
	round := blocking.Round{Timeout: time.Until(pop.series.Deadline), Kind: pop.Kind, IsUntried: pop.series.IsInLine()}
	return p.awaitElements(ctx, pop.waiter, pop.Keys, round)
}

func (c *conn) attemptAgain(p *pending) {
	size := p.size
	c.encode(p, &request{command: p.command, args: p.args, all: p.args, writer: p.pop.writer})
	p.size = size
	p.reply = nil
	c.launch(p)
}

// awaitKeys is "AWAITKEYS key… round". It replies 1 once this node sees an element that is kept for no other waiter, or else 0.
func (p *pending) awaitKeys() (reply []byte, failure error) {
	keys := p.awaited
	round, err := blocking.ParseRound(p.args[len(p.args)-1])
	if err == nil && round.Name != "" && !p.mayPop(keys) {
		err = errMayNotPop
	}
	if err != nil {
		return resp.AppendError(nil, err.Error()), nil
	}
	if round.IsQuestion() {
		if p.conn.room().HasLine(blocking.Pop{Keys: keys, Kind: round.Kind}) {
			return resp.AppendInt(nil, blocking.LineAhead), nil
		}
		return resp.AppendInt(nil, 0), nil
	}
	called, failure := p.awaitRound(keys, round)
	if called {
		return resp.AppendInt(nil, 1), nil
	}
	return resp.AppendInt(nil, 0), failure
}

func (p *pending) mayPop(keys [][]byte) bool {
	return p.user == nil || !slices.ContainsFunc(keys, func(key []byte) bool { return !p.user.May(access.Write, key) })
}

func (p *pending) awaitRound(keys [][]byte, round blocking.Round) (called bool, failure error) {
	c, room := p.conn, p.conn.room()
	switch {
	case round.Name == "":
		onlooker := c.enterRoom(keys, blocking.Missing, func(payer blocking.Payer) *blocking.Waiter { return room.Watch(keys, payer) })
		if onlooker == nil {
			return false, errNoRoomToWait
		}
		defer room.Leave(onlooker)
		return p.awaitElements(p.wanted, onlooker, keys, round)
	case round.Kind == blocking.Missing:
		room.Dismiss(round.Name)
		return false, nil
	}
	waiter := c.enterRoom(keys, round.Kind, func(payer blocking.Payer) *blocking.Waiter { return room.BeginRound(keys, round, payer) })
	if waiter == nil {
		return false, errNoRoomToWait
	}
	called, failure = p.awaitElements(p.wanted, waiter, keys, round)
	if failure != nil || c.hasGone() {
		room.Leave(waiter)
	}
	room.EndRound(waiter, called)
	return called, failure
}

// awaitElements runs on a goroutine of its own. Like a blocked XREAD, it gives up early rather than hold up its connection's end.
func (p *pending) awaitElements(ctx context.Context, w *blocking.Waiter, keys [][]byte, round blocking.Round) (called bool, failure error) {
	c, o := p.conn, &p.conn.server.options
	p.hasBlocked = true
	room := o.Machine.Waiters()
	call := room.Called(w)
	var isCurrent <-chan struct{}
	if round.IsUntried {
		isCurrent = p.whenCurrent(keys)
	}
	expired, checks := time.After(round.Timeout), time.Tick(leaseCheck)
	for currentAt := time.Now(); ; {
		for _, key := range keys {
			kind, size, err := c.server.poppable(p.owner.User(), key)
			if err != nil {
				return false, fmt.Errorf("%w: %w", machine.ErrTryAgain, err)
			}
			room.Recheck(key, kind, size)
		}
		select {
		case <-call:
			return true, nil
		case <-isCurrent: // As in Redis, only the types at its start can fail a pop. It waits on through later ones.
			if p.hasOtherKind(keys, round.Kind) {
				return true, nil
			}
			isCurrent = nil
			continue
		case <-checks:
		case <-expired:
			return false, nil
		case <-c.drained.Done():
			return false, nil
		case <-ctx.Done():
			return false, nil
		}
		switch {
		case c.hasGone(), c.isStalled(), p.holdsUpAHandover(), c.isLeaving():
			return false, nil
		case c.server.isCurrent(ctx):
			currentAt = time.Now()
		case time.Since(currentAt) >= outOfTouch:
			return false, errCannotWait
		}
	}
}

// whenCurrent returns a channel that is closed once this node has applied the acknowledged writes to some keys, or has failed to.
func (p *pending) whenCurrent(keys [][]byte) <-chan struct{} {
	o := &p.conn.server.options
	if o.Gate.Try(o.Backend.Now(), keys, gate.NoLook) != gate.Answered {
		return p.joinBarrier().passed
	}
	now := make(chan struct{})
	close(now)
	return now
}

func (p *pending) hasOtherKind(keys [][]byte, wanted blocking.Kind) bool {
	return slices.ContainsFunc(keys, func(key []byte) bool {
		kind, _, _ := p.conn.server.poppable(p.owner.User(), key)
		return kind != blocking.Missing && kind != wanted
	})
}

// isLeaving takes the lock itself.
func (c *conn) isLeaving() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.drain.IsLeaving()
}
