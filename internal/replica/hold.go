package replica

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/calendar"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/clocks"
)

// This file joins a node's view of the clocks to the log's hold on time (R41).

// tellTime runs once a beat. Any node may be the only one to have seen the clocks step, so any may propose a motion.
func tellTime(r *Replica) {
	logged, mayHold := r.cfg.Machine.Hold()
	r.clocks.SetTimeOfDay(r.now, clocks.Log{
		Hold: logged, MayHold: mayHold || r.life.hasHeldTail, IsRunning: r.hasLeader() && r.phase.JoinSlot() != 0,
		Past: r.cfg.Machine, IsWhole: r.phase.JoinSlot() != 0 && r.disk.saved >= r.phase.JoinSlot(), HasTail: r.life.hasHeldTail,
	})
	r.clocks.AnswerConfirmations(r.now)
	motion, isDue := r.clocks.Motion(r.now, r.leader != nil)
	if isDue && r.hasLeader() && r.life.motions.Due(r.awake, choreInterval) {
		r.proposeQuietly(wire.Write{Command: r.cfg.Machine.MoveHold(motion)})
	}
}

// ConfirmStep has the log believe a step of the clocks, if that is still as the operator has seen it.
func ConfirmStep(r *Replica, serial uint64, step time.Duration, done machine.Done) {
	r.readClock()
	r.clocks.Confirm(r.now, clocks.Confirmation{Serial: serial, Step: step, Then: func(motion calendar.Motion, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		r.propose(wire.Write{Command: r.cfg.Machine.MoveHold(motion)}, writeTimeout, done)
	}})
}
