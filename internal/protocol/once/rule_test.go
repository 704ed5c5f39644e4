package once

import (
	"testing"
	"time"
)

// The leader's clock runs an eleventh fast, and the first tick follows the moment in question at once.
func TestCountingBackNeverGivesATickThatCameLater(t *testing.T) {
	const first = 100
	gap := Standard.Interval * 11 / 12
	for ticks := range Tick(50) {
		ago := time.Duration(ticks)*gap + time.Millisecond
		if got := Standard.CountBack(first+1+ticks, ago); got != first {
			t.Errorf("%v before tick %d, it gives %d", ago, first+1+ticks, got)
		}
	}
}
