package server

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/feed"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file serves the reads that come from the disk: those of the stream and of all
// keys. Each first passes a barrier through the log, and waits until all that the
// barrier saw is saved. Each has a goroutine of its own, and returns what done takes.

const (
	saveTimeout = 3 * time.Second

	// A blocked read looks this often at whether its node is still current.
	leaseCheck = 500 * time.Millisecond

	// goroutineSize is charged for each of these reads, for its stack and its timers.
	goroutineSize = 8 << 10
)

var (
	errGaveWay  = errors.New("the read was given up, since a write behind it on its connection had to be answered")
	errCutShort = errors.New("the read cannot wait any longer on this connection, which is ending or has too many commands waiting; send it again")
	errNotSaved = errors.New("this node's disk is too far behind for a scan or a read of the log; try again, or ask another node")
)

// A barrierRead is an untagged read of this kind while it runs. A connection has one at most.
// Replies keep their order, so it has only as long as the first write behind it.
type barrierRead struct {
	giveUp context.CancelCauseFunc
	timer  *time.Timer // nil until a write waits behind it
}

// launchBarrierRead is called under the connection's lock.
func (c *conn) launchBarrierRead(p *pending, read func() ([]byte, error)) {
	var giveUp context.CancelCauseFunc
	p.wanted, giveUp = context.WithCancelCause(c.alive)
	if !p.tagged {
		c.barrierRead = &barrierRead{giveUp: giveUp}
		c.limitBarrierRead()
	}
	if p.run == nil {
		p.run = &scanRun{received: c.input.received}
	}
	c.server.running.Go(func() {
		defer giveUp(nil)
		p.done(read())
	})
}

// limitBarrierRead is called whenever a barrier read starts, or a write joins the queue.
func (c *conn) limitBarrierRead() {
	r := c.barrierRead
	if r == nil || r.timer != nil {
		return
	}
	if limit, found := c.timeForNextWrite(); found {
		r.timer = time.AfterFunc(limit, func() { r.giveUp(errGaveWay) })
	}
}

func (c *conn) endBarrierRead(p *pending) {
	c.continueRun(p)
	if c.barrierRead.timer != nil {
		c.barrierRead.timer.Stop()
	}
	c.barrierRead = nil
}

func (p *pending) joinBarrier() *sharedBarrier {
	backend, barrier := p.conn.server.options.Backend, p.owner.Meter(kv.Barrier())
	place := &sequence.Place{Kind: sequence.Read, Line: inbox.ReadLine(p.owner.User())}
	return p.conn.share.barriers.join(func(done machine.Done) { backend.Submit(bytes.Clone(barrier), place, done) })
}

// passBarrier returns the barrier's reply.
func (p *pending) passBarrier() ([]byte, error) {
	b := p.joinBarrier()
	select {
	case <-b.passed:
		return b.reply, b.err
	case <-p.wanted.Done():
		return nil, context.Cause(p.wanted)
	}
}

func (p *pending) awaitSaved(slot wire.Slot) error {
	ctx, cancel := context.WithTimeoutCause(p.wanted, saveTimeout, errNotSaved)
	defer cancel()
	err := p.conn.server.options.Backend.WaitSaved(ctx, slot)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// awaitStream returns no reply if the query is ready to give its pages.
func (p *pending) awaitStream() (reply []byte, failure error) {
	p.query.UserName = p.conn.server.userNames()
	var topics []*feed.Topic
	if p.query.Sifts() {
		for _, prefix := range p.query.Prefixes() {
			topics = append(topics, p.conn.server.follow(prefix))
			defer topics[len(topics)-1].Leave()
		}
	}
	p.run.forgetIfOvertaken()
	barrier, failure := p.passBarrierOfRun()
	if failure != nil {
		return nil, failure
	}
	slot, err := p.query.Bound(barrier)
	if err != nil {
		return p.failQuery(err), nil
	}
	if p.query.HasTimes() {
		if reply, failure := p.seekTimes(slot, p.query.Seek); reply != nil || failure != nil {
			return reply, failure
		}
	}
	if topics != nil {
		return p.followPrefixes(topics, slot)
	}
	if _, blocks := p.query.Blocks(); !blocks {
		return nil, p.awaitSaved(slot)
	}
	return p.followLog()
}

// followLog is for a query that has passed its barrier, and blocks. It returns what awaitStream does.
func (p *pending) followLog() (reply []byte, failure error) {
	var slot wire.Slot // unless there are no entries
	var seekFailure error
	failure = p.follow(func() <-chan struct{} {
		latest, grown := p.query.Follow(p.conn.server.options.Machine)
		if _, blocks := p.query.Blocks(); !blocks && p.query.HasTimes() {
			if reply, seekFailure = p.seekTimes(latest, p.query.SeekOn); reply != nil || seekFailure != nil {
				return nil
			}
		}
		if _, blocks := p.query.Blocks(); blocks {
			return grown
		}
		slot = latest
		return nil
	})
	if failure = cmp.Or(failure, seekFailure); reply != nil || failure != nil {
		return reply, failure
	}
	return nil, p.awaitSaved(slot)
}

// seekTimes returns what awaitStream does if the query cannot go on.
func (p *pending) seekTimes(slot wire.Slot, seek func(machine.Scanner) error) (reply []byte, failure error) {
	if failure := p.awaitSaved(slot); failure != nil {
		return nil, failure
	}
	state := p.conn.slicedState(func() { failure = errDiskHangs })
	if err := seek(state); err != nil && failure == nil {
		return p.failQuery(err), nil
	}
	return nil, failure
}

func (p *pending) failQuery(err error) (reply []byte) {
	p.query = nil
	return resp.AppendError(nil, err.Error())
}

// follow calls look until that gives nothing more to wait for, or the query's time is up. A node that is
// cut off would wait for ever, so without a lease it needs new barriers, whose failure sends the client elsewhere.
func (p *pending) follow(look func() (grown <-chan struct{})) error {
	o := &p.conn.server.options
	timeout, blocks := p.query.Blocks()
	var expired <-chan time.Time
	early := errCutShort // A read without a time-out never replies null.
	if timeout > 0 {
		expired, early = time.After(timeout), nil
	}
	var rest time.Duration
	for checks := time.Tick(leaseCheck); ; {
		grown := look()
		if grown == nil || !blocks {
			return nil
		}
		p.hasBlocked = true
		// A read that is still blocked after the stream grew waits for a later position. If every
		// write woke thousands of those, they would take all processors. So they back off.
		var rested <-chan time.Time
		if rest > time.Millisecond {
			grown = nil
			rested = time.After(rest)
		}
		select {
		case <-grown:
			rest += time.Millisecond
		case <-rested:
			rest = min(2*rest, leaseCheck)
		case <-expired:
			return nil
		case <-p.conn.drained.Done():
			return early
		case <-p.wanted.Done():
			if cause := context.Cause(p.wanted); errors.Is(cause, errReadTooLate) {
				return cause
			}
			return early
		case <-checks:
			if p.conn.hasGone() || p.conn.isStalled() || p.holdsUpAHandover() {
				return early
			}
			if o.Gate.Leased(o.Backend.Now()) {
				continue
			}
			if _, failure := p.passBarrier(); failure != nil {
				return failure
			}
		}
	}
}

func (p *pending) scanOnce() (reply []byte, failure error) {
	barrier, failure := p.passBarrierOfRun()
	if failure != nil {
		return nil, failure
	}
	bounds, err := kv.ParseBounds(barrier)
	if err != nil {
		return resp.AppendError(nil, err.Error()), nil
	}
	if p.conn.server.isPartial() {
		p.run.forget() // The next scan may go to a peer that has saved less.
		return p.runScan(bounds.Slot)
	}
	if failure := p.awaitSaved(bounds.Slot); failure != nil {
		return nil, failure
	}
	if reply := p.scan.Shortcut(bounds); reply != nil {
		if p.run.forgetIfOvertaken() {
			return p.scanOnce()
		}
		return reply, nil
	}
	p.run.isOvertaken = true
	return p.runScan(bounds.Slot)
}
