package codec

import (
	"fmt"
	"iter"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"github.com/perchdb/perch/internal/peer/codec/pb"
)

const (
	// Commands of these sizes are compressed. The second is that of the largest batch. A larger one is a single value,
	// which would hold up all links while it was compressed.
	minCompressed, maxCompressed = 256, 32 << 10

	// One goes as it is unless it loses a part in so many.
	leastSaving = 16

	// A Compressor remembers so many commands. That is 20 ms of the busiest log, and at most 16 MiB.
	remembered = 256

	// maxExpanded bounds what one message may grow to.
	maxExpanded = 128 << 20
)

// A Compressor shrinks the commands that a node sends as writes, or as the log. Any goroutine may use it.
//
// The commands of a batch repeat their names, their keys' prefixes and their times. A batch crosses a link to each
// node, so it is compressed once, by its origin. A node that passes it on finds it here as it came.
type Compressor struct {
	recent [remembered]atomic.Pointer[compressed]
}

type compressed struct {
	command []byte // Commands never change, so the same memory is the same command.
	data    []byte // nil if it is not worth it
}

func (c *Compressor) place(w *pb.Write) *atomic.Pointer[compressed] {
	return &c.recent[(w.Origin+w.Seq)%remembered]
}

func (c *Compressor) compress(w *pb.Write) {
	size := len(w.Command)
	if size < minCompressed || size > maxCompressed {
		return
	}
	known := c.place(w).Load()
	if known == nil || len(known.command) != size || &known.command[0] != &w.Command[0] {
		known = &compressed{command: w.Command}
		if data := s2.EncodeBetter(nil, w.Command); len(data) <= size-size/leastSaving {
			known.data = data
		}
		c.place(w).Store(known)
	}
	if known.data != nil {
		w.Command, w.Compressed = nil, known.data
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
			c.place(w).Store(&compressed{w.Command, w.Compressed})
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
