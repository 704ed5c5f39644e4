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

func (s single) Apply(slot wire.Slot, wantReply bool, changes []machine.Mutation) (machine.Result, []machine.Mutation) {
	s.machine.beginBatch(slot)
	result, changes := s.apply(wantReply, changes)
	return result, s.machine.endBatch(changes)
}

// apply carries the command out as the current one of the running batch.
func (s single) apply(wantReply bool, changes []machine.Mutation) (machine.Result, []machine.Mutation) {
	s.Order(s.machine.batch.current())
	result := s.run(wantReply)
	return result, s.Settle(changes)
}

func (s single) Query() machine.Result {
	o := opOf(s.staged)
	if o == nil {
		return s.run(true)
	}
	if o.command.Kind == Watch || o.isKeptRead() || s.staged != staged(o) || len(o.watched) > 0 {
		return machine.Result{} // It writes no key, but it does use the applier's state.
	}
	o.desk = s.machine.queryDesks.Get().(*desk)
	defer s.machine.queryDesks.Put(o.desk)
	return s.run(true)
}

func (s single) run(wantReply bool) machine.Result {
	result := machine.Result{Reply: s.Run(wantReply), User: machine.Unmetered, Size: s.size}
	result.Work = s.Work()
	if o := opOf(s.staged); o != nil {
		result.User = o.user
		result.Keys = len(o.keys)
	} else if memo, ok := s.staged.(memoOp); ok {
		result.User = memo.Footprint().User
	}
	return result
}
