package server

import (
	"context"
	"errors"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/sliced"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/fair"
)

const (
	// Each KEYS may collect kv.MaxReplySize before anything counts it, and each step of a
	// SCAN a megabyte. These bound how many run at once.
	maxLongScans = 2
	maxScanSteps = 8

	maxScanAttempts = 8

	// A client that has closed its side may still be reading, or may be gone. Only a write
	// can tell, and a scan has nothing to write until it ends. So it has this long to end.
	scanAfterClose = 5 * time.Second
)

var (
	errScanAbandoned = errors.New("the scan was given up, since the client has closed its side of the connection")
	errDiskHangs     = errors.New("this node's disk has stopped answering: ask another node")
)

// scanTurns bounds the scans that are running: KEYS and DBSIZE by long, and SCAN by steps.
// The server has one, and each user has a smaller one.
type scanTurns struct {
	long, steps *fair.Turns
}

// newScanTurns returns one over divisor of the server's.
func newScanTurns(divisor int) scanTurns {
	return scanTurns{long: fair.NewTurns(maxLongScans / divisor), steps: fair.NewTurns(maxScanSteps / divisor)}
}

var errDeadlineInDoubt = errors.New("the voters' clocks leave in doubt whether a key has expired")

// scanKeys has the log end the due keys that the scan has met. Its barrier follows their closing (R33), so there are usually none.
func (p *pending) scanKeys() (reply []byte, failure error) {
	o := &p.conn.server.options
	dating, now := o.Backend.Status().Dating, o.Backend.Now()
	if p.run.barrier == nil || p.run.date == (wire.Time{}) {
		p.run.date = dating.Date(now)
	}
	p.scan.EndKeysBy(o.Machine, p.run.date)
	for range maxScanAttempts {
		reply, failure = p.scanOnce()
		ending := p.scan.TakeEnding(p.owner)
		if ending != nil { // The next barrier must follow that.
			p.run.forget()
		}
		if ending == nil || failure != nil || p.scan.IsRefused() && dating.InDoubt(now) { // A guess can end no key.
			break
		}
		ended := make(chan error, 1)
		o.Backend.Read(ending, func(reply []byte, err error) {
			if err == nil && kv.IsDeadlineInDoubt(reply) {
				err = errDeadlineInDoubt
			}
			ended <- err
		})
		select {
		case failure = <-ended:
		case <-p.wanted.Done():
			failure = context.Cause(p.wanted)
		}
		if failure != nil {
			return nil, failure
		}
		if !p.scan.IsRefused() {
			break
		}
	}
	return reply, failure
}

// runScan is for a scan that has passed its barrier, at a slot.
func (p *pending) runScan(barrier wire.Slot) (reply []byte, failure error) {
	s, share := p.conn.server, p.conn.share
	ctx, cancel := context.WithCancelCause(p.wanted)
	defer cancel(nil)
	defer context.AfterFunc(p.conn.drained, func() {
		time.AfterFunc(scanAfterClose, func() { cancel(errScanAbandoned) })
	})()

	bounds, isPartial := []scanTurns{share.scans, s.scans}, s.isPartial()
	if isPartial {
		bounds[1] = s.askings
		defer s.options.Cuts.ExpectScan()()
	}
	for _, bound := range bounds {
		turns := bound.steps
		if p.scan.Unbounded() {
			turns = bound.long
		}
		turn, err := turns.Take(ctx, share.name)
		if err != nil {
			return nil, context.Cause(ctx)
		}
		defer turn.End()
	}
	if isPartial {
		return p.scanAtPeers(ctx, barrier)
	}
	state := p.conn.slicedState(func() { cancel(errDiskHangs) })
	if p.scan.Counts() && s.options.CountKeys != nil {
		keys := state.Count(ctx, s.options.CountKeys)
		return resp.AppendInt(nil, keys), context.Cause(ctx)
	}
	reply = p.scan.Run(ctx, state, &share.cursors)
	return reply, context.Cause(ctx)
}

// slicedState is for the scans of the connection's user: see sliced.Scans.Of.
func (c *conn) slicedState(onHang func()) sliced.State {
	return c.server.slices.Of(c.server.options.State, c.share.name, onHang)
}
