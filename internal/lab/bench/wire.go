package bench

import (
	"time"

	"github.com/perchdb/perch/internal/lab/wan"
)

// Wire is what the emulated network carried between regions while a run was timed. See wan.Traffic.
type Wire struct {
	Bytes      float64 `json:"bytes_per_second"`
	Packets    float64 `json:"packets_per_second"`
	Lost       float64 `json:"fraction_lost"`
	Overflowed float64 `json:"fraction_overflowed"`

	// These are the emulator's own cost and error. Proxies measure neither.
	Cores    float64 `json:"cpu_cores"`
	Lateness Millis  `json:"lateness_p99_ms"`
}

// meterWire reads the counters, and returns a function that says what has been carried since.
// That returns nil if the counters cannot be read.
func meterWire(read func() (wan.Traffic, error)) func() *Wire {
	if read == nil {
		return func() *Wire { return nil }
	}
	began := time.Now()
	before, beforeErr := read()
	return func() *Wire {
		after, err := read()
		if err != nil || beforeErr != nil {
			return nil
		}
		return newWire(after.Since(before), time.Since(began).Seconds())
	}
}

func newWire(t wan.Traffic, seconds float64) *Wire {
	packets := float64(max(t.Packets, 1))
	w := &Wire{
		Bytes:      float64(t.Bytes) / seconds,
		Packets:    float64(t.Packets) / seconds,
		Lost:       float64(t.Lost) / packets,
		Overflowed: float64(t.Overflowed) / packets,
		Cores:      t.Busy.Seconds() / seconds,
		Lateness:   unmeasured,
	}
	if late := t.Lateness(0.99); late > 0 {
		w.Lateness = millis(late)
	}
	return w
}

func (w *Wire) print(p *page) {
	p.line("The emulated network took %.2f MB a second between regions, in %.0f packets. It lost %.3f%%, and dropped %.3f%% at full queues.",
		w.Bytes/1e6, w.Packets, 100*w.Lost, 100*w.Overflowed)
	if w.Lateness.measured() {
		p.line("It used %.2f cores, and delivered 99%% of the packets within %v ms of their time.", w.Cores, w.Lateness)
	}
}
