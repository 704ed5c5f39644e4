package clock

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBeatsOfDifferentIntervalsEndTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		time.Sleep(83 * time.Millisecond)
		for _, interval := range []time.Duration{25 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond} {
			go func() {
				if Beat(t.Context(), interval); time.Since(start) != 100*time.Millisecond {
					t.Errorf("a beat of %v ended at %v", interval, time.Since(start))
				}
			}()
		}
		time.Sleep(time.Second)
	})
}
