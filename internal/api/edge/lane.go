package edge

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/outbox"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/sys/clock"
)

const (
	// maxReply is more than any reply but one from the log can be.
	maxReply = 32 << 20

	// longWait is what the Go client is told to expect of a blocking read.
	longWait = 24 * time.Hour

	// A large reply waits this long for memory, which is time for slow readers to be evicted.
	memoryWait = 2 * slowReader

	// So many lines at a time may exceed the edge's memory, each for one reply.
	maxOverdrafts = 4

	// A write to the client that takes this long is waiting for it to read.
	slowWrite = 20 * time.Millisecond
)

// A lane gives a relay its sockets and its clock. A connection has one for its untagged
// commands, and one for each tagged command that needs a line. All of it is under the
// connection's lock.
type lane struct {
	conn     *conn
	relay    *relay.Relay
	released bool

	logChanges uint64 // the count for the log that its line and its writes in doubt belong to

	line    *line // nil if there is none
	charged int   // for the relay's open transaction
}

// A line is one connection to a node. Its own goroutine opens it, and then reads it.
type line struct {
	*client.Line
	close context.CancelFunc
	out   *outbox.Outbox // nil until it is open

	isPaused  atomic.Bool // its goroutine waits for the client to take replies
	isCramped atomic.Bool // or for memory, with the reply to a write
}

// The tag is random, so that no application can make a reply that passes for a probe's.
var (
	probeTag   = rand.Text()
	probe      = resp.AppendCommand(nil, "TAGGED", probeTag, "PING")
	probeReply = resp.AppendBulk(resp.AppendArray(nil, 2), probeTag) // its start
)

func newLane(c *conn) *lane {
	l := &lane{conn: c}
	l.relay = relay.New(l)
	l.relay.Introduce = c.introduce
	return l
}

// add gives the relay a command.
func (l *lane) add(c *relay.Command) {
	l.followLog(l.conn.upstream.LogChanges())
	l.relay.Add(c)
}

func (l *lane) followLog(changes uint64) {
	if changes != l.logChanges {
		l.relay.LogChanged(l.conn.upstream.HasSameClusterAs(l.logChanges))
		l.logChanges = changes
	}
}

// unsentBytes returns how much waits for the line's socket.
func (l *lane) unsentBytes() int {
	if l.line == nil || l.line.out == nil {
		return 0
	}
	return l.line.out.Size()
}

// noteCursor looks at the reply to a SCAN, whose third line is the next cursor.
func (l *lane) noteCursor(reply []byte) {
	lines := bytes.SplitN(reply, []byte("\r\n"), 4)
	if len(lines) == 4 && l.line != nil {
		l.line.NoteCursor(lines[2])
	}
}

// publish comes after any calls of the relay.
func (l *lane) publish() {
	if l.released {
		return
	}
	if bytes := l.relay.TransactionBytes(); bytes != l.charged {
		l.conn.edge.memory.add(bytes - l.charged)
		l.charged = bytes
	}
	if l.line == nil {
		return
	}
	since, patient := l.relay.WaitingSince()
	if patient {
		since = since.Add(longWait)
	}
	l.line.Await(since)
	l.line.AwaitRead(l.relay.ReadingSince())
}

// release ends the lane. Its relay may still be in the middle of a call.
func (l *lane) release() {
	l.relay.End()
	l.Close()
	l.conn.edge.memory.add(-l.charged)
	l.charged = 0
	l.released = true
}

// visit calls the relay from another goroutine, unless the lane has ended.
func (l *lane) visit(work func()) {
	l.conn.visit(func() {
		if !l.released {
			work()
			l.publish()
		}
	})
}

// visitFor is visit for news of a line, which the relay may have closed meanwhile.
func (l *lane) visitFor(ln *line, work func()) {
	l.visit(func() {
		if l.line == ln {
			work()
		}
	})
}

// Now implements relay.Host. It reads the clock once for a packet. No answer rests on it.
func (l *lane) Now() time.Time {
	if l.conn.now.IsZero() {
		l.conn.now = time.Now()
	}
	return l.conn.now
}

// After implements relay.Host.
func (l *lane) After(d time.Duration, do func()) { time.AfterFunc(d, func() { l.visit(do) }) }

// HangUp implements relay.Host.
func (l *lane) HangUp() {
	if c := l.conn; !c.parting.IsLeaving() {
		c.parting.Leave(c.age(), true)
		go c.stopBetweenPipelines()
	}
}

// Misplaced implements relay.Host.
func (l *lane) Misplaced() bool { return l.line != nil && l.line.Misplaced() }

// Astray implements relay.Host.
func (l *lane) Astray() bool { return l.line != nil && l.line.Astray() }

// SendAlone implements relay.Host.
func (l *lane) SendAlone(c *relay.Command) { l.conn.queue(c.Caller.(*request)) }

// Keep implements relay.Host.
func (l *lane) Keep(c *relay.Command) bool {
	r := c.Caller.(*request)
	if r.hasToken || r.isTime {
		return false
	}
	c.Wire, c.Number = r.upstream.addNumber(c.Wire)
	return true
}

// Open implements relay.Host.
func (l *lane) Open(prefer, avoid string) string {
	if l.released {
		return ""
	}
	ln := &line{}
	ln.Line = l.conn.upstream.NewLine(prefer, []string{avoid}, func(othersAreWell bool) {
		l.visitFor(ln, func() {
			if ln.IsUnfit() {
				l.relay.Suspect(othersAreWell)
			} else {
				l.relay.Silent(othersAreWell)
			}
		})
	})
	if ln.Line == nil {
		return ""
	}
	var ctx context.Context
	ctx, ln.close = context.WithCancel(l.conn.alive)
	l.line = ln
	go l.run(ctx, ln)
	return ln.Addr()
}

// Write implements relay.Host.
func (l *lane) Write(wire []byte) {
	if l.line == nil {
		return
	}
	l.line.out.Add(wire)
	if c := l.conn; !slices.Contains(c.unflushed, l.line.out) {
		c.unflushed = append(c.unflushed, l.line.out)
	}
}

// Probe implements relay.Host.
func (l *lane) Probe() { l.Write(probe) }

// ClientIsSlow implements relay.Host.
func (l *lane) ClientIsSlow() bool {
	if l.line != nil && l.line.isCramped.Load() {
		return true
	}
	return l.line != nil && l.line.isPaused.Load() && l.conn.out.IsWritingFor(slowWrite)
}

// Close implements relay.Host.
func (l *lane) Close() {
	if l.line != nil {
		l.line.close()
		l.line.Release()
		l.line = nil
	}
}

// run is a line's goroutine.
func (l *lane) run(ctx context.Context, ln *line) {
	defer ln.Release()
	defer l.visitFor(ln, l.relay.Lost)
	socket, err := ln.Dial(ctx)
	if err != nil {
		return
	}
	l.visitFor(ln, func() {
		l.followLog(ln.LogChanges())
		ln.out = outbox.New(l.conn.edge.memory.add, socket, ln.close)
		l.relay.Opened()
	})
	l.read(ctx, ln, socket)
}

// read passes on a line's replies. It stops reading while the client does, so that the node
// holds back too.
func (l *lane) read(ctx context.Context, ln *line, socket net.Conn) {
	in := newInbox(&l.conn.edge.memory)
	in.hasRoom = l.conn.mayHold
	defer in.release()
	var scanner resp.Scanner
	for !in.isFull() {
		n, err := in.fill(socket)
		if err != nil || !l.pass(ln, in, n, &scanner) {
			return
		}
		if !in.isFull() {
			continue
		}
		if failure := l.makeRoom(ctx, ln, in); failure != "" {
			l.visitFor(ln, func() { l.relay.ReplyDropped(failure) })
			return
		}
	}
}

// pass gives the relay the replies that have arrived, and reports whether to read on.
func (l *lane) pass(ln *line, in *inbox, arrived int, scanner *resp.Scanner) bool {
	c := l.conn
	c.mu.Lock()
	var err error
	for c.Alive() && l.line == ln {
		var length int
		if length, err = scanner.Scan(in.unused()); err != nil {
			break
		}
		if reply := in.unused()[:length]; bytes.HasPrefix(reply, probeReply) {
			l.relay.ProbeAnswered()
		} else {
			c.lent = reply
			l.relay.Reply(reply)
		}
		in.use(length)
	}
	if part := min(arrived, len(in.unused())); part > 0 && l.line == ln {
		l.relay.Receiving(part)
	}
	l.publish()
	mustGoOn := l.relay.HasWrites() || c.hasInput
	hasDeadline := c.wouldRepeat()
	c.leave().sendToNodesAside(fewReads)
	if in.isGrown() && !c.edge.memory.hasRoom(0) {
		in.shrink() // Its replies are in the outbox now, and the client may never read them.
	}
	l.flushReplies(ln, mustGoOn)
	if hasDeadline {
		c.awaitSlowReader()
	}
	return err == resp.ErrIncomplete
}

// flushReplies waits for a client that does not read, but not at the others' expense. While its writes are
// unanswered, the session's floor stands still, and nodes keep the replies to all of the login's later writes.
// So the line is read on while there is memory. After that the relay abandons the session, whose last replies nodes then keep.
func (l *lane) flushReplies(ln *line, mustGoOn bool) {
	c := l.conn
	if mustGoOn && c.mayRunAhead() {
		c.out.FlushAtOnce()
		return
	}
	ln.isPaused.Store(true)
	c.out.FlushUnlessUrged()
	if !c.mayRunAhead() {
		c.out.Flush()
	}
	ln.isPaused.Store(false)
}

// makeRoom grows an inbox for a large reply, or says why it cannot.
func makeRoom(ctx context.Context, in *inbox, onWait func()) (failure string) {
	if len(in.buffer) == maxReply {
		return "the reply is too large to pass through the edge: ask for fewer entries with COUNT"
	}
	size := int64(len(in.buffer) - allowance)
	in.memory.waiting.Add(size)
	defer in.memory.waiting.Add(-size)
	for end := time.Now().Add(memoryWait); !in.grow(maxReply) && !in.breakJam(maxReply); {
		if in.memory.isJammed() { // Its turn will come.
			end = time.Now().Add(memoryWait)
		}
		if time.Now().After(end) || !clock.Sleep(ctx, evictionPeriod/10) {
			return "the edge has no memory to keep the reply"
		}
		onWait()
	}
	return ""
}

// makeRoom never drops the reply to a write, which may be the only copy of what that took.
func (l *lane) makeRoom(ctx context.Context, ln *line, in *inbox) (failure string) {
	var isOfWrite, wouldRepeat bool
	l.visitFor(ln, func() {
		isOfWrite = l.relay.AwaitsReplyToWrite()
		wouldRepeat = l == l.conn.lane && l.conn.wouldRepeat()
	})
	if !isOfWrite || len(in.buffer) == maxReply {
		// No probe's answer can pass this reply. If the line seemed dead for that, its node would have to make the reply again.
		return makeRoom(ctx, in, func() { l.visitFor(ln, func() { l.relay.Receiving(0) }) })
	}
	grows := func() bool {
		return in.grow(maxReply) || wouldRepeat && in.drawOnReserve(maxReply) || in.overdraw(maxReply)
	}
	for ctx.Err() == nil && !grows() {
		ln.isCramped.Store(true)
		clock.Sleep(ctx, evictionPeriod/10)
	}
	ln.isCramped.Store(false)
	return ""
}
