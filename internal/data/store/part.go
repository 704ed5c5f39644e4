package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
)

// This file keeps a state that has only a share of the keys from passing for a whole one (R35).
//
// Such a state is born of a snapshot, and has a record of its share from its first checkpoint on. The record is in the
// database, so it goes wherever the files go: into an image, a folder that is set aside, or an operator's copy.

// partKey sorts after every space, and before the checkpoint.
var partKey = []byte("\xffbins")

// partialFormats is added to the Format of a folder or a snapshot that has a share. So builds without shares refuse it.
const partialFormats = 1000

// ErrPartial refuses to use a state for all keys.
var ErrPartial = errors.New("it stores only a share of the keys")

func errPartial(has share.Share) error { return fmt.Errorf("%w (%v)", ErrPartial, has) }

func errOtherShare(has, wanted share.Share) error {
	return fmt.Errorf("the data has the share %q, and this node stores %q", has, wanted)
}

// A part says which keys of Data a state has. The zero part has all.
type part struct {
	share share.Share
	seed  share.Seed
}

const partSize = 2 + 2 + 8

func (p part) append(b []byte) []byte {
	b = binary.BigEndian.AppendUint16(b, p.share.Part)
	b = binary.BigEndian.AppendUint16(b, p.share.Of)
	return binary.BigEndian.AppendUint64(b, uint64(p.seed))
}

var errBadPart = errors.New("the record of its share is malformed")

// parsePart reads the record, which a whole state does not have.
func parsePart(b []byte) (part, error) {
	p, err := decodePart(b)
	if err == nil && p.share.IsWhole() {
		return part{}, errBadPart
	}
	return p, err
}

func decodePart(b []byte) (p part, err error) {
	if len(b) != partSize {
		return part{}, errBadPart
	}
	if of := binary.BigEndian.Uint16(b[2:]); of != 0 {
		p.share, err = share.New(int(binary.BigEndian.Uint16(b)), int(of))
	}
	if p.seed = share.Seed(binary.BigEndian.Uint64(b[4:])); err != nil || p.seed == 0 {
		return part{}, errBadPart
	}
	return p, nil
}

func readPart(db pebble.Reader) (part, error) { return readRecord(db, partKey, parsePart) }

func (p part) save(batch *pebble.Batch) error {
	if p.share.IsWhole() {
		return nil
	}
	return batch.Set(partKey, p.append(nil), nil)
}

func (p part) stores(key []byte) bool { return p.share.Stores(p.seed, key) }

// filter returns a save without the changes to keys that others store. It leaves the original as it is.
func (p part) filter(save *machine.Save) *machine.Save {
	if p.share.IsWhole() {
		return save
	}
	own := *save
	own.Mutations = slices.DeleteFunc(slices.Clone(save.Mutations), func(m machine.Mutation) bool {
		return m.Space == machine.Data && !m.Ranged && !p.stores(m.Key)
	})
	return &own
}

// Share returns what the folder stores. That never changes once it has data.
func (s *Store) Share() share.Share { return s.share }

// Keeps reports whether the disk has a key of Data, if that exists.
func (s *Store) Keeps(key []byte, _ uint64) bool { return s.view.Load().state.part.stores(key) }

// seedIn returns zero unless keys are spread in a saved state.
func (s *Store) seedIn(saved pebble.Reader) share.Seed {
	if s.options.Spreading == nil {
		return 0
	}
	return s.options.Spreading(frozen{s, saved}).Seed
}

// chooseShare comes once the state's checkpoint has been read.
func (s *Store) chooseShare(state *stateDB, format int) error {
	s.share = state.part.share
	switch {
	case state.saved.Load() == nil:
		s.share = s.options.Share
	case format > partialFormats && s.share.IsWhole():
		return errors.New("the state has lost the record of its share")
	}
	return nil
}

func (s *Store) identity() identity {
	return identity{formatOf(s.share), s.options.Cluster, s.options.Node}
}

func formatOf(part share.Share) int {
	if part.IsWhole() {
		return Format
	}
	return partialFormats + Format
}

func isTooNew(format int) bool { return format > Format && format != partialFormats+Format }
