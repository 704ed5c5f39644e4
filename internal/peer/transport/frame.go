package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Everything on a lane travels in frames:
//
//	+------------+-------------+---------+
//	| length (4) | CRC-32C (4) | payload |
//	+------------+-------------+---------+
//
// Both numbers are big-endian and describe the payload, which is never empty.
// TCP's own checksum is too weak to trust with a log.
const (
	headerSize = 8
	maxPayload = 128 << 20

	// readStep is the least by which a buffer grows while a frame arrives.
	readStep = 64 << 10

	// maxKeptBuffer stops one large frame from pinning its memory for ever.
	maxKeptBuffer = 4 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// errGarbled tells bad bytes from a connection that merely ended.
	errGarbled = errors.New("garbled frame")

	errLarge = errors.New("the next frame is large")
)

// appendFrame appends a frame whose payload is what fill appends.
func appendFrame(dst []byte, fill func([]byte) []byte) []byte {
	start := len(dst)
	dst = fill(append(dst, make([]byte, headerSize)...))
	payload := dst[start+headerSize:]
	binary.BigEndian.PutUint32(dst[start:], uint32(len(payload)))
	binary.BigEndian.PutUint32(dst[start+4:], crc32.Checksum(payload, castagnoli))
	return dst
}

// frameSize returns the size of the frame that b begins, as far as b tells.
func frameSize(b []byte, limit uint32) (int, error) {
	if len(b) < headerSize {
		return headerSize, nil
	}
	length := binary.BigEndian.Uint32(b)
	if length == 0 || length > limit {
		return 0, fmt.Errorf("%w: its length is %d", errGarbled, length)
	}
	return headerSize + int(length), nil
}

// payloadOf checks a whole frame.
func payloadOf(frame []byte) ([]byte, error) {
	if crc32.Checksum(frame[headerSize:], castagnoli) != binary.BigEndian.Uint32(frame[4:]) {
		return nil, fmt.Errorf("%w: its checksum is wrong", errGarbled)
	}
	return frame[headerSize:], nil
}

// readFrame returns a small frame's payload, and reads nothing beyond it.
func readFrame(r io.Reader, limit uint32) ([]byte, error) {
	frame := make([]byte, headerSize+limit)
	if _, err := io.ReadFull(r, frame[:headerSize]); err != nil {
		return nil, err
	}
	size, err := frameSize(frame, limit)
	if err != nil {
		return nil, err
	}
	if _, err := io.ReadFull(r, frame[headerSize:size]); err != nil {
		return nil, err
	}
	return payloadOf(frame[:size])
}

// frames cuts a stream into frames. Its buffer grows only as bytes arrive, so a false
// length costs nothing.
type frames struct {
	r     io.Reader
	buf   []byte // what has been read
	start int    // of the next frame in buf
}

// next returns a payload that is valid until the next call. After poll.ErrEmpty, or
// errLarge for a frame of more than most bytes, another call goes on from there.
func (f *frames) next(most int) ([]byte, error) {
	for {
		unread := f.buf[f.start:]
		size, err := frameSize(unread, maxPayload)
		switch {
		case err != nil:
			return nil, err
		case size > most:
			return nil, errLarge
		case size <= len(unread):
			f.start += size
			return payloadOf(unread[:size])
		}
		if err := f.fill(size - len(unread)); err != nil {
			return nil, err
		}
	}
}

// fill reads once. An error that comes with bytes will come again without.
func (f *frames) fill(lacking int) error {
	if f.start > 0 {
		f.buf, f.start = append(reuse(f.buf), f.buf[f.start:]...), 0
	}
	have := len(f.buf)
	if have == cap(f.buf) {
		f.buf = slices.Grow(f.buf, max(min(lacking, have), readStep))
	}
	n, err := f.r.Read(f.buf[have:cap(f.buf)])
	if f.buf = f.buf[:have+n]; n > 0 {
		return nil
	}
	return err
}

// appendMessage appends m's frame, unless it would be too large.
func appendMessage(dst []byte, stream *codec.Stream, m *wire.Message) (out []byte, fits bool) {
	before := *stream
	out = appendFrame(dst, func(b []byte) []byte { return stream.Append(b, m) })
	if len(out)-len(dst)-headerSize > maxPayload {
		*stream = before
		return dst, false
	}
	return out, true
}

// reuse empties a buffer, or lets go of it.
func reuse(buf []byte) []byte {
	if cap(buf) > maxKeptBuffer {
		return nil
	}
	return buf[:0]
}
