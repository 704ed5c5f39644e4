package store

import (
	"context"
	"encoding/binary"
	"iter"

	"github.com/cockroachdb/pebble/v2"
)

// chunkSize is about the size of the pieces in which the state is sent or hashed.
const chunkSize = 256 << 10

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

// pairsOf returns the keys and values in a chunk of eachChunk.
func pairsOf(chunk []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for rest := chunk; len(rest) > 0; {
			var key, value []byte
			key, rest, _ = cutField(rest)
			if value, rest, _ = cutField(rest); !yield(key, value) {
				return
			}
		}
	}
}

// eachChunk passes on keys and values, each preceded by its size. It holds no iterator
// meanwhile, because that would keep write buffers and files from being freed.
func (s *Store) eachChunk(ctx context.Context, snapshot *pebble.Snapshot, from, to []byte, send func([]byte) error) error {
	var chunk []byte
	for ctx.Err() == nil {
		chunk = chunk[:0]
		var last []byte
		s.must(scan(snapshot, from, to, func(key, value []byte) bool {
			chunk = appendField(appendField(chunk, key), value)
			last = append(last[:0], key...)
			return len(chunk) < chunkSize
		}))
		if len(chunk) == 0 {
			return nil
		}
		if err := send(chunk); err != nil {
			return err
		}
		from = successor(last)
	}
	return ctx.Err()
}
