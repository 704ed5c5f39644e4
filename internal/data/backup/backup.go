// Package backup is the format of a backup file:
//
//	perch backup\n
//	a Header, as one line of JSON
//	size:32 | chunk, compressed with S2       any number of these
//	0:32
//	the SHA-256 of everything above
//
// The chunks are the store's own: its saved keys and values, in order. The node
// that is backed up writes the whole file, and each node that is restored reads
// the whole file, so the checksum covers every disk and network in between.
package backup

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/perchdb/perch/internal/protocol/wire"
)

// Format is raised whenever an older binary could misread a file. The first two
// lines will stay as they are, so that it can tell.
const Format = 1

const (
	magic    = "perch backup\n"
	maxChunk = 64 << 20
)

// ErrDamaged means that a file is not what was written.
var ErrDamaged = errors.New("the backup is damaged")

// Header says what a backup holds.
type Header struct {
	Format     int `json:"format"`
	DiskFormat int `json:"disk_format"` // of the keys and values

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

	// Estimate is roughly the size of the chunks, uncompressed.
	Estimate int64 `json:"estimate"`

	// Removed are the names that the cluster had removed. A restored cluster shuts them out too.
	Removed []wire.NodeID `json:"removed,omitempty"`
}

// A Writer writes a backup.
type Writer struct {
	out    io.Writer // through sum
	sum    hash.Hash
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
	w := &Writer{sum: sha256.New()}
	w.out = io.MultiWriter(w.sum, out)
	_, err = fmt.Fprintf(w.out, "%s%s\n", magic, line)
	return w, err
}

// Add writes a chunk.
func (w *Writer) Add(chunk []byte) error {
	room := 4 + s2.MaxEncodedLen(len(chunk))
	w.buffer = slices.Grow(w.buffer[:0], room)[:room]
	size := len(s2.Encode(w.buffer[4:], chunk))
	binary.BigEndian.PutUint32(w.buffer, uint32(size))
	_, err := w.out.Write(w.buffer[:4+size])
	return err
}

// Finish writes the end, without which the backup is refused.
func (w *Writer) Finish() error {
	if _, err := w.out.Write(make([]byte, 4)); err != nil {
		return err
	}
	_, err := w.out.Write(w.sum.Sum(nil))
	return err
}

// A Reader reads a backup. Nothing that it returns may be relied on until Next
// has returned io.EOF.
type Reader struct {
	Header Header

	in            *bufio.Reader
	sum           hash.Hash
	packed, chunk []byte
}

// NewReader reads the header.
func NewReader(in io.Reader) (*Reader, error) {
	r := &Reader{in: bufio.NewReader(in), sum: sha256.New()}
	start, err := r.read(len(magic))
	if err != nil {
		return nil, err
	} else if string(start) != magic {
		return nil, errors.New("that is not a backup made by perch backup, or its start is damaged")
	}
	line, err := r.in.ReadSlice('\n')
	if err != nil || json.Unmarshal(line, &r.Header) != nil {
		return nil, damaged("its header is unreadable")
	}
	r.sum.Write(line)
	if r.Header.Format > Format {
		return nil, fmt.Errorf("the backup has format %d and this perch reads up to %d: run a newer perch", r.Header.Format, Format)
	}
	return r, nil
}

// Next returns a chunk that is valid until the next call, or io.EOF at the end of
// a backup that is whole.
func (r *Reader) Next() ([]byte, error) {
	prefix, err := r.read(4)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(prefix)
	if size == 0 {
		return nil, r.finish()
	} else if size > maxChunk {
		return nil, damaged("a chunk has an impossible size")
	}
	packed, err := r.read(int(size))
	if err != nil {
		return nil, err
	}
	if unpacked, err := s2.DecodedLen(packed); err != nil || unpacked > maxChunk {
		return nil, damaged("a chunk has an impossible size")
	}
	if r.chunk, err = s2.Decode(r.chunk, packed); err != nil {
		return nil, damaged("a chunk is unreadable")
	}
	return r.chunk, nil
}

func (r *Reader) finish() error {
	want := r.sum.Sum(nil)
	got, err := r.read(len(want))
	if err != nil {
		return err
	} else if !bytes.Equal(got, want) {
		return damaged("it fails its checksum")
	}
	if _, err = r.in.ReadByte(); err == nil {
		return damaged("it goes on after its end")
	}
	return err
}

// Checksum is the SHA-256 of the whole file, once all of it has been read.
func (r *Reader) Checksum() string { return fmt.Sprintf("%x", r.sum.Sum(nil)) }

// Check reads to the end, and tells progress the size of each chunk.
func (r *Reader) Check(progress func(bytes int)) error {
	for {
		chunk, err := r.Next()
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		progress(len(chunk))
	}
}

func (r *Reader) read(size int) ([]byte, error) {
	r.packed = slices.Grow(r.packed[:0], size)[:size]
	if _, err := io.ReadFull(r.in, r.packed); err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil, damaged("it ends too soon")
	} else if err != nil {
		return nil, err
	}
	r.sum.Write(r.packed)
	return r.packed, nil
}

func damaged(how string) error { return fmt.Errorf("%w: %s", ErrDamaged, how) }
