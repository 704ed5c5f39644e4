package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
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
	hash     uint64 // of the input up to its end
	err      error  // what ended the input here, if anything did

	data  []byte // keys and values, end to end
	pairs []pair // one for each line; those of one key stay in their order
}

// A point lies between two lines.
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

func (st *stretch) add(line []byte) error {
	at := len(st.data)
	st.data = append(st.data, line...)
	key, value, err := parseLine(st.data[at:])
	if err == nil {
		st.data = append(append(st.data[:at], key...), value...)
		st.pairs = append(st.pairs, pair{at: uint32(at), keySize: uint32(len(key)), valueSize: uint32(len(value))})
	}
	return err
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
	lines *bufio.Reader
	hash  xxh3.Hasher
	at    point
}

// read returns the next stretch, which ends once it takes size bytes of memory or reaches
// end in the input.
func (s *source) read(size int, end int64) *stretch {
	const lastLine = 64 << 10 // usually
	st := &stretch{from: s.at, data: make([]byte, 0, size+lastLine)}
	for st.err == nil && len(st.data)+pairSize*len(st.pairs) < size && s.at.Bytes < end {
		if st.err = s.readLine(st); st.err != nil && st.err != io.EOF {
			st.err = fmt.Errorf("line %d: %w", s.at.Lines+1, st.err)
		}
	}
	st.to, st.hash = s.at, s.hash.Sum64()
	st.sort()
	return st
}

func (s *source) readLine(st *stretch) error {
	line, err := s.lines.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return fmt.Errorf("it is over %d bytes long", maxLine)
	case err != nil && (err != io.EOF || len(line) == 0):
		return err
	}
	if err := st.add(line); err != nil {
		return err
	}
	_, _ = s.hash.Write(line) // it cannot fail
	s.at = point{s.at.Lines + 1, s.at.Bytes + int64(len(line))}
	return nil
}

// skip goes to a point without parsing the lines before it. An input that ends sooner
// will have another hash.
func (s *source) skip(to point) error {
	s.at = to
	if _, err := io.CopyN(&s.hash, s.lines, to.Bytes); err != io.EOF {
		return err
	}
	return nil
}
