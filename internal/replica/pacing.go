package replica

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/debt"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file joins package debt to the replica.

// pacing is this node's measure of itself, and what its reports say of that.
type pacing struct {
	meter debt.Meter
	path  debt.Path
	lead  wire.Lead // that the path leads to
	told  wire.Pacing
}

func (p *pacing) noteReceived(s *slot, e *wire.Entry) {
	p.meter.NoteReceived(weightOf(s, e))
	p.path.NoteReceived(debt.Weight(s.commands, len(e.Command)))
}

// weightOf is zero for a slot that is no client's.
func weightOf(s *slot, e *wire.Entry) int {
	if s.op == nil || s.footprint.User == machine.Unmetered {
		return 0
	}
	return debt.Weight(s.commands, len(e.Command))
}

// reviewPace runs once a beat.
func reviewPace(r *Replica) {
	p := &r.pacing
	if r.cfg.Usage != nil {
		p.told.Runs, p.told.Saves = p.meter.Read(debt.Reading{
			Usage: r.cfg.Usage(), Mono: r.now.Mono,
			ApplierLag: applierLag(r), IsBacklogged: r.isBacklogged(), IsCatchingUp: !r.permit.held && r.monitor.IsBehind(r.awake),
			DisksAreBusy: r.monitor.DisksAreBusy(r.awake),
		})
	}
	if p.lead != r.lead {
		p.lead = r.lead
		p.path.NoteNewLeader()
	}
	p.path.Review(r.awake, r.pressure.IsHeavy())
	r.intake.ReviewPace(r.awake, r.stuckWrite(), p.path.Allows(r.awake))
	p.told.Wants = r.intake.Pace().Wants()
}

// PaceStatus has rates in writes a second, of the size that the log now brings. Zero stands for no known limit.
type PaceStatus struct {
	Carries float64       // what this node's processors and disk could carry
	Debt    time.Duration // how far behind they are
	Allowed float64       // what its own clients may write
}

func paceStatus(r *Replica) PaceStatus {
	writes, told := r.pressure.WriteRate(), &r.pacing.told
	inWrites := func(rate float64) float64 {
		if rate == debt.Unlimited {
			return 0
		}
		return max(rate*writes/float64(debt.Weight(int(writes), int(r.pressure.ByteRate()))+1), 1)
	}
	own := debt.Node{Pacing: wire.Pacing{Runs: wire.Capacity{Rate: told.Runs.Rate}, Saves: wire.Capacity{Rate: told.Saves.Rate}}}
	return PaceStatus{Carries: inWrites(own.Allows()), Debt: max(applierLag(r), told.Saves.Debt), Allowed: inWrites(r.intake.Pace().Rate())}
}
