package table

import (
	"encoding/binary"
	"flag"
	"math/bits"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

var benchKeys = flag.Int("keys", 2_000_000, "how many keys BenchmarkTable loads")

// A keyBuffer makes the keys of keyOf without allocating.
type keyBuffer [20]byte

func (k *keyBuffer) set(i int) (uint64, []byte) {
	copy(k[:], "entitlement:")
	binary.BigEndian.PutUint64(k[12:], uint64(i))
	return xxh3.Hash(k[:]), k[:]
}

// writeAll gives every key a value of a random size, and logs the memory that
// this leaves and how often a write took long.
func writeAll(b *testing.B, table *Table, smallest, largest int) {
	var k keyBuffer
	var payload int64
	var over100us, over1ms int
	start := time.Now()
	var last time.Duration
	for i := range *benchKeys {
		hash, key := k.set(i)
		value := valueOf(i, smallest+rand.IntN(largest-smallest+1))
		must(b, table.Put(0, hash, key, value))
		payload += int64(len(key) + len(value))
		now := time.Since(start)
		if now-last > 100*time.Microsecond {
			over100us++
		}
		if now-last > time.Millisecond {
			over1ms++
		}
		last = now
	}
	b.Logf("values of %d to %d bytes: overhead %.1f bytes a key; %v a write, %d over 100µs, %d over 1ms", smallest, largest,
		float64(table.Bytes()-payload)/float64(*benchKeys), last/time.Duration(*benchKeys), over100us, over1ms)
}

func benchmarkGet(b *testing.B, table *Table, pick func() int) {
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		var k keyBuffer
		buffer := make([]byte, 0, 256)
		for pb.Next() {
			hash, key := k.set(pick())
			table.Get(buffer, hash, key)
		}
	})
}

func benchmarkMGet(b *testing.B, table *Table, pick func() int, prefetch bool) {
	b.RunParallel(func(pb *testing.PB) {
		var keys [16]keyBuffer
		var hashes [len(keys)]uint64
		var slices [len(keys)][]byte
		buffer := make([]byte, 0, 256)
		for pb.Next() {
			for i := range keys {
				hashes[i], slices[i] = keys[i].set(pick())
			}
			if prefetch {
				table.Prefetch(hashes[:], slices[:])
			}
			for i := range keys {
				table.Get(buffer, hashes[i], slices[i])
			}
		}
	})
}

func BenchmarkTable(b *testing.B) {
	table := open(b, 64<<30, maxShards)
	writeAll(b, table, 33, 100)
	writeAll(b, table, 8, 40)
	writeAll(b, table, 33, 100)
	n := *benchKeys
	b.Run("get", func(b *testing.B) { benchmarkGet(b, table, func() int { return rand.IntN(n) }) })
	b.Run("get absent", func(b *testing.B) { benchmarkGet(b, table, func() int { return n + rand.IntN(n) }) })
	b.Run("get one key", func(b *testing.B) { benchmarkGet(b, table, func() int { return 0 }) })
	even := func() int { return rand.IntN(n) }
	skewed := func() int { return rand.IntN(1 + n>>rand.IntN(bits.Len(uint(n)))) } // about as Zipf's law
	b.Run("mget 16", func(b *testing.B) { benchmarkMGet(b, table, even, false) })
	b.Run("mget 16 prefetched", func(b *testing.B) { benchmarkMGet(b, table, even, true) })
	b.Run("mget 16 prefetched, skewed", func(b *testing.B) { benchmarkMGet(b, table, skewed, true) })
	b.Run("overwrite", func(b *testing.B) {
		var k keyBuffer
		b.ReportAllocs()
		for b.Loop() {
			hash, key := k.set(rand.IntN(n))
			must(b, table.Put(0, hash, key, valueOf(0, 33+rand.IntN(68))))
		}
	})
}
