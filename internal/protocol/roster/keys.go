package roster

import (
	"slices"
	"sort"
)

// Span is the keys in [Start, End). An empty End means no upper bound, so the
// zero Span is all keys.
type Span struct {
	Start, End string
}

// Interval returns the bounds of the keys that begin with prefix.
func Interval(prefix string) (start, end string) {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			return prefix, prefix[:i] + string([]byte{prefix[i] + 1})
		}
	}
	return prefix, ""
}

// Contains reports whether key is in the span.
func (s Span) Contains(key []byte) bool {
	return s.Start <= string(key) && (s.End == "" || string(key) < s.End)
}

func (s Span) empty() bool { return s.End != "" && s.End <= s.Start }

// Intersect returns the keys of two spans that overlap.
func (s Span) Intersect(o Span) Span {
	if s.End == "" || o.End != "" && o.End < s.End {
		s.End = o.End
	}
	return Span{max(s.Start, o.Start), s.End}
}

// Overlaps reports whether the spans share a key.
func (s Span) Overlaps(o Span) bool {
	return (s.End == "" || o.Start < s.End) && (o.End == "" || s.Start < o.End)
}

// Keys is a set of keys: sorted spans that do not touch.
type Keys []Span

// Contains reports whether key is in the set. It is on the read path.
func (k Keys) Contains(key []byte) bool {
	if IsWholeGroup(key) { // R23
		return k.coversSpan(groupSpan(string(key)))
	}
	if len(k) == 1 {
		return k[0].Contains(key)
	}
	after := sort.Search(len(k), func(i int) bool { return k[i].Start > string(key) })
	return after > 0 && k[after-1].Contains(key)
}

// Covers reports whether the set has all of another's keys.
func (k Keys) Covers(other Keys) bool {
	return !slices.ContainsFunc(other, func(s Span) bool { return !k.coversSpan(s) })
}

// coversSpan relies on a set's spans not touching, so that one of them must have the whole.
func (k Keys) coversSpan(whole Span) bool {
	for _, s := range k {
		if s.Overlaps(whole) {
			return s.Intersect(whole) == whole
		}
	}
	return false
}

// Without returns the set less the keys of cut.
func (k Keys) Without(cut Span) Keys {
	if cut.empty() {
		return k
	}
	var rest Keys
	for _, s := range k {
		if !s.Overlaps(cut) {
			rest = append(rest, s)
			continue
		}
		if s.Start < cut.Start {
			rest = append(rest, Span{s.Start, cut.Start})
		}
		if after := (Span{cut.End, s.End}); cut.End != "" && !after.empty() {
			rest = append(rest, after)
		}
	}
	return rest
}

// extend adds a span that lies beyond all the others.
func (k Keys) extend(s Span) Keys {
	if n := len(k); n > 0 && k[n-1].End == s.Start {
		k[n-1].End = s.End
		return k
	}
	return append(k, s)
}
