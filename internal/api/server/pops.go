package server

import (
	"context"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
)

// This file makes the attempts of a blocking pop, and waits between them: see package blocking.
//
// A pop under ONCE is one attempt, since a token can be spent only once. The edge and the Go client
// number their own attempts, and wait between them with AWAITKEYS.

var errCannotWait = fmt.Errorf("%w: this node is cut off from the log, and would not hear of new elements", machine.ErrTryAgain)

// A blockedPop is the part of a pending command that may take several attempts.
type blockedPop struct {
	keys     [][]byte
	deadline time.Time
	writer   uint64 // of its request

	isWaiting bool // and so not in an attempt
	isCalled  bool // which is how the wait has ended
}

// keepPop follows keep, for a write.
func (c *conn) keepPop(p *pending, r *request) {
	if _, blocks := blocking.Parse(r.args); !blocks || p.once {
		return
	}
	p.copyArgs(r.args)
	p.size += goroutineSize
	pop, _ := blocking.Parse(p.args)
	p.pop = &blockedPop{keys: pop.Keys, deadline: time.Now().Add(pop.Timeout), writer: r.writer}
	if !p.tagged {
		c.blockedBy = p
	}
}

// awaitPop keeps the receiver from taking the commands behind an untagged pop, as Redis does. They would
// otherwise be dated, and run out of time, long before their turn. It reports false to a guest, who may not wait.
func (c *conn) awaitPop() (mayTake bool) {
	if c.hurried {
		return false
	}
	c.flush()
	for c.blockedBy != nil && !c.dead && !c.order.WithholdsReply() {
		c.roomy.Wait()
	}
	c.begin()
	c.heedDismissal()
	return !c.ending
}

// continuePop takes a pop whose attempt or wait has ended, and reports whether it goes on.
func (c *conn) continuePop(p *pending) bool {
	pop := p.pop
	hasWaited := pop.isWaiting
	if hasWaited {
		p.arrived = c.now().Mono
		p.taken = c.age()
	}
	switch {
	case p.failure != nil, !blocking.FoundNothing(p.reply):
		return false
	case hasWaited && (!pop.isCalled || c.leaving || c.hasGone()):
		return false
	case hasWaited:
		pop.isWaiting = false
		c.attemptAgain(p)
		return true
	case !time.Now().Before(pop.deadline):
		return false
	}
	pop.isWaiting = true
	nothing := p.reply
	c.server.running.Go(func() {
		var failure error
		pop.isCalled, failure = p.awaitElements(c.alive, pop.keys, time.Until(pop.deadline))
		p.done(nothing, failure)
	})
	return true
}

func (c *conn) attemptAgain(p *pending) {
	size := p.size
	c.encode(p, &request{command: p.command, args: p.args, all: p.args, writer: p.pop.writer})
	p.size = size
	p.reply = nil
	c.launch(p)
}

// awaitKeys is "AWAITKEYS key… timeout". It replies 1 once this node sees an element that no other waiter was told of, or else 0.
func (p *pending) awaitKeys() (reply []byte, failure error) {
	last := len(p.args) - 1
	timeout, err := blocking.ParseTimeout(p.args[last])
	if err != nil {
		return resp.AppendError(nil, err.Error()), nil
	}
	called, failure := p.awaitElements(p.wanted, p.args[1:last], timeout)
	if called {
		return resp.AppendInt(nil, 1), nil
	}
	return resp.AppendInt(nil, 0), failure
}

// awaitElements runs on a goroutine of its own. Like a blocked XREAD, it gives up early rather than hold up its connection's end.
func (p *pending) awaitElements(ctx context.Context, keys [][]byte, timeout time.Duration) (called bool, failure error) {
	c, o := p.conn, &p.conn.server.options
	p.hasBlocked = true
	room := o.Machine.Waiters()
	waiter := room.Join(keys)
	defer room.Leave(waiter)
	expired, checks := time.After(timeout), time.Tick(leaseCheck)
	for currentAt := time.Now(); ; {
		for _, key := range keys {
			room.Note(key, kv.Poppable(o.State, key))
		}
		select {
		case <-waiter.Called:
			return true, nil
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

// isLeaving takes the lock itself.
func (c *conn) isLeaving() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leaving
}
