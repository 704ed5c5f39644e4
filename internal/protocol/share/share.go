// Package share says which keys a node stores (R34, R35).
//
// Once a logged command has switched spreading on, each key is either spread or common. Every node stores the common
// keys, and all records. A spread key falls in one of 65,536 bins, and a node stores the bins of its Share.
//
// The package imports nothing of Perch, so that messages, the store and clients can all use it.
package share

import (
	"fmt"
	"strconv"
	"strings"
)

// A Share is the Part-th of Of equal intervals of bins, counted from 1. The zero Share has every bin.
// Make one with New or Parse, so that equal intervals compare equal.
type Share struct{ Part, Of uint16 }

// MaxParts is the most shares into which the bins can be cut.
const MaxParts = 256

var (
	// Whole has every bin.
	Whole = Share{}

	// None has no bin. Its node stores only the common keys.
	None = Share{Of: 1}
)

// New returns one of some equal shares. Part zero is None.
func New(part, of int) (Share, error) {
	switch {
	case of < 1 || of > MaxParts || part < 0 || part > of:
		return Share{}, errForm(fmt.Sprint(part, "/", of))
	case part == 0:
		return None, nil
	case of == 1:
		return Whole, nil
	}
	return Share{uint16(part), uint16(of)}, nil
}

// Parse reads "1/3", "none" or "all". The empty text is Whole.
func Parse(text string) (Share, error) {
	switch text {
	case "", "all":
		return Whole, nil
	case "none":
		return None, nil
	}
	before, after, _ := strings.Cut(text, "/")
	part, _ := strconv.ParseUint(before, 10, 16)
	of, _ := strconv.ParseUint(after, 10, 16)
	s, err := New(int(part), int(of))
	if err != nil || part == 0 {
		return Share{}, errForm(text)
	}
	return s, nil
}

func errForm(text string) error {
	return fmt.Errorf(`%q is not a share: write "2/3" for the second of three equal shares (at most %d), or "all", or "none"`, text, MaxParts)
}

func (s Share) String() string {
	switch s {
	case Whole:
		return "all"
	case None:
		return "none"
	}
	return fmt.Sprint(s.Part, "/", s.Of)
}

// MarshalText implements encoding.TextMarshaler.
func (s Share) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Share) UnmarshalText(text []byte) (err error) {
	*s, err = Parse(string(text))
	return err
}

// IsWhole reports whether the share has every bin.
func (s Share) IsWhole() bool { return s == Whole }

// Bounds returns the share's first bin, and the one after its last. So 1/3 is exactly 1/6 and 2/6 together.
func (s Share) Bounds() (first, end int) {
	switch {
	case s.Of == 0:
		return 0, Bins
	case s.Part == 0:
		return 0, 0
	}
	return int(s.Part-1) * Bins / int(s.Of), int(s.Part) * Bins / int(s.Of)
}

// Has reports whether a bin is in the share.
func (s Share) Has(b Bin) bool {
	first, end := s.Bounds()
	return first <= int(b) && int(b) < end
}

// Contains reports whether the share has every bin of another.
func (s Share) Contains(other Share) bool {
	first, end := s.Bounds()
	otherFirst, otherEnd := other.Bounds()
	return otherFirst == otherEnd || first <= otherFirst && otherEnd <= end
}

// Stores reports whether a node with this share stores a key of the data.
func (s Share) Stores(seed Seed, key []byte) bool {
	return s.IsWhole() || !IsSpread(key) || s.Has(seed.Bin(key))
}
