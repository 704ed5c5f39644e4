package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/perchdb/perch/internal/machine"
)

// ScanAround implements machine.Skipper. It takes one iterator, which sees one moment.
func (s *Store) ScanAround(from []byte, gap machine.Gap, visit func(key, value []byte) bool) {
	state := s.acquireView().state
	defer state.release()
	s.must(state.gatherer.flush())
	frozen{s, state.db}.ScanAround(from, gap, visit)
}

// ScanAround implements machine.Skipper.
func (f frozen) ScanAround(from []byte, gap machine.Gap, visit func(key, value []byte) bool) {
	s := f.store
	lower, upper := bounds(machine.Data, from, nil)
	gapStart, gapEnd := bounds(machine.Data, gap.From, gap.To)
	it, err := f.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	s.must(err)
	more := true
	if gap.Stamp != nil {
		it.SetBounds(bounds(machine.Records, gap.Stamp, append(bytes.Clone(gap.Stamp), 0)))
		var stamp []byte
		if it.First() {
			stamp, err = it.ValueAndErr()
		}
		s.must(errors.Join(err, it.Error()))
		more = visit(gap.Stamp, stamp)
		it.SetBounds(lower, upper)
	}
	for more = more && it.First(); more; {
		if bytes.Compare(it.Key(), gapStart) >= 0 && bytes.Compare(it.Key(), gapEnd) < 0 {
			more = it.SeekGE(gapEnd)
			continue
		}
		value, err := it.ValueAndErr() // Close returns the error too.
		more = err == nil && visit(it.Key()[1:], nonNil(value)) && it.Next()
	}
	s.must(it.Close())
}
