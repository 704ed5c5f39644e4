package relay

import "time"

// The host watches each node over another connection. So it cannot see that one line has stopped passing data, as
// behind a firewall that has forgotten it. The relay probes a line that is quiet, and leaves it if that brings nothing.

// Both together leave a command time for another line.
const (
	probeAfter   = 600 * time.Millisecond
	probeTimeout = 700 * time.Millisecond
)

func (l *line) noteLife(now time.Time) {
	l.aliveAt = now
	l.probedAt = time.Time{}
}

// ProbeAnswered says that the line's node has answered a probe.
func (r *Relay) ProbeAnswered() {
	now := r.host.Now()
	r.line.noteLife(now)
	if r.line.sent == 0 || now.Sub(r.line.unfitAt) < suspicionLingers {
		return
	}
	r.trouble.unprobedMoves = 0
	// A read that does not block must end, even if one node after another fails it slowly.
	if c := r.queue[0]; r.isPatient(c) && (c.Blocks || r.trouble.failures <= 1) {
		r.renew()
	}
}

// Receiving says that so many more bytes of a large reply have come.
func (r *Relay) Receiving(bytes int) {
	r.line.noteLife(r.host.Now())
	if r.line.sent > 0 {
		r.noteProgress(bytes)
	}
}

func (r *Relay) watchLine() {
	l, now := &r.line, r.host.Now()
	switch {
	case l.owed() == 0, now.Sub(l.aliveAt) < probeAfter:
	case l.probedAt.IsZero():
		l.probedAt = now
		r.host.Probe()
	case now.Sub(l.probedAt) < probeTimeout:
	case r.trouble.suspects(now): // It is the node, and Suspect has judged that.
	case r.mayBeHeldBack():
	default:
		r.move(true)
	}
}

// mayBeHeldBack reports whether the node may have stopped reading the line, as it does to slow a long pipeline.
func (r *Relay) mayBeHeldBack() bool {
	return r.line.sent > 0 && r.isInLongPipeline(r.queue[0]) && !r.queue[0].Blocks
}
