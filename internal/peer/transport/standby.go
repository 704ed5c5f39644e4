package transport

import (
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// standbyLapse is how long one call of KeepOpen lasts.
	standbyLapse = 500 * time.Millisecond

	// A quiet connection carries this many bytes a second as it is.
	minFillerRate = 28 << 10

	shortestFillerGap = time.Millisecond
	usualSegment      = 1400
)

// filler is the payload of a frame that carries no message. No message encodes as it.
const filler = "\x00"

var fillerFrame = appendFrame(nil, func(b []byte) []byte { return append(b, filler...) })

// KeepOpen keeps the log lane to a peer ready to carry so many bytes a second, and firstRate in the first round trip.
//
// TCP shrinks the window of a quiet connection to ten packets. It counts packets and not
// bytes, so the lane sends as many tiny ones as that rate would take full ones. UDP need only be told,
// and allows for a backlog by itself.
func (t *Transport) KeepOpen(to wire.NodeID, rate, firstRate float64) {
	p := t.peer(to)
	if p == nil {
		return
	}
	p.expected.Store(int64(rate))
	p.links[wire.LogLane].keepOpen(firstRate)
}

// standBy keeps UDP ready for what KeepOpen was told, and TCP for what UDP carries. The caller holds p.mu.
func (p *path) standBy() {
	out, now := p.out, p.pump.now()
	elapsed := now - out.gaugedAt
	if elapsed < standbyLapse/2 {
		return
	}
	written := out.lanes[wire.LogLane].written
	carried := float64(written-out.gauged) / elapsed.Seconds()
	out.gauged = written
	out.gaugedAt = now
	expected := float64(p.peer.expected.Swap(0))
	p.state.Expect(expected)
	if carried > max(expected, minFillerRate) {
		p.peer.links[wire.LogLane].keepOpen(carried)
	}
}

func (l *link) keepOpen(rate float64) {
	if l.standby.set(rate) {
		l.queued.Ring()
	}
}

// fillerDue is standby.due, unless the lane needs no fillers. While UDP is in use, TCP must still be
// ready for a blockage. But only a far lane without BBR would lose its window.
func (l *link) fillerDue(timer *time.Timer, segment int, c *congestion) <-chan time.Time {
	losesWindow := c.far && !c.paced && !c.narrow
	if l.peer.path.way() != byTCP && !losesWindow {
		return nil
	}
	return l.standby.due(timer, segment)
}

// standby is the rate for which a lane is being kept open.
type standby struct {
	rate  atomic.Int64 // bytes a second
	until atomic.Int64 // Unix nanoseconds; a stepped clock costs only speed
}

// set reports whether the lane was not standing by before.
func (s *standby) set(rate float64) (began bool) {
	now := time.Now()
	s.rate.Store(max(int64(rate), 1))
	return s.until.Swap(now.Add(standbyLapse).UnixNano()) <= now.UnixNano()
}

func (s *standby) lasts(now time.Time) bool { return s.until.Load() > now.UnixNano() }

// due returns when the next filler is, on a connection with the given size of packet.
// The channel is nil if none is wanted.
func (s *standby) due(timer *time.Timer, segment int) <-chan time.Time {
	if !s.lasts(time.Now()) {
		return nil
	}
	timer.Reset(max(time.Duration(segment)*time.Second/time.Duration(s.rate.Load()), shortestFillerGap))
	return timer.C
}
