package table

import (
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// Leaves split and merge, their pages come to hold records, and in the end all memory is given back.
func TestPrefetchSurvivesWritersAndClose(t *testing.T) {
	const keys = 50_000
	table, err := New(1 << 20)
	must(t, err)
	var closed atomic.Bool
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			var buffers [fetchedTogether + 1]keyBuffer
			var hashes [len(buffers)]uint64
			var some [len(buffers)][]byte
			var sizes [len(buffers)]uint16
			var puts Lookahead
			for last := false; !last; runtime.Gosched() {
				last = closed.Load()
				for i := range buffers {
					hashes[i], some[i] = buffers[i].set(rand.IntN(keys))
					sizes[i] = rand.N[uint16](2 * pieceSize)
				}
				puts.Advance(table, hashes[:], some[:], sizes[:])
				table.Prefetch(hashes[:], some[:])
			}
		})
	}
	var k keyBuffer
	for _, size := range []int{1, 1000, 1} {
		for i := range keys {
			hash, key := k.set(i)
			table.Fill(table.Ticket(), hash, key, valueOf(i, size))
		}
	}
	must(t, table.Close())
	closed.Store(true)
	readers.Wait()
}
