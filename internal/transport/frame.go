package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/perchdb/perch/internal/codec"
	"github.com/perchdb/perch/internal/wire"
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

// readFrame returns the next payload, in buf's memory if it fits. The buffer
// grows only as bytes arrive, so a false length costs nothing.
func readFrame(r io.Reader, buf []byte, limit uint32) ([]byte, error) {
	buf = slices.Grow(buf[:0], headerSize)[:headerSize]
	if _, err := io.ReadFull(r, buf); err != nil {
		return nil, err
	}
	length, sum := binary.BigEndian.Uint32(buf), binary.BigEndian.Uint32(buf[4:])
	if length == 0 || length > limit {
		return nil, fmt.Errorf("%w: its length is %d", errGarbled, length)
	}
	for buf = buf[:0]; len(buf) < int(length); {
		have := len(buf)
		more := min(int(length)-have, max(have, readStep))
		buf = slices.Grow(buf, more)[:have+more]
		if _, err := io.ReadFull(r, buf[have:]); err != nil {
			return nil, err
		}
	}
	if crc32.Checksum(buf, castagnoli) != sum {
		return nil, fmt.Errorf("%w: its checksum is wrong", errGarbled)
	}
	return buf, nil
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
