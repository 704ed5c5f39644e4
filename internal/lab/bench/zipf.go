package bench

import (
	"math"
	"math/rand/v2"
)

// The exponents of the workload cold, and of the others.
const (
	flatExponent  = 0.6
	steepExponent = 0.99
)

// zipf draws ranks below n, rank r with a weight of 1/(r+1)^exponent. The standard
// library's Zipf needs an exponent above 1, so this is the method that YCSB
// uses, from Gray et al., "Quickly Generating Billion-Record Synthetic
// Databases": exact for the first two ranks, and close for the others.
type zipf struct {
	n, exponent, total, firstTwo, eta float64
}

func newZipf(n uint64, exponent float64) zipf {
	z := zipf{n: float64(n), exponent: exponent, total: zeta(float64(n), exponent), firstTwo: zeta(2, exponent)}
	z.eta = (1 - math.Pow(2/z.n, 1-exponent)) / (1 - z.firstTwo/z.total)
	return z
}

// zeta sums the first n weights, the tail as an integral.
func zeta(n, exponent float64) float64 {
	exact, sum := min(n, 10_000), 0.0
	for r := 1.0; r <= exact; r++ {
		sum += math.Pow(r, -exponent)
	}
	return sum + (math.Pow(n+0.5, 1-exponent)-math.Pow(exact+0.5, 1-exponent))/(1-exponent)
}

func (z zipf) draw(rng *rand.Rand) uint64 {
	u := rng.Float64()
	switch {
	case u*z.total < 1:
		return 0
	case u*z.total < z.firstTwo:
		return 1
	}
	return uint64(min(z.n*math.Pow(z.eta*(u-1)+1, 1/(1-z.exponent)), z.n-1))
}
