package script

import "math"

// This file has the functions whose results differ between processors in package math.

// A wide is the sum of two floats, which holds about 100 bits. math.FMA is exact everywhere.
type wide struct{ hi, lo float64 }

const seriesSteps = 80

var (
	unit   = wide{hi: 1}
	halfPi = wide{math.Pi / 2, 6.123233995736766e-17}
	ln2    = wide{math.Ln2, 2.3190468138462996e-17}
	ln10   = wideLog(10)
)

func exactSum(a, b float64) wide {
	sum := a + b
	part := sum - a
	return wide{sum, (a - (sum - part)) + (b - part)}
}

func (a wide) add(b wide) wide {
	s := exactSum(a.hi, b.hi)
	return exactSum(s.hi, s.lo+a.lo+b.lo)
}

func (a wide) mul(b wide) wide {
	p := float64(a.hi * b.hi)
	return exactSum(p, math.FMA(a.hi, b.hi, -p)+float64(a.hi*b.lo)+float64(a.lo*b.hi))
}

func (a wide) div(b wide) wide {
	q := a.hi / b.hi
	return exactSum(q, a.add(b.mul(wide{hi: -q})).hi/b.hi)
}

// wideLog sums the series of 2·atanh((f-1)/(f+1)), for a positive and finite x.
func wideLog(x float64) wide {
	f, e := math.Frexp(x)
	if f < math.Sqrt2/2 {
		f, e = f+f, e-1
	}
	term := exactSum(f, -1).div(exactSum(f, 1))
	square, sum := term.mul(term), wide{}
	for n := 1.0; n < 36; n += 2 {
		sum = sum.add(term.div(wide{hi: n}))
		term = term.mul(square)
	}
	return sum.add(sum).add(ln2.mul(wide{hi: float64(e)}))
}

func wideExp(x wide) float64 {
	k := math.Round(x.hi / math.Ln2)
	rest := x.add(ln2.mul(wide{hi: -k}))
	term, sum := unit, unit
	for n := 1.0; n < 22; n++ {
		term = term.mul(rest).div(wide{hi: n})
		sum = sum.add(term)
	}
	return math.Ldexp(sum.hi, int(k))
}

func exp(x float64) float64 {
	if x != x {
		return x
	}
	return wideExp(wide{hi: max(-800, min(x, 800))})
}

func logarithm(x float64, logOfBase wide) float64 {
	if x <= 0 || !finite(x) {
		return math.Log(x) // Only exact special cases.
	}
	return wideLog(x).div(logOfBase).hi
}

func pow(x, y float64) float64 {
	switch {
	case x == 0, x == 1, y == 0, !finite(x), !finite(y), x < 0 && y != math.Floor(y):
		return math.Pow(x, y) // Only exact special cases.
	case x < 0 && math.Floor(y/2) != y/2:
		return -pow(-x, y)
	case x < 0:
		return pow(-x, y)
	}
	log := wideLog(x)
	if rough := float64(log.hi * y); math.Abs(rough) > 800 {
		return exp(rough)
	}
	return wideExp(log.mul(wide{hi: y}))
}

func (a wide) neg() wide { return wide{-a.hi, -a.lo} }

func (a wide) sqrt() wide {
	root := wide{hi: math.Sqrt(a.hi)}
	if root.hi == 0 {
		return root
	}
	return root.add(a.div(root)).mul(wide{hi: 0.5})
}

// sine returns sin(x + quarters·π/2). From 2^52 on the result is the same everywhere, but means nothing.
func sine(x float64, quarters float64) wide {
	if !finite(x) {
		return wide{hi: math.NaN()}
	}
	const exactBelow = 1 << 52
	if math.Abs(x) >= exactBelow {
		x, _ = math.Frexp(x)
	}
	turns := math.Round(x / halfPi.hi)
	rest := wide{hi: x}.add(halfPi.mul(wide{hi: -turns}))
	quadrant := toInt(turns+quarters) & 3
	term, n := rest, 1.0 // the series of sin
	if quadrant%2 == 1 {
		term, n = unit, 0 // that of cos
	}
	square := rest.mul(rest).neg()
	sum := term
	for ; n < 28; n += 2 {
		term = term.mul(square).div(wide{hi: float64((n + 1) * (n + 2))})
		sum = sum.add(term)
	}
	if quadrant >= 2 {
		return sum.neg()
	}
	return sum
}

// arcTangent halves the angle three times, and then sums its series. t is between -1 and 1.
func arcTangent(t wide) wide {
	for range 3 {
		t = t.div(unit.add(unit.add(t.mul(t)).sqrt()))
	}
	square := t.mul(t).neg()
	sum := wide{}
	for n := 1.0; n < 28; n += 2 {
		sum = sum.add(t.div(wide{hi: n}))
		t = t.mul(square)
	}
	return sum.mul(wide{hi: 8})
}

// angle is atan2.
func angle(y, x wide) float64 {
	switch {
	case y.hi != y.hi, x.hi != x.hi:
		return math.NaN()
	case y.hi == 0, x.hi == 0, !finite(y.hi), !finite(x.hi):
		return math.Atan2(y.hi, x.hi) // Only exact special cases.
	}
	quarter := halfPi
	if y.hi < 0 {
		quarter = quarter.neg()
	}
	switch {
	case math.Abs(y.hi) > math.Abs(x.hi):
		return quarter.add(arcTangent(x.div(y)).neg()).hi
	case x.hi < 0:
		return quarter.add(quarter).add(arcTangent(y.div(x))).hi
	}
	return arcTangent(y.div(x)).hi
}

// otherLeg returns √(1-x²).
func otherLeg(x float64) wide { return exactSum(1, -x).mul(exactSum(1, x)).sqrt() }
