package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/queue"
)

const (
	// A lane is dialled again soon after it breaks, and then steadily.
	firstRedial  = 20 * time.Millisecond
	steadyRedial = 100 * time.Millisecond

	// A refusal lasts until an operator acts, so there is no hurry.
	refusedRedial = time.Second

	// writeBatch is how much one system call carries, if that much is waiting.
	writeBatch = 256 << 10
)

// queueLimits bounds the bytes waiting on each lane. The entries in a node's log
// lanes are mostly the same ones, so those limits do not add up.
var queueLimits = [wire.Lanes]int{wire.ControlLane: 1 << 20, wire.LogLane: 64 << 20, wire.ReadLane: 16 << 20}

// link is one lane to one peer: an outbox, and a goroutine that dials, encodes
// and writes.
type link struct {
	peer   *peer
	lane   wire.Lane
	outbox outbox
	queued queue.Bell
	called queue.Bell // the peer has dialled us, so it is worth dialling now

	compresses atomic.Bool // once the present connection's verdict allows that
	encoder    encoder     // of the present connection
	isWriting  atomic.Bool // messages have left the outbox, and not reached the kernel
	hasNotes   atomic.Bool // the path may have some for this lane

	standby standby
	losses  losses

	// narrowUntil outlasts a connection, since the next one starts with a backlog. Only the writer uses it.
	reopenWait  time.Duration // after the last opening that wrongly found the link narrow
	narrowUntil time.Time

	// receiver is held by the connection that is read for this lane. While Deliver
	// blocks, its successors wait here, where they can be ended, and do not pile up.
	receiver *semaphore.Weighted

	troubled bool // a failure has been logged since the lane was last up
}

func newLink(p *peer, lane wire.Lane) *link {
	l := &link{peer: p, lane: lane, queued: queue.NewBell(), called: queue.NewBell(), receiver: semaphore.NewWeighted(1)}
	l.outbox.limit = queueLimits[lane]
	return l
}

func (l *link) send(m *wire.Message) {
	w, ok := l.outbox.add(m)
	if !ok {
		l.peer.dropped.Add(1)
		return
	}
	if w != byTCP {
		l.peer.path.wake()
	}
	if w != byUDP || l.lane == wire.ControlLane {
		l.queued.Ring()
	}
}

func (l *link) setWay(w way) {
	if l.outbox.setWay(w) {
		l.queued.Ring()
	}
}

func (l *link) run(ctx context.Context) {
	var wait time.Duration
	for {
		conn := l.connect(ctx, wait)
		if conn == nil {
			return
		}
		wasUp, err := l.carry(ctx, conn)
		if !wasUp {
			l.noteFailure(err)
		}
		switch _, refused := errors.AsType[refusal](err); {
		case refused:
			l.peer.t.complain("a peer refuses this node", err)
			wait = refusedRedial
		case wasUp:
			wait = firstRedial
		default:
			wait = steadyRedial
		}
		l.noteTrouble(ctx, err)
	}
}

// connect waits, and then starts an attempt at every tick until one succeeds. It
// does not wait for the earlier ones: in a partition they hang, and the first
// to be made after it heals should win. But if so many hang that descriptors are short, it makes
// only one at a time. It returns nil when ctx ends.
func (l *link) connect(ctx context.Context, wait time.Duration) net.Conn {
	ctx, cancel := context.WithCancel(ctx)
	var attempts sync.WaitGroup
	defer attempts.Wait()
	defer cancel()
	results := make(chan dialResult)
	tick := time.NewTimer(wait)
	defer tick.Stop()
	own := semaphore.NewWeighted(1)
	for {
		select {
		case <-ctx.Done():
			return nil
		case r := <-results:
			if r.err == nil {
				return r.conn
			}
			l.noteTrouble(ctx, r.err)
			l.noteFailure(r.err)
			continue
		case <-l.called:
		case <-tick.C:
			// What is queued at the first tick has had no chance yet. So a new
			// peer's first messages, and those of a short break, are not lost.
			if wait > firstRedial {
				l.peer.dropped.Add(uint64(l.outbox.discard()))
			}
		}
		if room := acquireAny(own, l.peer.t.redials); room != nil {
			attempts.Go(func() {
				defer room.Release(1)
				l.attempt(ctx, results)
			})
		}
		wait = steadyRedial
		tick.Reset(wait)
	}
}

// acquireAny takes one from the first pool that has any, and returns that pool or nil.
func acquireAny(pools ...*semaphore.Weighted) *semaphore.Weighted {
	for _, pool := range pools {
		if pool.TryAcquire(1) {
			return pool
		}
	}
	return nil
}

type dialResult struct {
	conn net.Conn
	err  error
}

func (l *link) attempt(ctx context.Context, results chan<- dialResult) {
	conn, err := l.peer.dial(ctx)
	select {
	case results <- dialResult{conn, err}:
	case <-ctx.Done():
		if err == nil {
			_ = conn.Close()
		}
	}
}

// carry writes messages to conn until it breaks, and says whether the peer had
// welcomed it. Messages follow the hello at once, which saves a round trip: a
// peer that refuses the hello never looks at them.
func (l *link) carry(parent context.Context, conn net.Conn) (wasUp bool, err error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return false, errors.Join(err, conn.Close())
	}
	segment := prepareLane(raw)
	reached := destinationOf(conn)
	h := l.peer.t.hello(l.peer.name, l.lane)
	h.Series = l.peer.series
	h.First = l.outbox.reconnect()
	l.encoder = encoder{next: h.First}
	l.compresses.Store(false)
	if conn, err = l.peer.greet(ctx, conn, h); err != nil {
		return false, err
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() { l.write(ctx, conn, segment, newCongestion(raw)) })

	// Whatever breaks the writer also ends these reads, which know more about why.
	v, err := readVerdict(conn)
	if err != nil {
		return false, err
	}
	reached.compresses = v.Compressed
	l.compresses.Store(reached.compresses)
	l.peer.noteVerdict(v)
	l.noteUp()
	l.peer.hasAnswered.Store(true)
	l.peer.welcomed.Add(1)
	defer l.peer.welcomed.Add(-1)
	if v.Datagrams && h.Region != "" && l.lane == wire.ControlLane {
		return true, l.serveDatagrams(conn, reached)
	}
	if _, err = conn.Read(make([]byte, 1)); err == nil {
		err = errGarbled
	}
	return true, err
}

// serveDatagrams lets the path use the control lane's connection, until that breaks.
func (l *link) serveDatagrams(conn net.Conn, to destination) error {
	path := l.peer.path
	path.connect(to)
	defer path.disconnect()
	for {
		var answer question
		if err := binary.Read(conn, binary.BigEndian, &answer); err != nil {
			return err
		}
		path.takeAnswer(answer)
	}
}

func (l *link) write(ctx context.Context, w io.Writer, segment int, congestion *congestion) {
	defer l.isWriting.Store(false)
	var batch batch
	var buf []byte
	timer := time.NewTimer(0)
	defer timer.Stop()
	var opening opening
	steps := time.NewTimer(openingDelay)
	defer steps.Stop()
	if l.lane != wire.LogLane {
		steps.Stop()
	}
	for {
		l.isWriting.Store(true)
		areCopies := l.outbox.takeForTCP(&batch, l.lane == wire.ControlLane)
		if areCopies {
			thin(batch.messages)
		}
		if l.hasNotes.Swap(false) {
			buf = l.peer.path.appendNotes(buf)
		}
		l.encoder.stream.Compresses = l.compresses.Load()
		buf = l.encoder.appendBatch(buf, &batch, l.noteTooLarge)
		batch.reset()
		if len(buf) == 0 {
			l.isWriting.Store(false)
			select {
			case <-l.queued:
				continue
			case <-l.fillerDue(timer, segment, congestion):
				buf = append(buf, fillerFrame...)
			case <-steps.C:
				buf = l.open(buf, &opening, steps, congestion)
			case <-ctx.Done():
				return
			}
		}
		if len(buf) == 0 {
			continue
		}
		l.review(congestion, time.Now())
		l.losses.noteWrite(congestion)
		if _, err := w.Write(buf); err != nil {
			return
		}
		buf = reuse(buf)
		if areCopies && !clock.Beat(ctx, copyInterval) {
			return
		}
	}
}

func (l *link) review(c *congestion, now time.Time) {
	c.standsBy = l.standby.lasts(now)
	c.standbyRate = 0
	if c.standsBy {
		c.standbyRate = float64(l.standby.rate.Load())
	}
	c.narrow = now.Before(l.narrowUntil)
	c.review(now)
	if c.far && c.lostAt.Equal(now) {
		l.peer.copier.noteLoss(now)
	}
}

// open appends the fillers for one step of an opening, and sets the timer for the next.
func (l *link) open(buf []byte, o *opening, next *time.Timer, c *congestion) []byte {
	wait, worthIt := l.peer.t.openingTurn(l.peer.name)
	// A paused peer's kernel takes connections and bytes, but that peer welcomes none.
	if l.peer.welcomed.Load() < int32(wire.Lanes) || !worthIt {
		next.Reset(openingDelay)
		return buf
	}
	if !o.hasTurn {
		o.hasTurn = true
		next.Reset(wait)
		return buf
	}
	now := time.Now()
	l.review(c, now)
	if !c.narrow {
		o.survey = nil
	}
	if o.survey != nil {
		return l.measure(buf, o, next, c)
	}
	if !c.paced || c.narrow {
		next.Reset(reopenAfter)
		return buf
	}
	c.throttle.width = 0
	padding, result := o.step(now, c.read())
	switch result {
	case goesOn:
		next.Reset(openingStep)
	case opened:
		next.Reset(reopenAfter)
	case gaveUp:
		next.Reset(retryAfter)
	case tooNarrow:
		l.narrowUntil = now.Add(retryAfter)
		o.survey, o.hasTurn = &survey{}, true
		next.Reset(congestionSample) // BBR would pace its trains, and has gone by then.
	}
	return appendFillers(buf, padding)
}

func appendFillers(buf []byte, bytes int) []byte {
	for range bytes / len(fillerFrame) {
		buf = append(buf, fillerFrame...)
	}
	return buf
}

func (l *link) noteTooLarge(m *wire.Message) {
	l.peer.dropped.Add(1)
	l.peer.log.Error("dropped a message that is too large to send", "bytes", m.Weight(), "limit", maxPayload)
}

// The lanes to a peer mostly fail and recover together, so one speaks for all.

func (l *link) noteUp() {
	if l.lane == wire.ControlLane {
		l.peer.log.Info("connected to a peer")
	}
	l.troubled = false
}

func (l *link) noteFailure(err error) {
	if l.lane == wire.ControlLane {
		l.peer.path.noteFailure(err)
	}
}

func (l *link) noteTrouble(ctx context.Context, err error) {
	if l.lane == wire.ControlLane && !l.troubled && ctx.Err() == nil {
		l.peer.log.Warn("cannot reach a peer; will keep trying", "error", err)
	}
	l.troubled = true
}
