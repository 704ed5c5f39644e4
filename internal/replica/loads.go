package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/preload"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
	"github.com/perchdb/perch/internal/sys/awake"
)

// This file joins package preload to the replica.

// loadPoll is how often the loop looks whether a waiting command's keys have been loaded.
const loadPoll = 500 * time.Microsecond

func pollLoads(r *Replica) {
	r.preloader.Poll(r.now.Mono, r.settled.slot)
	if r.preloader.HasQueries() {
		r.wakeIn(loadPoll)
	}
}

// A loadWait keeps a command at its origin while its keys are loaded. The zero value is over.
type loadWait struct {
	local   machine.Loading // nil if this node has the keys in memory
	request *proposal       // nil unless the other nodes were asked to load them too
	until   time.Duration
}

// beginLoads has a command's keys loaded, and counts them against its user.
func beginLoads(r *Replica, user machine.User, command preload.Command) loadWait {
	local, wide := r.preloader.Prepare(r.now.Mono, user, command)
	w := loadWait{local: local, until: r.now.Mono + preload.MaxWait}
	if wide != nil {
		w.request = proposeUnanswered(r, wire.Write{Command: r.cfg.Machine.RequestLoad(*wide)})
	}
	return w
}

// isOver reports whether the command may go into the log.
func (w *loadWait) isOver(r *Replica) bool {
	switch {
	case r.now.Mono >= w.until:
		return true
	case w.local != nil && w.local.Left() > 0:
		r.wakeIn(loadPoll)
		return false
	case w.request == nil:
		return true
	}
	return w.request.slot != 0 && r.preloader.IsServed(w.request.slot, leasedReports(r.peers.Others()))
}

func leasedReports(others []*peers.Peer) (reports []*wire.Report) {
	for _, p := range others {
		if !p.IsSilent() && p.Is(wire.Leased) {
			reports = append(reports, p.Report())
		}
	}
	return reports
}

// choreLine holds the leader's chores while their keys are loaded. Chores have no order among themselves.
type choreLine struct {
	lowerBound calendar.LowerBound // by which keys end while the time is in doubt

	chores []*chore
	bytes  int
	room   choreRoom

	isAsking    bool // see askForChores
	mayHaveMore bool // the last answer had some
	steps       awake.Timer
}

// isFull lets the chores in flight double with each round trip, so that a narrow link is never given much.
func (l *choreLine) isFull(r *Replica) bool {
	if r.now.Mono < l.room.pacedUntil {
		return true
	}
	proven := min(2*int(r.pressure.released.bytes), r.cfg.Tuning.FlightBytes/3)
	if r.cfg.Tuning.FixedChoreWindow {
		proven = 0
	}
	return r.origin.choreBytes+l.bytes > max(choreWindow, proven) || l.outrunsLoaders()
}

type chore struct {
	command []byte
	op      machine.Op // until its loads begin
	loads   loadWait
}

func (l *choreLine) add(command []byte, op machine.Op) {
	l.chores = append(l.chores, &chore{command: command, op: op})
	l.bytes += len(command)
}

// outrunsLoaders reports whether some chore's loads have not even begun.
func (l *choreLine) outrunsLoaders() bool {
	return slices.ContainsFunc(l.chores, func(c *chore) bool { return c.op != nil })
}

// advance proposes the chores that need wait no longer.
func (l *choreLine) advance(r *Replica) {
	if r.leader == nil {
		*l = choreLine{isAsking: l.isAsking}
	}
	l.chores = slices.DeleteFunc(l.chores, func(c *chore) bool {
		if c.op != nil {
			if r.preloader.MustWait(r.now.Mono, machine.Unmetered, c.op) {
				return false
			}
			c.loads = beginLoads(r, machine.Unmetered, c.op)
			c.op = nil
		}
		if !c.loads.isOver(r) {
			return false
		}
		l.bytes -= len(c.command)
		r.proposeQuietly(wire.Write{Command: c.command})
		return true
	})
}
