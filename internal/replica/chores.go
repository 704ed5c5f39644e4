package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/peers"
)

const (
	choreInterval = 250 * time.Millisecond
	choreStep     = 15 * time.Millisecond
)

// doChores has the leader order what the passing of time calls for, such as expiry.
func (r *Replica) doChores() {
	if r.chores.isAsking || !r.life.chores.Due(r.awake, cmp.Or(r.cfg.Tuning.ChoreInterval, choreInterval)) {
		return
	}
	r.planClosings()
	date := r.clocks.Dating().Due(r.now)
	find := r.cfg.Machine.Chores
	switch passed := r.clocks.LowerBound(r.now); {
	case r.chores.isFull(r):
		date.Wall = 0 // No more keys fall due until these have expired.
	case passed.Wall != 0:
		find = func(date wire.Time) [][]byte {
			return append(r.cfg.Machine.ExpiryChores(passed), r.cfg.Machine.Chores(date)...)
		}
	}
	r.bounds.Update(r.peers, r.cfg.TokenMemory, r.cfg.disk(), r.intake.DisksAreFull(), choreInterval)
	askForChores(r, find, date)
}

// goOnWithChores has the leader end keys as fast as the cluster bears, while more are due than a round has taken.
func goOnWithChores(r *Replica) {
	l := &r.chores
	if !l.mayHaveMore || l.isAsking || l.isFull(r) {
		return
	}
	// If this node lags too, clients' writes must give way. Only a node that could lose its lease is spared.
	isPressed := func(p *peers.Peer) bool {
		lagsAlone := p.Is(wire.ApplierLags) && !r.self.Is(wire.ApplierLags)
		return !p.IsSilent() && p.Is(wire.Leased) && (lagsAlone || p.Is(wire.Burdened))
	}
	if isPressed(r.self) || slices.ContainsFunc(r.peers.Others(), isPressed) {
		return
	}
	if l.steps.Due(r.awake, choreStep) {
		askForChores(r, r.cfg.Machine.MoreChores, r.clocks.Dating().Due(r.now))
	}
}

// askForChores has the applier find them, since they follow from the machine's state.
func askForChores(r *Replica, find func(wire.Time) [][]byte, date wire.Time) {
	r.chores.isAsking = true
	r.applier.Ask(func() {
		commands := find(date)
		r.applier.Tell(func() {
			r.chores.isAsking = false
			if date.Wall != 0 {
				r.chores.mayHaveMore = len(commands) > 0
			}
			orderChores(r, commands)
		})
	})
}

func orderChores(r *Replica, commands [][]byte) {
	if r.leader == nil {
		return
	}
	for _, command := range commands {
		switch {
		case !r.intake.AdmitsChore(r.now.Mono, &r.chores.room, r.cfg.Machine.ChoreNeedsRoom(command), len(command)):
			r.chores.mayHaveMore = false
		case r.preloader.IsNeeded():
			r.chores.add(command, r.cfg.Machine.Parse(command))
		default:
			r.proposeQuietly(wire.Write{Command: r.cfg.Machine.GatherInputs(command, machine.Thorough).Command})
		}
	}
}

// proposeUnanswered awaits no answer. Otherwise a tick that met a takeover would count as an
// overdue write, and an idle node would refuse the next burst from its clients.
func proposeUnanswered(r *Replica, w wire.Write) *proposal {
	p := r.propose(w, writeTimeout, func([]byte, error) {})
	if p != nil {
		p.answerAll(nil)
	}
	return p
}

// proposeQuietly proposes a chore.
func (r *Replica) proposeQuietly(w wire.Write) (isTaken bool) {
	p := proposeUnanswered(r, w)
	if p == nil {
		return false
	}
	p.chore = true
	r.origin.choreBytes += p.write.Size()
	return true
}

// Bounds returns the replica's own, which it keeps up to date.
func (r *Replica) Bounds() *peers.Bounds { return &r.bounds }
