package lending

import (
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/sublease"
)

const (
	// maxPrefixes keeps a search to nine steps, within the processor's cache.
	maxPrefixes = 512

	// Each change copies the prefixes. After so many, the extent becomes all keys.
	maxChanges = 64 * maxPrefixes
)

// An extent is where a ring has ever lent keys. It is safe for concurrent use.
//
// Tags do not say which range their keys are in, so a node that loses a range cannot take back only those.
// But the planner takes a range from a node because nobody reads it there. The extent shows
// that, and the ring then goes on. It is a few prefixes, and every lent key has one of them. When
// there are too many, some give way to a shorter one. So it errs only by being too large.
type extent struct {
	mu       sync.Mutex // held to replace prefixes
	changes  int
	prefixes atomic.Pointer[prefixes]
}

// prefixes are sorted, and none begins with another.
type prefixes []string

func (e *extent) load() prefixes {
	if p := e.prefixes.Load(); p != nil {
		return *p
	}
	return nil
}

func (e *extent) add(key []byte) {
	if e.load().cover(key) {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	p := e.load()
	if p.cover(key) {
		return
	}
	p = slices.Clone(p).with(string(key[:min(len(key), sublease.MaxExample)]))
	if e.changes++; e.changes > maxChanges {
		p = p.with("")
	}
	if len(p) > maxPrefixes {
		p = p.with(p.bushiest())
	}
	e.prefixes.Store(&p)
}

// overlaps reports whether any of some keys may have been added.
func (e *extent) overlaps(keys roster.Keys) bool {
	for _, prefix := range e.load() {
		start, end := roster.Interval(prefix)
		if slices.ContainsFunc(keys, roster.Span{Start: start, End: end}.Overlaps) {
			return true
		}
	}
	return false
}

func (p prefixes) cover(key []byte) bool {
	after := sort.Search(len(p), func(i int) bool { return p[i] > string(key) })
	return after > 0 && hasPrefix(key, p[after-1])
}

func hasPrefix(key []byte, prefix string) bool {
	return len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix
}

// with puts a prefix in the place of all that begin with it. It changes p.
func (p prefixes) with(prefix string) prefixes {
	first, _ := slices.BinarySearch(p, prefix)
	end := first
	for end < len(p) && strings.HasPrefix(p[end], prefix) {
		end++
	}
	return slices.Replace(p, first, end, prefix)
}

// bushiest returns the start that is followed by the most different pairs of bytes, which is probably where
// ids begin. It leaves off any last digits, since they may be the top of a counter.
func (p prefixes) bushiest() (start string) {
	var pairs [sublease.MaxExample]int // so far, after each start of the latest prefix
	most := 0
	for i, next := range p[1:] {
		shared := 0
		for p[i][shared] == next[shared] { // They differ before either ends.
			shared++
		}
		clear(pairs[shared+1:])
		for length := shared; length >= max(shared-1, 0); length-- {
			pairs[length]++
			if pairs[length] > most {
				most = pairs[length]
				start = next[:length]
			}
		}
	}
	return strings.TrimRight(start, "0123456789")
}
