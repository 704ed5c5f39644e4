package catalog

import (
	"bytes"
	"slices"
	"sort"
)

// A layer finds all of some entries that cover a key, in one search. It cuts the keys wherever an entry begins or ends:
//
//	entries   [────── 1 ──────)
//	                  [────────── 2 ──────────)
//	          [── 3 ──)               [── 4 ──)
//	spans     |  1,3  |  1,2  |   2   |  2,4  |
type layer struct {
	edges  [][]byte   // in order
	covers [][]*entry // from each edge until the next, newest first
}

// newLayer takes entries that are newest first.
func newLayer(entries []entry) (l layer) {
	for i := range entries {
		l.edges = append(l.edges, entries[i].start, entries[i].end)
	}
	slices.SortFunc(l.edges, bytes.Compare)
	l.edges = slices.CompactFunc(l.edges, bytes.Equal)
	l.covers = make([][]*entry, len(l.edges))
	for i := range entries {
		e := &entries[i]
		for span, end := l.spanOf(e.start), l.spanOf(e.end); span < end; span++ {
			l.covers[span] = append(l.covers[span], e)
		}
	}
	pack(l.edges)
	pack(l.covers)
	return l
}

// pack moves slices next to each other, so that they take few lines of the processor's cache.
func pack[T any](parts [][]T) {
	all := slices.Concat(parts...)
	for i, part := range parts {
		parts[i], all = all[:len(part)], all[len(part):]
	}
}

// spanOf returns -1 for a key before all edges.
func (l *layer) spanOf(key []byte) int {
	return sort.Search(len(l.edges), func(i int) bool { return bytes.Compare(l.edges[i], key) > 0 }) - 1
}

func (l *layer) covering(key []byte) []*entry {
	if span := l.spanOf(key); span >= 0 {
		return l.covers[span]
	}
	return nil
}
