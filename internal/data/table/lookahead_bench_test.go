package table

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

// BenchmarkPutIntoAFullTable is an applier's part when nearly every written key is new to its node's memory, as with shares.
// It leaves out the evictor's time, which is another goroutine's.
func BenchmarkPutIntoAFullTable(b *testing.B) {
	const group, groups, perRound = 16, 4, 64
	t, err := New(1 << 30)
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = t.Close() }()
	var (
		ahead  Lookahead
		keys   [groups][group][]byte
		hashes [groups][group]uint64
		sizes  [groups][group]uint16
		number uint64
		value  = make([]byte, 97)
		took   time.Duration
	)
	round := func() {
		began := time.Now()
		for range perRound {
			number++
			next, due := number%groups, (number+1)%groups
			for i := range group {
				keys[next][i] = binary.BigEndian.AppendUint64(append(keys[next][i][:0], "entitlement:"...), rand.Uint64N(100e6))
				hashes[next][i], sizes[next][i] = xxh3.Hash(keys[next][i]), uint16(33+rand.N(65))
			}
			ahead.Advance(t, hashes[next][:], keys[next][:], sizes[next][:])
			for i, key := range keys[due] {
				if err := t.Put(number, hashes[due][i], key, value[:sizes[due][i]]); err != nil {
					b.Fatal(err)
				}
			}
		}
		took += time.Since(began)
		t.Unpin(number)
		for t.Evicted() && t.evict(minDismissal, t.slack()) {
		}
	}
	for !t.Evicted() {
		round()
	}
	first := number
	took = 0
	for b.Loop() {
		round()
	}
	b.ReportMetric(float64(took)/float64(group*(number-first)), "ns/put")
}
