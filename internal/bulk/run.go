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

// Runs start small, so that an import starts at once, and double.
const (
	firstRun   = 256 << 10
	largestRun = 256 << 20
)

// A run is a stretch of the input, in key order.
//
// Every node has to sort what it saves, and does that several times as fast for keys
// that come in order. So the import sorts them once for all.
type run struct {
	from, to point
	hash     uint64 // of the input up to its end
	err      error  // what ended the input here, if anything did

	data  []byte // keys and values, end to end
	pairs []pair // one for each line; those of one key stay in their order
}

// A point lies between two lines.
type point struct{ Lines, Bytes int64 }

type pair struct {
	head               uint64 // the first bytes in which the run's keys differ
	at                 uint32
	keySize, valueSize uint32
}

const pairSize = 24

func (r *run) key(p pair) []byte   { return r.data[p.at:][:p.keySize] }
func (r *run) value(p pair) []byte { return r.data[p.at+p.keySize:][:p.valueSize] }

// overwritten reports whether a later line of the run has the key of its i-th pair.
func (r *run) overwritten(i int) bool {
	p := r.pairs[i:]
	return len(p) > 1 && p[0].head == p[1].head && bytes.Equal(r.key(p[0]), r.key(p[1]))
}

func (r *run) add(line []byte) error {
	at := len(r.data)
	r.data = append(r.data, line...)
	key, value, err := parseLine(r.data[at:])
	if err == nil {
		r.data = append(append(r.data[:at], key...), value...)
		r.pairs = append(r.pairs, pair{at: uint32(at), keySize: uint32(len(key)), valueSize: uint32(len(value))})
	}
	return err
}

func (r *run) sort() {
	if len(r.pairs) == 0 {
		return
	}
	shared := r.key(r.pairs[0])
	for _, p := range r.pairs {
		for !bytes.HasPrefix(r.key(p), shared) {
			shared = shared[:len(shared)-1]
		}
	}
	for i, p := range r.pairs {
		var head [8]byte
		copy(head[:], r.key(p)[len(shared):])
		r.pairs[i].head = binary.BigEndian.Uint64(head[:])
	}
	slices.SortFunc(r.pairs, func(a, b pair) int {
		if a.head != b.head {
			return cmp.Compare(a.head, b.head) // most often, and with no cache miss
		}
		// Only an empty key with an empty value starts where the next line does.
		return cmp.Or(bytes.Compare(r.key(a), r.key(b)), cmp.Compare(a.at, b.at), cmp.Compare(a.valueSize, b.valueSize))
	})
}

// A source cuts the input into runs.
type source struct {
	lines *bufio.Reader
	hash  xxh3.Hasher
	at    point
}

// read returns the next run, which ends once it takes size bytes of memory or reaches
// end in the input.
func (s *source) read(size int, end int64) *run {
	const lastLine = 64 << 10 // usually
	r := &run{from: s.at, data: make([]byte, 0, size+lastLine)}
	for r.err == nil && len(r.data)+pairSize*len(r.pairs) < size && s.at.Bytes < end {
		if r.err = s.readLine(r); r.err != nil && r.err != io.EOF {
			r.err = fmt.Errorf("line %d: %w", s.at.Lines+1, r.err)
		}
	}
	r.to, r.hash = s.at, s.hash.Sum64()
	r.sort()
	return r
}

func (s *source) readLine(r *run) error {
	line, err := s.lines.ReadSlice('\n')
	switch {
	case errors.Is(err, bufio.ErrBufferFull):
		return fmt.Errorf("it is over %d bytes long", maxLine)
	case err != nil && (err != io.EOF || len(line) == 0):
		return err
	}
	if err := r.add(line); err != nil {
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
