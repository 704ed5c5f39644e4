package outrun

import "time"

const (
	// In an overload a write may wait this much longer than the quickest did. That keeps the node busy while a refusal
	// stands, which is for 100 ms. The quickest may have been of a kind that needs no far region, hence leastTime.
	slack     = 300 * time.Millisecond
	leastTime = 600 * time.Millisecond

	// So few writes are always taken.
	fewWrites = 8

	// The nodes are given what they answer in windowTime, or leastWindow writes if that is more.
	windowTime  = time.Second
	leastWindow = 1 << 10
)

// A Valve decides which writes of one connection an edge refuses on arrival.
//
// It takes them all until the connection's callers have outrun the cluster. From then on it keeps only
// as many waiting as are answered in about a write's usual time. The zero Valve is ready.
type Valve struct {
	Callers

	gauge            Gauge
	waiting          int
	quickest, latest time.Duration // that a write took
	slowSpell        slowSpell
	overloadedUntil  time.Time
	heldAt           time.Duration // the gauge's flowed
}

// A Client is at the other end of the connection.
type Client interface {
	// TakesReplies is false of one that reads nothing until it has sent a whole pipeline. It may take a system call.
	TakesReplies() bool
}

// NoteHeld says that the connection is not being read, since too much is unanswered.
func (v *Valve) NoteHeld() {
	if !v.isHeld {
		v.hold(v.waiting)
		v.heldAt = v.gauge.flowed
	}
}

// Refuses is asked of each new write.
func (v *Valve) Refuses(now time.Time, client Client) bool {
	v.gauge.NoteQueue(now, v.waiting)
	if !v.IsOverloaded(now) && (!v.isOutrun() || !client.TakesReplies()) {
		return false
	}
	if v.waiting < max(v.gauge.Carries(v.goodTime()), fewWrites) {
		return false
	}
	v.overloadedUntil = now.Add(Memory)
	return true
}

// IsOverloaded reports whether a write has lately been refused.
func (v *Valve) IsOverloaded(now time.Time) bool { return now.Before(v.overloadedUntil) }

// isOutrun waits for late replies, since until then the rate shows what was offered, and not what the cluster carries.
// A node serves its connections unevenly, so one may seem outrun in a burst. Hence a write must really have taken that long.
// A queue that is left unread grows where the gauge cannot see it.
func (v *Valve) isOutrun() bool {
	if !v.AreMany() || v.latest <= v.goodTime() {
		return false
	}
	return v.latest >= Patience && v.gauge.IsOutrun(Patience) || v.isHeld && v.gauge.flowed-v.heldAt >= Patience
}

func (v *Valve) goodTime() time.Duration { return max(v.quickest+slack, leastTime) }

// Window returns how many of the writes should be with the nodes, where they can no longer be refused.
// It is zero, for any number, unless the oldest has waited too long. The recent rate says nothing of a cluster that keeps up.
func (v *Valve) Window(oldest time.Duration) int {
	if oldest <= v.goodTime() {
		return 0
	}
	return max(v.gauge.Carries(max(windowTime, 2*v.quickest)), leastWindow)
}

// HasWrites reports whether any are waiting.
func (v *Valve) HasWrites() bool { return v.waiting > 0 }

// Begin is for a write that goes to the nodes.
func (v *Valve) Begin() { v.waiting++ }

// End is for the reply to such a write. wasCarried is false if it was refused or given up.
func (v *Valve) End(now, arrived time.Time, wasCarried bool) {
	v.gauge.NoteQueue(now, v.waiting)
	v.waiting--
	if !wasCarried {
		return
	}
	v.gauge.NoteAnswers(1)
	if v.latest = now.Sub(arrived); v.quickest == 0 || v.latest < v.quickest {
		v.quickest = v.latest
	}
	v.relearn(now)
}

// relearn notices that writes have become slower without a queue, as after a move to a far node.
// Fewer would otherwise be let in for each that is answered, and the overload would never end.
func (v *Valve) relearn(now time.Time) {
	s := &v.slowSpell
	switch {
	case v.latest <= v.goodTime() || !v.IsOverloaded(now):
		*s = slowSpell{}
	case s.since.IsZero():
		*s = slowSpell{now, v.latest, v.gauge.Carries(time.Second)}
	case now.Sub(s.since) < 2*Patience, v.gauge.Carries(time.Second) > s.rate*3/4:
		s.quickest = min(s.quickest, v.latest)
	default:
		v.quickest, *s = s.quickest, slowSpell{}
	}
}

// A slowSpell is a part of an overload in which no write has been answered in good time.
type slowSpell struct {
	since    time.Time
	quickest time.Duration
	rate     int // at its start
}
