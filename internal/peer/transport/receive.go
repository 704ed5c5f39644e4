package transport

import (
	"errors"
	"fmt"
	"math"
	"net"

	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/poll"
)

// guestBytes is the most that a guest takes from one connection at a time.
const guestBytes = 64 << 10

// An inflow is the receiving end of a lane. Between messages its goroutine lends the
// socket to package poll, and it is then that package's guest.
type inflow struct {
	laneKey
	opts   *Options
	lender poll.Lender // beneath the connection; may be nil
	frames frames
	stream codec.Stream

	// What a guest has left for the goroutine.
	declined *wire.Message
	failure  error
}

// receive returns an error only if the peer sent something wrong. The dialler reports
// broken connections.
func (t *Transport) receive(conn net.Conn, lender poll.Lender, key laneKey) error {
	in := &inflow{laneKey: key, opts: &t.opts, lender: lender, frames: frames{r: conn}}
	if lender != nil {
		lender.HurryReads(true)
	}
	for in.failure == nil {
		m, _, err := in.next(math.MaxInt)
		if err == poll.ErrEmpty {
			err = lender.Lend(in)
			m, in.declined = in.declined, nil
		}
		if m != nil {
			t.opts.Deliver(m)
		}
		if err != nil {
			break
		}
	}
	return in.failure
}

// Receive implements poll.Guest. It leaves bulk to the goroutine, and any wait for room.
func (in *inflow) Receive() bool {
	in.lender.HurryWrites(true) // TLS may answer what it reads
	defer in.lender.HurryWrites(false)
	for budget := guestBytes; ; {
		m, size, err := in.next(budget)
		if err != nil {
			return err == poll.ErrEmpty
		}
		if m != nil && !in.opts.Offer(m) {
			in.declined = m
			return false
		}
		budget -= size
	}
}

// Send implements poll.Guest.
func (*inflow) Send() {}

// next takes one frame of at most the given size. A filler has no message.
func (in *inflow) next(most int) (m *wire.Message, size int, err error) {
	payload, err := in.frames.next(most)
	if errors.Is(err, errGarbled) {
		in.failure = err
	} else if err == nil && string(payload) != filler {
		m, err = in.parse(payload)
		in.failure = err
	}
	return m, headerSize + len(payload), err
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
	if m.Via == "" || m.Via == in.opts.Self {
		return m.From.Node == in.node
	}
	return m.Via == in.node && m.To == in.opts.Self
}
