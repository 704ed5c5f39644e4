package replica

import (
	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// The rules of release rest on a node's own bookkeeping. These assertions check it, in production
// too: a node that has lost track must stop, which costs time, and not answer, which may cost a
// right answer. Package paxos checks the log itself in the same way.
//
// None of them looks at a message or a command, so no peer or client can trip one.

func assert(holds bool, invariant string) {
	if !holds {
		panic("replica: broken invariant: " + invariant)
	}
}

// assertReportable is called before this node's report is used, by itself or by its peers.
func assertReportable(r *Replica) {
	assert(r.phase.MayAnswer() || r.permit.lease.Until == 0, "the gate is closed at a node that may not answer (R21)")
	assert(!r.phase.IsFrozen() || r.leader == nil, "a frozen process does not lead (R14)")
	if r.phase.IsEmpty() {
		return
	}
	log := r.log
	assert(r.phase.JoinSlot() <= log.Chosen(), "a process counts on no Join that is not chosen (R13)")
	assert(r.peers.View() == r.chosen.view, "voters are counted by the view of the last chosen slot (R15)")
	assert(log.Ballot() == r.lead.Ballot, "a receipt is for the ballot that its report names (R6)")
	assert(log.Accepted() <= log.Received(), "a vote is for a slot that was received")
	assert(log.Chosen() == r.chosen.slot, "the view is that of the last chosen slot (R8, R15)")
	assert(r.settled.slot <= log.Chosen(), "only a chosen slot is released (R5)")
	assert(r.disk.issued <= r.settled.slot, "only released values are saved (R5)")
	assert(wire.Slot(len(r.slots)) == log.Highest()-r.settled.slot, "a slot is kept until it is released (R7)")
	assert(!r.permit.tooWide, "the permit reflects every slot that is reported received (R8, R15)")
}

// assertRunnable is called before a write goes to the applier, which reveals it.
func assertRunnable(r *Replica, s *slot) {
	assert(s.number <= r.log.Chosen(), "only a chosen write runs (R5)")
	if s.footprint.Writes && len(s.footprint.Hashes) > 0 || s.footprint.Closes != 0 {
		assert(s.mark != nil, "a write keeps its marks until it has run (R7)")
	}
	if s.footprint.Total && s.op != nil {
		assert(s.restricts, "a write to all keys keeps the permit closed until it has run (R7)")
	}
}

// assertSettleable is called before a slot's changes go to the disk.
func assertSettleable(r *Replica, s *slot, finished *apply.Slot) {
	assert(s.number == r.settled.slot+1, "slots are settled in log order, without gaps")
	assert(s.number == finished.Number, "slots are applied in log order, without gaps")
	started, applied := r.cfg.Gate.Progress()
	assert(started >= s.number || s.op == nil, "readers are told of a slot before it runs (R20)")
	assert(applied >= s.number, "no mark outlives its slot (R7)")
}
