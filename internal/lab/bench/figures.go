package bench

import (
	"fmt"
	"math"
	"strconv"
	"time"
)

// Millis is a time in milliseconds. It is infinite for what never happened, and
// NaN for what was not measured: in JSON, "inf" and null.
type Millis float64

var unmeasured = Millis(math.NaN())

func millis(d time.Duration) Millis { return Millis(d) / Millis(time.Millisecond) }

func (m Millis) measured() bool { return !math.IsNaN(float64(m)) }

// worse returns the larger of the two that were measured.
func worse(a, b Millis) Millis {
	if !a.measured() || b > a {
		return b
	}
	return a
}

func (m Millis) String() string {
	switch {
	case !m.measured():
		return "-"
	case math.IsInf(float64(m), 1):
		return "inf"
	case m < 100:
		return fmt.Sprintf("%.2f", float64(m))
	}
	return fmt.Sprintf("%.0f", float64(m))
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	switch {
	case !m.measured():
		return []byte("null"), nil
	case math.IsInf(float64(m), 1):
		return []byte(`"inf"`), nil
	}
	return strconv.AppendFloat(nil, float64(m), 'f', 3, 64), nil
}

// Latency sums up requests, from when each was due. Failures are among them,
// as infinitely slow.
type Latency struct {
	Count  int64  `json:"count"`
	Failed int64  `json:"failed"`
	P50    Millis `json:"p50_ms"`
	P99    Millis `json:"p99_ms"`
	P999   Millis `json:"p999_ms"`
	Max    Millis `json:"max_ms"`
}

// Wrong counts answers that no linearizable store could have given.
type Wrong struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

// A Verdict says what was run, and whether its figures may be believed.
type Verdict struct {
	Workload string `json:"workload"`
	Client   string `json:"client"`
	Seed     uint64 `json:"seed"`
	Wrong    Wrong  `json:"wrong_answers"`
	// Lateness is the p99 of the generator's delay in sending requests, in the
	// worst region. Void is set if that is over the limit.
	Lateness Millis `json:"lateness_p99_ms"`
	Void     bool   `json:"void"`
}

// finish stops the load and judges the run.
func (l *load) finish(lateness Millis) Verdict {
	l.drain()
	return Verdict{
		Workload: l.opts.Workload, Client: l.opts.ClientName(), Seed: l.opts.Seed, Wrong: l.stop(),
		Lateness: lateness, Void: lateness > millis(l.opts.MaxLateness),
	}
}

// lateness returns the p99 of the generator's own delay in the worst driven region.
func (l *load) lateness(w *window) Millis {
	worst := unmeasured
	for _, i := range l.driven {
		worst = worse(worst, w.regions[i].lateness.percentile(99))
	}
	return worst
}

// Err is not nil if any answer was wrong.
func (v *Verdict) Err() error {
	if v.Wrong.Count == 0 {
		return nil
	}
	return fmt.Errorf("%d wrong answers with --seed %d, the first for %s", v.Wrong.Count, v.Seed, v.Wrong.Examples[0])
}

// headline frames the figures of the last line. A run with a wrong answer has none.
func (v *Verdict) headline(figures string) string {
	switch {
	case v.Wrong.Count > 0:
		return fmt.Sprintf("WRONG %s client=%s wrong=%d seed=%d", v.Workload, v.Client, v.Wrong.Count, v.Seed)
	case v.Void:
		figures = "VOID " + figures
	}
	return fmt.Sprintf("%s client=%s late_p99_ms=%v wrong=0 seed=%d", figures, v.Client, v.Lateness, v.Seed)
}
