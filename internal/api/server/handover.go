package server

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/sys/clock"
)

// This file lets package sentinel move clients to another node without losing a reply.

const (
	drainPoll = 5 * time.Millisecond

	// A connection whose lock is not free once in this time has a client that does not read.
	drainPatience = 500 * time.Millisecond
)

// A Client is what is known of the other end of a connection.
type Client struct {
	Port   Port
	Opened time.Time

	// Region is set if the connection's name has a part such as "region=use", between commas.
	Region string

	// Follows is set if its library is one that hangs up when it hears of a new master.
	Follows bool

	// GoRedis is set for go-redis 9, which asks a sentinel again for each new connection. A client that only spells
	// as go-redis 8 does may be redis-cli in a script, which would not send a dropped write again.
	GoRedis bool

	// OldGoRedis is set once it has written as go-redis 8 does. That is a guess, for which it may only be made to wait.
	OldGoRedis bool
}

// mobility is the part of a connection that handovers use.
type mobility struct {
	opened  time.Time
	region  atomic.Pointer[string]
	library atomic.Uint32

	// taking ends when no more input is to be read. The commands that have been taken are still answered.
	taking  context.Context
	dismiss context.CancelFunc

	barredUntil atomic.Pointer[time.Time] // see BarWrites

	hungUp  atomic.Bool // the receiver has read the end of the stream
	strikes int         // under the server's mutex: see DismissStrays

	// These are under the connection's mutex.
	parked     []parkedCommand
	pipeline   *pipeline      // the one that commands join
	hasWritten bool           // one of its pipelines has begun
	farewell   *farewell      // nil unless one is due or has been sent
	unanswered int            // pending commands of pipelines that have begun
	lull       *sequence.Lull // nil unless one is being looked for
	leaving    bool           // it is to close at the next
	repliesDue time.Duration  // when the replies that it withholds must go out; zero if none is a write's

	urgentSince time.Time // when the lull became urgent

	identified    bool // it has given the name of a known library
	unlikeGoRedis bool // see noteUnlikeGoRedis
}

type parkedCommand struct {
	*pending
	command []byte
}

func (c *conn) setName(name string) {
	c.name = name
	c.region.Store(nil)
	c.mustWatch = false
	for part := range strings.SplitSeq(name, ",") {
		if part == onlyWatched {
			c.mustWatch = true
		}
		if region, ok := strings.CutPrefix(part, "region="); ok {
			c.region.Store(&region)
		}
	}
}

func (c *conn) client() Client {
	client := Client{Port: c.port, Opened: c.opened}
	client.Follows = c.uses(goRedis) || c.uses(nodeRedis) || c.uses(ioRedis)
	client.GoRedis = c.uses(goRedis)
	client.OldGoRedis = c.uses(oldGoRedis)
	if region := c.region.Load(); region != nil {
		client.Region = *region
	}
	return client
}

// A Hold keeps the writes of some connections from starting.
//
// A stock client that hears of a new master closes its connection at once, and sends the
// writes that had no reply to the new one. If they had started here too, they would apply
// twice. So a node holds new writes and drains the others before it lets the news out. When
// the hold ends, the writes of clients that have hung up are dropped, and the rest run.
//
// Some clients resend a whole pipeline, with the writes that were answered. So a hold stops only
// pipelines that have not begun. One that has runs to its end, which Drain looks for.
//
// A hold also keeps a transaction from opening, and lets one that has opened run to its EXEC: see parting.go.
//
// Stock clients send neither TAGGED nor ONCE, so such writes are never held. Nor is a read,
// unless it is behind a held write on its connection.
type Hold struct {
	server *Server
	covers func(Client) bool

	// drained is set when Drain returns, even in failure. Clients may then hang up at any moment, so no write starts.
	drained atomic.Bool
}

// HoldWrites starts a hold on the connections, present and future, that covers selects.
func (s *Server) HoldWrites(covers func(Client) bool) *Hold {
	h := &Hold{server: s, covers: covers}
	s.changeHolds(func(holds []*Hold) []*Hold { return append(holds, h) })
	return h
}

func (s *Server) changeHolds(change func([]*Hold) []*Hold) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holds.Store(new(change(slices.Clone(*s.holds.Load()))))
}

// Drain returns once the pipelines that began before the hold have ended and been answered, and every farewell is settled.
func (h *Hold) Drain(ctx context.Context) {
	defer h.drained.Store(true)
	began := time.Now()
	lastSeen := map[*conn]time.Time{}
	for _, c := range h.server.connections(h.covers) {
		lastSeen[c] = time.Now()
	}
	for {
		for c, seen := range lastSeen {
			drained, known := c.isDrained(began)
			switch {
			case drained, !known && time.Since(seen) > drainPatience:
				delete(lastSeen, c)
			case known:
				lastSeen[c] = time.Now()
			}
		}
		if len(lastSeen) == 0 || !clock.Sleep(ctx, drainPoll) {
			return
		}
	}
}

// isDrained does not wait for the lock. Replies are written out before that is released.
func (c *conn) isDrained(began time.Time) (drained, known bool) {
	if !c.mu.TryLock() {
		return false, false
	}
	defer c.mu.Unlock()
	if c.dead {
		return true, true
	}
	if c.farewell != nil {
		return c.farewell.settled.Load(), true
	}
	if time.Since(began) < lastWatch+transactionPatience {
		c.keepMulti(true)
	}
	seeking := c.seekLull(true)
	if seeking && began.Before(c.urgentSince) {
		c.urgentSince = began // A client that opens one MULTI after another gets no more time.
	}
	return !seeking && c.unanswered == 0 && !c.isWatchRunning(), true
}

// Release ends the hold.
func (h *Hold) Release() {
	s := h.server
	s.changeHolds(func(holds []*Hold) []*Hold {
		return slices.DeleteFunc(holds, func(other *Hold) bool { return other == h })
	})
	for _, c := range s.connections(func(client Client) bool { return client.Port == ClientPort }) {
		go c.unpark(h.covers(c.client())) // A client that does not read must not delay the others.
	}
}

func (s *Server) connections(selected func(Client) bool) (conns []*conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		if selected(c.client()) {
			conns = append(conns, c)
		}
	}
	return conns
}

// CountClients returns how many connections are selected.
func (s *Server) CountClients(selected func(Client) bool) int { return len(s.connections(selected)) }

// BarWrites makes the selected connections close, for some time, in place of starting their first write. That includes
// a write that is now held. None of such a connection's writes has run, so its client can safely send them all again.
func (s *Server) BarWrites(selected func(Client) bool, d time.Duration) {
	until := time.Now().Add(d)
	for _, c := range s.connections(selected) {
		c.barredUntil.Store(&until)
	}
}

func (c *conn) isBarred() bool {
	until := c.barredUntil.Load()
	return until != nil && !c.hasWritten && time.Now().Before(*until)
}

// RefuseWrites gives TRYAGAIN to each write that a stock client would resend, if refuses selects its connection as the
// write is about to start. Unlike a hold, that also stops a pipeline that has begun. refuses must not block.
func (s *Server) RefuseWrites(refuses func(Client) bool) { s.refuses.Store(&refuses) }

func (c *conn) isRefused() bool {
	refuses := c.server.refuses.Load()
	return refuses != nil && (*refuses)(c.client())
}

func (c *conn) isHeld() bool {
	return slices.ContainsFunc(*c.server.holds.Load(), func(h *Hold) bool { return h.covers(c.client()) })
}

// isStopped reports whether a hold keeps a write from starting.
func (c *conn) isStopped(p *pending) bool {
	return slices.ContainsFunc(*c.server.holds.Load(), func(h *Hold) bool {
		return h.covers(c.client()) && (!p.pipeline.begun || h.drained.Load())
	})
}

// park reports whether a command that is about to be submitted has to wait for a hold, or is dropped or refused.
func (c *conn) park(p *pending, command []byte) bool {
	if p.tagged {
		return false
	}
	resendable := p.isResendable()
	stoppable := resendable || p.opensTransaction()
	if stoppable && c.isBarred() {
		c.die()
		c.dismiss()
		return true
	}
	stopped := stoppable && c.isStopped(p)
	lateExec := stopped && resendable && p.watches != nil // If it waited, it might be sent again without its watch.
	lateWatch := p.is(kv.Watch) && c.leaving && c.ending  // The connection would close behind its reply.
	if lateExec || lateWatch {
		p.done(nil, errLateTransaction)
		return true
	}
	if len(c.parked) > 0 || stopped {
		c.parked = append(c.parked, parkedCommand{p, command})
		if len(c.parked) == 1 {
			c.awaitOverdue()
		}
		return true
	}
	if resendable && c.isRefused() {
		p.done(nil, errLateTransaction)
		return true
	}
	if resendable {
		c.beginPipeline(p.pipeline)
	}
	if p.is(kv.Watch) {
		c.watcher.running = p
	}
	return false
}

// awaitOverdue refuses each parked command once it is too late to start it. A hold
// waits for its slowest connection, and can outlast the time in which a write must be answered.
func (c *conn) awaitOverdue() {
	c.After(c.parked[0].arrived+longestWait-c.now().Mono, func() {
		if c.dead || c.hungUp.Load() {
			return // see unpark
		}
		for len(c.parked) > 0 && c.now().Mono-c.parked[0].arrived >= longestWait {
			c.parked[0].done(nil, errWaitedTooLong)
			c.parked = c.parked[1:]
		}
		if len(c.parked) > 0 {
			c.awaitOverdue()
		}
	})
}

// isResendable reports whether an untagged command would apply twice if it were sent again.
func (p *pending) isResendable() bool { return p.is(kv.Write) && !p.once }

func (c *conn) hasResendableInQueue() bool {
	for p := range c.order.WaitingWrites() {
		if p.isResendable() {
			return true
		}
	}
	return false
}

// unpark follows the end of a hold. It may have covered writes or a WATCH that were never parked, because
// they still await their turn behind a slow command. Those are dropped on the same terms.
func (c *conn) unpark(covered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	waiting := len(c.parked) > 0 || covered && (c.hasResendableInQueue() || len(c.watcher.unreleased) > 0)
	if !waiting || c.isHeld() {
		return
	}
	parked := c.parked
	c.parked = nil
	if c.dead || c.hungUp.Load() || c.isReset() {
		// No error is sent: a client that has only half closed would pass it to its caller.
		c.die()
		c.dismiss()
		return
	}
	c.order.ForgetTime()
	for _, p := range parked {
		if !c.dead {
			c.submit(p.pending, p.command)
		}
	}
}

// DismissStrays closes each connection that has been a stray in so many calls in a row. It waits
// for the end of a pipeline or a transaction, and answers all of it. So a pipeline with no reply has had no effect.
func (s *Server) DismissStrays(isStray func(Client) bool, calls int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.conns {
		// A held connection must be read on, or nobody would see its client hang up.
		if !isStray(c.client()) || c.isHeld() {
			c.strikes = 0
			continue
		}
		c.strikes++
		if c.strikes == calls {
			go c.leave(false)
		}
	}
}
