package replica

import (
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/preload"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/intake"
	"github.com/perchdb/perch/internal/sys/awake"
)

// This file joins package preload to the replica.

func pollLoads(r *Replica) {
	r.preloader.Poll(r.now.Mono, r.settled.slot)
}

// requestLoad asks every node to load some keys.
func (r *Replica) requestLoad(request *intake.LoadRequest) {
	if p := proposeUnanswered(r, wire.Write{Command: r.cfg.Machine.RequestLoad(request.Load)}); p != nil {
		request.Slot = &p.slot
	}
}

// choreLine holds the leader's chores while their keys are loaded. Chores have no order among themselves.
type choreLine struct {
	chores []*chore
	bytes  int
	room   intake.ChoreRoom

	isAsking    bool // see askForChores
	mayHaveMore bool // the last answer had some
	steps       awake.Timer
}

// isFull lets the chores in flight double with each round trip, so that a narrow link is never given much.
func (l *choreLine) isFull(r *Replica) bool {
	if l.room.IsPaced(r.now.Mono) {
		return true
	}
	proven := min(2*int(r.pressure.AppliedBytes()), r.cfg.Tuning.FlightBytes/3)
	if r.cfg.Tuning.FixedChoreWindow {
		proven = 0
	}
	return r.origin.choreBytes+l.bytes > max(choreWindow, proven) || l.outrunsLoaders()
}

type chore struct {
	command []byte
	toLoad  preload.Command // until its loads begin
	loads   intake.LoadWait

	hasLooked bool // for its inputs
}

func (l *choreLine) add(command []byte, op machine.Op) {
	l.chores = append(l.chores, &chore{command: command, toLoad: op})
	l.bytes += len(command)
}

// outrunsLoaders reports whether some chore's loads have not even begun.
func (l *choreLine) outrunsLoaders() bool {
	return slices.ContainsFunc(l.chores, func(c *chore) bool { return c.toLoad != nil })
}

// advance proposes the chores that need wait no longer.
func (l *choreLine) advance(r *Replica) {
	if r.leader == nil {
		*l = choreLine{isAsking: l.isAsking}
	}
	l.chores = slices.DeleteFunc(l.chores, func(c *chore) bool {
		if c.toLoad != nil {
			if r.preloader.MustWait(r.now.Mono, machine.Unmetered, c.toLoad) {
				return false
			}
			v := r.intakeView()
			if c.loads = r.intake.BeginLoads(&v, machine.Unmetered, c.toLoad); c.loads.Request != nil {
				r.requestLoad(c.loads.Request)
			}
			c.toLoad = nil
		}
		if !r.intake.HasLoaded(r.now.Mono, &c.loads) {
			return false
		}
		depth := machine.Glance
		if c.hasLooked {
			depth = machine.Thorough
		}
		inputs := r.cfg.Machine.GatherInputs(c.command, depth)
		if len(inputs.Lacking.Keys) > 0 && !c.hasLooked { // After a second look it passes over what it lacks.
			c.toLoad, c.hasLooked = inputs.Lacking, true
			r.wakeIn(0)
			return false
		}
		l.bytes -= len(c.command)
		r.proposeQuietly(wire.Write{Command: inputs.Command})
		return true
	})
}
