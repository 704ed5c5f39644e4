package leadership

import (
	"time"

	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/policy/health"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/awake"
)

const (
	// A leader that is never overdue for long, but often a little, is suspected once
	// that adds up to this many patiences.
	slowLeaderPatiences = 4

	// A voter misses the leader once that has been silent for a beat and this long.
	missSlack = 10 * time.Millisecond

	// A voter acts on the others' misses only once it has itself suspected the leader for this long.
	// Suspicions would take about as long to meet, so a leader survives the same freezes either way.
	lostAfter = 40 * time.Millisecond
)

// Watch decides whether this voter wants another leader. It goes by its own
// probes alone, which no responder can delay, so it never blames the leader for one.
//
// It tells measure how late the probes are, and learns how much of that the path explains.
func (a *Adviser) Watch(v *View, elapsed time.Duration, measure func(late time.Duration) route.Path) {
	if v.hearsJoinedMajority() {
		a.quorumAt = v.Now
	}
	if !v.votes() || !v.hasLeader() {
		a.suspects = v.votes()
		a.misses = false
		a.isLost = v.hasLeader() && a.leaderIsGone(v, a.silentFor(v)+lostAfter) // A reader foresees what the voters will do.
		return
	}
	a.noteCut(v)
	a.noteTail(v)
	late := v.Now.Sub(a.waitingSince(v)) - a.ProbeInterval - v.Leader.RoundTrip
	path := measure(late)
	if a.leaderIsDeaf(v) {
		path.Queue = 0
	}
	path.Stall += 2 * v.GeneralDelay()
	overdue := late - path.Stall - path.Queue - a.rollCallTime(v)

	silence := a.silentFor(v) + path.Stall
	a.noteSilence(v, silence)
	gone := a.leaderIsGone(v, silence)
	// A voter that hears no majority waits like this too, since another leader would be no better heard.
	stranded := !v.isRestart() && v.Now > a.quorumAt.Add(silence)
	slow := a.leaderIsSlow(v, overdue, elapsed)
	outnumbered := a.lacksMajority(v, path)

	suspects := gone || stranded || slow || outnumbered
	if suspects && !a.suspects {
		a.log.Info("suspecting the leader", "leader", v.Leader.Node, "unheard", v.Now.Sub(v.Leader.Heard),
			"stranded", stranded, "overdue", overdue, "patience", a.patience(v))
	}
	a.suspects = suspects
	a.calmDown(v, overdue)
}

// noteSilence lets the wait for the leader and the exchange of opinions overlap.
//
// One voter cannot tell a leader that has stopped from a link that has. It needs the others' word, which takes a trip.
// So each says at once that it misses the leader. That word travels while all of them are still being patient:
//
//	last heard     misses                  suspects   is lost
//	----|------------|-------------------------|---------|--------->
//	                  `--- to the other voters --->      a majority misses it, so promise now
func (a *Adviser) noteSilence(v *View, silence time.Duration) {
	a.misses = a.leaderIsGone(v, a.Beat+missSlack)
	a.isLost = a.leaderIsGone(v, silence+lostAfter)
}

// wantsChange reports whether a voter counts toward the majority that replaces the leader.
func (a *Adviser) wantsChange(v *View, n *Node) bool {
	if n.Report.Lead.Compare(v.Lead) != 0 {
		return false
	}
	return n.is(wire.Suspects) || (a.isLost && n.is(wire.Misses))
}

// waitingSince returns the time from which the leader's lateness counts.
func (a *Adviser) waitingSince(v *View) awake.Time {
	// A cut ends half a round trip before anyone is heard. Far voters count from a little before that,
	// since their takeovers have no time to spare.
	cutUntil := a.cutAt.Add(-v.majorityRoundTrip() * 3 / 4)
	return max(a.progressAt, cutUntil, a.transit.excusedAt)
}

// noteCut excuses the leader while this voter is cut off, since nearer voters will answer before it can.
// A leader that has not been heard since the last cut gets no new excuse, or a run of cuts would keep it for ever.
func (a *Adviser) noteCut(v *View) {
	sameCut := a.cutAt > v.MajorityAt
	if sameCut || v.Leader.Heard >= a.cutAt {
		a.cutAt = v.DeafAt
	}
}

// leaderIsGone reports whether the leader's process has ended, or has been silent for too long.
func (a *Adviser) leaderIsGone(v *View, silence time.Duration) bool {
	if v.isSelf(&v.Leader) {
		return false
	}
	return v.Leader.Peer != v.Lead.Leader || v.Now > max(v.Leader.Heard, a.cutAt).Add(silence)
}

// leaderIsDeaf reports whether the leader says that no majority reaches it, by any way. Its probes are then
// in no queue. It sees nothing chosen either, so it would never take back its word of a surge.
func (a *Adviser) leaderIsDeaf(v *View) bool {
	leader := v.voter(v.Leader.Node)
	if leader == nil || v.isSelf(leader) || v.isRestart() {
		return false
	}
	if v.Now < v.DeafAt.Add(v.Farthest+a.Silence) {
		return false // Its report may be from a cut that this voter shared.
	}
	return !v.hearsMajorityDirectly(leader) && !v.hearsRelay(leader)
}

// leaderIsSlow accounts for a stretch of time, and reports whether the probes are too late, or late too often.
func (a *Adviser) leaderIsSlow(v *View, overdue, elapsed time.Duration) bool {
	weight := health.Punctual
	if overdue > 2*a.Slack {
		weight = health.Frozen
	} else if overdue > a.Slack {
		weight = health.Late
	}
	patience := a.patience(v)
	a.slowness.Observe(elapsed, weight)
	a.slowness.Cap(slowLeaderPatiences*patience + patience/2)
	return overdue > patience || a.slowness.Over(slowLeaderPatiences*patience)
}

// lacksMajority reports whether the voters that the leader still serves are no majority.
// Those that suspect it may be too few to replace it, so the served ones must join them. They do
// so soon if slots are not being chosen. Otherwise they wait to see whether the suspicions last.
func (a *Adviser) lacksMajority(v *View, path route.Path) bool {
	if v.count(func(n *Node) bool { return n.is(wire.Suspects) }) == 0 {
		a.contentAt = v.Now
	}
	served := v.count(func(n *Node) bool { return a.isServed(v, n) })
	if v.isRestart() || served >= v.majority() {
		a.servingAt = v.Now
		return false
	}
	lasting := calmSpell
	if v.Now < a.ballotAt.Add(settledBallot) || v.Now > a.contentAt.Add(calmSpell) {
		lasting /= 2 // Writes have already waited for one takeover, or some voter's for as long.
	}
	delay := path.Stall + path.Queue
	return v.ChoiceWait > v.Farthest+BasePatience+delay || v.Now > a.servingAt.Add(lasting+delay)
}

// isServed reports whether a voter is content with the leader, and in a position to know.
func (a *Adviser) isServed(v *View, n *Node) bool {
	switch {
	case !n.is(wire.HasJoined):
		return false
	case v.isSelf(n):
		return true
	case n.is(wire.Suspects):
		return false
	case v.Now < v.DeafAt.Add(calmSpell):
		// A deaf voter is slow to suspect, as it cannot tell whose the trouble is. It is its own, unless this node has just been deaf too.
		return true
	case v.HearsMajority(n.Node):
		return true
	case v.hearsRelay(n) && n.Admitted:
		return true // It keeps up with the log, so its detour works.
	}
	// A voter that goes round a link is not deaf, though in a bare majority it hears too few others directly.
	// One that turns deaf keeps the flag, so it must also have answered lately.
	return n.is(wire.GoingRound) && n.AnswerDelay <= v.GeneralDelay()+a.Silence
}
