package bulk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash"
	"io"
	"slices"
)

// Stretches start small, so that an import starts at once, and double.
const (
	firstStretch   = 256 << 10
	largestStretch = 256 << 20
)

// A stretch is some consecutive lines of the input, put in key order.
//
// Every node has to sort what it saves, and does that several times as fast for keys
// that come in order. So the import sorts them once for all.
type stretch struct {
	from, to point
	hash     []byte // of the input up to its end
	err      error  // what ended the input here, if anything did

	data  []byte // keys and values, end to end
	pairs []pair // one for each line; those of one key stay in their order
}

// A point lies between two records. Lines counts those, and so leaves out a header and blank lines.
type point struct{ Lines, Bytes int64 }

type pair struct {
	head               uint64 // the first bytes in which the stretch's keys differ
	at                 uint32
	keySize, valueSize uint32
}

const pairSize = 24

func (st *stretch) key(p pair) []byte   { return st.data[p.at:][:p.keySize] }
func (st *stretch) value(p pair) []byte { return st.data[p.at+p.keySize:][:p.valueSize] }

// overwritten reports whether a later line of the stretch has the key of its i-th pair.
func (st *stretch) overwritten(i int) bool {
	p := st.pairs[i:]
	return len(p) > 1 && p[0].head == p[1].head && bytes.Equal(st.key(p[0]), st.key(p[1]))
}

func (st *stretch) add(rec *record) {
	st.pairs = append(st.pairs, pair{at: uint32(len(st.data)), keySize: uint32(len(rec.key)), valueSize: uint32(len(rec.value))})
	st.data = append(append(st.data, rec.key...), rec.value...)
}

func (st *stretch) sort() {
	if len(st.pairs) == 0 {
		return
	}
	shared := st.key(st.pairs[0])
	for _, p := range st.pairs {
		for !bytes.HasPrefix(st.key(p), shared) {
			shared = shared[:len(shared)-1]
		}
	}
	for i, p := range st.pairs {
		var head [8]byte
		copy(head[:], st.key(p)[len(shared):])
		st.pairs[i].head = binary.BigEndian.Uint64(head[:])
	}
	slices.SortFunc(st.pairs, func(a, b pair) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head) // most often, and with no cache miss
		}
		// Only an empty key with an empty value starts where the next line does.
		return cmp.Or(bytes.Compare(st.key(a), st.key(b)), cmp.Compare(a.at, b.at), cmp.Compare(a.valueSize, b.valueSize))
	})
}

// A source cuts the input into stretches.
type source struct {
	records *records
	last    record
	hash    hash.Hash // SHA-256 of the keys and values so far, since the input may be crafted
	sizes   [8]byte   // next's buffer
	at      point
}

// read returns the next stretch, which ends once it takes size bytes of memory or the
// input has given so many lines.
func (s *source) read(size int, lines int64) *stretch {
	const lastLine = 64 << 10 // usually
	st := &stretch{from: s.at, data: make([]byte, 0, size+lastLine)}
	for st.err == nil && len(st.data)+pairSize*len(st.pairs) < size && s.at.Lines < lines {
		if st.err = s.next(); st.err == nil {
			st.add(&s.last)
		}
	}
	st.to, st.hash = s.at, s.hash.Sum(nil)
	st.sort()
	return st
}

func (s *source) next() error {
	if err := s.records.next(&s.last); err != nil {
		return err
	}
	binary.BigEndian.PutUint32(s.sizes[:4], uint32(len(s.last.key)))
	binary.BigEndian.PutUint32(s.sizes[4:], uint32(len(s.last.value)))
	s.hash.Write(s.sizes[:])
	s.hash.Write(s.last.key)
	s.hash.Write(s.last.value)
	s.at = point{s.at.Lines + 1, s.records.lines.bytes}
	return nil
}

// skip goes to a point. An input that ends sooner will have another hash.
func (s *source) skip(to point) error {
	for s.at.Lines < to.Lines {
		if err := s.next(); err == io.EOF {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}
