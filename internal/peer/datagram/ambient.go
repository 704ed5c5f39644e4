package datagram

import "time"

const (
	// A back-off is judged by so many packets, or by fewer if so many of them are lost.
	trialPackets, trialLosses = 300, 30

	// A rate from longer ago than this is not taken back.
	longestQuestion = 3 * time.Second

	// More loss than this is never put down to the link.
	maxAmbient = 0.6
)

// ambient is the loss that a link has however little is sent.
//
// A full link with a short queue, or with none, shows only loss. So does a wide link that is faulty, and a limit
// has to back off for both. What follows tells them apart. The full link loses no more once it is offered
// less than it has just delivered. The faulty one loses the same share, and each back-off would add to the last.
// So the limit then takes back what it gave up, and heeds only loss beyond that share.
type ambient struct {
	loss float64

	// These are the limit's, from before the first back-off that is still in question. The rate is zero if none is.
	rate, capacity float64
	askedAt        time.Duration

	confirmed float64 // what the link delivered when a back-off last helped
	trial     trial
}

// A trial is what has become of the packets since a back-off for loss.
type trial struct {
	delivered, loss float64 // just before it; the first is zero if there is no trial

	packets, lost, bytes float64
	elapsed              time.Duration
}

// noteIdle is told that the limit has had next to nothing to send, and so has caused none of its loss.
func (a *ambient) noteIdle(l *limit) {
	a.loss = 0
	if l.loss > l.temper.loss/2 {
		a.loss = min(l.loss, maxAmbient)
	}
}

// question is told that a limit is about to back off for loss.
func (a *ambient) question(l *limit, m *measurement) {
	if a.rate == 0 || m.now > a.askedAt+longestQuestion {
		a.rate, a.capacity, a.askedAt = l.rate, l.capacity, m.now
	}
	a.trial = trial{delivered: m.median, loss: max(l.loss, m.recentLoss)}
}

// observe takes a measurement of packets from after the last back-off. It restores the limit if that was in vain.
func (a *ambient) observe(l *limit, m *measurement) {
	packets := m.packets + m.lost
	if l.loss < a.loss {
		a.loss += min(packets/(4*lossPackets), 1) * (m.lost/packets - a.loss)
	}
	t := &a.trial
	if t.delivered == 0 {
		return
	}
	t.packets += packets
	t.lost += m.lost
	t.bytes += m.bytes
	t.elapsed += m.length
	if t.packets < trialPackets && t.lost < trialLosses {
		return
	}
	loss := t.lost / t.packets
	delivered := t.bytes / t.elapsed.Seconds()
	hadRoom := delivered > 1.5*t.delivered && loss < 1.25*t.loss // A claim may have kept the rate up.
	offered := max(delivered/(1-loss), l.rate)
	overflow := max(1-t.delivered/offered, 0)                                                      // what a full link would have lost
	isNearlyFull := l.capacity > 0 && a.confirmed > 0 && t.delivered > overflowBackOff*a.confirmed // Even its bursts of parity overflow.
	switch {
	case loss < t.loss/2:
		*a = ambient{confirmed: t.delivered}
	case (overflow < loss/3 || hadRoom) && !isNearlyFull:
		l.rate, l.capacity = max(l.rate, a.rate), a.capacity
		*a = ambient{loss: min(loss, maxAmbient)}
	default:
		*t = trial{}
	}
}

// settle is told that no back-off is in question any more.
func (a *ambient) settle() { *a = ambient{loss: a.loss} }
