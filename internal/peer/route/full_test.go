package route

import (
	"testing"
	"time"
)

func TestGauge(t *testing.T) {
	for _, c := range []struct {
		name           string
		backlog, queue bool
		rate           uint64
		length         time.Duration
		want           bool
	}{
		{"a busy link", false, false, 50 << 20, time.Minute, false},
		{"a moment's backlog", true, false, 2 << 20, GaugeInterval, false},
		{"a lasting backlog", true, false, 2 << 20, time.Minute, true},
		{"a slow start", true, false, 50 << 10, 500 * time.Millisecond, true},
		{"a degraded link", true, false, 50 << 10, 1100 * time.Millisecond, false},
		{"a queue of its own", false, true, 2 << 20, time.Second, true},
		{"someone else's queue", false, true, 50 << 10, time.Second, false},
	} {
		var g Gauge
		var now time.Duration
		for ; now < c.length; now += GaugeInterval {
			g.Observe(now, Reading{Backlog: c.backlog, Queue: c.queue, Carried: uint64(float64(c.rate) * now.Seconds())})
		}
		if got := g.IsFull(now); got != c.want {
			t.Errorf("%s: full is %v", c.name, got)
		}
		if g.IsFull(now + fullMemory) {
			t.Errorf("%s is never forgotten", c.name)
		}
	}
}
