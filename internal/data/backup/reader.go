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

	"github.com/klauspost/compress/s2"
)

// ErrCutShort is the kind of ErrDamaged that a broken connection causes too.
var ErrCutShort = damaged("it ends too soon")

// A Reader reads a backup. Nothing that it returns may be relied on until Next
// has returned io.EOF.
type Reader struct {
	Header Header

	in    *bufio.Reader
	place Place
	lines []byte    // the first two, until CopyTo has written them
	sum   hash.Hash // of the file so far; only CopyTo needs it of the present format
	frame []byte    // the last chunk, as the file has it
	chunk []byte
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
	if r.Header.Format > Format {
		return nil, fmt.Errorf("the backup has format %d and this perch reads up to %d: run a newer perch", r.Header.Format, Format)
	}
	r.lines = append([]byte(magic), line...)
	r.sum.Write(r.lines)
	r.place = startOf(r.Header, r.lines)
	return r, nil
}

// Place is where the last good chunk ended.
func (r *Reader) Place() Place { return r.place }

// SkipTo says that the input leaves out the chunks before a place, if that is in this backup.
func (r *Reader) SkipTo(p Place) {
	if p.ID != 0 && p.ID == r.Header.ID {
		r.place = p
	}
}

// Continue takes over from the reader of a transfer that broke, and reports whether that had the same backup.
func (r *Reader) Continue(broken *Reader) bool {
	if broken == nil || broken.Header.ID != r.Header.ID || !r.Header.HasFiles() {
		return false
	}
	r.place, r.lines, r.sum = broken.place, broken.lines, broken.sum
	return true
}

// Next returns a chunk that is valid until the next call, or io.EOF at the end of
// a backup that is whole.
func (r *Reader) Next() ([]byte, error) {
	r.frame = r.frame[:0]
	prefix, err := r.read(sizeSize)
	if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(prefix)
	if size > maxChunk {
		return nil, damaged("a chunk has an impossible size")
	}
	packed, err := r.read(int(size))
	if err != nil {
		return nil, err
	}
	next := r.place.after(packed)
	if r.Header.HasFiles() {
		err = r.expect(binary.BigEndian.AppendUint64(nil, next.Checksum))
	} else {
		err = r.checkFirstFormat(size == 0)
	}
	if err != nil {
		return nil, err
	}
	if size == 0 {
		return nil, io.EOF
	}
	if unpacked, err := s2.DecodedLen(packed); err != nil || unpacked > maxChunk {
		return nil, damaged("a chunk has an impossible size")
	}
	if r.chunk, err = s2.Decode(r.chunk, packed); err != nil {
		return nil, damaged("a chunk is unreadable")
	}
	r.place = next
	return r.chunk, nil
}

func (r *Reader) checkFirstFormat(isEnd bool) error {
	r.sum.Write(r.frame)
	if !isEnd {
		return nil
	}
	want := r.sum.Sum(nil)
	r.sum.Write(want)
	return r.expect(want)
}

func (r *Reader) expect(checksum []byte) error {
	got, err := r.read(len(checksum))
	if err == nil && !bytes.Equal(got, checksum) {
		return damaged("it fails its checksum")
	}
	return err
}

// Checksum is the SHA-256 of the whole file, after a Check or a CopyTo.
func (r *Reader) Checksum() string { return fmt.Sprintf("%x", r.sum.Sum(nil)) }

// Check reads to the end, and tells progress the size of each chunk.
func (r *Reader) Check(progress func(bytes int)) error { return r.CopyTo(io.Discard, progress) }

// CopyTo is a Check that also writes the backup to out. If reading fails, out has all before Place.
func (r *Reader) CopyTo(out io.Writer, progress func(bytes int)) error {
	if _, err := out.Write(r.lines); err != nil {
		return err
	}
	r.lines = nil
	if r.Header.HasFiles() {
		out = io.MultiWriter(out, r.sum)
	}
	for {
		chunk, err := r.Next()
		isEnd := err == io.EOF
		if isEnd {
			err = r.expectNoMore()
		}
		if err != nil {
			return err
		}
		if _, err := out.Write(r.frame); err != nil || isEnd {
			return err
		}
		progress(len(chunk))
	}
}

func (r *Reader) expectNoMore() error {
	switch _, err := r.in.ReadByte(); err {
	case nil:
		return damaged("it goes on after its end")
	case io.EOF:
		return nil
	default:
		return err
	}
}

// read adds to the frame, and returns what it added. No checksum vouches for the size, so the frame grows only as bytes come.
func (r *Reader) read(size int) ([]byte, error) {
	start, frame := len(r.frame), bytes.NewBuffer(r.frame)
	_, err := io.CopyN(frame, r.in, int64(size))
	if r.frame = frame.Bytes(); err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil, ErrCutShort
	}
	return r.frame[start:], err
}

func damaged(how string) error { return fmt.Errorf("%w: %s", ErrDamaged, how) }
