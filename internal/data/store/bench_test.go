package store

import (
	"flag"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

var benchKeys = flag.Int("keys", 1_000_000, "how many keys BenchmarkStore loads")

// benchmarkWrites saves groups of 200 writes, each with its own sync.
func benchmarkWrites(b *testing.B, d *driver, count int, pick func(int) int) {
	var saves []time.Duration
	start := time.Now()
	for i := range count {
		if d.put(keyOf(pick(i)), randomValue(33+rand.IntN(68))); i%200 == 199 || i == count-1 {
			began := time.Now()
			d.save()
			saves = append(saves, time.Since(began))
			clear(d.data)
		}
	}
	slices.Sort(saves)
	b.Logf("%.0f writes/s; a save takes %v at p50, %v at p99, %v at worst; %+v", float64(count)/time.Since(start).Seconds(),
		saves[len(saves)/2], saves[len(saves)*99/100], saves[len(saves)-1], d.Stats())
}

func benchmarkReads(b *testing.B, name string, d *driver, suffix string) {
	b.Run(name, func(b *testing.B) {
		buffer := make([]byte, 0, 256)
		for b.Loop() {
			key := []byte(keyOf(rand.IntN(*benchKeys)) + suffix)
			d.Get(buffer, key, xxh3.Hash(key), math.MaxInt)
		}
	})
}

func BenchmarkStore(b *testing.B) {
	options := Options{Cluster: "kestrel", Node: "use-1", Memory: 24 << 30}
	d := startIn(b, b.TempDir(), options)
	benchmarkWrites(b, d, *benchKeys, func(i int) int { return i })
	benchmarkWrites(b, d, min(*benchKeys, 4_000_000), func(int) int { return rand.IntN(*benchKeys) })

	dir := d.folder.dir
	d.stop()
	start := time.Now()
	d = startIn(b, dir, options)
	opened := time.Since(start)
	for !d.Stats().Complete {
		time.Sleep(10 * time.Millisecond)
	}
	b.Logf("open after %v, warm after %v", opened, time.Since(start))
	benchmarkReads(b, "get from memory", d, "")

	options.Memory = int64(*benchKeys) * 87 / 2
	small := startIn(b, b.TempDir(), options)
	start = time.Now()
	small.catchUp(d)
	b.Logf("snapshot fetched and installed in %v", time.Since(start))
	for !small.view.Load().table.Evicted() {
		time.Sleep(10 * time.Millisecond)
	}
	benchmarkReads(b, "get from twice the memory", small, "")
	benchmarkReads(b, "get absent from twice the memory", small, "?")
}
