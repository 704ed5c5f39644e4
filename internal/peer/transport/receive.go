package transport

import (
	"errors"
	"fmt"
	"io"
	"math"
	"net"

	"github.com/perchdb/perch/internal/codec"
	"github.com/perchdb/perch/internal/poll"
	"github.com/perchdb/perch/internal/wire"
)

// guestBytes is the most that a goroutine which serves many peers takes from one lane at a time.
const guestBytes = 64 << 10

// A payload that starts with a zero is no message, since none is encoded so. The zero alone is a
// filler (see standby.go). One more byte makes it a question, which is answered with that byte.
const notAMessage = 0

// An inflow is the receiving end of a lane, over TCP or UDP. It is a consumer.
type inflow struct {
	peer    *peer
	lane    wire.Lane
	frames  frames
	stream  codec.Stream
	answers io.Writer

	declined *wire.Message // by Options.Offer, and so left for consume
	failure  error         // set once the peer has sent something wrong
}

func (p *peer) newInflow(lane wire.Lane, r io.Reader) *inflow {
	return &inflow{peer: p, lane: lane, frames: frames{r: r}, answers: io.Discard}
}

// receive serves a connection. Between messages it lends the socket to package poll.
//
// It returns an error only if the peer sent something wrong. The dialler reports broken connections.
func (p *peer) receive(conn net.Conn, lender poll.Lender, lane wire.Lane) error {
	in := p.newInflow(lane, conn)
	in.answers = conn
	if lender != nil {
		lender.HurryReads(true)
	}
	for {
		err := in.consume()
		if err == poll.ErrEmpty {
			err = lender.Lend(guest{in, lender})
		}
		if err != nil && in.declined == nil {
			return in.failure
		}
	}
}

// guest is an inflow as a poll.Guest.
type guest struct {
	*inflow
	lender poll.Lender
}

func (g guest) Receive() bool {
	g.lender.HurryWrites(true) // TLS may answer what it reads, and so may the inflow
	defer g.lender.HurryWrites(false)
	return g.offer() == poll.ErrEmpty
}

func (guest) Send() {}

func (in *inflow) offer() error {
	for budget := guestBytes; in.declined == nil; {
		m, size, err := in.next(budget)
		if err == errLarge {
			return nil
		}
		if err != nil {
			return err
		}
		if m != nil && !in.peer.t.opts.Offer(m) {
			in.declined = m
		}
		budget -= size
	}
	return nil
}

func (in *inflow) consume() (err error) {
	m := in.declined
	in.declined = nil
	if m == nil {
		m, _, err = in.next(math.MaxInt)
	}
	if m != nil {
		in.peer.t.opts.Deliver(m)
	}
	return err
}

// next takes one frame of at most the given size. It returns the message, if there is one for this node.
func (in *inflow) next(most int) (m *wire.Message, size int, err error) {
	if in.failure != nil {
		return nil, 0, in.failure
	}
	payload, err := in.frames.next(most)
	size = headerSize + len(payload)
	switch {
	case errors.Is(err, errGarbled):
		in.failure = err
	case err != nil:
	case payload[0] != notAMessage:
		m, err = in.parse(payload)
		in.failure = err
	case len(payload) == 2:
		_, err = in.answers.Write(payload[1:])
	}
	if m == nil {
		return nil, size, err
	}
	if in.lane == wire.LogLane {
		in.peer.logReceived.Add(uint64(size))
	}
	if m.To != in.peer.t.opts.Self {
		in.passOn(m)
		return nil, size, nil
	}
	return m, size, nil
}

// passOn relays a message between two nodes whose own link is bad (R11).
func (in *inflow) passOn(m *wire.Message) {
	if m.Via == in.peer.t.opts.Self {
		in.peer.t.Send(m)
	}
}

func (in *inflow) parse(payload []byte) (*wire.Message, error) {
	m, err := in.stream.Parse(payload)
	switch opts := &in.peer.t.opts; {
	case err != nil:
		return nil, err
	case laneOf(m) != in.lane:
		return nil, fmt.Errorf("a %T does not belong on lane %d", m.Body, in.lane)
	// A node speaks for itself, or vouches for a message that it passes on,
	// having made this same check (R11).
	case opts.Security != nil && m.From.Node != in.peer.name && (m.Via != in.peer.name || m.To != opts.Self):
		return nil, fmt.Errorf("%s sent a message in the name of %q", in.peer.name, m.From.Node)
	}
	return m, nil
}
