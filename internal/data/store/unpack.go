package store

import (
	"context"
	"errors"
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
	return narrow(out, r, wanted, nil)
}

// narrow stops early, with the rest of the input unread, if it has somewhere to put the first chunk of the clients' keys.
func narrow(out io.Writer, r *backup.Reader, wanted share.Share, firstOfClients *[]byte) error {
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
		if firstOfClients != nil && c.lane >= firstClientLane {
			*firstOfClients, err = chunk, io.EOF
			break
		}
		kept = kept[:0]
		for key, value := range pairsOf(c.pairs) {
			if len(key) == 0 {
				return errBadChunk
			} else if selects(wanted.Selection(), p.seed, key) {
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

// Load makes a backup the state of an empty store, as if it were a snapshot. So it keeps its checkpoint.
// A store with a share takes just that out of a backup of keys and values.
func (s *Store) Load(ctx context.Context, in io.Reader) (*wire.Checkpoint, error) {
	if s.share.IsWhole() {
		return s.install(ctx, in)
	}
	return s.installFrom(ctx, func(out io.Writer) error { return Narrow(out, in, s.share) })
}

func (s *Store) installFrom(ctx context.Context, write func(io.Writer) error) (checkpoint *wire.Checkpoint, err error) {
	err = backup.Pipe(write, func(in io.Reader) (err error) {
		checkpoint, err = s.install(ctx, in)
		return err
	})
	return checkpoint, err
}

func (s *Store) install(ctx context.Context, in io.Reader) (*wire.Checkpoint, error) {
	var staged *Staged
	err := s.transfer(ctx, nil, func(ctx context.Context) (err error) {
		s.staging.mu.Lock()
		defer s.staging.mu.Unlock()
		staged, err = s.stage(ctx, in, backup.Place{}, nil)
		return err
	})
	if err != nil {
		return nil, err
	}
	return staged.Checkpoint, staged.Install()
}

// VisitBackup shows begin a store that has a backup's records and pages, and then shows visit the clients' keys, in order.
// It works in an empty folder, which the caller removes. Nothing may be relied on unless it returns nil.
func VisitBackup(ctx context.Context, in io.Reader, dir string, options Options,
	begin func(backup.Header, *Store) error, visit func(key, record []byte) error,
) (err error) {
	h, in, err := backup.Peek(in)
	if err != nil {
		return err
	}
	if !h.Share.IsWhole() {
		return errPartial(h.Share)
	}
	if h.Lanes > 0 {
		options.Share = share.None
	}
	s, err := Open(dir, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if h.Lanes == 0 {
		if _, err := s.Load(ctx, in); err != nil {
			return err
		}
		ctx, release := context.WithCancel(ctx)
		defer release()
		held, err := s.Hold(ctx)
		if err != nil {
			return err
		}
		return VisitCut(ctx, Helds{held}, nil, nil, func(machine.Scanner) error { return begin(h, s) }, visit)
	}
	r, err := backup.NewReader(in)
	if err != nil {
		return err
	}
	var chunk []byte
	if _, err := s.installFrom(ctx, func(out io.Writer) error { return narrow(out, r, share.None, &chunk) }); err != nil {
		return err
	}
	for err = begin(h, s); err == nil && chunk != nil; {
		var c laneChunk
		if c, err = parseLaneChunk(chunk, h.Lanes); err == nil {
			err = errors.Join(visitPairs(c.pairs, visit), ctx.Err())
		}
		if err == nil {
			if chunk, err = r.Next(); err == io.EOF {
				return nil
			}
		}
	}
	return err
}
