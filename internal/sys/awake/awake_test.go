package awake

import (
	"testing"
	"time"
)

func TestATimerKeepsItsScheduleUnlessAnIntervalIsMissed(t *testing.T) {
	const ms = time.Millisecond
	var timer Timer
	for _, step := range []struct {
		at, next time.Duration
		isDue    bool
	}{{0, 50 * ms, true}, {49 * ms, 50 * ms, false}, {70 * ms, 100 * ms, true}, {160 * ms, 210 * ms, true}} {
		isDue := timer.Due(Start.Add(step.at), 50*ms)
		if next := timer.Next().Sub(Start); isDue != step.isDue || next != step.next {
			t.Errorf("%+v: it is due: %t, and next at %v", step, isDue, next)
		}
	}
}
