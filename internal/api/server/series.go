package server

import (
	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A series is several reads of a batch, all of one command, that pass the gate together.
//
// To the gate they are one read of all their keys, like an MGET: one ticket, and one check that no slot
// wrote any of them meanwhile (R20). So they take effect at one instant, which is after all had
// arrived. Nothing else that take looks at can change between them.
//
// A series only saves time. It follows a read of its command that take has answered, and it
// leaves to take every read that is not simply answered.
type series struct {
	reader *localReader
	nearby *nearby
	look   gate.Look // made once, since making it allocates

	requests []request

	// The replies to the first len(replies) requests are in out[start:].
	out     []byte
	start   int
	replies []int // where each begins, after any tag
}

func (s *series) init(reader *localReader, nearby *nearby) {
	s.reader = reader
	s.nearby = nearby
	s.look = s.read
}

// read stops before a read that is large or needs the disk, and once there is enough to send.
func (s *series) read(arrival wire.Time) (sight gate.Sight) {
	out, reader := s.out[:s.start], s.reader
	reader.arrival = arrival
	s.replies = s.replies[:0]
	for i := 0; i < len(s.requests) && len(out) < flushSize; i++ {
		r, before := &s.requests[i], len(out)
		out = r.appendTag(out)
		reply := len(out)
		s.nearby.reset()
		out = reader.Read(out, reader.version, r.command, r.args, r.hashes)
		if reader.Cramped() {
			out = out[:before]
			break
		}
		s.replies = append(s.replies, reply)
		sight = sight.Join(reader.Sight())
	}
	s.out = out
	return sight
}

// isPlainRead reports whether a request only reads the keys that it names.
func (r *request) isPlainRead() bool {
	if !r.is(kv.Read) || len(r.keys) == 0 {
		return false
	}
	return !r.once && !r.borrows && r.locals == nil
}

// takeSeries follows a request that was answered at once, and takes those like it that come next.
func (c *conn) takeSeries(first *request) {
	b, s := &c.batch, &c.series
	if b.taken == len(b.requests) || b.isIrregular || !c.mayLeadSeries(first) {
		return
	}
	s.requests = c.followers(first)
	if len(s.requests) == 0 {
		return
	}
	var room [batchSize][]byte
	keys := room[:0]
	for i := range s.requests {
		keys = append(keys, s.requests[i].keys...)
	}
	s.out, s.start = c.out, len(c.out)
	if c.order.Try(keys, s.look) != gate.Answered {
		s.out, s.replies = s.out[:s.start], s.replies[:0]
	}
	b.isIrregular = len(s.replies) < len(s.requests)
	c.out = s.out
	c.noteSeries()
	s.out, s.requests = nil, nil
	c.endReply()
}

func (c *conn) mayLeadSeries(r *request) bool {
	if c.ending || c.listens || c.multi.IsOpen() {
		return false
	}
	if !c.order.Idle() || c.blockedBy != nil || c.lag.large {
		return false
	}
	return r.isPlainRead() && !r.command.IsScript() && !r.isForScripts()
}

// followers returns the requests of a series.
func (c *conn) followers(first *request) []request {
	rest := c.batch.requests[c.batch.taken:]
	for i := range rest {
		r := &rest[i]
		if r.command != first.command || !r.isPlainRead() {
			return rest[:i]
		}
		if c.server.options.Users != nil && c.authorize(r) != nil {
			return rest[:i]
		}
		if !c.streak.goesOn(r, c.user) {
			return rest[:i]
		}
	}
	return rest
}

// noteSeries counts the reads that a series has answered.
func (c *conn) noteSeries() {
	keys := 0
	for i, reply := range c.series.replies {
		r := &c.series.requests[i]
		keys += len(r.keys)
		c.server.options.Reads.Note(&c.dice, r.keys, false)
		if !isValue(c.out[reply:]) {
			r.tally = c.streak.tally
			c.noteReply(r, c.out[reply:])
		}
	}
	c.counters.local.Add(uint64(keys))
	c.streak.calls += uint64(len(c.series.replies))
	c.batch.taken += len(c.series.replies)
}
