package clocks

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

// witnessTime is enough for a node that has seen a step to confirm it, and to have it logged.
const witnessTime = 3 * time.Second

// A newcomer is a node that may have started after a step. A voter whose clock differs may be the only one to remember
// the right time, as when the others have restarted with wrong clocks. So that voter gets its turn at the log first.
type newcomer struct {
	found calendar.Calendar // the time by which it would end keys, or zero
	since time.Duration     // It has found that time, and the log has run, from then on.

	isWaiting bool
	isSettled bool // It has a time that no witness has contradicted, and will see any step for itself.

	weighed calendar.Calendar // a time that the log's state has not contradicted, or zero
	motion  calendar.Motion   // zero unless it has
}

// awaitsWitnesses runs once a beat. It reports whether no key may end yet by the time that this node has found.
func (c *Clocks) awaitsWitnesses(now wire.Time, log Log, isSure bool) bool {
	n := &c.newcomer
	if n.isSettled {
		return false
	}
	found := c.timeFound(now)
	if !log.IsRunning || time.Duration(found-n.found).Abs() > calendar.MaxStep {
		n.since = now.Mono
	}
	n.found = found

	hasWaited := now.Mono >= n.since+witnessTime
	isDisputed := found.IsDisputed(now, c.linksToVoters())
	isUnread := func(p *peers.Peer) bool { return p.IsVoter() && !p.Link.IsRead(now) }
	isUnanimous := !isDisputed && !slices.ContainsFunc(c.peers.Others(), isUnread)
	n.isSettled = isSure && c.witness.HasWatched() && (hasWaited || isUnanimous)

	// A voter's return may start the log before its clock has been read, and the writes that wait for a leader keep their dates.
	mayYetDispute := func(p *peers.Peer) bool { return isUnread(p) && (!log.IsRunning || !p.IsSilent()) }
	return !hasWaited && (isDisputed || slices.ContainsFunc(c.peers.Others(), mayYetDispute))
}

// weighGap follows awaitsWitnesses. If the log's state speaks against the time that this node has found, it waits on, and asks for a hold.
func (c *Clocks) weighGap(now wire.Time, log Log) {
	n := &c.newcomer
	n.motion = calendar.Motion{}
	found := c.timeFound(now)
	isWeighed := n.weighed != 0 && (c.witness.HasWatched() || time.Duration(found-n.weighed).Abs() <= calendar.MaxStep)
	if isWeighed || found == 0 || c.witness.IsHolding(now.Mono) {
		return
	}
	gap := calendar.Gap{
		Past: log.Past, IsWhole: log.IsWhole, HasTail: log.HasTail, Logged: log.Hold, Found: now.Mono + time.Duration(found),
		Clocks: calendar.VotersClocks(now, c.linksToVoters(), c.peers.Self().IsVoter()),
	}
	old, mayBeStep := gap.OldTime()
	mayHearOfStep := now.Mono < n.since+witnessTime && len(c.peers.Others()) > 0
	n.isWaiting = n.isWaiting || mayBeStep || mayHearOfStep && gap.IsWorthAWitness()
	switch {
	case !log.IsWhole:
	case mayBeStep:
		n.motion = calendar.Motion{Serial: log.Hold.Serial, Verdict: calendar.Held, Old: old, New: gap.Found}
	case !n.isWaiting:
		n.weighed = found
	}
}

func (c *Clocks) timeFound(now wire.Time) calendar.Calendar {
	if !c.dating.InDoubt(now) {
		return c.dating.Calendar
	}
	if passed := c.lowerBound.Passed(now); passed.Wall != 0 {
		return calendar.Calendar(passed.Wall - now.Mono)
	}
	return 0
}
