package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/data/table"
)

const (
	frameHeaderSize = 12
	chunkSize       = 256 << 10
	maxFrameSize    = chunkSize + 2*table.MaxValueSize
)

var errGarbled = errors.New("the snapshot was garbled on its way")

// A stream carries a snapshot in frames:
//
//	+---------+-------------+---------+
//	| size:32 | checksum:64 | payload |
//	+---------+-------------+---------+
//
// Each checksum is seeded with the one before, so a frame that is lost, repeated
// or out of place fails too. The two sides take turns:
//
//	receiver: the id of the snapshot that it has part of, and the key to go on from
//	sender:   the id of the snapshot that follows, from its start if that differs
//	sender:   chunks of keys and values, in order, each preceded by its size
//	sender:   an empty frame
type stream struct {
	conn     io.ReadWriter
	checksum uint64
	buffer   []byte
}

func (s *stream) write(payload []byte) error {
	s.checksum = xxh3.HashSeed(payload, s.checksum)
	s.buffer = binary.BigEndian.AppendUint32(s.buffer[:0], uint32(len(payload)))
	s.buffer = append(binary.BigEndian.AppendUint64(s.buffer, s.checksum), payload...)
	_, err := s.conn.Write(s.buffer)
	return err
}

// read returns a payload that is valid until the next call.
func (s *stream) read() ([]byte, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(s.conn, header[:]); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size > maxFrameSize {
		return nil, errGarbled
	}
	s.buffer = slices.Grow(s.buffer[:0], size)[:size]
	if _, err := io.ReadFull(s.conn, s.buffer); err != nil {
		return nil, err
	}
	if s.checksum = xxh3.HashSeed(s.buffer, s.checksum); s.checksum != binary.BigEndian.Uint64(header[4:]) {
		return nil, errGarbled
	}
	return s.buffer, nil
}

// A position is a key in a snapshot. No snapshot has id 0.
type position struct {
	id  uint64
	key []byte
}

func (s *stream) writePosition(p position) error {
	return s.write(append(binary.BigEndian.AppendUint64(nil, p.id), p.key...))
}

func (s *stream) readPosition() (position, error) {
	payload, err := s.read()
	if err != nil {
		return position{}, err
	}
	if len(payload) < 8 {
		return position{}, errGarbled
	}
	return position{binary.BigEndian.Uint64(payload), slices.Clone(payload[8:])}, nil
}

func appendField(chunk, field []byte) []byte {
	return append(binary.AppendUvarint(chunk, uint64(len(field))), field...)
}

func cutField(chunk []byte) (field, rest []byte, ok bool) {
	size, n := binary.Uvarint(chunk)
	if n <= 0 || size > uint64(len(chunk)-n) {
		return nil, nil, false
	}
	return chunk[n:][:size], chunk[n:][size:], true
}

// transfer runs one side of a stream, and closes conn, if it can be closed, to
// interrupt it when ctx ends or the store closes.
func (s *Store) transfer(ctx context.Context, conn io.ReadWriter, run func(context.Context, *stream) error) error {
	if !s.open.TryRLock() {
		return errClosed
	}
	defer s.open.RUnlock()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	if closer, ok := conn.(io.Closer); ok {
		defer context.AfterFunc(ctx, func() { _ = closer.Close() })()
	}
	if err := run(ctx, &stream{conn: conn}); err != nil {
		return fmt.Errorf("transfer a snapshot: %w", cmp.Or(ctx.Err(), err))
	}
	return nil
}
