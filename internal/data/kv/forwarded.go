package kv

import (
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
)

// A forwardedRead implements machine.Query.
type forwardedRead struct {
	*op
	fullAllowance int
}

// ParseForwarded reads a command that a peer has forwarded. It returns nil if only the log can answer that. Any goroutine may call it.
func (m *Machine) ParseForwarded(command []byte) machine.Query {
	p := parser{machine: m}
	parsed := p.parse(command)
	if f := parsed.Footprint(); f.Writes || len(f.Keys) == 0 {
		return nil
	}
	o := opOf(parsed)
	if o == nil {
		return forwardedLookup{parsed}
	}
	if parsed != staged(o) || o.command.Kind != Read || o.isKeptRead() || len(o.watched) > 0 || o.heir != nil { // It writes no key, but it does use the applier's state.
		return nil
	}
	return forwardedRead{o, o.allowance}
}

func (r forwardedRead) Look(memory machine.Memory, room int) (machine.Result, gate.Sight) {
	o := r.op
	o.desk = o.machine.queryDesks.Get().(*desk)
	defer o.machine.queryDesks.Put(o.desk)
	c := &o.desk.call
	c.deadlineState = deadlineState{} // in case it does not run
	c.memory, c.room = memory, room
	o.allowance = r.fullAllowance
	if room > 0 {
		o.allowance = min(o.allowance, workPerCollectionByte*room)
	}
	reply := o.Run(true)
	return machine.Result{Reply: reply, Work: o.Work()}, c.sight()
}

// A forwardedLookup reads a record that the machine keeps in memory, such as the masters.
type forwardedLookup struct{ staged }

func (l forwardedLookup) Look(machine.Memory, int) (machine.Result, gate.Sight) {
	return machine.Result{Reply: l.Run(true)}, gate.Sight{}
}
