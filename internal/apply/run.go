package apply

import (
	"slices"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/agreement"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/cpucache"
)

// Any command counts as at least this much work.
const minCommandWork = 2560

// A runner is the part of an Applier that only the holder of its turn may touch.
type runner struct {
	cfg        *Config
	meter      *meter
	slots      []*Slot // in log order
	changeHash uint64
	warmth     warmth

	command int           // how many of the first slot's have run
	timed   time.Duration // the last look at the stopwatch, which ends one command and begins the next

	// The last command of a slot is answered once the loop can take the slot. Otherwise
	// its client's next command might find the last still counted against its user.
	lastCaller machine.Done
	lastReply  []byte
}

// advance runs the first slot's commands until they have cost so much.
func (r *runner) advance(budget int) (work int, isFinished bool) {
	s := r.slots[0]
	more := s.Op != nil
	if more && r.command == 0 {
		r.start(s)
	}
	mayBlock := r.cfg.MayBlock()
	if more && (mayBlock || !s.Footprint.Quick) {
		r.timed = r.cfg.Stopwatch()
	}
	for more && work < budget {
		var cost int
		cost, more = r.execute(s, mayBlock)
		work += cost
	}
	if !more {
		r.finish(s)
	}
	return max(work, minCommandWork), !more
}

// start comes before the slot can change anything that a read sees.
func (r *runner) start(s *Slot) {
	s.room = spareChanges.Get().(*[]machine.Mutation)
	const recordsPerSlot = 3
	usual := s.Commands + recordsPerSlot
	s.Changes = slices.Grow(*s.room, usual)
	cpucache.FetchToWrite(s.Changes[:usual])
	r.cfg.Gate.Start(s.Number)
}

var spareChanges = sync.Pool{New: func() any { return new([]machine.Mutation) }}

func (o *Outcome) recycle() {
	if o.room != nil {
		clear(o.Changes)
		*o.room = o.Changes[:0]
		spareChanges.Put(o.room)
	}
}

// execute runs a slot's next command.
func (r *runner) execute(s *Slot, mayBlock bool) (work int, more bool) {
	r.warmth.prepare(r.slots, r.cfg.Hints)
	if mayBlock && s.Commands == 1 {
		r.meter.begin(s.Footprint.User, r.timed)
	}
	var result machine.Result
	result, s.Changes = s.Op.Apply(s.Number, s.Callers != nil, s.Changes)
	var took time.Duration
	if mayBlock || !s.Footprint.Quick {
		took = r.cfg.Stopwatch() - r.timed
		r.timed += took
		s.Took += took
	}
	r.warmth.use(result.Keys)
	if result.Deferral != nil {
		s.Deferred = append(s.Deferred, Deferred{*result.Deferral, r.command})
		s.Reply = result.Reply
	} else if result.Sequel != nil {
		s.Sequels = append(s.Sequels, Sequel{result.Sequel, result.Reply, r.command})
		s.Reply = result.Reply
	} else if s.Callers != nil {
		r.answer(s, &result)
	}
	r.command++

	work = max(result.Work, len(result.Reply), minCommandWork)
	s.billFor(result.User).Add(work, wire.CommandSize(result.Size), result.Keys)
	if mayBlock {
		work += r.meter.end(result.User, work, took)
	}
	return work, result.More
}

func (o *Outcome) billFor(user machine.User) *admission.Bill {
	if len(o.Bills) == 0 || o.Bills[len(o.Bills)-1].User != user {
		o.Bills = append(o.Bills, admission.Bill{User: user})
	}
	return &o.Bills[len(o.Bills)-1]
}

func (r *runner) answer(s *Slot, result *machine.Result) {
	done := s.Callers.Claim(r.command)
	if !result.More {
		s.Reply = result.Reply
		r.lastCaller = done
		r.lastReply = result.Reply
	} else if done != nil {
		r.cfg.Reply(done, result.Reply)
	}
}

func (r *runner) answerLast() {
	done, reply := r.lastCaller, r.lastReply
	r.lastCaller = nil
	r.lastReply = nil
	if done != nil {
		r.cfg.Reply(done, reply)
	}
}

// finish hashes one slot at a time, since nodes save at different slots and keep only each key's last change.
func (r *runner) finish(s *Slot) {
	r.cfg.Gate.Finish(s.Number)
	if s.IsHashed {
		r.changeHash = agreement.HashChanges(r.changeHash, s.Changes)
	}
	s.ChangeHash = r.changeHash
	s.StreamHash = r.cfg.Machine.StreamHash()
	r.slots[0] = nil
	r.slots = r.slots[1:]
	r.command = 0
}
