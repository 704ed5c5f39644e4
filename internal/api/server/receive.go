package server

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/sys/poll"
	"github.com/perchdb/perch/internal/sys/prefetch"
)

const (
	// stallTime is how long a client may fall silent inside a large command.
	stallTime = 30 * time.Second

	// lingerTime is how long it may take to turn a client away.
	lingerTime = 100 * time.Millisecond

	// A guest takes writes that queue only from a batch of at most maxQuickWrites requests.
	maxQuickWrites = batchSize / 2
)

var past = time.Unix(1, 0)

// receive is the receiver's loop. It returns when the connection is to take no more commands.
func (c *conn) receive() {
	defer context.AfterFunc(c.taking, func() { _ = c.socket.SetReadDeadline(past) })()
	if c.lender != nil {
		c.lender.HurryReads(true)
		defer c.lender.HurryReads(false)
	}
	defer c.closeSpool()
	for timed := false; ; timed = c.input.grown() {
		n, err := c.readInput()
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			c.hungUp.Store(true)
		}
		if !c.serve(n) || err != nil || c.taking.Err() != nil {
			return
		}
		if grown := c.input.grown(); (grown != timed || grown && n > 0) && !c.limitStall() {
			return
		}
	}
}

// limitStall reports false if it may have undone a deadline that was to end the receiver.
func (c *conn) limitStall() bool {
	var deadline time.Time
	if c.input.grown() {
		deadline = time.Now().Add(stallTime)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.socket.SetReadDeadline(deadline) == nil && c.taking.Err() == nil && !c.dead
}

// A guest stands in for the receiver, on one of the poller's workers. It must never wait
// for the client, the disk or the protocol. At anything that might, it stops, and the
// receiver's next call of serve goes on from there.
type guest struct{ *conn }

// Receive keeps mu if it returns true.
func (g guest) Receive() bool {
	if !g.mu.TryLock() {
		return false
	}
	g.hurry(true)
	g.prefetchRoom()
	if !g.isOrdinary() || !g.read() {
		g.withdraw()
		return false
	}
	g.sendScouts()
	g.refill()
	return true
}

func (g guest) Expect() { prefetch.Value(g.conn) }

// prefetchRoom asks for what a batch like the last will use. With many connections, that has left
// the processor's caches since. It comes back while the kernel reads the socket.
func (g guest) prefetchRoom() {
	const usualRequest, usualReply = 48, 80 // bytes
	b := &g.batch
	prefetch.Value(g.order)
	prefetch.Value(g.reader.Reader)
	prefetch.Value(g.streak.tally)
	prefetch.Slice(g.input.space(), usualRequest*len(b.requests))
	prefetch.Slice(b.requests, len(b.requests))
	prefetch.Slice(b.args, len(b.args))
	prefetch.Slice(b.keys, len(b.keys))
	prefetch.Slice(b.hashes, len(b.keys))
	prefetch.Slice(g.out, usualReply*len(b.keys))
}

func (g guest) Misses() int { return len(g.batch.keys) }

// spareKeys has the lists in which groups gather their keys.
var spareKeys = sync.Pool{New: func() any { return new(keyList) }}

func (g guest) Prefetch(group []poll.Grouped) {
	if len(group) == 1 {
		g.batch.prefetch(&g.server.options)
		return
	}
	all := spareKeys.Get().(*keyList)
	for _, member := range group {
		some := member.(guest).batch.first()
		all.keys = append(all.keys, some.keys...)
		all.hashes = append(all.hashes, some.hashes...)
	}
	all.prefetchAll(&g.server.options)
	clear(all.keys)
	*all = keyList{all.keys[:0], all.hashes[:0]}
	spareKeys.Put(all)
}

// Answer keeps mu if it returns true.
func (g guest) Answer() bool {
	if !g.takeQuickly() {
		g.withdraw()
		return false
	}
	return true
}

func (g guest) Send() {
	g.flush()
	g.withdraw()
}

// BeginWait implements poll.Waiting.
func (g guest) BeginWait() {
	g.spool.reading.Unlock()
	g.mu.Lock()
	g.beginWrite()
}

// EndWait implements poll.Waiting.
func (g guest) EndWait() {
	g.endWrite()
	g.mu.Unlock()
	g.spool.reading.Lock()
}

func (g guest) withdraw() {
	g.hurry(false)
	g.mu.Unlock()
}

func (g guest) hurry(on bool) {
	g.hurried = on
	g.lender.HurryWrites(on)
}

// isOrdinary is false for a stranger, and for a client whose commands are large or who lags.
func (g guest) isOrdinary() bool {
	return !g.isStranger() && !g.input.grown() && g.lag.outrun == 0 && !g.lag.refusing && !g.ending && !g.order.AwaitsMore
}

// read reports whether it has emptied the socket.
func (g guest) read() bool {
	for len(g.input.space()) > 0 {
		n, err := g.socket.Read(g.input.space())
		g.arrived(n)
		if err != nil {
			return err == poll.ErrEmpty
		}
	}
	return false
}

// takeQuickly reports whether it has taken all the input.
func (g guest) takeQuickly() bool {
	g.begin()
	for r := g.next(); r != nil; r = g.next() {
		if !g.isQuick(r) || !g.take(r) || g.congested() || len(g.out) >= flushSize {
			return false
		}
	}
	g.input.tidy()
	return !g.ending
}

func (g guest) isQuick(r *request) bool {
	switch {
	case g.multi.IsOpen():
		return false
	case g.port == SentinelPort: // its answers may wait
		return false
	case !r.tagged && !g.order.Idle():
		return g.isQuickInQueue(r)
	case r.local != nil:
		return r.local.name == "PING" || r.borrows
	default:
		return true
	}
}

// isQuickInQueue is for an untagged command that has others ahead of it.
//
// A few writes cost less than waking the receiver, and those of one round can then share a slot
// and a sync. A long pipeline is left to the receiver, as it would hold up the round's reads.
func (g guest) isQuickInQueue(r *request) bool {
	if !r.is(kv.Write) || len(g.batch.requests) > maxQuickWrites {
		return false
	}
	// The next command lets a withheld reply go, and that may be a large one.
	return !g.order.WithholdsReply() && !g.mustWait()
}

// hangUp closes the socket, once a client that has written has had time to read its replies.
func (c *conn) hangUp() {
	if !c.wrote.Load() {
		poll.HangUp(c.socket)
		return
	}
	poll.Linger(c.socket, c.library.AlwaysReads())
}
