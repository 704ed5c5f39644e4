package link

import (
	"encoding/binary"
	"errors"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// A frame is a header and any number of items. Numbers are varints.
//
//	header   number | cluster | era | slot | digest
//	request  id | stream | kind | is ahead | size | body
//	reply    id | status | size | body
//
// A caller numbers its frames. A session answers each as it comes to it, even with no reply, and its header has the last number that it took.

// maxFrame ends a frame. One item may take it beyond that.
const maxFrame = 64 << 10

// ErrGarbled must end the connection.
var ErrGarbled = errors.New("a frame of requests or replies is garbled")

// Kind says what a request asks for.
type Kind uint8

// The kinds.
const (
	Read Kind = iota // see package forward
	Fact             // see package facts
	Kinds
)

// A Request is one attempt at a Call.
type Request struct {
	ID   uint64
	Kind Kind
	Body []byte // the receiver may keep it

	// Stream is zero unless the call is of an Order. The requests of a stream must take effect, and get their replies, in order.
	Stream uint64

	// IsAhead says that the caller has room only for a small reply.
	IsAhead bool
}

// Status is the outcome of a request, or of a call.
type Status uint8

const (
	// Answered is the only status with a body.
	Answered Status = iota

	// Declined says that another peer may do better.
	Declined

	// Unfit is Declined, and says that the peer would decline any request of the kind just now.
	Unfit

	// Failed says that no peer can answer.
	Failed

	// Returned says that a call which was ahead must start again, once those before it have ended.
	Returned
)

type header struct {
	number uint64
	Stamp
}

func appendHeader(dst []byte, h header) []byte {
	return h.Append(AppendNumbers(dst, h.number))
}

// Append appends what Cursor.Stamp reads.
func (s Stamp) Append(dst []byte) []byte {
	return AppendNumbers(dst, s.Cluster, uint64(s.Era), uint64(s.Slot), s.Digest)
}

// Stamp reads the next field.
func (c *Cursor) Stamp() Stamp {
	return Stamp{c.Number(), wire.Era(c.Number()), wire.Slot(c.Number()), c.Number()}
}

func (c *Cursor) header() header {
	return header{c.Number(), c.Stamp()}
}

func appendRequest(dst []byte, r Request) []byte {
	return AppendBytes(AppendNumbers(dst, r.ID, r.Stream, uint64(r.Kind), Bit(r.IsAhead)), r.Body)
}

func (c *Cursor) request() Request {
	return Request{ID: c.Number(), Stream: c.Number(), Kind: Kind(c.Number()), IsAhead: c.Number() != 0, Body: c.Bytes()}
}

type reply struct {
	id     uint64
	status Status
	body   []byte
}

func appendReply(dst []byte, r reply) []byte {
	return AppendBytes(AppendNumbers(dst, r.id, uint64(r.status)), r.body)
}

func (c *Cursor) reply() reply { return reply{c.Number(), Status(c.Number()), c.Bytes()} }

// AppendNumbers appends what Cursor.Number reads.
func AppendNumbers(dst []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

// Bit is a number for AppendNumbers.
func Bit(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

// AppendBytes appends what Cursor.Bytes reads.
func AppendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// A Cursor reads a frame, or a body. Once it IsGarbled it returns zeros.
type Cursor struct {
	Rest      []byte
	IsGarbled bool
}

// Number reads the next field.
func (c *Cursor) Number() uint64 {
	n, size := binary.Uvarint(c.Rest)
	if size <= 0 {
		*c = Cursor{IsGarbled: true}
		return 0
	}
	c.Rest = c.Rest[size:]
	return n
}

// Bytes reads the next field, and does not copy it.
func (c *Cursor) Bytes() (b []byte) {
	size := c.Number()
	if size > uint64(len(c.Rest)) {
		*c = Cursor{IsGarbled: true}
		return nil
	}
	b, c.Rest = c.Rest[:size:size], c.Rest[size:]
	return b
}
