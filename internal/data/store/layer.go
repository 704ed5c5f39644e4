package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A run takes in the next until it is twice as long, and longer than shortRun. So there are few.
	shortRun = 64

	// maxRun bounds the time for which a merge holds up the saves.
	maxRun = 1 << 18
)

// A layer is what a changeSet does to the records below it. To lay it over a state that already has it changes nothing.
//
// It is a few sorted runs that never change, so any goroutine may read a copy while the set grows. A tree would
// have to copy a node for nearly each key that gets a new deadline: see journal/collection-costs.md.
type layer struct {
	set  *changeSet // whose block the places point into
	runs []run      // oldest first; the slice is replaced, and never changed
}

// A run drops some ranges, and then makes its changes.
type run struct {
	dropped []pebble.KeyRange // in order and apart
	places  []place           // in the order of their keys, which differ
}

// A place is that of a change in a block. Most comparisons need only the start of its key, which saves them a cache miss.
type place struct {
	high, low uint64
	at        uint32
}

func placeOf(block []byte, at uint32) place {
	var start [16]byte
	copy(start[:], keyAt(block, at))
	return place{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:]), at}
}

func (e place) compare(other place, block []byte) int {
	switch {
	case e.high != other.high:
		return cmp.Compare(e.high, other.high)
	case e.low != other.low:
		return cmp.Compare(e.low, other.low)
	}
	return bytes.Compare(keyAt(block, e.at), keyAt(block, other.at))
}

// add takes a run whose places are in the order of their arrival.
func (l *layer) add(last run) {
	if len(last.places)+len(last.dropped) == 0 {
		return
	}
	block, runs := l.set.room, l.runs
	slices.SortFunc(last.places, func(a, b place) int { return cmp.Or(a.compare(b, block), cmp.Compare(b.at, a.at)) })
	last.places = slices.CompactFunc(last.places, func(a, b place) bool { return a.compare(b, block) == 0 })
	for ; len(runs) > 0; runs = runs[:len(runs)-1] {
		before := runs[len(runs)-1]
		if size := len(before.places); size > max(2*len(last.places), shortRun) || size+len(last.places) > maxRun {
			break
		}
		last = before.followedBy(last, block)
	}
	l.runs = append(slices.Clip(runs), last)
}

// followedBy returns one run that does what two do.
func (r run) followedBy(later run, block []byte) run {
	old, both := r.outside(later.dropped, block), run{r.dropped, make([]place, 0, len(r.places)+len(later.places))}
	for _, dropped := range later.dropped {
		both.dropped = withRange(both.dropped, dropped)
	}
	for _, e := range later.places {
		for len(old) > 0 {
			order := old[0].compare(e, block)
			if order > 0 {
				break
			} else if order < 0 {
				both.places = append(both.places, old[0])
			}
			old = old[1:]
		}
		both.places = append(both.places, e)
	}
	both.places = append(both.places, old...)
	return both
}

// outside returns the places that lie in none of some ranges.
func (r run) outside(ranges []pebble.KeyRange, block []byte) (kept []place) {
	rest := r.places
	for _, dropped := range ranges {
		if from, to := find(rest, dropped.Start, block), find(rest, dropped.End, block); from < to {
			kept, rest = append(kept, rest[:from]...), rest[to:]
		}
	}
	if len(kept) == 0 {
		return rest
	}
	return append(kept, rest...)
}

// find returns how many places are before a key.
func find(places []place, key, block []byte) int {
	return sort.Search(len(places), func(i int) bool { return bytes.Compare(keyAt(block, places[i].at), key) >= 0 })
}

// withRange joins the new range with those that it overlaps or touches.
func withRange(ranges []pebble.KeyRange, added pebble.KeyRange) []pebble.KeyRange {
	var before, after []pebble.KeyRange
	for _, r := range ranges {
		switch {
		case bytes.Compare(r.End, added.Start) < 0:
			before = append(before, r)
		case bytes.Compare(r.Start, added.End) > 0:
			after = append(after, r)
		default:
			added.Start = slices.MinFunc([][]byte{added.Start, r.Start}, bytes.Compare)
			added.End = slices.MaxFunc([][]byte{added.End, r.End}, bytes.Compare)
		}
	}
	return append(append(before, added), after...)
}

func (r run) drops(key []byte) bool {
	return slices.ContainsFunc(r.dropped, func(r pebble.KeyRange) bool {
		return bytes.Compare(key, r.End) < 0 && bytes.Compare(key, r.Start) >= 0
	})
}

// A walk visits keys in order, until visit returns false.
type walk func(visit func(key, value []byte) bool) error

// over returns a walk of [lower, upper) with the layer, given one without it.
func (l layer) over(below walk, lower, upper []byte) walk {
	block := l.set.room
	for _, r := range l.runs {
		r.places = r.places[:find(r.places, upper, block)]
		r.places = r.places[find(r.places, lower, block):]
		if len(r.places)+len(r.dropped) > 0 {
			below = r.over(below, block)
		}
	}
	return below
}

func (r run) over(below walk, block []byte) walk {
	return func(visit func(key, value []byte) bool) error {
		own, wanted := r.places, true
		visitNext := func() {
			if c := changeAt(block, own[0].at); c.value != nil {
				wanted = visit(c.key, c.value)
			}
			own = own[1:]
		}
		err := below(func(key, value []byte) bool {
			for wanted && len(own) > 0 {
				order := bytes.Compare(keyAt(block, own[0].at), key)
				if order > 0 {
					break
				}
				if visitNext(); order == 0 {
					return wanted
				}
			}
			if wanted && !r.drops(key) {
				wanted = visit(key, value)
			}
			return wanted
		})
		for err == nil && wanted && len(own) > 0 {
			visitNext()
		}
		return err
	}
}

// writeTo passes on each range before the changes that are at or after its start.
func (l layer) writeTo(w changeWriter) (err error) {
	block := l.set.room
	all := joined(l.runs, block)
	for own, ranges := all.places, all.dropped; err == nil && len(own)+len(ranges) > 0; {
		if len(ranges) > 0 && (len(own) == 0 || bytes.Compare(ranges[0].Start, keyAt(block, own[0].at)) <= 0) {
			err = w.drop(ranges[0])
			ranges = ranges[1:]
		} else {
			err = w.put(changeAt(block, own[0].at))
			own = own[1:]
		}
	}
	return err
}

func joined(runs []run, block []byte) run {
	switch len(runs) {
	case 0:
		return run{}
	case 1:
		return runs[0]
	}
	return joined(runs[:len(runs)/2], block).followedBy(joined(runs[len(runs)/2:], block), block)
}
