package replica

import (
	"slices"
	"time"

	"github.com/perchdb/perch/internal/policy/admission"
)

// A released command is carried out in two steps. First it is executed: its result is worked
// out from the values of its keys, and nothing changes. Then it is committed: the result goes
// into the data, its marks come off, and its client is answered.
//
//	released --> Start --done--> its chain's turn --> Commit --> settled
//	               |                   ^
//	               +--> Job: Execute --+   on one of the host's workers
//
// Most commands take a microsecond, far less than handing them to another core would. So each
// starts on the loop with a small budget. One that needs more, or needs the disk, is given up
// at no cost to the result, and becomes a Job. Jobs run side by side, and the loop goes on.
//
// Three things make that safe. The tracker hands out no slot until every earlier one with one of
// its keys or ties is committed, so a job's keys stand still. Only the loop commits, so
// everything else that commands share needs no lock. And a slot commits only after the one
// before it on its chain, however early it has its result.

const (
	// A command may do this much work on the loop, which takes about 0.1 ms.
	loopBudget = 256 << 10

	// One that another is waiting for may take a millisecond. Such commands cannot run side
	// by side, and on workers each would take a round of the loop.
	serialBudget = 2 << 20

	// A flush stops running commands once they have cost flushWork, so that a backlog delays
	// leases and reports by a few milliseconds at a time. That is about 2,000 small writes.
	flushWork = 5 << 20

	// Any slot counts as at least minSlotWork.
	minSlotWork = flushWork / 2048

	// A job is charged by the time that it took, since work does not count the disk. Any more
	// than maxChargedTime is put down to a pause of the process.
	workPerNanosecond = 2
	maxChargedTime    = 500 * time.Millisecond

	// maxJobs bounds one user's jobs at the host, and so the results that can come at once.
	maxJobs = 16

	// slotOverhead is about what a slot takes in memory besides its command and values.
	slotOverhead = 512
)

// A Job is a command for the host to execute away from the loop. The host calls Run on any
// goroutine, and then Replica.Finished. Jobs may start and finish in any order.
type Job struct {
	// User is whose command it is, so that the host can share its workers fairly.
	User admission.User

	slot *slot
}

// Run may take any time, and may wait for the disk.
func (j *Job) Run() { j.slot.op.Execute() }

// executor is the slots that are released and not yet settled.
type executor struct {
	queues []*jobQueue // none is idle

	busy   bool // released slots are waiting for the loop
	passed int  // the weight of those that have a result

	restUntil  time.Duration // see takeTurn
	flushBegan time.Duration // on the stopwatch
}

// A jobQueue is one user's jobs.
type jobQueue struct {
	user    admission.User
	waiting []*slot // oldest first
	running int     // at the host
}

func (x *executor) queueOf(user admission.User) *jobQueue {
	for _, q := range x.queues {
		if q.user == user {
			return q
		}
	}
	q := &jobQueue{user: user}
	x.queues = append(x.queues, q)
	return q
}

func (x *executor) hasJobsRunning() bool {
	return slices.ContainsFunc(x.queues, func(q *jobQueue) bool { return q.running > 0 })
}

// forget drops every slot. Jobs that are running still count until they finish.
func (x *executor) forget() {
	x.passed = 0
	for _, q := range x.queues {
		q.waiting = nil
	}
}

// execute gives released slots their turns, and settles those before which nothing is left.
func (r *Replica) execute() {
	x := &r.executor
	// What a write makes stays in memory until it is saved, and may be far larger than
	// the write. So it is not enough for the host to stop taking the log.
	if r.diskIsFull() {
		x.busy = false
		return
	}
	if left := x.restUntil - r.now.Mono; left > 0 {
		r.wakeIn(left)
	} else {
		r.tracker.EndRest()
	}
	x.busy = true
	for work := 0; x.busy && work < flushWork; {
		if s, ok := r.tracker.NextSettled(); ok {
			r.settle(s)
		} else if s, ok := r.tracker.NextReleased(); ok {
			work += r.takeTurn(s)
		} else {
			x.busy = false
		}
	}
	r.startJobs()
}

// takeTurn takes a slot as far as it can go on the loop, and returns the work done.
func (r *Replica) takeTurn(s *slot) (work int) {
	r.warmToRun(s.number)
	if !s.executed {
		work += r.startSlot(s)
	}
	if s.executed && r.tracker.Commit(s.number) {
		work += r.commit(s)
	}
	work = max(work, minSlotWork)
	r.tracker.Charge(work)
	// A commit of thousands of keys is long too. Its user's others then wait for as long as it took.
	// A renewal can be held up by one at the holder, one at the grantor and one at the holder again,
	// which on a slow machine is too close to a lease. The gaps let most renewals pass at once.
	if work > admission.LongWork {
		r.tracker.Rest()
		r.executor.restUntil = r.now.Mono + 2*(r.cfg.Stopwatch()-r.executor.flushBegan)
	}
	return work
}

// startSlot executes a slot's command, or else queues it for a worker.
func (r *Replica) startSlot(s *slot) (work int) {
	if s.op == nil {
		s.executed = true
		return 0
	}
	budget := loopBudget
	if r.tracker.HasFollowers(s.number) {
		budget = serialBudget
	}
	work, done := s.op.Start(s.wantsReply(), budget)
	if done {
		r.noteResult(s)
	} else {
		q := r.executor.queueOf(s.footprint.User)
		q.waiting = append(q.waiting, s)
	}
	return work
}

func (s *slot) wantsReply() bool { return s.own != nil && s.own.done != nil }

func (r *Replica) noteResult(s *slot) {
	s.executed = true
	s.weight = slotOverhead + s.op.Memory()
	r.executor.passed += s.weight
}

// startJobs hands the host as many jobs as it may have.
func (r *Replica) startJobs() {
	x := &r.executor
	for _, q := range x.queues {
		// Results pile up behind a slow job, so at their bound each user has one job at a time.
		limit := maxJobs
		if r.resultsFill(1) {
			limit = 1
		}
		for len(q.waiting) > 0 && q.running < limit {
			r.out.Jobs = append(r.out.Jobs, &Job{User: q.user, slot: q.waiting[0]})
			q.waiting[0] = nil
			q.waiting = q.waiting[1:]
			q.running++
		}
	}
	x.queues = slices.DeleteFunc(x.queues, func(q *jobQueue) bool { return q.running == 0 })
}

// resultsFill reports whether the results that are not settled take so many times their bound.
func (r *Replica) resultsFill(times int) bool {
	return r.executor.passed >= times*mostPassedFlights*r.cfg.Tuning.FlightBytes
}

// Finished tells the replica that a job's Run has returned, and how long it took.
func (r *Replica) Finished(j *Job, took time.Duration) {
	r.executor.queueOf(j.User).running--
	s := j.slot
	if s.number <= r.settled.slot {
		return // A snapshot has passed it, and it may have read the data of either.
	}
	s.took = min(took, maxChargedTime)
	r.noteResult(s)
	r.tracker.Return(s.number)
}

// commit is the only place where a write is revealed: in the data, to the reads held for it,
// and to its client.
func (r *Replica) commit(s *slot) (work int) {
	var reply []byte
	if s.op != nil {
		r.cfg.Gate.Reveal(s.mark)
		reply, work = s.op.Commit()
		r.unmark(s)
		r.charge(s)
	}
	if s.own != nil {
		r.pressure.noteRelease(&s.own.write)
		r.origin.finish(s.own, reply, s.err)
	}
	return work
}

// charge counts a command against its user, in admission and in the sharing of chains.
func (r *Replica) charge(s *slot) {
	work := max(s.op.Work(), workPerNanosecond*int(s.took), minSlotWork)
	r.intake.accounts.Charge(s.footprint.User, work, r.log.At(s.number).Size())
	r.chargeChains(s.footprint.User, work)
}
