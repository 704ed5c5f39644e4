package store

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/perchdb/perch/internal/data/backup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/share"
)

// A Visitor is shown a state as of one slot.
type Visitor interface {
	// Begin comes first. The scanner has the records and the pages of large collections, and lasts until the visit ends.
	Begin(common machine.Scanner) error

	// Visit gets the keys in order, without the pages. Its slices are valid only during the call.
	Visit(key, record []byte) error
}

// VisitSaved shows the keys with a prefix, as of the last save or later. It reads no others, and gathers those that
// the store lacks. Reads and saves go on meanwhile.
func (s *Store) VisitSaved(ctx context.Context, prefix string, v Visitor) error {
	return s.whileOpen(ctx, func(ctx context.Context) error {
		cut, err := s.cutOf(ctx, share.Whole)
		if err != nil {
			return err
		}
		return cut.Own().View(func(common machine.Scanner) error {
			if err := v.Begin(common); err != nil {
				return err
			}
			for _, r := range clientRanges() {
				if r = r.overlap(rangeWith(prefix)); r.isEmpty() {
					continue
				}
				if err := merge(ctx, cut, share.Whole.Selection(), r, func(b Batch) error { return visitPairs(b.Pairs, prefix, v) }); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func visitPairs(pairs []byte, prefix string, v Visitor) error {
	for key, record := range pairsOf(pairs) {
		if len(key) == 0 {
			return errBadChunk
		}
		if !bytes.HasPrefix(key[1:], []byte(prefix)) {
			continue
		}
		if err := v.Visit(key[1:], record); err != nil {
			return err
		}
	}
	return nil
}

// VisitBackup is VisitSaved for a backup. The store must be empty and whole. It loads all of a backup of files,
// but only the records and the pages of a gathered one. Nothing may be relied on unless it returns nil.
func (s *Store) VisitBackup(ctx context.Context, in io.Reader, prefix string, v Visitor) error {
	h, in, err := backup.Peek(in)
	if err != nil {
		return err
	}
	if h.Lanes == 0 {
		if _, err := s.Load(ctx, in, ""); err != nil {
			return err
		}
		return s.VisitSaved(ctx, prefix, v)
	}
	r, err := backup.NewReader(in)
	if err != nil {
		return err
	}
	var chunk []byte
	head := narrowing{share: share.Whole, firstOfClients: &chunk}
	if _, err := s.installFrom(ctx, func(out io.Writer) error { return head.copy(out, r) }); err != nil {
		return err
	}
	for err = v.Begin(s); err == nil && chunk != nil; {
		var c laneChunk
		if c, err = parseLaneChunk(chunk, h.Lanes); err == nil {
			err = errors.Join(visitPairs(c.pairs, prefix, v), ctx.Err())
		}
		if err == nil {
			if chunk, err = r.Next(); err == io.EOF {
				return nil
			}
		}
	}
	return err
}
