package codec

import (
	"bytes"
	"fmt"
	"iter"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/perchdb/perch/internal/peer/codec/pb"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// Commands of these sizes are compressed. The second is that of the largest batch. A larger one is a single value,
	// which would hold up all links while it was compressed.
	minCompressed, maxCompressed = wire.MinPacked, 32 << 10

	// One goes as it is unless it loses a part in so many.
	leastSaving = 16

	// maxExpanded bounds what one message may grow to.
	maxExpanded = 128 << 20
)

// The commands of a batch repeat their names, their keys' prefixes and their times. So those that a node sends as
// writes, or as the log, are compressed. A wire.Packing sees to it that this is done once.

// compress takes a write and its packed form.
func compress(w *wire.Write, p *pb.Write) {
	if size := len(w.Command); size < minCompressed || size > maxCompressed {
		return
	}
	data, isKnown := w.Packing.Of(w.Command)
	if !isKnown {
		data = shrink(w.Command)
		w.Packing.Keep(w.Command, data)
	}
	useCompressed(p, data)
}

func useCompressed(p *pb.Write, data []byte) {
	if data != nil {
		p.Command, p.Compressed = nil, data
	}
}

// maxPiece is the most for which s2 uses a table of 80 KiB. Beyond it, that is 576 KiB, which it clears for each
// call. It also keeps both kinds in one pool, and so makes a new table whenever the size changes sides.
const maxPiece = 16<<10 - 1

type shrinkingRoom struct {
	pieces [maxCompressed/maxPiece + 1][]byte
	joined []byte
}

var shrinkingRooms = sync.Pool{New: func() any { return new(shrinkingRoom) }}

// shrink returns one block in memory of its own, or nil if that would not be worth it.
func shrink(command []byte) []byte {
	room := shrinkingRooms.Get().(*shrinkingRoom)
	defer shrinkingRooms.Put(room)
	size := len(command)
	pieces := room.pieces[:(size+maxPiece-1)/maxPiece]
	for i := range pieces {
		piece := command[i*size/len(pieces) : (i+1)*size/len(pieces)]
		pieces[i] = s2.EncodeBetter(pieces[i][:cap(pieces[i])], piece)
	}
	var err error
	if room.joined, err = s2.ConcatBlocks(room.joined[:0], pieces...); err != nil || len(room.joined) > size-size/leastSaving {
		return nil
	}
	return bytes.Clone(room.joined)
}

// expand undoes compress for the writes of one message, or of one run of the log.
func expand(writes iter.Seq2[*wire.Write, *pb.Write]) error {
	room := maxExpanded
	for w, p := range writes {
		if len(p.GetCompressed()) == 0 {
			continue
		}
		size, err := s2.DecodedLen(p.Compressed)
		if room -= size; err != nil || size < minCompressed || size > maxCompressed || room < 0 {
			return fmt.Errorf("a compressed command claims %d bytes", size)
		}
		if w.Command, err = s2.Decode(nil, p.Compressed); err != nil {
			return err
		}
		w.KeepPacking()
		w.Packing.Keep(w.Command, p.Compressed)
	}
	return nil
}

// writesOf visits the writes of a body that may be compressed, each with its form in the packed message.
func writesOf(body wire.Body, m *pb.Message) iter.Seq2[*wire.Write, *pb.Write] {
	return func(yield func(*wire.Write, *pb.Write) bool) {
		switch b := body.(type) {
		case *wire.Submit:
			for i, p := range m.GetSubmit().GetWrites() {
				if !yield(&b.Writes[i], p) {
					return
				}
			}
		case *wire.Append:
			writesIn(b.Entries, m.GetAppend().GetEntries())(yield)
		}
	}
}

func writesIn(entries []wire.Entry, packed []*pb.Entry) iter.Seq2[*wire.Write, *pb.Write] {
	return func(yield func(*wire.Write, *pb.Write) bool) {
		for i, p := range packed {
			if !yield(&entries[i].Write, p.GetWrite()) {
				return
			}
		}
	}
}
