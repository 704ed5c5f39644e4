package table

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

// A mixedLoad is a node with a share among 30. It gets every write of the cluster, and few of its reads.
type mixedLoad struct {
	table    *Table
	random   *rand.Rand
	keys     int
	exponent float64 // of the reads' popularity
	slot     uint64
}

// second makes a second's worth of a table of 2 million entries, at 100,000 writes and 12,000 reads. It scales with the table.
// Writes are saved in a set each second, which is unpinned a second later.
func (l *mixedLoad) second(t testingT, writeShare float64) (hits, reads int) {
	const slots = 100
	scale := float64(l.table.limit) / (245 << 20)
	for range slots {
		l.slot++
		for range int(1000 * scale * writeShare) {
			i := l.random.IntN(l.keys)
			hash, key := keyOf(i)
			must(t, l.table.Put(l.slot, hash, key, valueOf(i, 33+i%64)))
		}
		for range int(120 * scale) {
			rank := math.Pow(1+l.random.Float64()*(math.Pow(float64(l.keys), 1-l.exponent)-1), 1/(1-l.exponent))
			if reads++; read(l.table, int(rank)) {
				hits++
			}
		}
		for l.table.evict(minDismissal, l.table.slack()) {
		}
	}
	l.table.Unpin(l.slot - slots)
	return hits, reads
}

// missesAfter fills a table by writes, and returns the percentage of reads that miss in the last of some minutes.
func missesAfter(t testingT, limit int64, minutes int, exponent, writeShare float64) float64 {
	l := mixedLoad{table: open(t, limit, int(limit/bytesPerShard)+1), random: rand.New(rand.NewPCG(1, 1)), keys: int(limit / 8), exponent: exponent}
	for range 40 {
		l.second(t, 1)
	}
	var hits, reads int
	for second := range 60 * minutes {
		if h, r := l.second(t, writeShare); second >= 60*(minutes-1) {
			hits, reads = hits+h, reads+r
		}
	}
	return 100 - 100*float64(hits)/float64(reads)
}

func TestEvenWritesLeaveTheHotSetAlone(t *testing.T) {
	if calm, busy := missesAfter(t, 7<<20, 8, 0.99, 0), missesAfter(t, 7<<20, 8, 0.99, 1); busy > calm+6 {
		t.Errorf("%.1f%% of reads miss among writes, and %.1f%% without them", busy, calm)
	}
}

func BenchmarkReadsAmongWrites(b *testing.B) {
	for _, exponent := range []float64{0.6, 0.99} {
		for _, writeShare := range []float64{0, 1, 2} {
			b.Run(fmt.Sprint(exponent, "/", writeShare), func(b *testing.B) {
				for b.Loop() {
					b.ReportMetric(missesAfter(b, 32<<20, 10, exponent, writeShare), "%miss")
				}
			})
		}
	}
}
