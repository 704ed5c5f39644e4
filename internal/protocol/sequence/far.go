package sequence

import (
	"iter"
	"time"
)

// If no one node can answer a pipeline of reads that the gate refuses, they go one at a time, since two nodes could
// answer two of them in the wrong order. By way of far nodes or the log, that would outlast the client's time-out.
// So they then go through the log together, which keeps their order as it does for reads between writes.
// That costs every node some work, so it is done only where it saves much time.
const (
	// A forwarded read that takes this long has left the region.
	farTrip = 10 * time.Millisecond

	// Reads go together if one at a time would take this long. That is well over a write's time.
	worthTheLog = 600 * time.Millisecond

	// The replies to so many small reads fit in what a node keeps for a connection.
	maxTogether = 8192
)

type farReads struct {
	startedAt time.Duration // of the read that is being forwarded
	isAway    bool
	lastTrip  time.Duration // of the last that was answered
	through   uint64        // the reads up to this number go together
}

// planRead is for a read that starts at the front of the queue. It reports whether that goes through the log.
func (q *Queue[C]) planRead(first *Place) bool {
	f := &q.far
	f.through = 0
	if first.HasLapsed {
		f.through = q.lastToJoinLapsed()
		return f.through != 0
	}
	if first.StaysHere || !q.isRefused(first) {
		return false
	}
	mayForward := q.mayForward(first)
	if f.lastTrip >= farTrip && (!mayForward || q.forwarding.window == 1) {
		f.through = q.lastWorthJoining()
	}
	f.isAway = f.through == 0
	if f.isAway && mayForward {
		q.beginForwarding(first)
	}
	f.startedAt = q.Now().Mono
	return !f.isAway
}

// together visits the commands from the first on, for as long as the replies to their reads could come back at once.
func (q *Queue[C]) together() iter.Seq[*Place] {
	return func(yield func(*Place) bool) {
		large := 0
		for _, c := range q.commands[:min(len(q.commands), maxTogether)] {
			if large > 0 && large >= q.MaxLarge() || !yield(c.place()) {
				return
			}
			if c.place().Kind == Read && q.MayBeLarge != nil && q.MayBeLarge(c) {
				large++
			}
		}
	}
}

// lastWorthJoining returns the number of the last read that is to go with the first, or zero.
func (q *Queue[C]) lastWorthJoining() (number uint64) {
	count := 0
	for p := range q.together() {
		if p.Kind == Local || p.Kind == Barrier {
			break
		}
		if q.isRefused(p) {
			count++
			number = p.number
		}
	}
	if count < 2 || time.Duration(count)*q.far.lastTrip < worthTheLog {
		return 0
	}
	return number
}

// GoesTogether reports whether a read that is being started goes through the log with other far or lapsed ones.
func (q *Queue[C]) GoesTogether(c C) bool { return c.place().number <= q.far.through }

// noteTrip follows the end of any command.
func (q *Queue[C]) noteTrip(p *Place) {
	if f := &q.far; f.isAway && p.outcome == Answered {
		f.lastTrip = q.clock().Mono - f.startedAt
	}
	q.far.isAway = false
}
