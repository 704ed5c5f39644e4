package relay

import (
	"slices"
	"time"
)

// A read that between.go cannot protect is trapped once a write behind it may have taken effect.
// Only the node that has it can answer it, and when the line moves it fails.

const (
	// A line that has trapped reads, a watch or a cursor waits this long for a suspect node.
	patience = time.Second

	// A node is suspect for this long after the host last said so.
	suspicionLingers = 250 * time.Millisecond

	maxRest = 200 * time.Millisecond
)

var replyTrapped = []byte("-NOLEASE the read's node was lost, and another might show a write that was sent after it\r\n")

var (
	replyOtherLog     = []byte("-UNKNOWN the write may or may not have taken effect: the cluster was restored or recovered meanwhile\r\n")
	replyReadOtherLog = []byte("-NOLEASE the cluster was restored or recovered while the read waited\r\n")
)

// trouble is what has gone wrong since a node last answered.
type trouble struct {
	failures    int
	lastRefusal []byte
	resting     bool // before the next line

	unprobedMoves int // since a probe was last answered

	suspectedAt    time.Time // last
	suspectedSince time.Time // without a break

	hadOverdueWrite bool // false only if the queue has none
}

func (t *trouble) end() {
	t.failures = 0
	t.unprobedMoves = 0
	t.lastRefusal = nil
	t.suspectedAt = time.Time{}
}

func (t *trouble) suspects(now time.Time) bool { return now.Sub(t.suspectedAt) < suspicionLingers }

// Lost says that the line has broken, or could not be opened.
func (r *Relay) Lost() {
	if r.Idle() || r.alone {
		r.closeLine()
		return
	}
	r.move(true)
	r.dispatch()
}

// LogChanged says that the cluster has been restored or recovered. The writes in doubt may be among those
// that it has lost, as may earlier ones that they depend on. So none of them is sent to the new log,
// and they are forfeited, since a node that was left behind may still pass on its copies.
//
// After a mere recovery, an attempt of a pop is sent again under its token. If the new log has it, that
// brings the only copy of its element. If not, the element is still there.
func (r *Relay) LogChanged(isSameCluster bool) {
	if r.line.state == open {
		r.move(true)
	}
	for _, c := range r.queue {
		switch {
		case c.IsPop && isSameCluster:
		case c.inDoubt:
			c.givenUpAt = r.host.Now()
			c.finish(replyOtherLog, false)
		case c.hasBlocked: // Its position is the old log's.
			c.finish(replyReadOtherLog, false)
			c.disarm()
		}
	}
	r.forfeitOverdue()
}

// Suspect says that the line's node is out of touch with the log, or that the host has lost it.
func (r *Relay) Suspect(othersAreWell bool) {
	r.line.unfitAt = r.host.Now()
	r.Silent(othersAreWell)
}

// Silent says that the line's node is late with a PING. That makes it suspect, but it may only be slow.
func (r *Relay) Silent(othersAreWell bool) {
	t := &r.trouble
	now := r.host.Now()
	if !t.suspects(now) {
		t.suspectedSince = now
	}
	t.suspectedAt = now
	worthWaiting := now.Sub(t.suspectedSince) < r.timeToWait()
	if othersAreWell && !worthWaiting {
		r.Lost()
	}
}

// timeToWait returns how long the line stays with a node that is suspect.
//
// A node that is only overloaded is suspect too, and each move puts all the line's writes into the log
// again. So a line with many or large ones waits a little, and twice as long after each move that has brought no
// answer. After a few such moves any line with a write does, or it might never stay for as long as that takes.
func (r *Relay) timeToWait() time.Duration {
	const fewWrites, perFew, longestFirst = 64, 16 * time.Millisecond, 200 * time.Millisecond
	if r.movingLosesSomething() {
		return patience
	}
	if moves := r.trouble.unprobedMoves; moves > 0 && r.isBlocked() {
		return min(perFew<<min(2*moves, 6), patience) // It must stay somewhere long enough for a probe.
	}
	const fewBytes, fewFailures = 128 << 10, 2
	weight := max(r.line.writes/fewWrites, r.line.writeBytes/fewBytes)
	if r.line.writes > 0 && r.trouble.failures >= fewFailures {
		weight = max(weight, 1)
	}
	first := min(time.Duration(weight)*perFew, longestFirst)
	return min(first<<min(r.trouble.failures, 6), patience)
}

func (r *Relay) movingLosesSomething() bool {
	if r.line.state == open && r.transaction.watching {
		return true
	}
	if !r.Idle() && r.queue[0].Node != "" && r.queue[0].Node == r.address {
		return true
	}
	awaitsRead := false
	for _, c := range r.queue[:r.line.sent] {
		if awaitsRead && c.Kind.Writes() {
			return true
		}
		if c.Kind.reads() && !c.done {
			awaitsRead = true
		}
	}
	return false
}

// move leaves the line, whose writes may yet take effect unless the node has refused them.
func (r *Relay) move(writesMayRun bool) {
	if writesMayRun {
		for _, c := range r.queue[:r.line.sent] {
			c.inDoubt = c.Kind.Writes()
		}
	}
	if r.trouble.failures == 0 && !r.Idle() && r.isPatient(r.queue[0]) {
		r.renew()
	}
	r.trouble.unprobedMoves++
	r.closeLine()

	trapped := false
	for _, c := range slices.Backward(r.queue) {
		if c.Node == r.address && (writesMayRun || c == r.queue[0]) {
			c.Node = "" // The only node that could answer it is lost, or has refused.
		}
		if c.inDoubt {
			trapped = true
		}
		if trapped && c.Kind.reads() {
			c.finish(replyTrapped, false)
		}
		if c.isSettled() {
			c.disarm()
		}
	}
	if r.trouble.failures == 0 {
		r.trouble.failures++ // The first retry goes to another node at once.
	} else {
		r.rest()
	}
}

func (r *Relay) rest() {
	t := &r.trouble
	t.failures++
	t.resting = true
	r.host.After(min(time.Millisecond<<min(t.failures, 10), maxRest), func() {
		t.resting = false
		r.dispatch()
	})
}
