package datagram

import (
	"fmt"
	"testing"
	"time"

	"github.com/perchdb/perch/internal/lab/tool"
)

// This is the log of 3,500 writes a second on 10 Mbit/s, with a busy node's reports. TCP would fill 55% of the
// link. The burst is the writes that waited for a follower while it was paused for 3 s, and is 245 ms of the whole link.
func TestRepairsLeaveRoomOnALinkThatIsNearlyFull(t *testing.T) {
	tool.SkipIfShort(t)
	const rate, burst = 10e6 / 8, 300 << 10
	for _, interval := range []time.Duration{ms, 2 * ms} {
		scenario(t, fmt.Sprint("a batch every ", interval), func(w *world) {
			w.a.rate = rate
			w.a.queue = 100 * ms
			w.a.stream(control, 50e3, 2*ms)
			w.b.stream(control, 50e3, 2*ms)
			w.a.stream(log, 500e3, interval)
			w.run(3 * time.Second)
			for range 3 {
				w.a.send(log, burst)
				w.measure(3 * time.Second)
				w.atMost("the slowest message behind a burst", w.a.flows[log].quantile(1), 600*ms)
			}
			w.measure(3 * time.Second)
			w.between("the share of the link that is used", float64(w.a.bytesSent)/3/rate, 0.5, 0.88)
			w.measure(70 * time.Second)
			w.atMost("the slowest message in the next minute", w.a.flows[log].quantile(1), 150*ms)
		})
	}
}
