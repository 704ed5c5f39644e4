package table

import (
	"math"
	"math/rand/v2"
	"testing"
)

// readZipf returns the percentage of some reads that hit. The most popular key is the first.
func readZipf(table *Table, rng *rand.Rand, exponent float64, keys, first, reads int) float64 {
	hits := 0
	top := math.Pow(float64(keys), 1-exponent) - 1
	for range reads {
		rank := int(math.Pow(1+top*rng.Float64(), 1/(1-exponent)))
		if read(table, (first+rank)%keys) {
			hits++
		}
	}
	return 100 * float64(hits) / float64(reads)
}

func TestAFlatHotSetIsFollowedAsQuicklyAsWithoutProbation(t *testing.T) {
	const limit, keys = 4 << 20, 375_000 // A tenth of them fit.
	table := open(t, limit, 1)
	rng := rand.New(rand.NewPCG(1, 2))
	readZipf(table, rng, 0.6, keys, 0, 2*keys)
	if steady := readZipf(table, rng, 0.6, keys, 0, keys/6); steady < 29 {
		t.Errorf("%.1f%% of a steady load hit; a plain clock has 25%%", steady)
	}
	readZipf(table, rng, 0.6, keys, keys/2, keys/6)
	if moved := readZipf(table, rng, 0.6, keys, keys/2, keys/6); moved < 21 {
		t.Errorf("%.1f%% hit soon after a move; a plain clock has 25%%, and probation alone 18%%", moved)
	}
	checkStructure(t, table)
}

// BenchmarkHotSet logs the percentage of hits in a steady load, after a scan, and as a move is followed.
func BenchmarkHotSet(b *testing.B) {
	const keys = 3_000_000
	for _, exponent := range []float64{0.6, 0.99} {
		table := open(b, 32<<20, 4)
		rng := rand.New(rand.NewPCG(1, 2))
		readZipf(table, rng, exponent, keys, 0, 2*keys)
		hits := []float64{readZipf(table, rng, exponent, keys, 0, 500_000)}
		readAll(table, 0, keys)
		hits = append(hits, readZipf(table, rng, exponent, keys, 0, 100_000))
		for _, reads := range []int{100_000, 100_000, 300_000, 500_000, 1_000_000} {
			hits = append(hits, readZipf(table, rng, exponent, keys, keys/2, reads))
		}
		b.Logf("Zipf %v: %.1f", exponent, hits)
	}
}
