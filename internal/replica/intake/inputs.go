package intake

import (
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/peer/route"
	"github.com/perchdb/perch/internal/policy/preload"
	"github.com/perchdb/perch/internal/replica/shipping"
)

// With shares on, a write starts only once it has its inputs: the old values that it reads (R34). They are read just
// before it starts, from this node's memory. What is not there is loaded first, from the disk or from a keeper.
//
// A keeper may be silent. So a command that has waited for one a little moves to a queue for that part of the bins,
// a lane, and the user's other commands go on. It takes along all of its connection, whose order so stays as it was.
// If no keeper is even heard, it is refused at once. A pool's connections would otherwise all end up waiting for the lost share.

// laneAfter is longer than a keeper in the same region usually takes.
const laneAfter = 5 * time.Millisecond

var (
	errNoInputs   = fmt.Errorf("%w: the command's keys could not be read in time, from this node's disk or from a keeper of their share", machine.ErrTryAgain)
	errLostShare  = fmt.Errorf("%w: no keeper of one of its keys is in reach: see perch shares show", machine.ErrTryAgain)
	errLateInputs = fmt.Errorf("%w: the old values of its keys did not all reach the log in time; large ones that did need not go again", machine.ErrTryAgain)
)

// An inputWait is what a ticket's last look for its inputs has left.
type inputWait struct {
	hasLooked  bool
	isLacking  bool
	isLost     bool
	hasToken   bool
	needsClose bool
	lane       int
	growth     int
	loading    machine.Loading // of what is lacking, or nil

	large     []byte // the command with its inputs, if those alone are worth a parcel
	isShipped bool   // so they must not change any more
}

// A ParcelRequest is a command whose large inputs would hold up the log. The replica sends it ahead, and sets Shipment.
type ParcelRequest struct {
	Command  []byte
	Shipment *shipping.Shipment
}

// holdInputs is for a command that has to wait, once its loads have begun. Only the first of a queue looks for its inputs. If
// those of the others left memory meanwhile, each would fetch them again in its turn, one round trip after another.
func (in *Intake) holdInputs(t *ticket) {
	if !t.isUnloaded && !t.IsRead {
		t.held = in.cfg.Preloader.Hold(t.Quote)
	}
}

func (t *ticket) releaseInputs() {
	if t.held != nil {
		t.held.Release()
		t.held = nil
	}
}

// look gives the command the inputs that this node has.
func (in *Intake) look(v *View, t *ticket, depth machine.Depth) (lacking machine.Load) {
	found := t.Quote.GatherInputs(depth)
	in.turnover.note(v.Now, found.Start, in.unfinishedBytes())
	t.inputs = inputWait{hasLooked: true, isLacking: len(found.Lacking.Keys) > 0, lane: found.Lane, growth: found.Growth}
	t.inputs.hasToken, t.inputs.needsClose, t.inputs.isLost = found.HasToken, found.NeedsClose, found.IsLost
	if in.windowRoom = found.Room; found.Size >= route.LargeWrite && !t.wasDeferred { // A second try has no time to wait.
		t.inputs.large = found.Command
	}
	return found.Lacking
}

// hasInputsAtOnce is for a command that has just come. A read gets its own only if it goes through the log.
func (in *Intake) hasInputsAtOnce(v *View, t *ticket) bool {
	return t.IsRead || len(in.look(v, t, machine.Glance).Keys) == 0 && t.inputs.large == nil
}

// hasInputs reports whether a waiting command may start. Otherwise it has the keys loaded that it lacks, unless some are lost.
func (in *Intake) hasInputs(v *View, t *ticket) bool {
	if t.IsRead || t.inputs.isShipped {
		return true
	}
	lacking := in.look(v, t, machine.Thorough)
	if !t.inputs.isLacking || t.goesWithoutInputs(v) {
		return true
	}
	if !t.inputs.isLost {
		t.inputs.loading = in.cfg.Preloader.Load(v.Mono, lacking)
		in.wakeIn(LoadPoll)
	}
	return false
}

// ship returns nil unless a command that has its inputs must send them ahead first.
func (t *ticket) ship() *ParcelRequest {
	command := t.inputs.large
	if command == nil {
		return nil
	}
	t.inputs.large, t.inputs.isShipped = nil, true
	t.Quote.Shelve()
	return &ParcelRequest{command, &t.Shipment}
}

// goesWithoutInputs lets the log answer a command that may be a repeat. A refusal would tell its client that it has not run.
func (t *ticket) goesWithoutInputs(v *View) bool {
	return t.inputs.hasToken && !t.wasDeferred && (t.inputs.isLost || v.Mono >= t.Arrived+preload.MaxWait)
}

// awaitsInputs reports whether a look would find no more than the last.
func (in *Intake) awaitsInputs(v *View, t *ticket) bool {
	if t.inputs.loading == nil || t.inputs.loading.Left() == 0 || t.goesWithoutInputs(v) {
		return false
	}
	in.wakeIn(LoadPoll)
	return true
}

// stepAside moves a queue's first command to the queue for what it awaits, if that is a keeper or its parcel. It reports whether it has.
func (in *Intake) stepAside(v *View, q *Queue) bool {
	t := q.tickets[0]
	if !slices.Contains([]awaited{ownNode, farLoads, keeper, secondTry}, q.awaits) || t.isUnloaded {
		return false
	}
	awaits, lane := farParcel, 0
	if !t.inputs.isShipped {
		if awaits, lane = keeper, in.laneOf(v, t); lane == 0 || lane == q.lane {
			return false
		}
	}
	i := slices.IndexFunc(in.queues, func(other *Queue) bool { return other.user == q.user && other.awaits == awaits && other.lane == lane })
	if i < 0 {
		i = len(in.queues)
		in.addQueue(q.user, awaits).lane = lane
	}
	if t.Connection != 0 {
		moveConnection(t.Connection, q, in.queues[i])
		return true
	}
	held := t.held
	t.held = nil
	in.leave(q, q.pop())
	t.held = held
	in.push(in.queues[i], t)
	return true
}

// laneOf returns zero unless a command has waited for a keeper for a while.
func (in *Intake) laneOf(v *View, t *ticket) int {
	if v.Mono < t.Arrived+laneAfter {
		return 0
	}
	if !t.inputs.hasLooked {
		in.look(v, t, machine.Glance)
		t.Quote.Shelve()
	}
	return t.inputs.lane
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
