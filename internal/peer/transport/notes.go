package transport

import (
	"encoding/binary"
	"fmt"

	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/peer/datagram"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A payload that starts with a zero is no message, since none is encoded so. The zero alone is a
// filler. Otherwise it is a note between the two transports, and the next byte says of which kind.
const (
	notAMessage = 0

	// The next message has this number, a varint. Without such a note it has one more than the last.
	numberNote = 'n'

	// This stands for a message that could not be sent, so that none waits for it.
	voidNote = 'v'

	// These go only on the control lane's connection.
	offerNote    = 'o'
	questionNote = 'q'
)

// An offer starts a session of datagrams, and ends the one before it.
type offer struct {
	Secret datagram.Secret

	// Messages below these numbers came by earlier sessions, and end with them.
	Acknowledged [wire.Lanes]uint64
}

// A question asks whether the peer has a session. It comes back on the same connection, with the answer.
type question struct {
	Number  uint32
	Session datagram.Session
	IsKnown bool
}

func appendNote[T offer | question](dst []byte, kind byte, note T) []byte {
	return appendFrame(dst, func(b []byte) []byte {
		b, _ = binary.Append(append(b, notAMessage, kind), binary.BigEndian, note) // both have a fixed size
		return b
	})
}

func parseNote[T offer | question](body []byte) (note T, err error) {
	if size, err := binary.Decode(body, binary.BigEndian, &note); err != nil || size != len(body) {
		return note, fmt.Errorf("%w: a %T has %d bytes", errGarbled, note, len(body))
	}
	return note, nil
}

// An encoder is the sending end of a lane, on one connection or in one session of datagrams.
type encoder struct {
	stream codec.Stream
	next   uint64 // the number that the other end expects
}

func (e *encoder) appendNumber(dst []byte, number uint64) []byte {
	e.next = number
	return appendFrame(dst, func(b []byte) []byte { return binary.AppendUvarint(append(b, notAMessage, numberNote), number) })
}

// appendBatch tells tooLarge of each message that no frame can hold.
func (e *encoder) appendBatch(dst []byte, b *batch, tooLarge func(*wire.Message)) []byte {
	for i, m := range b.messages {
		if m == nil {
			continue
		}
		if number := b.first + uint64(i); number != e.next {
			dst = e.appendNumber(dst, number)
		}
		e.next++
		var fits bool
		if dst, fits = appendMessage(dst, &e.stream, m); !fits {
			tooLarge(m)
			dst = appendFrame(dst, func(b []byte) []byte { return append(b, notAMessage, voidNote) })
		}
	}
	return dst
}
