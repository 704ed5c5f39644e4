package datagram

import (
	"fmt"
	"testing"
	"time"
)

// Voters suspect a leader after 150 ms of silence. Over datagrams they make no allowance for a full link.
func TestABurstThatOverflowsALinkSilencesNoReports(t *testing.T) {
	for _, queue := range []time.Duration{10 * ms, 60 * ms, 250 * ms} {
		for _, burst := range []int{mb, 8 * mb} {
			scenario(t, fmt.Sprint(queue, "/", burst), func(w *world) {
				w.a.rate = 15e6 / 8
				w.a.queue = queue
				w.a.stream(log, 0.45*w.a.rate, 2*ms)
				w.run(3 * time.Second)
				w.a.send(log, burst)
				var longest time.Duration
				for end := w.now + 5*time.Second; w.now < end; {
					heard := w.a.flows[control].bytes
					longest = max(longest, w.until(time.Second, func() bool { return w.a.flows[control].bytes > heard }))
				}
				w.atMost("the longest silence", longest, 135*ms)
			})
		}
	}
}
