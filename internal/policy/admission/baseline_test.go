package admission

import (
	"testing"
	"time"
)

func TestAnOriginsOwnQueueDoesNotRaiseItsBaseline(t *testing.T) {
	const ms = time.Millisecond
	var b Baseline
	var now time.Duration
	for _, step := range []struct {
		took, want time.Duration
		isLight    bool
	}{
		{took: 200 * ms, isLight: true, want: 200 * ms},
		{took: 300 * ms, want: 200 * ms},
		{took: 150 * ms, want: 150 * ms},
		{took: 250 * ms, isLight: true, want: 250 * ms},
	} {
		for range 300 {
			now += 10 * ms
			b.Observe(now, step.took, step.isLight)
		}
		if b.Time() != step.want {
			t.Errorf("after %+v, the baseline is %v", step, b.Time())
		}
	}
}
