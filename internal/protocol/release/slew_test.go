package release

import "testing"

// If a stop time is far ahead, only the limits on the monotonic clocks count. chronyd may be
// slowing the responder's clock by a twelfth, and speeding up the releaser's by as much.
func TestLimitsAllowForOppositeSlews(t *testing.T) {
	const slew = 1.0/12 + 500e-6
	ignored := LongestStop.Seconds() / (1 - slew)
	waited := longestWait.Seconds() / (1 + slew)
	if waited < ignored {
		t.Errorf("a write may be released after %.3f s, and ignored for %.3f s", waited, ignored)
	}
}
