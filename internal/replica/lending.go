package replica

import (
	"time"

	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/lending"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica/stamping"
	"github.com/perchdb/perch/internal/sys/awake"
)

// A new leader's stop times may be early for stamping.TakeoverSpell, and it needs up to this long to begin.
const longestPhaseOne = 500 * time.Millisecond

// takeBackLoans follows the marking of a slot's keys (R25).
func takeBackLoans(r *Replica, slot wire.Slot, keys [][]byte, stamp gate.Stamp) {
	lender, view := r.cfg.Lender, r.chosen.view
	lender.Receive(r.now.Mono, slot, keys, stamp)
	if !lender.LeavesRoom(r.now.Mono, stamp) {
		sample := keys[int(slot)%len(keys)]
		lender.Avoid(r.now.Mono, view.Span(view.RangeOf(sample)))
	}
}

// loanAdviser decides on what terms a node lends keys to caches (R25), so that writes do not wait for them.
type loanAdviser struct {
	ballot     wire.Ballot
	briefUntil awake.Time
	lends      bool // as of the last survey
}

func (a *loanAdviser) terms(r *Replica) lending.Terms {
	if a.ballot != r.lead.Ballot {
		a.ballot = r.lead.Ballot
		a.briefUntil = r.awake.Add(longestPhaseOne + stamping.TakeoverSpell)
	}
	terms := lending.Terms{Always: r.cfg.Tuning.AlwaysLend}
	terms.TakingOver = r.awake < a.briefUntil
	terms.Brief = terms.TakingOver || r.adviser.Suspects()
	switch {
	case r.life.stopAt != 0:
		terms.Refusal = "the node is stopping"
	case r.cfg.MaxClockOffset == 0 && r.cfg.TimeDaemon == nil:
		terms.Refusal = "writes have no stop times: set max_clock_offset or clock_source in the cluster file"
	case !r.wall.Relies():
		terms.Refusal = "the node does not trust its clock: see perch status"
	case r.peers.Farthest() < lending.FullTerm:
		terms.Refusal = "the voters are so near each other that writes would have to wait for caches"
	}
	return terms
}
