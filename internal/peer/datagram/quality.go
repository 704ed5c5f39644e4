package datagram

import "time"

const (
	// Loss is judged over spans of at least so long, and so many packets.
	lossSpan        = 250 * time.Millisecond
	lossSpanPackets = 16

	// Parity is never chosen for this much loss. Two such spans make a path lossy, until one has under half of it.
	heavyLoss = 2 * maxLoss

	// A path is policed once lanes have waited this long for a limit that no queue explains.
	policedAfter = 300 * time.Millisecond
)

// quality says whether a path that works does so too poorly to carry the log in time.
type quality struct {
	start      report // of this span, without its lanes
	heavySpans int

	unhinderedAt time.Duration // when lanes last did not wait for a policer
}

func (q *quality) observe(r *report, waitsForPolicer bool, now time.Duration) {
	if !waitsForPolicer {
		q.unhinderedAt = now
	}
	lost := float64(r.lost - q.start.lost)
	packets := float64(r.packets-q.start.packets) + lost
	if packets < lossSpanPackets || r.arrived < q.start.arrived+lossSpan {
		return
	}
	if lost >= heavyLoss*packets {
		q.heavySpans++
	} else if lost < heavyLoss/2*packets {
		q.heavySpans = 0
	}
	q.start = *r
	q.start.lanes = nil
}

// isPoor takes the time of the last report.
func (q *quality) isPoor(heardAt time.Duration) bool {
	return q.heavySpans >= 2 || heardAt > q.unhinderedAt+policedAfter
}
