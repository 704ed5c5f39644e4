// Package apply carries out released slots, in log order, beside the protocol's loop.
//
//	apply.go   what the loop and the applier say to each other
//	run.go     running commands
//	warm.go    fetching their keys' memory ahead
//	meter.go   timing their waits for the disk
package apply

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// A step ends once its commands have cost stepWork. That is 1,024 small writes, or a millisecond or two.
	stepWork = 1024 * minCommandWork

	// The loop runs up to this many quick commands itself. To wake a thread would cost as much, and delay them.
	maxLoopCommands = 64

	// The applier waits while the slots that the loop has yet to take have cost this much. That bounds their changes.
	maxUntakenWork = 32 * stepWork
)

// A Slot is one that has been released (R5). It belongs to the applier from Add until Take returns it.
type Slot struct {
	Number    wire.Slot
	Op        machine.Op // nil if the slot has no command, or is out of its origin's sequence
	Footprint machine.Footprint
	Commands  int
	Command   []byte // that Op was parsed from

	// IsHashed says that its changes count toward ChangeHash (R21).
	IsHashed bool

	// Callers is nil unless a client of this node is waiting for the slot.
	Callers Callers

	Outcome
}

// Callers are those who wait for the commands of one slot.
type Callers interface {
	// Claim returns whom the applier must give the reply to a command, or nil.
	Claim(command int) machine.Done
}

// An Outcome is what came of a slot.
type Outcome struct {
	Changes []machine.Mutation // valid until the next Take

	// These cover the whole log through this slot.
	ChangeHash, StreamHash uint64

	// Bills say what the commands cost. Consecutive commands of one user share a bill.
	Bills []admission.Bill

	// Took is how long the slot ran. It is zero for a quick one.
	Took time.Duration

	// Reply is that of the last command, if the slot has Callers.
	Reply []byte

	Deferred []Deferred
	Sequels  []Sequel

	room *[]machine.Mutation // that Changes came from
}

// Deferred is one of a slot's commands that has not run. Its caller has had no answer.
type Deferred struct {
	machine.Deferral
	Command int
}

// A Sequel is that of one of a slot's commands: see machine.Result. Its caller has had no answer.
type Sequel struct {
	Read, Reply []byte
	Command     int
}

// A Host gives an Applier its goroutine. Any goroutine may call these functions, and none may wait.
type Host struct {
	// Wake sees that Step is called soon.
	Wake func()

	// Reply sees that a caller gets its reply, at the latest soon after the next EndStep. Calls of these two never overlap.
	Reply func(done machine.Done, reply []byte)

	// EndStep follows each step. hasNews says that the loop must come for slots or errands.
	EndStep func(hasNews bool)

	// MayBlock reports whether even a quick command may have to wait, since some keys are only on disk.
	MayBlock func() bool

	// DiskBehind reports whether there is no room for more changes. What a write makes stays in memory
	// until it is saved, and may be far larger than the write. So it is not enough to stop taking the log.
	DiskBehind func() bool

	// Stopwatch times commands.
	Stopwatch func() time.Duration
}

// Alone is the Host of a caller that is its own loop, and calls Step until it has all that it added.
var Alone = Host{
	EndStep:    func(bool) {},
	MayBlock:   func() bool { return false },
	DiskBehind: func() bool { return false },
	Stopwatch:  func() time.Duration { return 0 },
}

// Config is what an Applier is made of.
type Config struct {
	Host
	Machine machine.Machine
	Gate    *gate.Gate
	Hints   machine.Hints // may be nil
}

// An Applier owns the state machine. It takes released slots, and gives back their changes for the disk. This
// is the only place where a write is revealed: in the data, to the reads held for it, and to its client.
//
// It runs one command at a time, in the order of the log. So the data is always the result of
// a prefix of the log, on every node, and a command may depend on anything that came before it.
//
// The price is that no command passes a slow one. Slowness is therefore kept out of the log: keys
// are loaded before their command is released, and origins space out costly commands. What is
// slow all the same holds up no lease, report or vote, because the loop never waits for the applier.
//
//	loop ── Add ──► waiting ── Step ──► finished ── Take ──► loop
//
// An Applier has no goroutine or clock of its own. Its host calls Step from one goroutine, or as an
// event of the simulator. The other methods are for the loop, unless they say otherwise.
type Applier struct {
	cfg Config

	waiting, finished   line[*Slot]
	errands, forTheLoop line[func()]

	backlog     atomic.Int64 // the weight of the slots that are not finished
	untakenWork atomic.Int64
	halted      atomic.Bool
	meter       meter

	taken *Slot // the last that Take returned

	// Whoever holds turn is the applier, as far as the machine and the gate are concerned.
	turn   sync.Mutex
	runner runner
}

// New returns an Applier that has nothing to do. StartFrom must come before Add.
func New(cfg Config) *Applier {
	a := &Applier{cfg: cfg}
	a.runner = runner{cfg: &a.cfg, meter: &a.meter}
	return a
}

// StartFrom says that the machine has the state of a checkpoint. The applier must be new, or drained.
func (a *Applier) StartFrom(c *wire.Checkpoint) (streamHash uint64) {
	a.turn.Lock()
	defer a.turn.Unlock()
	a.runner.changeHash = c.Changes
	a.cfg.Gate.Finish(c.Slot)
	return a.cfg.Machine.StreamHash()
}

// Drain waits for the step in progress, and then drops every slot, finished or not. The loop
// may then use the machine, until it next calls Add or Ask. It must replace the state.
func (a *Applier) Drain() {
	a.turn.Lock()
	defer a.turn.Unlock()
	runAll(&a.errands)
	a.waiting.clear()
	a.finished.clear()
	a.backlog.Store(0)
	a.untakenWork.Store(0)
	a.runner = runner{cfg: &a.cfg, meter: &a.meter}
}

// Halt sees that no further command begins, for good.
func (a *Applier) Halt() { a.halted.Store(true) }

// Add takes the next slot of the log. It runs after the next Nudge.
func (a *Applier) Add(s *Slot) {
	a.backlog.Add(s.weight())
	a.waiting.push(s)
}

// weight counts a large command as several, so that a bound on the backlog bounds its memory too.
func (s *Slot) weight() int64 {
	const bytesPerCommand = 4 << 10
	return int64(max(s.Commands, len(s.Command)/bytesPerCommand, 1))
}

// Work is the sum of the bills.
func (o *Outcome) Work() (work int64) {
	for i := range o.Bills {
		work += int64(o.Bills[i].Work)
	}
	return work
}

// Backlog returns how many commands are released, and in slots that are not finished.
func (a *Applier) Backlog() int { return int(a.backlog.Load()) }

// Take returns the next slot that is finished, or nil.
func (a *Applier) Take() *Slot {
	if a.taken != nil {
		a.taken.recycle()
	}
	a.taken, _ = a.finished.pop()
	if a.taken != nil {
		a.untakenWork.Add(-a.taken.Work())
	}
	return a.taken
}

// Ask has a function called between two commands, after the next Nudge. It may use the machine.
func (a *Applier) Ask(errand func()) { a.errands.push(errand) }

// Tell has a function called by the loop's next Hear. It is for errands, and for the callbacks of held reads.
func (a *Applier) Tell(news func()) { a.forTheLoop.push(news) }

// Hear calls the functions that Tell was given.
func (a *Applier) Hear() { runAll(&a.forTheLoop) }

// Nudge ends each round of the loop, and sees that all work gets done. It never waits.
func (a *Applier) Nudge() {
	if a.Backlog() > maxLoopCommands || !a.turn.TryLock() {
		a.cfg.Wake()
		return
	}
	if !a.cfg.MayBlock() {
		a.run(maxLoopCommands*minCommandWork, true)
	}
	hasReads := a.cfg.Gate.Resume()
	a.cfg.EndStep(false)
	a.turn.Unlock()
	if hasReads || a.hasWork() {
		a.cfg.Wake()
	}
}

// Step does a millisecond or two of work, or one long command. It reports whether there is more.
func (a *Applier) Step() (more bool) {
	a.turn.Lock()
	defer a.turn.Unlock()
	runAll(&a.errands)
	a.run(stepWork, false)
	hasReads := a.cfg.Gate.Resume()
	a.cfg.EndStep(!a.finished.isEmpty() || !a.forTheLoop.isEmpty())
	return hasReads || a.hasWork()
}

func (a *Applier) hasWork() bool { return !a.errands.isEmpty() || a.Backlog() > 0 && a.mayRun() }

func (a *Applier) mayRun() bool {
	return !a.halted.Load() && a.untakenWork.Load() < maxUntakenWork && !a.cfg.DiskBehind()
}

// run carries out commands until they have cost so much. Only its first slot may be
// slow, since the replies of those before would wait for it.
func (a *Applier) run(budget int, onlyQuick bool) {
	r := &a.runner
	r.slots = a.waiting.popAll(r.slots)
	for budget > 0 && len(r.slots) > 0 && a.mayRun() {
		s := r.slots[0]
		if onlyQuick && !s.isQuick() {
			return
		}
		work, isFinished := r.advance(budget)
		budget -= work
		if isFinished {
			a.backlog.Add(-s.weight())
			a.untakenWork.Add(s.Work())
			a.finished.push(s)
		}
		r.answerLast()
		onlyQuick = true
	}
}

func (s *Slot) isQuick() bool { return s.Op == nil || s.Footprint.Quick }
