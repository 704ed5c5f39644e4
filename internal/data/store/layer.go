package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"
)

// A layer is what a changeSet does to the records below it: it drops some ranges, and then makes its changes.
// To lay it over a state that already has it changes nothing.
type layer struct {
	set     *changeSet // whose block the changes point into
	changes *btree.BTreeG[change]
	dropped []pebble.KeyRange // in order and apart; the slice is replaced, and never changed
}

func newLayer(set *changeSet) layer {
	less := func(a, b change) bool { return bytes.Compare(a.key, b.key) < 0 }
	return layer{set: set, changes: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
}

// frozen returns a copy that any goroutine may read, while this one goes on changing.
func (l *layer) frozen() layer { return layer{l.set, l.changes.Copy(), l.dropped} }

func (l *layer) drop(lower, upper []byte) {
	if bytes.Compare(lower, upper) >= 0 {
		return
	}
	var covered []change
	l.changes.Ascend(change{key: lower}, func(c change) bool {
		if bytes.Compare(c.key, upper) >= 0 {
			return false
		}
		covered = append(covered, c)
		return true
	})
	for _, c := range covered {
		l.changes.Delete(c)
	}
	l.dropped = withRange(l.dropped, pebble.KeyRange{Start: lower, End: upper})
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

func (l *layer) drops(key []byte) bool {
	return slices.ContainsFunc(l.dropped, func(r pebble.KeyRange) bool {
		return bytes.Compare(key, r.End) < 0 && bytes.Compare(key, r.Start) >= 0
	})
}

// A walk visits keys in order, until visit returns false.
type walk func(visit func(key, value []byte) bool) error

// over returns a walk of [lower, upper) with the layer, given one without it.
func (l layer) over(below walk, lower, upper []byte) walk {
	return func(visit func(key, value []byte) bool) error {
		own := l.changes.Iter()
		defer own.Release()
		more, wanted := own.Seek(change{key: lower}), true
		visitOwnBefore := func(end []byte) {
			for ; more && wanted && bytes.Compare(own.Item().key, end) < 0; more = own.Next() {
				if c := own.Item(); c.value != nil {
					wanted = visit(c.key, c.value)
				}
			}
		}
		err := below(func(key, value []byte) bool {
			visitOwnBefore(key)
			isReplaced := more && bytes.Equal(own.Item().key, key)
			if wanted && !isReplaced && !l.drops(key) {
				wanted = visit(key, value)
			}
			return wanted
		})
		if err == nil {
			visitOwnBefore(upper)
		}
		return err
	}
}

// writeTo passes on each range before the changes that are at or after its start.
func (l *layer) writeTo(w changeWriter) (err error) {
	own := l.changes.Iter()
	defer own.Release()
	ranges := l.dropped
	for more := own.First(); err == nil && (more || len(ranges) > 0); {
		if len(ranges) > 0 && (!more || bytes.Compare(ranges[0].Start, own.Item().key) <= 0) {
			err = w.drop(ranges[0])
			ranges = ranges[1:]
		} else {
			err = w.put(own.Item())
			more = own.Next()
		}
	}
	return err
}
