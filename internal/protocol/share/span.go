package share

import (
	"fmt"
	"slices"
)

// A Span is the bins from First up to, but not including, End. The zero Span has none.
type Span struct{ First, End int }

// Span returns the share's bins.
func (s Share) Span() Span {
	first, end := s.Bounds()
	return Span{first, end}
}

// Len returns the number of bins.
func (s Span) Len() int { return max(s.End-s.First, 0) }

// Overlap returns the bins that are in both spans.
func (s Span) Overlap(other Span) Span {
	both := Span{max(s.First, other.First), min(s.End, other.End)}
	if both.Len() == 0 {
		return Span{}
	}
	return both
}

// Contains reports whether the span has every bin of another.
func (s Span) Contains(other Span) bool { return s.Overlap(other).Len() == other.Len() }

func (s Span) String() string { return fmt.Sprintf("bins %d to %d", s.First, s.End-1) }

// Spans are some bins. Most often there are none.
type Spans []Span

// Have reports whether a key of the data is spread, and falls in one of the spans.
func (s Spans) Have(seed Seed, key []byte) bool {
	return slices.ContainsFunc(s, func(span Span) bool { return Selection{Bins: span}.Has(seed, key) })
}

// A Selection is the spread keys of some bins, and perhaps all that is common.
type Selection struct {
	Bins   Span
	Common bool
}

// Selection returns all that a node with the share stores.
func (s Share) Selection() Selection { return Selection{s.Span(), true} }

// Has reports whether a key of the data is selected.
func (s Selection) Has(seed Seed, key []byte) bool {
	switch {
	case !IsSpread(key):
		return s.Common
	case s.Bins.Len() == Bins:
		return true
	}
	bin := int(seed.Bin(key))
	return s.Bins.First <= bin && bin < s.Bins.End
}

// A Piece is the keys that one of some shares is to supply.
type Piece struct {
	Supplier int // an index into the shares
	Keys     Selection
}

// Divide gives each selected bin to the first of some shares that has it, and what is common to the first share.
// It also returns the bins that none has. There must be a share.
func (s Selection) Divide(shares []Share) (pieces []Piece, lacking []Span) {
	if s.Bins.Len() > 0 {
		lacking = []Span{s.Bins}
	}
	for i, share := range shares {
		var rest []Span
		for _, gap := range lacking {
			has := gap.Overlap(share.Span())
			if has.Len() == 0 {
				rest = append(rest, gap)
				continue
			}
			pieces = append(pieces, Piece{i, Selection{Bins: has}})
			for _, side := range []Span{{gap.First, has.First}, {has.End, gap.End}} {
				if side.Len() > 0 {
					rest = append(rest, side)
				}
			}
		}
		lacking = rest
	}
	if s.Common {
		if len(pieces) == 0 || pieces[0].Supplier != 0 {
			pieces = append([]Piece{{}}, pieces...)
		}
		pieces[0].Keys.Common = true
	}
	return pieces, lacking
}
