package replica

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/clocktrust"
	"github.com/perchdb/perch/internal/wire"
)

// This file gives package clocktrust its evidence, and logs its verdicts (R9).

// noticeStep must see each reading of the clocks before the replica acts on it.
func (r *Replica) noticeStep(now wire.Time) {
	step := r.wall.Read(now)
	if step.Abs() > r.cfg.MaxClockOffset {
		r.cfg.Log.Warn("this node's wall clock stepped by more than max_clock_offset", "step", step.Round(time.Millisecond))
	}
}

// compareClocks takes an answer to a renewal, which may be this node's own.
func (r *Replica) compareClocks(from *peer, answer *wire.Grant) {
	if r.cfg.MaxClockOffset == 0 || r.empty() {
		return
	}
	if from != r.self {
		r.wall.Compare(from.Node, answer)
	}
	var room [8]clocktrust.Voter
	voters := room[:0]
	for _, v := range r.chosen.view.Voters {
		p := r.byName[v.Node]
		voters = append(voters, clocktrust.Voter{Node: p.Node, Self: p == r.self, Silent: p.silent})
	}
	wasBad := r.badClock()
	r.wall.Review(voters)
	switch bad, ahead := r.wall.Bad(); {
	case bad && !wasBad:
		r.cfg.Log.Warn("this node's wall clock is outside max_clock_offset, so hot keys are slower here: check its time service",
			"ahead", ahead.Round(time.Millisecond), "max_clock_offset", r.cfg.MaxClockOffset)
	case wasBad && !bad:
		r.cfg.Log.Info("this node's wall clock is back within max_clock_offset")
	}
}

func (r *Replica) badClock() bool {
	bad, _ := r.wall.Bad()
	return bad
}
