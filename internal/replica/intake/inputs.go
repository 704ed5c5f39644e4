package intake

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/preload"
)

// With shares on, a write starts only once it has its inputs: the old values that it reads (R34). They are read just
// before it starts, from this node's memory. What is not there is loaded first, from the disk or from a keeper.
//
// A keeper may be silent. So a command that has waited for one a little moves to a queue for that part of the bins,
// a lane, and the user's other commands go on. It takes along all of its connection, whose order so stays as it was.

// laneAfter is longer than a keeper in the same region usually takes.
const laneAfter = 5 * time.Millisecond

var errNoInputs = fmt.Errorf("%w: the command's keys could not be read in time, from this node's disk or from a keeper of their share", machine.ErrTryAgain)

// An inputWait is what a ticket's last look for its inputs has left.
type inputWait struct {
	hasLooked bool
	isLacking bool
	hasToken  bool
	lane      int
	growth    int
	loading   machine.Loading // of what is lacking, or nil
}

// look gives the command the inputs that this node has.
func (in *Intake) look(t *ticket, depth machine.Depth) (lacking machine.Load) {
	found := t.Quote.GatherInputs(depth)
	t.inputs = inputWait{hasLooked: true, isLacking: len(found.Lacking.Keys) > 0, hasToken: found.HasToken, lane: found.Lane, growth: found.Growth}
	in.windowRoom = found.Room
	return found.Lacking
}

// hasInputsAtOnce is for a command that has just come. A read gets its own only if it goes through the log.
func (in *Intake) hasInputsAtOnce(t *ticket) bool {
	return t.IsRead || len(in.look(t, machine.Glance).Keys) == 0
}

// hasInputs reports whether a waiting command may start, and otherwise has the keys loaded that it lacks.
func (in *Intake) hasInputs(v *View, t *ticket) bool {
	if t.IsRead {
		return true
	}
	lacking := in.look(t, machine.Thorough)
	if !t.inputs.isLacking || t.goesWithoutInputs(v) {
		return true
	}
	t.inputs.loading = in.cfg.Preloader.Load(v.Mono, lacking)
	in.wakeIn(LoadPoll)
	return false
}

// goesWithoutInputs lets the log answer a command that may be a repeat. A refusal would tell its client that it has not run.
func (t *ticket) goesWithoutInputs(v *View) bool {
	return t.inputs.hasToken && !t.wasDeferred && v.Mono >= t.Arrived+preload.MaxWait
}

// awaitsInputs reports whether a look would find no more than the last.
func (in *Intake) awaitsInputs(v *View, t *ticket) bool {
	if t.inputs.loading == nil || t.inputs.loading.Left() == 0 || t.goesWithoutInputs(v) {
		return false
	}
	in.wakeIn(LoadPoll)
	return true
}

// stepAside moves a queue's first command to its lane, if that is what it waits for. It reports whether it has.
func (in *Intake) stepAside(v *View, q *Queue) bool {
	t := q.tickets[0]
	if !slices.Contains([]awaited{ownNode, farLoads, keeper, secondTry}, q.awaits) || t.isUnloaded || v.Mono < t.Arrived+laneAfter {
		return false
	}
	if !t.inputs.hasLooked {
		in.look(t, machine.Glance)
		t.Quote.Shelve()
	}
	if t.inputs.lane == 0 || t.inputs.lane == q.lane {
		return false
	}
	lane := in.laneOf(q.user, t.inputs.lane)
	if t.Connection != 0 {
		moveConnection(t.Connection, q, lane)
		return true
	}
	in.leave(q, q.pop())
	in.push(lane, t)
	return true
}

func (in *Intake) laneOf(user machine.User, lane int) *Queue {
	for _, q := range in.queues {
		if q.user == user && q.lane == lane {
			return q
		}
	}
	q := in.addQueue(user, keeper)
	q.lane = lane
	return q
}

// A costly command can add far more to the window than to the log. If one user turned the window over in less than
// a write's time, everyone's inputs would be too old when they arrived. So what each has in flight is bounded.
type windowUse map[machine.User]int

func (in *Intake) crowdsWindow(user machine.User) bool {
	return in.windowRoom > 0 && in.windowUse[user] >= in.windowRoom
}

// A windowClaim is part of a Claim.
type windowClaim struct {
	use   windowUse
	user  machine.User
	bytes int
}

func (u windowUse) claim(user machine.User, bytes int) *windowClaim {
	u[user] += bytes
	return &windowClaim{u, user, bytes}
}

func (c *windowClaim) release() {
	if c.use[c.user] -= c.bytes; c.use[c.user] == 0 {
		delete(c.use, c.user)
	}
}
