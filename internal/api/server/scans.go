package server

import (
	"bytes"
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/fair"
)

const (
	// Each KEYS may collect kv.MaxReplySize before anything counts it, and each step of a
	// SCAN a megabyte. These bound how many run at once.
	maxLongScans = 2
	maxScanSteps = 8

	maxScanAttempts = 8

	// A scan lets others have its processor this often. It looks at the clock after so many
	// bytes of keys and values.
	scanSlice     = 500 * time.Microsecond
	scanCheckSize = 2 << 10

	// A client that has closed its side may still be reading, or may be gone. Only a write
	// can tell, and a scan has nothing to write until it ends. So it has this long to end.
	scanAfterClose = 5 * time.Second
)

var errScanAbandoned = errors.New("the scan was given up, since the client has closed its side of the connection")

// scanTurns bounds the scans that are running: KEYS and DBSIZE by long, and SCAN by steps.
// The server has one, and each user has a smaller one.
type scanTurns struct {
	long, steps *fair.Turns
}

// newScanTurns returns one over divisor of the server's.
func newScanTurns(divisor int) scanTurns {
	return scanTurns{long: fair.NewTurns(maxLongScans / divisor), steps: fair.NewTurns(maxScanSteps / divisor)}
}

// scanKeys has the log end the due keys that the scan has met. Its barrier follows their closing (R33), so there are usually none.
func (p *pending) scanKeys() (reply []byte, failure error) {
	o := &p.conn.server.options
	dating, now := o.Backend.Status().Dating, o.Backend.Now()
	p.scan.EndKeysBy(o.Machine, dating.Date(now))
	for range maxScanAttempts {
		reply, failure = p.scanOnce()
		ending := p.scan.TakeEnding(p.owner)
		if ending == nil || failure != nil || p.scan.IsRefused() && dating.InDoubt(now) { // A guess can end no key.
			break
		}
		ended := make(chan error, 1)
		o.Backend.Read(ending, func(_ []byte, err error) { ended <- err })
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
	state := p.conn.slicedState()
	state.onHang = func() { cancel(errDiskHangs) }
	if p.scan.Counts() && s.options.CountKeys != nil {
		keys := state.countKeys(ctx)
		return resp.AppendInt(nil, keys), context.Cause(ctx)
	}
	reply = p.scan.Run(ctx, state, &share.cursors)
	return reply, context.Cause(ctx)
}

// A slicedState scans in short turns, on at most a quarter of the processors. Go would let
// each scan keep one for 10 ms at a time, and a few of those in a row starve all clients.
type slicedState struct {
	machine.State
	server *Server
	user   string

	// If onHang is set, a scan that meets a hung disk calls it and ends early. What it has found then means nothing.
	onHang func()
}

func (c *conn) slicedState() slicedState {
	return slicedState{State: c.server.options.State, server: c.server, user: c.share.name}
}

func newScanSlices() *fair.Turns { return fair.NewTurns(max(runtime.GOMAXPROCS(0)/4, 1)) }

type visitor = func(key, value []byte) bool

// Scan implements machine.State.
func (s slicedState) Scan(space machine.Space, from, to []byte, visit visitor) {
	from, to = bytes.Clone(from), bytes.Clone(to) // The walk may outlast this call.
	s.run(func(sliced visitor) { s.State.Scan(space, from, to, sliced) }, visit)
}

// ScanAround implements machine.Skipper.
func (s slicedState) ScanAround(from []byte, gap machine.Gap, visit visitor) {
	from = bytes.Clone(from)
	s.run(func(sliced visitor) { machine.ScanAround(s.State, from, gap, sliced) }, visit)
}

func (s slicedState) countKeys(ctx context.Context) int64 {
	return s.countBy(ctx, s.server.options.CountKeys)
}

func (s slicedState) countBy(ctx context.Context, count func(visitor) int64) int64 {
	var keys atomic.Int64
	isWanted := func(_, _ []byte) bool { return ctx.Err() == nil }
	s.run(func(sliced visitor) { keys.Store(count(sliced)) }, isWanted)
	return keys.Load()
}

func (s slicedState) run(walk func(visitor), visit visitor) {
	if s.onHang == nil {
		s.slice(walk, visit)
	} else if !s.server.walkUnlessHung(func(guarded visitor) { s.slice(walk, guarded) }, visit) {
		s.onHang()
	}
}

// slice takes its first turn only at the first key. The state may have a lock that other scans
// hold while they wait for a turn, so a scan that has a turn must not wait for that lock.
func (s slicedState) slice(walk func(visitor), visit visitor) {
	var turn fair.Turn
	var began time.Time // zero without a turn
	unchecked := 0
	walk(func(key, value []byte) bool {
		if began.IsZero() {
			turn = s.takeSlice()
			began = time.Now()
		}
		more := visit(key, value)
		unchecked += len(key) + len(value)
		if unchecked < scanCheckSize {
			return more
		}
		unchecked = 0
		if time.Since(began) >= scanSlice {
			turn.End()
			began = time.Time{}
		}
		return more
	})
	if !began.IsZero() {
		turn.End()
	}
}

func (s slicedState) takeSlice() fair.Turn {
	o := &s.server.options
	turn, _ := s.server.scanSlices.Take(context.Background(), s.user) // only its context could fail it
	runtime.Gosched()
	o.Yield(o.Backend.Now())
	return turn
}
