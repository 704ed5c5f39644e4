package replica

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file joins package version to the replica (R29).

// levelBeats is how many beats pass before a write about levels is made again.
const levelBeats = 10

// RaiseLevel switches on the features through a level, if every member runs a build that has them.
// The order quotes the Moment of the status on which it was based.
func RaiseLevel(r *Replica, seen Moment, level wire.Level, done machine.Done) {
	r.readClock()
	if seen.isStale(r.self.Incarnation, r.now.Mono) { // Its command may have failed, and the operator count on the way back.
		done(nil, fmt.Errorf("%w: the order came too late", machine.ErrTryAgain))
		return
	}
	if err := r.refusal(); err != nil {
		done(nil, err)
		return
	}
	for _, m := range r.chosen.view.Members {
		// The log has the offer of a member that is down. But it may be down in order to go back.
		if p := r.peers.Get(m.Node); p.IsSilent() || p.Incarnation != m.Incarnation {
			done(nil, fmt.Errorf("%w: %s is down or has only just started, so its build is not known", machine.ErrTryAgain, m.Node))
			return
		}
	}
	r.propose(wire.Write{Raise: level}, writeTimeout, func(_ []byte, err error) {
		if err == nil && r.chosen.levels.Active < level {
			err = fmt.Errorf("%w: not every member has said that it has feature level %d", machine.ErrTryAgain, level)
		}
		done(nil, err)
	})
}

// tendLevels runs once a beat. It makes this process's offer, and has the leader bring the machine to the cluster's level.
func tendLevels(r *Replica) {
	if r.beatCount%levelBeats != 0 {
		return
	}
	levels := r.chosen.levels
	if newest := r.cfg.Build.Newest; newest > version.Offered(levels, r.self.Incarnation) {
		proposeOnce(r, wire.Write{Offer: newest})
	}
	if r.leader == nil || levels.Active == 0 {
		return
	}
	if command := r.cfg.LevelCommand(levels.Active); command != nil {
		proposeOnce(r, wire.Write{Command: command})
	}
}

// proposeOnce keeps copies of a chore from piling up while nothing is chosen.
func proposeOnce(r *Replica, w wire.Write) {
	isSame := func(p *proposal) bool { return p.write.Offer == w.Offer && bytes.Equal(p.write.Command, w.Command) }
	if !slices.ContainsFunc(r.origin.unchosen, isSame) {
		r.proposeQuietly(w)
	}
}

// isBeyondBuild reports whether a message must be dropped for its level. That stops this node too, unless
// the sender is of an earlier era: a recovery may have gone on without the raise.
func isBeyondBuild(r *Replica, m *wire.Message) bool {
	err := r.cfg.Build.CheckMessage(m)
	if err != nil && m.Log.Era >= r.lead.Ballot.Era {
		r.out.Halt = err
	}
	return err != nil
}

// checkOwnLevel stops a node that has itself seen a raise chosen, to a level that it lacks.
func checkOwnLevel(r *Replica) {
	if err := r.cfg.Build.Check("the cluster", r.chosen.levels.Active); err != nil {
		r.out.Halt = err
	}
}
