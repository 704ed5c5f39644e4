package edge

import (
	"context"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/sys/clock"
)

// A stopping edge ends each connection by a node's rule, sequence.Lull. Some clients send a whole pipeline again
// if a part of it has no reply, and others send the rest of a transaction without its start.

const (
	// transactionPatience is how long a stop waits for an EXEC.
	transactionPatience = sequence.OpenFor

	// sendingPatience is how long it refuses the writes of a pipeline that keeps arriving. A shared connection looks the same.
	sendingPatience = 9500 * time.Millisecond

	// maxParting is how long it waits for a pipeline that the edge has no room to read.
	maxParting = 20 * time.Second

	// finishingTime is how long an edge that has a successor serves its connections as usual.
	finishingTime = time.Minute
)

// parting is what a connection needs in order to end between two pipelines.
type parting struct {
	lull     sequence.Lull
	openedAt time.Time // the lull's clock counts from it
	taken    uint64    // the lull's number for the newest command

	library   profile.Profile
	pipelines bool // its client has sent a write without waiting for a reply, before or behind it

	isStopping bool
	hasEnded   bool // it is the stop that has ended the connection
	held       []heldWrite
}

// A heldWrite waits in its relay for the lull's verdict.
type heldWrite struct {
	*request
	number uint64
}

func (c *conn) age() time.Duration { return c.lane.Now().Sub(c.parting.openedAt) }

// noteLibrary takes each untagged command that the cache has not answered.
func (p *parting) noteLibrary(w *words) {
	switch {
	case w.err != nil:
	case w.route == write, w.route == transaction:
		p.library.NoteSpelling(w.args[0])
	case w.route != ownCommand:
	case w.is("HELLO"):
		p.library.NoteHello(w.args[0])
	case len(w.args) == 4 && resp.Is(w.args[1], "SETINFO"):
		p.library.NoteInfo(w.args[2], w.args[3])
	}
}

// notePipelining is for each untagged command that is about to join the queue.
func (c *conn) notePipelining(r *request) {
	if !c.order.Idle() && (r.writes || c.lane.relay.HasWrites()) {
		c.parting.pipelines = true
	}
}

// noteWrite is for the newest command, before it reaches the relay. One with the application's own token may be repeated.
func (c *conn) noteWrite(r *request) {
	if !r.hasToken {
		c.noteResendableWrite()
	}
	switch p := &c.parting; {
	case r.hasToken:
	case p.isStopping:
		r.relayed.IsHeld = true
		p.held = append(p.held, heldWrite{r, p.taken})
	default:
		p.lull.Start(p.taken, c.age())
	}
}

// finishConnections comes before the stop of an edge that has a successor. That is in no hurry, so it ends
// only the connections that have long been silent. Nothing is refused meanwhile, and no pipeline is cut.
func (e *Edge) finishConnections(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, finishingTime)
	defer cancel()
	for open := e.connections(); len(open) > 0 && clock.Sleep(ctx, evictionPeriod); open = e.connections() {
		for _, c := range open {
			c.visit(func() {
				isOwedNothing := c.pending == 0 && !c.hasInput && c.out.Size() == 0 && !c.multi.IsOpen() && !c.multi.IsWatching()
				if isOwedNothing && min(c.age(), time.Since(c.inputAt), time.Since(c.out.LastWrite())) > sequence.MaxStall {
					c.lane.HangUp()
				}
			})
		}
	}
}

// stopBetweenPipelines takes no more commands from the client's next lull.
func (c *conn) stopBetweenPipelines() {
	for began, isOver := time.Now(), false; !isOver; {
		c.visit(func() { isOver = c.lookForLull(time.Since(began)) })
		if !isOver && !clock.Sleep(c.alive, sequence.LookInterval) {
			return
		}
	}
	c.stopReading()
}

// lastWords returns what follows the connection's last reply, to keep a client whose pipeline is cut from resending it.
func (c *conn) lastWords() string {
	switch {
	case c.overflow.isLate:
		return c.lateWords()
	case c.overflow.isCut:
		return c.parting.library.Overflow("the edge has ended this connection")
	case c.overflow.hasHappened.Load():
		return c.parting.library.Overflow(profile.TooLarge)
	case c.mayBeInPipeline() && c.parting.library.MayReadLast():
		return c.parting.library.Farewell()
	}
	return ""
}

// mayBeInPipeline is for a connection that a stop has ended. That does not outwait a time-out which the client has stated.
func (c *conn) mayBeInPipeline() bool {
	p := &c.parting
	return p.lull.IsSending() || p.isStopping && p.library.HasStatedTimeOut() && c.overflow.hasWritten.Load()
}

// stopReading has the receiver send the replies that are owed, and close the connection.
func (c *conn) stopReading() {
	_ = c.socket.SetReadDeadline(time.Now())
	go c.killWhenOverdue(drainTimeout)
}

// lookForLull reports whether the connection takes no more commands. All that it has taken will be answered.
func (c *conn) lookForLull(waited time.Duration) bool {
	p := &c.parting
	p.isStopping = true
	sight := sequence.Sight{Now: c.age(), MayLinger: true}
	_, sight.More = c.Input()
	if p.library.MayReadLast() {
		sight.SendingTime = sendingPatience
	}
	if len(p.held) > 0 {
		sight.Waiting = true
		sight.WaitingSince = p.held[0].relayed.Arrived.Sub(p.openedAt)
		sight.MayResend = (p.pipelines || p.library.Resender() != 0) && !p.held[0].isWatched
	} else if waited < transactionPatience {
		sight.InTransaction = c.multi.IsOpen() || c.multi.IsWatching()
	}
	// The rest of the pipeline has been waiting for the edge, and perhaps for long. So its time starts afresh.
	isUnread := sight.More && !c.hasRoom()
	if isUnread && p.lull.IsOpen() && waited < maxParting {
		p.lull.Start(p.taken, sight.Now)
	}
	p.lull.Look(sight)
	c.judgeHeldWrites()
	// The lull does not close while a write waits, and a steady writer has another waiting at every look.
	if wereRefused := sight.Waiting && len(p.held) == 0; wereRefused && p.lull.IsOpen() {
		return c.lookForLull(waited)
	}
	if !p.lull.IsOpen() && !p.lull.Lingers() && !c.ending {
		c.ending, p.hasEnded = true, true
	}
	if c.ending || isUnread || !p.lull.IsOpen() {
		c.lane.relay.EndBlockedReads()
	}
	return c.ending && len(p.held) == 0
}

func (c *conn) judgeHeldWrites() {
	for p := &c.parting; len(p.held) > 0; p.held = p.held[1:] {
		r := p.held[0]
		switch p.lull.Judge(r.number) {
		case sequence.Wait:
			return
		case sequence.Run:
			r.lane.relay.Unhold(&r.relayed)
		case sequence.Refuse:
			r.mayBeRetried = p.library.Resender().IsGoRedis()
			r.lane.relay.RefuseHeld(&r.relayed)
		}
	}
}
