package transport

import (
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/wire"
)

const (
	shortestFillerGap = time.Millisecond
	usualSegment      = 1400
)

// standBy keeps quiet TCP connections ready to carry the log, where UDP does not get through.
//
// TCP shrinks the window of a quiet connection to ten packets, and a new leader would need seconds
// to reach the log's rate. But it counts packets and not bytes. So each log lane that a failure could
// call on sends as many tiny fillers as the log would take full packets.
func (t *Transport) standBy() {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var logRate int64
	for _, p := range t.peers {
		received := p.logReceived.Load()
		logRate += int64(received-p.logCounted) * int64(time.Second/route.StandbyInterval)
		p.logCounted = received
	}
	for node, rate := range route.StandbyRates(t.opts.Self, t.members, logRate) {
		if p := t.peers[node]; p != nil {
			if p.path.inUse.Load() {
				rate = 0
			}
			p.links[wire.LogLane].setFillerRate(rate)
		}
	}
}

func (l *link) setFillerRate(rate int64) {
	if l.fillerRate.Swap(rate) == 0 && rate > 0 {
		l.queued.Ring()
	}
}

// fillerDue returns when the next filler is, on a connection with the given size of packet.
// The channel is nil if none is wanted.
func (l *link) fillerDue(timer *time.Timer, segment int) <-chan time.Time {
	rate := l.fillerRate.Load()
	if rate == 0 {
		return nil
	}
	timer.Reset(max(time.Duration(segment)*time.Second/time.Duration(rate), shortestFillerGap))
	return timer.C
}
