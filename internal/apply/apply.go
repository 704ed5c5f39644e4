// Package apply carries out released slots, in log order.
package apply

import (
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A Slot is one that has been released (R5).
type Slot struct {
	Number wire.Slot
	Op     machine.Op // nil if the slot has no command, or is out of its origin's sequence

	// Commands is how many the slot holds. It is only for Waiting.
	Commands int

	// WantsReplies says that a client of this node is waiting for it.
	WantsReplies bool
}

// Config is what an Applier is made of.
type Config struct {
	// Start is called before the first command of a slot can change anything that a read sees.
	Start func(wire.Slot)

	// Stopwatch times reads of the disk.
	Stopwatch func() time.Duration
}

// An Applier takes released slots, and gives back their replies and their changes for the disk.
//
// It runs one command at a time, in the order of the log. So the data is always the result of
// a prefix of the log, on every node, and a command may depend on anything that came before it.
//
// The price is that no command passes a slow one. Slowness is therefore kept out of the log: keys
// are loaded before their command is released, and origins space out costly commands.
//
// An Applier has no goroutine or clock of its own. Its host calls Step, and decides when to pause.
type Applier struct {
	cfg     Config
	slots   []Slot // in log order
	waiting int    // the commands in them

	// These are of the first slot. A checkpoint covers whole slots, so its changes wait here for its end.
	command int // how many have run
	changes []machine.Mutation
}

// Progress is what one Step has done.
type Progress struct {
	Slot wire.Slot

	// DiskTime is how long the step waited for the disk. Such a step runs no command.
	DiskTime time.Duration

	// Ran says that the slot's command with this index has run, and with what result.
	Ran     bool
	Command int
	Result  machine.Result

	// Finished says that the whole slot is applied. Changes are all of its own, and valid until the next Step.
	Finished bool
	Changes  []machine.Mutation
}

// New returns an Applier that has nothing to do.
func New(cfg Config) *Applier { return &Applier{cfg: cfg} }

// Add takes the next slot of the log.
func (a *Applier) Add(s Slot) {
	a.slots = append(a.slots, s)
	a.waiting += s.Commands
}

// Waiting returns how many commands the backlog holds.
func (a *Applier) Waiting() int { return a.waiting }

// Backlog returns how many slots are released and not finished.
func (a *Applier) Backlog() int { return len(a.slots) }

// Step runs the next command, or else reads one of its keys from the disk. There must be a backlog.
func (a *Applier) Step() Progress {
	s := a.slots[0]
	progress := Progress{Slot: s.Number}
	switch {
	case s.Op == nil:
		a.finish(&progress)
	case s.Op.NeedsDisk(s.WantsReplies):
		start := a.cfg.Stopwatch()
		s.Op.Load()
		progress.DiskTime = a.cfg.Stopwatch() - start
	default:
		a.run(s, &progress)
	}
	return progress
}

func (a *Applier) run(s Slot, progress *Progress) {
	if a.command == 0 {
		clear(a.changes)
		a.changes = a.changes[:0]
		a.cfg.Start(s.Number)
	}
	progress.Ran = true
	progress.Command = a.command
	progress.Result, a.changes = s.Op.Apply(s.Number, s.WantsReplies, a.changes)
	a.command++
	if !progress.Result.More {
		progress.Changes = a.changes
		a.finish(progress)
	}
}

func (a *Applier) finish(progress *Progress) {
	progress.Finished = true
	a.waiting -= a.slots[0].Commands
	a.slots[0] = Slot{}
	a.slots = a.slots[1:]
	a.command = 0
}
