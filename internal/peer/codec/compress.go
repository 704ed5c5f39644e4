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
		if data = s2.EncodeBetter(nil, w.Command); len(data) > size-size/leastSaving {
			data = nil
		}
		data = bytes.Clone(data) // The encoder's buffer is larger than the command.
		c.remember(w, data)
	}
	if data != nil {
		w.Command, w.Compressed = nil, data
	}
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
