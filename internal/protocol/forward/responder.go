package forward

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/gate"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/wire"
)

// maxCallers bounds the table of peers, which need not be members as far as this node knows.
const maxCallers = 1024

// The responder answers a peer's reads exactly as this node would a client's, but from its
// own state alone.
//
// The untagged reads of one client's connection go through a sequence.Queue here, so they
// take effect in the order of their arrival and wait together (R20). Messages can be lost,
// repeated or reordered, so that need not be the order in which the client sent them. Each
// reply therefore states its read's serial number, which counts arrivals. The asker checks
// those: see sequence/forwarded.go.
type responder struct {
	arrivals atomic.Uint64

	mu      sync.Mutex
	callers map[wire.NodeID]*caller
}

// A caller is a peer that forwards reads to this node.
type caller struct {
	forwarder *Forwarder
	node      wire.NodeID

	// serving is held while reads are run, which may wait for the disk.
	serving sync.Mutex
	queues  map[connectionID]*sequence.Queue[*served] // only those in which a read waits

	// mu is never held for long, so the protocol's loop can afford to take it.
	mu      sync.Mutex
	answer  *wire.Answer // being filled, or nil
	bytes   int          // in it
	sendDue bool         // someone will call send
}

type connectionID struct {
	asker  wire.Incarnation
	number uint64
}

func (f *Forwarder) callerAt(node wire.NodeID) *caller {
	r := &f.responder
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.callers[node] == nil && len(r.callers) < maxCallers {
		r.callers[node] = &caller{forwarder: f, node: node, queues: map[connectionID]*sequence.Queue[*served]{}}
	}
	return r.callers[node]
}

func (f *Forwarder) onQuery(from wire.Peer, query *wire.Query) {
	c := f.callerAt(from.Node)
	if c == nil {
		return
	}
	c.serve(func() {
		for _, read := range query.Reads {
			c.take(from.Incarnation, read)
		}
	})
}

// serve does some work, and sends all the replies that it made together.
func (c *caller) serve(work func()) {
	c.serving.Lock()
	defer c.serving.Unlock()
	c.mu.Lock()
	c.sendDue = true
	c.mu.Unlock()
	work()
	c.send()
}

func (c *caller) take(asker wire.Incarnation, read wire.Read) {
	f := c.forwarder
	s := &served{caller: c, connection: connectionID{asker, read.Connection}, id: read.ID}
	s.serial = f.responder.arrivals.Add(1)
	lookup, ok := f.cfg.Parse(read.Command, read.Large)
	if !ok {
		s.Reply()
		return
	}
	s.Kind = sequence.Read
	s.Keys = lookup.Keys
	s.Hashes = lookup.Hashes
	s.run = lookup.Run
	if read.Connection == 0 {
		f.cfg.Gate.Hold(s.Keys, s.Hashes, s.look, func(answered bool) {
			s.answered = answered
			s.Reply()
		})
		return
	}
	if s.queue = c.queues[s.connection]; s.queue == nil {
		s.queue = sequence.New[*served](connection{}, f.cfg.Gate, f.cfg.Clock)
	}
	s.queue.ForgetTime()
	if !s.queue.Idle() || !s.Answer() {
		c.queues[s.connection] = s.queue
		s.queue.Add(s)
	}
}

// reply may be called from the protocol's loop.
func (c *caller) reply(asker wire.Incarnation, reply wire.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.answer != nil && (c.answer.Asker != asker || c.bytes >= batchBytes) {
		c.sendLocked()
	}
	if c.answer == nil {
		c.answer = &wire.Answer{Asker: asker}
	}
	c.answer.Replies = append(c.answer.Replies, reply)
	c.bytes += len(reply.Bytes)
	if !c.sendDue {
		c.sendDue = true
		c.forwarder.cfg.Later(c.send)
	}
}

func (c *caller) send() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sendDue = false
	if c.answer != nil {
		c.sendLocked()
	}
}

func (c *caller) sendLocked() {
	c.forwarder.send(c.node, c.answer)
	c.answer = nil
	c.bytes = 0
}

// served is a peer's read at this node. It implements sequence.Command.
type served struct {
	sequence.Place
	caller     *caller
	connection connectionID
	queue      *sequence.Queue[*served] // nil if the read is tagged
	id, serial uint64
	run        func() ([]byte, bool)

	answered bool // by the gate
	fits     bool
	reply    []byte
}

func (s *served) look() { s.reply, s.fits = s.run() }

// Answer counts a refusal as an answer. It is for the asker to try elsewhere.
func (s *served) Answer() bool {
	verdict := s.queue.Try(s.Keys, s.Hashes, s.look)
	if verdict == gate.Held {
		return false
	}
	s.answered = verdict == gate.Answered
	s.Reply()
	return true
}

func (s *served) Start() {
	look := func() bool {
		s.look()
		return true
	}
	s.queue.Hold(look, func(answered bool) {
		s.answered = answered
		s.End(sequence.Answered)
		s.caller.forwarder.cfg.Later(func() { s.caller.serve(s.resume) })
	})
}

func (s *served) resume() {
	s.queue.Finish(s)
	s.queue.Advance()
	if s.queue.Idle() {
		delete(s.caller.queues, s.connection)
	}
}

func (s *served) Reply() {
	reply := wire.Reply{ID: s.id, Serial: s.serial}
	switch {
	case !s.answered:
		reply.Verdict = wire.ReadRefused
	case !s.fits:
		reply.Verdict = wire.ReadTooLarge
	default:
		reply.Verdict = wire.ReadAnswered
		reply.Bytes = s.reply
	}
	s.caller.reply(s.connection.asker, reply)
}

// A responder's queues have only reads, and those never fail or go on to a third node.

func (*served) Abort(sequence.Cause)    {}
func (*served) Follow(wire.NodeID) bool { return false }
func (*served) Withdraw()               {}

type connection struct{}

func (connection) Alive() bool                      { return true }
func (connection) Input() (received int, more bool) { return 0, false }
func (connection) After(time.Duration, func())      {}
