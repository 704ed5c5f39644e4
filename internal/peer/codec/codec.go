// Package codec turns the values of package wire into bytes and back, as the
// Protocol Buffers of pb/perch.proto.
//
// The protocol keeps plain structs of its own rather than the generated ones,
// which cannot be compared or copied and put a pointer behind every part. The
// price is a pair of conversions for each type, and a test that fails when one
// of them forgets a field.
//
// A parsed value shares no memory with the bytes that it came from. A part that
// is missing from the bytes is zero, and an empty slice comes back nil.
package codec

import (
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/peer/codec/pb"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// AppendMessage appends the encoding of m, which must have a body, to dst.
func AppendMessage(dst []byte, m *wire.Message) []byte { return new(Stream).Append(dst, m) }

// A Stream is one end of a connection that neither loses nor reorders messages.
//
// Most of a voter's report is whom it owes, which grows with the cluster and seldom
// changes. A stream spells that out only when it differs from the last time, and the
// other end puts it back, so a replica always gets the whole report (R5). So too with
// the readers that a node speaks for, and with the lineage that every message carries.
type Stream struct {
	// Compresses says that the other end takes compressed commands. Either form can be parsed without it.
	Compresses bool

	owes, gathered []wire.Peer // the last lists that were spelt out and not empty
	owesTimed      []wire.Peer // likewise
	lineage        []wire.Run  // of the last message
	milestones     []wire.Run
}

// Equal reports whether two streams would encode and parse every message alike.
func (s *Stream) Equal(other *Stream) bool {
	samePeers := slices.Equal(s.owes, other.owes) && slices.Equal(s.gathered, other.gathered) && slices.Equal(s.owesTimed, other.owesTimed)
	sameRuns := slices.Equal(s.lineage, other.lineage) && slices.Equal(s.milestones, other.milestones)
	return samePeers && sameRuns
}

// Append is AppendMessage for the next message of a stream.
func (s *Stream) Append(dst []byte, m *wire.Message) []byte {
	room := takeRoom()
	defer room.free()
	p := s.packMessage(m, room)
	if s.Compresses {
		for w, packed := range writesOf(m.Body, p) {
			compress(w, packed)
		}
	}
	return marshal(dst, p)
}

// ParseMessage decodes a message. It rejects one without a body that this
// version knows.
func ParseMessage(data []byte) (*wire.Message, error) { return new(Stream).Parse(data) }

// Parse is ParseMessage for the next message of a stream.
func (s *Stream) Parse(data []byte) (*wire.Message, error) {
	var p pb.Message
	if err := p.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("malformed message: %w", err)
	}
	body := s.unpackBody(&p)
	if body == nil {
		return nil, fmt.Errorf("message from %q has no body that this version knows", p.From.GetNode())
	}
	if err := expand(writesOf(body, &p)); err != nil {
		return nil, fmt.Errorf("malformed message: %w", err)
	}
	return &wire.Message{
		Cluster: p.Cluster, From: unpackPeer(p.From),
		To: wire.NodeID(p.To), Via: wire.NodeID(p.Via), Then: wire.NodeID(p.Then), Log: s.unpackLog(&p), Body: body,
		Omitted: unpackOmissions(p.Omitted),
	}, nil
}

// PutEntries is AppendEntries into the room that its caller finds for so many bytes. It is for the log on disk.
// A command that has been compressed for a link stays so, if its level allows that (R29).
func PutEntries(entries []wire.Entry, roomFor func(size int) []byte) {
	room := takeRoom()
	defer room.free()
	packed := &pb.Entries{Entries: room.packEntries(entries)}
	for w, p := range writesIn(entries, packed.Entries) {
		if data, _ := w.Packing.Of(w.Command); w.Level >= version.CompressedLog {
			useCompressed(p, data)
		}
	}
	marshal(roomFor(packed.SizeVT())[:0], packed)
}

// AppendEntries appends the encoding of entries to dst. Their slots need not be
// consecutive, but take less room if they are.
func AppendEntries(dst []byte, entries []wire.Entry) []byte {
	room := takeRoom()
	defer room.free()
	return marshal(dst, &pb.Entries{Entries: room.packEntries(entries)})
}

// ParseEntries decodes what one call of AppendEntries or PutEntries wrote.
func ParseEntries(data []byte) ([]wire.Entry, error) {
	var p pb.Entries
	if err := p.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("malformed log entries: %w", err)
	}
	entries := unpackEntries(p.Entries)
	if err := expand(writesIn(entries, p.Entries)); err != nil {
		return nil, fmt.Errorf("malformed log entries: %w", err)
	}
	return entries, nil
}

// AppendCheckpoint appends the encoding of c to dst.
func AppendCheckpoint(dst []byte, c *wire.Checkpoint) []byte {
	return marshal(dst, packCheckpoint(c))
}

// ParseCheckpoint decodes a checkpoint.
func ParseCheckpoint(data []byte) (*wire.Checkpoint, error) {
	var p pb.Checkpoint
	if err := p.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("malformed checkpoint: %w", err)
	}
	return unpackCheckpoint(&p), nil
}

// AppendVote appends the encoding of v to dst.
func AppendVote(dst []byte, v *wire.Vote) []byte {
	return marshal(dst, &pb.Vote{
		Promised: packBallot(v.Promised), Whole: v.Whole, Released: uint64(v.Released), Chosen: uint64(v.Chosen),
		Attempt: uint64(v.Attempt), Sealed: v.Sealed,
	})
}

// ParseVote decodes a vote.
func ParseVote(data []byte) (*wire.Vote, error) {
	var p pb.Vote
	if err := p.UnmarshalVT(data); err != nil {
		return nil, fmt.Errorf("malformed vote: %w", err)
	}
	return &wire.Vote{
		Promised: unpackBallot(p.Promised), Whole: p.Whole, Released: wire.Slot(p.Released), Chosen: wire.Slot(p.Chosen),
		Attempt: wire.Era(p.Attempt), Sealed: p.Sealed,
	}, nil
}

type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

func marshal(dst []byte, p generated) []byte {
	start, size := len(dst), p.SizeVT()
	dst = slices.Grow(dst, size)[:start+size]
	if _, err := p.MarshalToSizedBufferVT(dst[start:]); err != nil {
		panic(fmt.Sprintf("codec: every value of perch.proto has an encoding: %v", err))
	}
	return dst
}

// each converts a list.
func each[A, B any](list []A, convert func(A) B) []B {
	if len(list) == 0 {
		return nil
	}
	out := make([]B, len(list))
	for i, a := range list {
		out[i] = convert(a)
	}
	return out
}

// names converts a list from one kind of string to another.
func names[B, A ~string](list []A) []B {
	return each(list, func(a A) B { return B(a) })
}

// orNil gives empty bytes one form, however they were spelt.
func orNil(b []byte) []byte {
	if len(b) == 0 {
		return nil
	}
	return b
}
