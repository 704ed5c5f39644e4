package vault

import (
	"bytes"
	"context"
	"errors"
	"io"

	"filippo.io/age"
	"github.com/klauspost/compress/s2"

	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// segmentFormat begins a segment. Its entries follow, encoded as on a node's disk and compressed with S2.
const segmentFormat = "perch log 1\n"

// WriteSegment stores the entries that an object names.
func (v Vault) WriteSegment(ctx context.Context, o Object, entries []wire.Entry, keys []age.Recipient) error {
	content := append([]byte(segmentFormat), s2.Encode(nil, codec.AppendEntries(nil, entries))...)
	return v.Write(ctx, o, bytes.NewReader(content), int64(len(content)), keys)
}

// ReadSegment returns exactly the entries that an object names.
func (v Vault) ReadSegment(ctx context.Context, o Object, keys []age.Identity) ([]wire.Entry, error) {
	var content []byte
	err := v.Read(ctx, o, keys, func(r io.Reader) (err error) {
		content, err = io.ReadAll(r)
		return err
	})
	if err != nil {
		return nil, err
	}
	compressed, isKnown := bytes.CutPrefix(content, []byte(segmentFormat))
	if !isKnown {
		return nil, errors.New(o.Name() + " is no segment that this perch can read: try a newer one")
	}
	encoded, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, damaged(o, err)
	}
	entries, err := codec.ParseEntries(encoded)
	if err != nil {
		return nil, damaged(o, err)
	}
	if wire.Slot(len(entries)) != o.Last-o.After || entries[0].Slot != o.After+1 {
		return nil, Misnamed(o)
	}
	return entries, nil
}

// Misnamed is the error for an object that has the content of another.
func Misnamed(o Object) error {
	return errors.New(o.Name() + " is damaged: it does not hold what its name says")
}
