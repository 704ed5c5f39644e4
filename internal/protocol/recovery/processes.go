package recovery

import (
	"slices"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Processes keeps a folder's list of the processes that ran on it.
//
// A log may name a process that ran under a voter's name on another folder. That folder may hold votes which
// this one lacks. No node can tell whether it is gone, so `perch recover` asks the operator: see Strangers.
type Processes struct {
	history machine.History
	changed bool // since the last save

	// A change can wait for the checkpoint that the Join brings, unless the folder's past was unknown.
	urgent bool
}

// NewProcesses starts from what the folder holds.
func NewProcesses(h machine.History) Processes { return Processes{history: h} }

// History returns the list.
func (p *Processes) History() machine.History { return p.history }

// Joined records that the folder has caught up past its process's Join, at or before a slot. The saved
// checkpoint may trail, and after a restart still name a process of the folder that this one has replaced.
func (p *Processes) Joined(slot wire.Slot) {
	all := p.history.Processes
	p.urgent = p.history.Since == 0
	p.history = machine.History{Processes: all[max(0, len(all)-machine.PastProcesses):], Since: slot}
	p.changed = true
}

// IsUrgent reports whether the list is worth a save of its own.
func (p *Processes) IsUrgent() bool { return p.urgent }

// TakeUnsaved returns the History for a save, or nil.
func (p *Processes) TakeUnsaved() *machine.History {
	if !p.changed {
		return nil
	}
	p.changed = false
	p.urgent = false
	return new(p.history)
}

// Strangers returns the processes that some log shows under a node's name, and that did not run on its folder.
// It leaves out those that the folder has caught up past.
//
// A folder of an earlier release may have kept no list. It still cannot have run a process that would have begun one.
func Strangers(node *Tail, h machine.History, logs []*Tail) (strangers []wire.Incarnation) {
	from := max(node.Log.Through, h.Since)
	for _, log := range logs {
		for _, seen := range log.Sightings() {
			if seen.Node != node.Of.Node || seen.Slot < from || seen.Peer == node.Of {
				continue
			}
			wouldBeListed := h.Since != 0 || seen.Incarnation.IsListed()
			if wouldBeListed && !slices.Contains(h.Processes, seen.Incarnation) {
				strangers = append(strangers, seen.Incarnation)
			}
		}
	}
	return strangers
}
