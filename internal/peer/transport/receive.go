package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"sync/atomic"

	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/poll"
)

// guestBytes is the most that a goroutine which serves many peers takes from one lane at a time.
const guestBytes = 64 << 10

// An inflow is the receiving end of a lane, on one connection or in one session of datagrams. It is a consumer.
type inflow struct {
	laneKey
	ctx    context.Context // ends with the connection or session
	opts   *Options
	peer   *peer
	frames frames
	stream codec.Stream
	merger *merger
	number uint64 // of the next message

	// converse takes offers and questions, and may wait. It is nil where those do not belong.
	converse func(kind byte, body []byte) error

	left    func() error // what offer has left for consume
	failure error        // set once the peer has sent something wrong
}

func (p *peer) newInflow(ctx context.Context, s *series, lane wire.Lane, r io.Reader) *inflow {
	if lane == wire.LogLane {
		r = counted{r, &p.logReceived}
	}
	return &inflow{laneKey: laneKey{node: p.name, lane: lane}, ctx: ctx, opts: &p.t.opts, peer: p, frames: frames{r: r}, merger: &s.mergers[lane]}
}

type counted struct {
	io.Reader
	bytes *atomic.Uint64
}

func (c counted) Read(b []byte) (int, error) {
	n, err := c.Reader.Read(b)
	c.bytes.Add(uint64(n))
	return n, err
}

// receive serves a connection. Between messages it lends the socket to package poll, unless lender is nil.
//
// It returns an error only if the peer sent something wrong. The dialler reports broken connections.
func (p *peer) receive(ctx context.Context, conn net.Conn, lender poll.Lender, h hello, s *series) error {
	in := p.newInflow(ctx, s, h.Lane, conn)
	in.number = h.First
	in.merger.skipTo(h.First)
	if h.Lane == wire.ControlLane && p.t.takesDatagrams(h) {
		in.converse = func(kind byte, body []byte) error { return p.converse(conn, s, kind, body) }
	}
	if lender != nil {
		lender.HurryReads(true)
	}
	for {
		err := in.consume()
		if err == poll.ErrEmpty {
			err = lender.Lend(guest{in, lender})
		}
		if err != nil && in.left == nil {
			return in.failure
		}
	}
}

func (p *peer) converse(conn net.Conn, s *series, kind byte, body []byte) error {
	if kind == offerNote {
		o, err := parseNote[offer](body)
		if err != nil {
			return err
		}
		return p.path.takeOffer(s, o)
	}
	q, err := parseNote[question](body)
	if err == nil {
		q.IsKnown = p.path.knows(q.Session)
		_ = binary.Write(conn, binary.BigEndian, q) // if it is broken, the next read says so
	}
	return err
}

// guest is an inflow as a poll.Guest.
type guest struct {
	*inflow
	lender poll.Lender
}

func (g guest) Receive() bool {
	g.lender.HurryWrites(true) // TLS may answer what it reads
	defer g.lender.HurryWrites(false)
	return g.offer() == poll.ErrEmpty
}

func (guest) Send() {}

func (in *inflow) offer() error {
	for budget := guestBytes; in.left == nil; {
		size, err := in.next(budget)
		if err == errLarge {
			return nil
		}
		if err != nil {
			return err
		}
		budget -= size
	}
	return nil
}

func (in *inflow) consume() error {
	if left := in.left; left != nil {
		in.left = nil
		return left()
	}
	_, err := in.next(math.MaxInt)
	return err
}

// next takes one frame of at most the given size. Whatever would have to wait, it leaves in in.left.
func (in *inflow) next(most int) (size int, err error) {
	if in.failure != nil {
		return 0, in.failure
	}
	payload, err := in.frames.next(most)
	switch {
	case errors.Is(err, errGarbled):
	case err != nil:
		return 0, err
	case string(payload) == filler:
	case payload[0] == notAMessage:
		err = in.takeNote(payload[1], payload[2:])
	default:
		var m *wire.Message
		if m, err = in.parse(payload); err == nil {
			in.pass(m)
		}
	}
	in.failure = err
	return headerSize + len(payload), err
}

func (in *inflow) takeNote(kind byte, body []byte) error {
	switch {
	case kind == voidNote:
		in.pass(nil)
	case kind == numberNote:
		number, size := binary.Uvarint(body)
		if size <= 0 {
			return fmt.Errorf("%w: a note has no number", errGarbled)
		}
		in.number = number
	case in.converse != nil && (kind == offerNote || kind == questionNote):
		in.left = func() error {
			in.failure = in.converse(kind, body)
			return in.failure
		}
	default:
		return fmt.Errorf("%w: a note of kind %d does not belong on lane %d", errGarbled, kind, in.lane)
	}
	return nil
}

// pass delivers the next message, unless it has come by the other way. It is nil if it is void.
func (in *inflow) pass(m *wire.Message) {
	number := in.number
	in.number++
	switch in.merger.claim(number) {
	case isStale:
	case isNext:
		if m == nil || in.takeSegment(m) || (in.opts.Offer != nil && in.opts.Offer(m)) {
			in.merger.done()
		} else {
			in.left = func() error { return in.deliver(m, isNext) }
		}
	case tooEarly:
		in.left = func() error { return in.deliver(m, in.merger.await(in.ctx, number)) }
	}
}

// takeSegment keeps the link's messages from the loop.
func (in *inflow) takeSegment(m *wire.Message) (isTaken bool) {
	s, isSegment := m.Body.(*wire.Segment)
	if isSegment {
		in.peer.takeSegment(s)
	}
	return isSegment
}

func (in *inflow) deliver(m *wire.Message, t turn) error {
	if t == isNext {
		if m != nil && !in.takeSegment(m) {
			in.opts.Deliver(m)
		}
		in.merger.done()
	}
	return in.ctx.Err()
}

func (in *inflow) parse(payload []byte) (*wire.Message, error) {
	m, err := in.stream.Parse(payload)
	switch {
	case err != nil:
		return nil, err
	case !mayCarry(in.lane, m.Body):
		return nil, fmt.Errorf("a %T does not belong on lane %d", m.Body, in.lane)
	case in.opts.Security != nil && !in.maySend(m):
		return nil, fmt.Errorf("%s sent a message in the name of %q, by way of %q", in.node, m.From.Node, m.Via)
	}
	return m, nil
}

// maySend reports whether a message names the peer as its last hop. A node speaks for
// itself, or vouches for a message that it passes on, having made this same check (R11).
func (in *inflow) maySend(m *wire.Message) bool {
	return m.LastHop(in.opts.Self) == in.node
}
