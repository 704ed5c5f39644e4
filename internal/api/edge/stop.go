package edge

import (
	"context"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/drain"
	"github.com/perchdb/perch/internal/protocol/profile"
	"github.com/perchdb/perch/internal/sys/clock"
)

// A stopping edge ends each connection by a node's rule: see package drain. Some clients send a whole pipeline again
// if a part of it has no reply, and others send the rest of a transaction without its start.

const (
	// sendingPatience is how long a stop refuses the writes of a pipeline that keeps arriving. A shared connection looks the same.
	sendingPatience = 9500 * time.Millisecond

	// maxParting is how long it waits for a pipeline that the edge has no room to read.
	maxParting = 20 * time.Second

	// finishingTime is how long an edge that has a successor serves its connections as usual.
	finishingTime = time.Minute
)

// parting is what a connection needs in order to end between two pipelines.
type parting struct {
	drain.Drain[*request]
	openedAt time.Time // the drain's clock counts from it
	taken    uint64    // the drain's number for the newest command
	library  profile.Profile
	hasEnded bool // it is the stop that has ended the connection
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

// admit is for the newest command, before it reaches the relay. One with the application's own token may be repeated.
func (c *conn) admit(r *request) drain.Action {
	p := &c.parting
	p.NoteHabits(r.writes, !c.order.Idle())
	if !r.writes || r.hasToken {
		return drain.Start
	}
	c.noteResendableWrite()
	entry := drain.Entry[*request]{Command: r, Role: drain.Write, Number: p.taken, Arrived: r.relayed.Arrived.Sub(p.openedAt)}
	if r.isWatched {
		entry.Role = drain.WatchedExec
	}
	return p.Admit(&drain.View{Now: c.age()}, entry)
}

// unhold starts or refuses a write that its relay holds.
func (c *conn) unhold(r *request, action drain.Action) {
	if action == drain.Start || action == drain.StartUnhurried {
		r.lane.relay.Unhold(&r.relayed)
		return
	}
	r.mayBeRetried = c.parting.library.Resender().IsGoRedis()
	r.lane.relay.RefuseHeld(&r.relayed)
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
				if isOwedNothing && min(c.age(), time.Since(c.inputAt), time.Since(c.out.LastWrite())) > drain.MaxStall {
					c.lane.HangUp()
				}
			})
		}
	}
}

// stopBetweenPipelines takes no more commands from the client's next lull.
func (c *conn) stopBetweenPipelines() {
	for isOver := false; !isOver; {
		c.visit(func() { isOver = c.lookForLull() })
		if !isOver && !clock.Sleep(c.alive, drain.LookInterval) {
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
		return c.parting.library.FarewellInPipeline()
	}
	return ""
}

// mayBeInPipeline is for a connection that a stop has ended. That does not outwait a time-out which the client has stated.
func (c *conn) mayBeInPipeline() bool {
	p := &c.parting
	return p.IsSending() || p.IsLeaving() && p.library.HasStatedTimeOut() && c.overflow.hasWritten.Load()
}

// stopReading has the receiver send the replies that are owed, and close the connection.
func (c *conn) stopReading() {
	_ = c.socket.SetReadDeadline(time.Now())
	go c.killWhenOverdue(drainTimeout)
}

// lookForLull reports whether the connection takes no more commands. All that it has taken will be answered.
func (c *conn) lookForLull() bool {
	p := &c.parting
	v := drain.View{Now: c.age(), IsResender: p.library.Resender() != 0}
	p.Leave(v.Now, true)
	_, v.HasMore = c.Input()
	isUnread := v.HasMore && !c.hasRoom()
	v.IsUnread = isUnread && p.UrgedFor(v.Now) < maxParting
	if p.library.MayReadLast() {
		v.SendingTime = sendingPatience
	}
	if c.multi.IsOpen() || c.multi.IsWatching() {
		v.Transaction = drain.Opened
	}
	p.Look(&v, c.unhold)
	if p.MayStopTaking() && !c.ending {
		c.ending, p.hasEnded = true, true
	}
	if c.ending || isUnread || !p.IsOpen() {
		c.lane.relay.EndBlockedReads()
	}
	return c.ending && !p.IsHolding()
}
