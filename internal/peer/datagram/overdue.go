package datagram

import "time"

const (
	// An answer is overdue when it is this much later than a round trip. That allows for ackDelay,
	// for jitter, and for a packet that others pass.
	overdueSlack = 50 * time.Millisecond

	// maxAwaited bounds what is remembered of a peer that never answers.
	maxAwaited = 4096
)

// A watch gives the first sign that a path has stopped delivering. It is often wrong, since a
// host that stalls looks the same, so its owner should do only what is cheap.
type watch struct {
	awaited []time.Duration // when packets left that want an answer, and have had none
	heardAt time.Duration   // the last report
	fullAt  time.Duration   // about when the last packet of full size left that has arrived
}

func (w *watch) noteSent(now time.Duration) {
	n := len(w.awaited)
	if n == 0 || (n < maxAwaited && now >= w.awaited[n-1]+time.Millisecond) {
		w.awaited = append(w.awaited, now.Truncate(time.Microsecond)) // as a report will give it
	}
}

func (w *watch) noteReport(last, r *report, now time.Duration) {
	answered := 0
	for answered < len(w.awaited) && w.awaited[answered] <= r.sent {
		answered++
	}
	w.awaited = drop(w.awaited, answered)
	w.heardAt = now
	if r.full > last.full {
		w.fullAt = r.sent
	}
}

// overdueAt returns when the path is overdue, unless a report comes first.
//
// A link that is merely full is not overdue: its reports are late and tell of losses, but they keep
// coming, and count packets of full size.
func (s *sender) overdueAt() time.Duration {
	w := &s.watch
	at := Never
	if len(w.awaited) > 0 {
		at = max(w.awaited[0]+s.roundTrip, w.heardAt) + overdueSlack
	}
	for i := range s.streams {
		chunks := s.streams[i].chunks
		if len(chunks) == 0 || chunks[0].sends < 2 {
			continue
		}
		if lostAt := chunks[0].firstSent; w.fullAt < lostAt+backlogParityBy+ackDelay {
			at = min(at, lostAt+s.roundTrip+overdueSlack) // Perhaps only small packets get through.
		}
	}
	return at
}
