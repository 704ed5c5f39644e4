package store

import (
	"bytes"
	"context"
	"fmt"
	"io"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/codec"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file reads backups away from any node. One of keys and values, as a cut makes it, is never on disk whole (R38).

// Narrow copies the keys of one share out of a backup of keys and values. The same input always gives the same bytes.
func Narrow(out io.Writer, in io.Reader, wanted share.Share) error {
	r, err := backup.NewReader(in)
	if err != nil {
		return err
	}
	return narrowing{share: wanted}.copy(out, r)
}

// A narrowing says what to leave out of a gathered backup.
type narrowing struct {
	share  share.Share
	prefix string // of the spread keys to keep

	// If firstOfClients is set, the copy ends at the first chunk of the clients' keys, and puts that there.
	firstOfClients *[]byte
}

func (n narrowing) copy(out io.Writer, r *backup.Reader) error {
	wanted := n.share
	h := r.Header
	if h.Lanes == 0 || !h.Share.Contains(wanted) {
		return fmt.Errorf("share %v cannot be picked out of that backup", wanted)
	}
	opening, err := r.Next()
	if err != nil {
		return err
	}
	p, checkpoint, err := parseOpening(h, opening)
	if err != nil {
		return err
	}
	h.Estimate = h.Common + scaled(max(h.Estimate-h.Common, 0), wanted.Span(), h.Share)
	if n.prefix != "" || n.firstOfClients != nil {
		h.Estimate = h.Common
	}
	h.Share, h.DiskFormat, p.share = wanted, formatOf(wanted), wanted
	w, err := backup.NewWriter(out, h)
	if err == nil {
		err = w.Add(codec.AppendCheckpoint(p.append(nil), checkpoint))
	}
	var kept, packed []byte
	for err == nil {
		var chunk []byte
		if chunk, err = r.Next(); err != nil {
			break
		}
		var c laneChunk
		if c, err = parseLaneChunk(chunk, h.Lanes); err != nil {
			break
		}
		if n.firstOfClients != nil && c.lane >= firstClientLane {
			*n.firstOfClients, err = chunk, io.EOF
			break
		}
		kept = kept[:0]
		for key, value := range pairsOf(c.pairs) {
			if len(key) == 0 {
				return errBadChunk
			} else if selects(wanted.Selection(), p.seed, key) && (machine.Space(key[0]) != machine.Data || IsNeededFor(n.prefix, key[1:])) {
				kept = appendField(appendField(kept, key), value)
			}
		}
		c.pairs = kept
		packed = c.append(packed[:0])
		err = w.Add(packed)
	}
	if err != io.EOF {
		return err
	}
	return w.Finish()
}

// IsNeededFor reports whether a key of the data is needed to run the log for the keys with a prefix, once keys are spread.
func IsNeededFor(prefix string, key []byte) bool {
	return bytes.HasPrefix(key, []byte(prefix)) || !share.IsSpread(key)
}

// Load makes a backup the state of an empty store, as if it were a snapshot. So it keeps its checkpoint.
// Of a gathered backup it takes only the store's share, and what IsNeededFor a prefix.
func (s *Store) Load(ctx context.Context, in io.Reader, prefix string) (*wire.Checkpoint, error) {
	h, in, err := backup.Peek(in)
	if err != nil {
		return nil, err
	}
	if !h.HasFiles() {
		return s.install(ctx, in, new(wire.Checkpoint))
	}
	if h.Lanes == 0 || s.share.IsWhole() && prefix == "" {
		return s.install(ctx, in, nil)
	}
	r, err := backup.NewReader(in)
	if err != nil {
		return nil, err
	}
	return s.installFrom(ctx, func(out io.Writer) error { return narrowing{share: s.share, prefix: prefix}.copy(out, r) })
}

func (s *Store) installFrom(ctx context.Context, write func(io.Writer) error) (checkpoint *wire.Checkpoint, err error) {
	err = backup.Pipe(write, func(in io.Reader) (err error) {
		checkpoint, err = s.install(ctx, in, nil)
		return err
	})
	return checkpoint, err
}

func (s *Store) install(ctx context.Context, in io.Reader, first *wire.Checkpoint) (*wire.Checkpoint, error) {
	var staged *Staged
	err := s.transfer(ctx, nil, func(ctx context.Context) (err error) {
		s.staging.mu.Lock()
		defer s.staging.mu.Unlock()
		staged, err = s.stage(ctx, in, backup.Place{}, first)
		return err
	})
	if err != nil {
		return nil, err
	}
	return staged.Checkpoint, staged.Install()
}
