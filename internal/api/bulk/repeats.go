package bulk

import (
	"cmp"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
)

// secret keeps the author of an input from choosing values with the same hash.
var secret = maphash.MakeSeed()

func hashOf(b []byte) uint64 { return maphash.Bytes(secret, b) }

// repeats finds a key that has two different values.
//
// It keeps hashes of the records, and sorts them. If there are too many, it keeps only the keys in
// a narrower range of hashes, and reads the input again for the next range.
type repeats struct {
	limit    int
	from, to uint64 // the range, with both ends
	prints   []fingerprint
}

type fingerprint struct{ key, value uint64 }

func newRepeats() *repeats {
	return &repeats{limit: 32 << 20, to: math.MaxUint64} // 512 MiB
}

func (r *repeats) add(rec *record) {
	key := hashOf(rec.key)
	if key < r.from || key > r.to {
		return
	}
	r.prints = append(r.prints, fingerprint{key, hashOf(rec.value)})
	if len(r.prints) < r.limit {
		return
	}
	r.sort()
	if half := r.limit / 2; len(r.prints) > half {
		r.to = r.prints[half].key
		r.prints = slices.DeleteFunc(r.prints, func(p fingerprint) bool { return p.key > r.to })
	}
	r.limit = max(r.limit, 3*len(r.prints)/2) // one key may have that many values
}

func (r *repeats) sort() {
	slices.SortFunc(r.prints, func(a, b fingerprint) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.value, b.value)) })
	r.prints = slices.Compact(r.prints)
}

// find comes after every record has been added once.
func (r *repeats) find(open func() *records) error {
	for {
		r.sort()
		for i := 1; i < len(r.prints); i++ {
			if r.prints[i].key != r.prints[i-1].key {
				continue
			}
			if err := nameRepeat(open(), r.prints[i].key); err != nil {
				return err
			}
		}
		if r.to == math.MaxUint64 {
			return nil
		}
		*r = repeats{limit: r.limit, from: r.to + 1, to: math.MaxUint64, prints: r.prints[:0]}
		err := open().each(func(rec *record) error {
			r.add(rec)
			return nil
		})
		if err != nil {
			return err
		}
	}
}

// nameRepeat returns nil if two keys only have the same hash.
func nameRepeat(input *records, hash uint64) error {
	type first struct {
		value string
		line  int64
	}
	firsts := map[string]first{}
	return input.each(func(rec *record) error {
		if hashOf(rec.key) != hash {
			return nil
		}
		f, seen := firsts[string(rec.key)]
		if !seen {
			firsts[string(rec.key)] = first{string(rec.value), rec.line}
		} else if f.value != string(rec.value) {
			return fmt.Errorf("line %d: the key %.60q has another value on line %d: remove one, or pass --literal to let each key's last line win", rec.line, rec.key, f.line)
		}
		return nil
	})
}
