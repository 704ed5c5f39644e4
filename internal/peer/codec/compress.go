package codec

import (
	"bytes"
	"fmt"
	"iter"
	"runtime"
	"sync"
	"weak"

	"github.com/klauspost/compress/s2"

	"github.com/perchdb/perch/internal/peer/codec/pb"
)

const (
	// Commands of these sizes are compressed. The second is that of the largest batch. A larger one is a single value,
	// which would hold up all links while it was compressed.
	minCompressed, maxCompressed = 256, 32 << 10

	// One goes as it is unless it loses a part in so many.
	leastSaving = 16

	// maxExpanded bounds what one message may grow to.
	maxExpanded = 128 << 20
)

// A Compressor shrinks the commands that a node sends as writes, or as the log. Any goroutine may use it.
//
// The commands of a batch repeat their names, their keys' prefixes and their times. A batch crosses a link to each
// node, so it is compressed once, by its origin. A node that passes it on finds it here as it came.
//
// Links may be seconds apart in the log, so that form is kept for as long as the command's memory is in use.
type Compressor struct {
	// Commands never change, so the same memory is the same command.
	known sync.Map // from place to the data, which is nil if it is not worth it
}

// A place is a write's command in memory. It does not keep that alive.
type place struct {
	origin, seq uint64
	start       weak.Pointer[byte]
	size        int
}

func placeOf(w *pb.Write) place {
	return place{w.Origin, w.Seq, weak.Make(&w.Command[0]), len(w.Command)}
}

// remember takes data that shares no memory with the command.
func (c *Compressor) remember(w *pb.Write, data []byte) {
	at := placeOf(w)
	c.known.Store(at, data)
	runtime.AddCleanup(&w.Command[0], func(at place) { c.known.Delete(at) }, at)
}

func (c *Compressor) compress(w *pb.Write) {
	size := len(w.Command)
	if size < minCompressed || size > maxCompressed {
		return
	}
	known, isKnown := c.known.Load(placeOf(w))
	data, _ := known.([]byte)
	if !isKnown {
		data = shrink(w.Command)
		c.remember(w, data)
	}
	if data != nil {
		w.Command, w.Compressed = nil, data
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

// expand undoes compress for a whole message. c may be nil.
func (c *Compressor) expand(m *pb.Message) error {
	room := maxExpanded
	for w := range writesOf(m) {
		if len(w.GetCompressed()) == 0 {
			continue
		}
		size, err := s2.DecodedLen(w.Compressed)
		if room -= size; err != nil || size < minCompressed || size > maxCompressed || room < 0 {
			return fmt.Errorf("a compressed command claims %d bytes", size)
		}
		if w.Command, err = s2.Decode(nil, w.Compressed); err != nil {
			return err
		}
		if c != nil {
			c.remember(w, w.Compressed)
		}
	}
	return nil
}

// writesOf visits the writes that may be compressed.
func writesOf(m *pb.Message) iter.Seq[*pb.Write] {
	return func(yield func(*pb.Write) bool) {
		for _, w := range m.GetSubmit().GetWrites() {
			if !yield(w) {
				return
			}
		}
		for _, e := range m.GetAppend().GetEntries() {
			if !yield(e.GetWrite()) {
				return
			}
		}
	}
}
