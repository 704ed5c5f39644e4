package kv

import (
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A staged is one parsed command. It is applied in three stages, with nothing in between.
type staged interface {
	// These are as in machine.Op.
	Footprint() machine.Footprint
	AppendLoads(loads []machine.Load) []machine.Load

	// Order gives the command its place in the log.
	Order(number)

	// Run carries it out, and Work returns what that cost.
	Run(wantReply bool) (reply []byte)
	Work() int

	// Settle appends its changes for the disk.
	Settle(changes []machine.Mutation) []machine.Mutation
}

// A single is the machine.Op of a slot that holds one command.
type single struct {
	staged
	machine *Machine
	size    int
}

func (p *parser) parseSingle(command []byte) single {
	return single{p.parse(command), p.machine, len(command)}
}

func (s single) Apply(slot wire.Slot, wantReply bool, changes []machine.Mutation) (result machine.Result, _ []machine.Mutation) {
	s.machine.beginBatch(slot)
	changes = s.apply(&result, wantReply, changes)
	return result, s.machine.endBatch(changes)
}

func (s single) AppendLoads(loads []machine.Load) []machine.Load {
	return withoutSupplied(s.staged.AppendLoads(loads), len(loads))
}

// apply carries the command out as the current one of the running batch.
func (s single) apply(result *machine.Result, wantReply bool, changes []machine.Mutation) []machine.Mutation {
	if s.machine.window.IsOn() {
		if o := readerOf(s.staged); o != nil {
			s.machine.takeInputs(o)
			changes = s.carryOut(result, wantReply, changes)
			s.machine.dropInputs(o)
			return changes
		}
	}
	return s.carryOut(result, wantReply, changes)
}

func (s single) carryOut(result *machine.Result, wantReply bool, changes []machine.Mutation) []machine.Mutation {
	m, o := s.machine, opOf(s.staged)
	if o != nil {
		if m.scripts.clock.isHeld() {
			o.distrustDate()
		}
		if d := o.deferralBeforeRun(); d != nil {
			*result = machine.Result{Reply: replyDeferred, User: o.user, Work: o.entryWork(), Size: s.size, Keys: len(o.keys), Deferral: d}
			return m.suspend(changes, d)
		}
		if !o.mayBeDeferred() && o.lacksInputs() { // No node of this level sends such a command.
			*result = machine.Result{Reply: replyNoInputs, User: o.user, Size: s.size}
			return changes
		}
	}
	s.Order(m.batch.current())
	var endingWork int
	if o != nil {
		changes, endingWork = o.endOverdueKeys(changes, o.keys, o.hashes)
		if endingWork > 0 && m.stopsHere() {
			return changes
		}
	}
	s.run(result, wantReply)
	result.Work += endingWork
	return m.suspend(s.Settle(changes), result.Deferral)
}

// run fills in a result. One is too large for registers, and to return it would cost a stalled copy at each level.
func (s single) run(result *machine.Result, wantReply bool) {
	result.Reply = s.Run(wantReply)
	result.User = machine.Unmetered
	result.Size = s.size
	result.Work = s.Work()
	if o := opOf(s.staged); o != nil {
		result.User = o.user
		result.Keys = len(o.keys)
		result.Deferral = o.deferral
		if o.stopped && o.guarded && wantReply {
			result.Sequel = s.staged.(*guardedOp).sequel()
		}
	} else if memo, ok := s.staged.(memoOp); ok {
		result.User = memo.Footprint().User
	}
}
