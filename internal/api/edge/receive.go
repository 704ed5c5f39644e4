package edge

import (
	"errors"
	"os"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/sys/poll"
)

const (
	// A connection is not read while this much is unanswered. These are a node's bounds.
	maxPending      = 16 << 10
	maxPendingBytes = 16 << 20

	// maxInput leaves room for a command's prefixes and framing.
	maxInput = kv.MaxCommandSize + 64<<10

	// A connection keeps room for so many arguments.
	keptArgs = 1024
)

var errNoRoom = outcome.Refusal("the edge has no memory to spare for a large command")

// receive is the receiver's loop. It returns when the connection is to take no more commands.
func (c *conn) receive() {
	if c.lender != nil {
		c.lender.HurryReads(true)
		defer c.lender.HurryReads(false)
	}
	for {
		c.ahead.hasTick = false
		n, err := c.in.fill(c.socket)
		switch {
		case err != poll.ErrEmpty:
		case n > 0: // TLS may give both.
			err = nil
		default:
			c.backlog.Clear()
			err = c.lender.Lend(guest{c})
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			c.hasHungUp.Store(true)
		}
		if !c.serve(n) || err != nil {
			return
		}
	}
}

// serve takes what input there is, n bytes of which are new. It reports whether to read again.
func (c *conn) serve(n int) bool {
	c.mu.Lock()
	defer c.unlockAndFlush()
	c.arrived(n)
	for c.awaitRoom(); c.isTaking() && c.takeNext(); {
		c.awaitRoom()
	}
	c.noteLeftovers()
	return c.isTaking()
}

func (c *conn) arrived(bytes int) {
	c.received += bytes
	c.mayHaveMoreInput = c.in.end == len(c.in.buffer)
	c.hasInput = true
	if bytes == 0 {
		return
	}
	c.now = time.Now()
	c.inputAt = c.now
	start, end := poll.LastRead(c.socket)
	c.reprieve.Review(c.lender)
	c.notePacket(bytes)
	c.setWindow()
	switch {
	case end != 0 && end == c.lastReadEnd: // TLS had these bytes already.
	case c.backlog.IsEmpty():
		c.arrivedAt = c.now
	default:
		if date := c.backlog.DateOf(start, c.now); date.After(c.arrivedAt) {
			c.arrivedAt = date
		}
	}
	c.lastReadEnd = end
}

// awaitRoom waits behind a blocking pop, or in a long pipeline. That time does not count for the commands in the inbox, but it does for their pipeline.
func (c *conn) awaitRoom() {
	if !c.hasRoom() {
		defer c.watchForOverflow()()
		defer c.renewVouchers()()
		c.valve.NoteHeld()
		c.out.Urge(true) // The line may have stopped for the client, who is still sending.
		c.ahead.isAllowed = c.blockedBy != nil
		c.await(c.hasRoom)
		c.endLookAhead()
		c.out.Urge(false)
		c.renewInput()
	}
}

// A lookAhead adds to the inbox while the receiver waits behind a pop, since only that shows the end of a TLS stream.
type lookAhead struct {
	isAllowed bool
	bytes     int // that the receiver has yet to hear of

	// The inbox's input is then older than the socket's latest read. It is no older than this tick (R16).
	tick    once.Tick
	hasTick bool
}

func (c *conn) lookForEnd() {
	a := &c.ahead
	if !a.isAllowed || c.overflow.hasHappened.Load() || !poll.HidesItsEnd(c.socket) {
		return
	}
	a.tick, a.hasTick = c.knownBeforeInput(), true
	n, hasEnded := poll.ReadAhead(c.socket, c.in.buffer[c.in.end:])
	c.in.end, a.bytes = c.in.end+n, a.bytes+n
	if hasEnded {
		c.hasHungUp.Store(true)
	}
}

func (c *conn) endLookAhead() {
	if a := &c.ahead; a.bytes > 0 {
		c.arrived(a.bytes)
	}
	c.ahead.isAllowed, c.ahead.bytes = false, 0
}

// knownBeforeInput returns a tick that the edge knew before the inbox's input arrived.
func (c *conn) knownBeforeInput() once.Tick {
	if c.ahead.hasTick {
		return c.ahead.tick
	}
	return poll.KnownBeforeRead(c.socket)
}

func (c *conn) noteLeftovers() {
	c.hasInput = len(c.in.unused()) > 0 || c.parser.Skipping()
	c.notePause()
}

func (c *conn) isTaking() bool {
	return !c.ending && !c.isDropped.Load() && !c.overflow.hasHappened.Load() && c.Alive()
}

// takeNext reports whether the input had another command.
func (c *conn) takeNext() bool {
	args, err := c.parse(maxInput)
	if err == resp.ErrTooLarge {
		err = kv.ErrTooLarge
	}
	if err == resp.ErrIncomplete && c.in.isFull() {
		args, err = c.makeRoomForCommand()
	}
	if err == resp.ErrIncomplete {
		return false
	}
	switch {
	case len(args) == 0 && err == nil:
	case c.overflow.isLate:
		c.skip(args)
	default:
		w := split(args, err)
		c.order.Expect(w.tag == nil)
		c.take(&w)
		c.order.Expect(false)
	}
	return true
}

// makeRoomForCommand is for a command that does not fit in the inbox. If the inbox cannot grow,
// it returns the start of the command, and the rest is skipped.
func (c *conn) makeRoomForCommand() ([][]byte, error) {
	if c.connect() != nil {
		c.kill() // A stranger gets none of the edge's memory.
		return nil, resp.ErrIncomplete
	}
	if c.in.grow(maxInput) {
		return nil, resp.ErrIncomplete
	}
	args, _ := c.parse(len(c.in.buffer))
	return args, errNoRoom
}

func (c *conn) parse(limit int) ([][]byte, error) {
	input := c.in.unused()
	isInWords := len(input) > 0 && input[0] != '*' && !c.parser.Skipping()
	args, used, err := c.parser.Parse(input, c.args[:0], limit)
	if isInWords && len(args) > 0 && err == nil {
		c.parting.library.NotePlainWords()
	}
	c.in.use(used)
	c.args = nil
	if cap(args) <= keptArgs && !c.in.isGrown() { // The words would keep a large buffer after its refund.
		c.args = args
	}
	return args, err
}

// hasRoom reports whether the connection may take another command.
func (c *conn) hasRoom() bool {
	switch {
	case c.overflow.isLate, c.order.WithholdsReply() && c.tagged == 0:
		return true
	case c.blockedBy != nil:
		return len(c.in.unused()) == 0 // With nothing to take, it reads on, and so sees the client go.
	case c.pending >= maxPending, c.pendingBytes >= maxPendingBytes:
		return c.hasSharedRoom()
	}
	return c.pendingBytes < allowance || c.edge.memory.hasRoom(1) || c.mayUseReserve() && c.edge.memory.hasReserve(1)
}

// mayUseReserve is false for a long pipeline, which would use it up.
func (c *conn) mayUseReserve() bool {
	return c.pendingBytes < relay.LongPipelineBytes && c.wouldRepeat()
}

// A guest stands in for the receiver, on one of the poller's workers. So a packet wakes no
// goroutine of its own, and the commands of a whole round leave for the nodes together.
//
// It must never wait. At any command that might, it stops, and the receiver goes on from there.
type guest struct{ *conn }

// Receive implements poll.Guest.
func (g guest) Receive() bool {
	if !g.mu.TryLock() {
		return false
	}
	if !g.isOrdinary() || !g.read() || !g.takeQuickly() {
		g.mu.Unlock() // The receiver sends what has been taken.
		return false
	}
	g.noteLeftovers()
	g.guestly = g.leave()
	return true
}

// Send implements poll.Guest.
func (g guest) Send() {
	g.guestly.sendToNodesAside(manyReads)
	g.out.FlushHurried(g.lender)
}

// isOrdinary is false for a stranger, and for a client whose commands are large or who does not read.
func (g guest) isOrdinary() bool {
	switch {
	case g.upstream == nil, !g.isTaking(), g.overflow.isLate:
		return false
	case g.in.isGrown(), g.parser.Skipping():
		return false
	}
	return g.out.Size() <= allowance && g.lane.unsentBytes() <= allowance
}

// read reports whether it has emptied the socket.
func (g guest) read() bool {
	for !g.in.isFull() {
		n, err := g.in.fill(g.socket)
		g.arrived(n)
		if err != nil {
			return err == poll.ErrEmpty && !g.in.isFull()
		}
	}
	return false
}

// takeQuickly reports whether it has taken all the whole commands of the input.
func (g guest) takeQuickly() bool {
	for len(g.in.unused()) > 0 {
		// A command in words is parsed in place, so it cannot be put back.
		if g.in.unused()[0] != '*' || !g.hasRoom() {
			return false
		}
		parser, start := g.parser, g.in.start
		args, err := g.parse(maxInput)
		if err == resp.ErrIncomplete {
			return true
		}
		w := split(args, err)
		if !g.isQuick(&w) {
			g.parser, g.in.start = parser, start
			return false
		}
		g.take(&w)
	}
	return true
}

// isQuick is false for a command that may have to wait for a login, for a transaction, or for its keys to be tracked.
func (g guest) isQuick(w *words) bool {
	if len(g.multi.own) > 0 || g.mustConfirmWatch() {
		return false
	}
	if w.err != nil || w.route == ownCommand || g.listening.tracks() {
		return false
	}
	return w.tag == nil || g.tagging != nil
}
