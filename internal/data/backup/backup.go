// Package backup is the format of a backup file, and of a snapshot on its way to a peer:
//
//	perch backup\n
//	a Header, as one line of JSON
//	size:32 | chunk, compressed with S2 | checksum:64      any number of these
//	0:32 | checksum:64
//
// The chunks are the store's own: pieces of its sorted files. Each checksum is seeded with the one
// before, and the first with the header's. So a chunk that is lost, repeated or out of place fails
// too, and all that came before a break can be kept: see Place.
//
// The node that is backed up makes the checksums, and each node that is restored checks
// them. So they cover every disk and network in between.
//
// In format 1 the chunks were keys and values. They had no checksums, and the file ended with its SHA-256.
package backup

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Format is raised whenever an older binary could misread a file. The first two
// lines will stay as they are, so that it can tell.
const Format = 2

const (
	magic = "perch backup\n"

	// maxChunk bounds a chunk, packed or not. Nearly all are a few MiB, but none splits a record of the stream.
	maxChunk = 1 << 30
)

// ErrDamaged means that a file is not what was written.
var ErrDamaged = errors.New("the backup is damaged")

// Header says what a backup holds.
type Header struct {
	Format     int `json:"format"`
	DiskFormat int `json:"disk_format"` // of the keys and values

	// ID is random, and zero only in format 1.
	ID uint64 `json:"id,string"`

	Cluster string    `json:"cluster"`
	Node    string    `json:"node"`
	Taken   time.Time `json:"taken"`

	// The data is exactly the effect of the log through Slot, all of which was
	// released. Position and Hash are those of the stream's last entry by then.
	Slot     wire.Slot `json:"slot"`
	Position uint64    `json:"position"`
	Hash     string    `json:"hash"`

	// Level is the cluster's feature level as of Slot (R29).
	Level wire.Level `json:"level,omitempty"`

	// Estimate is the size of the chunks, uncompressed. In format 1 it is rough.
	Estimate int64 `json:"estimate"`

	// Removed are the names that the cluster had removed. A restored cluster shuts them out too.
	Removed []wire.NodeID `json:"removed,omitempty"`

	// The rest is only for a cluster with shares (R35, R38). A backup's Share is always whole.
	Share   share.Share `json:"share,omitzero"`
	Lanes   int         `json:"lanes,omitempty"`   // if not zero, the chunks are keys and values, of so many ranges
	Common  int64       `json:"common,omitempty"`  // with Lanes, the part of Estimate that every node stores
	Refusal string      `json:"refusal,omitempty"` // why no chunks follow
}

// HasFiles reports whether the chunks are pieces of files, and not keys and values.
func (h Header) HasFiles() bool { return h.Format > 1 }

// A Place lies between two chunks of one backup. A transfer that broke there goes on with
// the header again, and then the chunks that follow. The zero Place is the start of any backup.
type Place struct {
	ID       uint64 `json:"id,string"`
	Chunks   uint64 `json:"chunks"`
	Offset   int64  `json:"offset"` // in the file
	Checksum uint64 `json:"checksum,string"`
}

const (
	sizeSize     = 4
	checksumSize = 8
)

// startOf returns the place after a backup's first two lines.
func startOf(h Header, lines []byte) Place {
	return Place{ID: h.ID, Offset: int64(len(lines)), Checksum: xxh3.Hash(lines)}
}

// after returns the place that follows a compressed chunk.
func (p Place) after(packed []byte) Place {
	p.Chunks++
	p.Offset += int64(sizeSize + len(packed) + checksumSize)
	p.Checksum = xxh3.HashSeed(packed, p.Checksum+p.Chunks)
	return p
}

// A Writer writes a backup.
type Writer struct {
	out    io.Writer
	place  Place
	buffer []byte
}

// latestThatFit returns the end of a list of names. No release reads a header of over 4 KiB.
func latestThatFit(names []wire.NodeID) []wire.NodeID {
	room := 3 << 10
	for i, name := range slices.Backward(names) {
		room -= len(name) + len(`"",`)
		if room < 0 {
			return names[i+1:]
		}
	}
	return names
}

// NewWriter writes the header.
func NewWriter(out io.Writer, h Header) (*Writer, error) {
	h.Removed = latestThatFit(h.Removed)
	h.Format = Format
	line, err := json.Marshal(h)
	if err != nil {
		return nil, err
	}
	lines := fmt.Appendf(nil, "%s%s\n", magic, line)
	_, err = out.Write(lines)
	return &Writer{out: out, place: startOf(h, lines)}, err
}

// SkipTo says that the reader has the chunks before a place. The caller leaves those out.
func (w *Writer) SkipTo(p Place) { w.place = p }

// Place is where the last chunk ended.
func (w *Writer) Place() Place { return w.place }

// Add writes a chunk, unless no reader would take it.
func (w *Writer) Add(chunk []byte) error {
	if s2.MaxEncodedLen(len(chunk)) > maxChunk {
		return fmt.Errorf("a backup cannot hold a record of %d MiB", len(chunk)>>20)
	}
	room := sizeSize + s2.MaxEncodedLen(len(chunk)) + checksumSize
	w.buffer = slices.Grow(w.buffer[:0], room)[:room]
	packed := s2.Encode(w.buffer[sizeSize:], chunk)
	return w.write(w.buffer[:sizeSize+len(packed)])
}

// Finish writes the end, without which the backup is refused.
func (w *Writer) Finish() error { return w.write(make([]byte, sizeSize)) }

// write takes a compressed chunk with room for its size in front.
func (w *Writer) write(frame []byte) error {
	packed := frame[sizeSize:]
	w.place = w.place.after(packed)
	binary.BigEndian.PutUint32(frame, uint32(len(packed)))
	_, err := w.out.Write(binary.BigEndian.AppendUint64(frame, w.place.Checksum))
	return err
}
