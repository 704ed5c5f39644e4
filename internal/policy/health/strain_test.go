package health

import (
	"testing"
	"time"
)

func TestStrain(t *testing.T) {
	for _, c := range []struct {
		name      string
		every, by time.Duration
		cpuShare  float64
		starved   bool
	}{
		{"healthy", 10 * ms, ms, 0.1, false},
		{"a spike each second", time.Second, 50 * ms, 0.1, false},
		{"a long pause each second", time.Second, 900 * ms, 0.01, false},
		{"starved", 40 * ms, 15 * ms, 0.04, true},
		{"overloaded", 40 * ms, 15 * ms, 2, false},
	} {
		var s Strain
		for now := time.Duration(0); now < 3*time.Second; now += c.every {
			s.Overslept(c.by)
			s.Review(now, func() time.Duration { return time.Duration(float64(now) * c.cpuShare) })
		}
		if s.Starved() != c.starved {
			t.Errorf("%s: starved is %v", c.name, s.Starved())
		}
	}
}
