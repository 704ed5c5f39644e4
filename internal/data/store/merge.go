package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/share"
)

// A Cut is a cluster's state as of one slot, whose keys may be on several nodes (R38).
type Cut interface {
	// Own is the part on this node. It has all that is common.
	Own() *Held

	// Read returns batches whose selections add up to the given one. Calls may overlap.
	Read(ctx context.Context, keys share.Selection, r Range) ([]Batch, error)

	// Size is as Held.Size.
	Size(ctx context.Context, keys share.Selection) (int64, error)
}

// GatherWith tells the store how to get a cut that has some bins, and lasts until ctx ends. It can then make
// snapshots, backups and exports of keys that it lacks. Call it before any is asked for.
func (s *Store) GatherWith(open func(ctx context.Context, bins share.Span) (Cut, error)) {
	s.openCut = open
}

type salvageKey struct{}

// ForSalvage marks a backup for which an operator wants the keepers' data even if it is in dispute (R21).
func ForSalvage(ctx context.Context) context.Context {
	return context.WithValue(ctx, salvageKey{}, true)
}

// IsForSalvage reports whether a context has that mark. The one with which a cut is opened keeps it.
func IsForSalvage(ctx context.Context) bool { return ctx.Value(salvageKey{}) != nil }

// cutOf returns a share as of the last save or later, until ctx ends.
func (s *Store) cutOf(ctx context.Context, wanted share.Share) (Cut, error) {
	switch {
	case s.share.Contains(wanted):
		held, err := s.Hold(ctx)
		return Helds{held}, err
	case s.openCut == nil:
		return nil, errPartial(s.share)
	}
	return s.openCut(ctx, wanted.Span())
}

// Helds is a Cut whose parts are all in this process. They must be of one slot.
type Helds []*Held

// Own implements Cut.
func (all Helds) Own() *Held { return all[0] }

// Read implements Cut.
func (all Helds) Read(_ context.Context, keys share.Selection, r Range) ([]Batch, error) {
	return divided(all, keys, func(h *Held, keys share.Selection) (Batch, error) { return h.Read(keys, r, chunkSize) })
}

// Size implements Cut.
func (all Helds) Size(_ context.Context, keys share.Selection) (total int64, err error) {
	sizes, err := divided(all, keys, (*Held).Size)
	for _, size := range sizes {
		total += size
	}
	return total, err
}

func divided[T any](all Helds, keys share.Selection, ask func(*Held, share.Selection) (T, error)) (answers []T, err error) {
	var shares []share.Share
	for _, h := range all {
		if at, first := h.checkpoint, all[0].checkpoint; at.Slot != first.Slot || at.Changes != first.Changes {
			return nil, errors.New("the states are not the result of one log")
		}
		shares = append(shares, h.state.part.share)
	}
	pieces, lacking := keys.Divide(shares)
	if lacking != nil {
		return nil, errors.New("no state has " + lacking[0].String())
	}
	for _, p := range pieces {
		answer, err := ask(all[p.Supplier], p.Keys)
		if err != nil {
			return nil, err
		}
		answers = append(answers, answer)
	}
	return answers, nil
}

// A strand is the keys of one selection, during a merge.
type strand struct {
	head  []byte // its next key or, if pairs is empty, where the next batches begin
	pairs []byte
	next  []byte
	ahead chan fetched // has the next batches, unless next is nil
}

type fetched struct {
	batches []Batch
	err     error
}

func (s *strand) findHead() {
	if s.head = s.next; len(s.pairs) > 0 {
		s.head, _, _ = cutField(s.pairs)
	}
}

// merge passes on a range of a cut in order, in batches of about chunkSize. Each is valid during its call, and its
// Next is nil only if it is the last. It has two batches of each selection in memory.
func merge(ctx context.Context, cut Cut, keys share.Selection, r Range, send func(Batch) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fetch := func(keys share.Selection, from []byte) chan fetched {
		ahead := make(chan fetched, 1)
		go func() {
			batches, err := cut.Read(ctx, keys, Range{from, r.To})
			ahead <- fetched{batches, err}
		}()
		return ahead
	}
	strands := []*strand{{head: r.From, next: r.From, ahead: fetch(keys, r.From)}}
	var out Batch
	for len(strands) > 0 {
		first := slices.MinFunc(strands, func(a, b *strand) int { return bytes.Compare(a.head, b.head) })
		if len(out.Pairs)+out.LeftOut >= chunkSize {
			out.Next = first.head
			if err := errors.Join(send(out), ctx.Err()); err != nil {
				return err
			}
			out = Batch{Pairs: out.Pairs[:0]}
		}
		if len(first.pairs) > 0 {
			_, rest, _ := cutField(first.pairs)
			_, rest, _ = cutField(rest)
			out.Pairs = append(out.Pairs, first.pairs[:len(first.pairs)-len(rest)]...)
			first.pairs = rest
			if first.findHead(); first.head != nil {
				continue
			}
		}
		strands = slices.DeleteFunc(strands, func(s *strand) bool { return s == first })
		if first.head == nil {
			continue
		}
		got := <-first.ahead
		if got.err != nil {
			return got.err
		}
		for _, b := range got.batches { // There are several at the start, and where others have taken over from a keeper.
			if b.Checksum != xxh3.Hash(b.Pairs) {
				return errGarbled
			}
			out.LeftOut += b.LeftOut
			s := &strand{pairs: b.Pairs, next: b.Next}
			if s.next != nil {
				s.ahead = fetch(b.Keys, b.Next)
			}
			if s.findHead(); s.head != nil {
				strands = append(strands, s)
			}
		}
	}
	out.Next = nil
	return send(out)
}

// rangeWith returns where the database has the clients' keys with a prefix.
func rangeWith(prefix string) Range {
	if _, end := roster.Interval(prefix); end != "" {
		return rangeOf(machine.Data, []byte(prefix), []byte(end))
	}
	return rangeOf(machine.Data, []byte(prefix), nil)
}

func rangeOf(space machine.Space, from, to []byte) (r Range) {
	r.From, r.To = bounds(space, from, to)
	return r
}

func (r Range) isEmpty() bool { return bytes.Compare(r.From, r.To) >= 0 }

func (r Range) overlap(other Range) Range {
	if bytes.Compare(other.From, r.From) > 0 {
		r.From = other.From
	}
	if bytes.Compare(other.To, r.To) < 0 {
		r.To = other.To
	}
	return r
}

func sortRanges(ranges []Range) {
	slices.SortFunc(ranges, func(a, b Range) int { return bytes.Compare(a.From, b.From) })
}

// The pages of large collections lie between these keys.
var pagesStart, pagesEnd = []byte(share.PagePrefix), endOfPrefix([]byte(share.PagePrefix))

// clientRanges returns all of Data but the pages.
func clientRanges() []Range {
	return []Range{rangeOf(machine.Data, nil, pagesStart), rangeOf(machine.Data, pagesEnd, nil)}
}

// commonRanges returns where the keys of Data lie that every node stores.
func commonRanges() (ranges []Range) {
	for _, prefix := range append([]string{share.PagePrefix}, roster.Groups...) {
		ranges = append(ranges, rangeWith(prefix))
	}
	return ranges
}
