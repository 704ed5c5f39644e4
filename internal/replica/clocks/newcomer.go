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

func (c *Clocks) timeFound(now wire.Time) calendar.Calendar {
	if !c.dating.InDoubt(now) {
		return c.dating.Calendar
	}
	if passed := c.lowerBound.Passed(now); passed.Wall != 0 {
		return calendar.Calendar(passed.Wall - now.Mono)
	}
	return 0
}
