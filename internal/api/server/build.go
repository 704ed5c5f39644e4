package server

import (
	"context"
	"time"

	"github.com/perchdb/perch/internal/sys/fair"
	"github.com/perchdb/perch/internal/sys/poll"
)

// ownRoom is how many bytes of values a connection may read, or take into a reply, in
// buffers of its own.
const ownRoom = 16 << 10

// A reply that took slowBuild to make does not wait for the replies behind it.
const slowBuild = 10 * time.Millisecond

// A builder has the buffers in which one large reply at a time is made.
//
// A reply's size is known only once it is built, which is too late to bound it: thousands
// of connections may each be halfway through one. So a connection builds only small replies
// by itself, and for any other it waits for one of a few builders.
type builder struct {
	reader localReader
	state  faraway
	out    []byte
}

func (s *Server) newBuilder() any {
	b := &builder{}
	b.reader.init(&s.options, 0)
	b.reader.KeepTo(&b.state)
	return b
}

// build lets fill append a reply of any size to c.out. fill must not wait for the client, nor long for the disk.
func (c *conn) build(fill func(*builder)) { c.buildInTurn(c.server.building, fill) }

func (c *conn) buildInTurn(turns *fair.Turns, fill func(*builder)) {
	s, own, asked := c.server, c.out, time.Now()
	turn := c.takeTurn(turns)
	if turn.Waited && c.isReset() {
		turn.End()
		c.failWrite()
		return
	}
	b := s.builders.Get().(*builder)
	c.out = append(b.out[:0], own...)
	fill(b)
	b.out, c.out = c.out, own[:0]

	var large *parcel
	if len(b.out) < flushSize {
		c.out = append(c.out, b.out...)
	} else if !c.dead {
		c.noteOutput()
		if rest := c.sendAtOnce(b.out); len(rest) > 0 {
			large = s.outgoing.pack(c, rest, asked)
		}
	}
	isLarge := len(b.out) >= flushSize
	s.builders.Put(b)
	turn.End()
	if large != nil {
		c.deliver(large)
	}
	if isLarge {
		c.order.ForgetTime()
		c.yield()
	} else if time.Since(asked) >= slowBuild {
		c.flush() // so that a client that has gone is noticed before the rest of its pipeline
	}
}

// sendAtOnce returns the part of a reply that the kernel has no room for. Only that needs memory of its own.
func (c *conn) sendAtOnce(reply []byte) (rest []byte) {
	sent := poll.TryLongWrite(c.socket, reply)
	c.counters.sent.Add(uint64(sent))
	c.unsent.noteSent(sent)
	return reply[sent:]
}

func (c *conn) takeTurn(turns *fair.Turns) fair.Turn {
	turn, _ := turns.Take(context.Background(), c.share.name) // only its context could fail it
	if turn.Waited {
		c.waitedForOthers()
	}
	return turn
}

func (c *conn) deliver(p *parcel) {
	c.beginWrite()
	sent, err := c.server.outgoing.deliver(p)
	c.endWrite()
	c.unsent.noteSent(sent)
	if err != nil {
		c.failWrite()
	}
	c.order.ForgetTime()
}
