package sim

import (
	"math/rand/v2"
	"time"

	"github.com/perchdb/perch/internal/apply"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// usualWakeUp is the longest that an applier takes to begin a step, on a machine that is not busy.
	usualWakeUp = 100 * time.Microsecond

	// An applier lets time pass once it owes this much. To do so for each command would only slow the simulator.
	minApplierSleep = 200 * time.Microsecond
)

// An applier stands in for the goroutine that runs a process's apply.Applier.
//
// Each step begins after a random delay, and runs on a fiber. It sleeps while a command waits for the disk, and
// after commands for as long as their work takes. So the loop and the readers go on in the middle of a slot.
type applier struct {
	*apply.Applier
	process *process
	random  *rand.Rand // its own, so that its draws move no others

	isDue   bool   // a step is about to begin
	isWoken bool   // since the last one began
	fiber   *fiber // of the step in progress

	isOnFiber, isInCommand bool
	owed                   time.Duration
	worked                 time.Duration // on the commands of this step
	busy                   time.Duration // in all steps
}

func newApplier(p *process) *applier {
	a := &applier{process: p, random: rand.New(rand.NewPCG(uint64(p.incarnation), 2))}
	host := apply.Host{
		Wake:  a.wake,
		Reply: func(done machine.Done, reply []byte) { done(reply, nil) },
		EndStep: func(hasNews bool) {
			p.requests.fetcher.Advance()
			if hasNews {
				p.flushSoon()
			}
		},
		MayBlock:   func() bool { return len(p.evicted) > 0 || p.node.ApplierDelay > 0 },
		DiskBehind: func() bool { return p.store.backlogReaches(1) },
		Stopwatch:  func() time.Duration { return p.world.now + a.owed },
	}
	a.Applier = apply.New(apply.Config{Host: host, Machine: p.machine, Gate: p.gate})
	return a
}

func (a *applier) wake() {
	a.isWoken = true
	if a.isDue || a.fiber != nil {
		return
	}
	a.isDue = true
	a.after(a.delay(), a.begin)
}

func (a *applier) delay() time.Duration {
	return time.Duration(a.random.Int64N(int64(usualWakeUp + a.process.node.ApplierDelay)))
}

// after waits for the end of a pause too. A stalled loop does not hold up the applier.
func (a *applier) after(d time.Duration, do func()) {
	a.process.after(d, func() { a.process.run(task{fromReads, func(*process) { do() }}) })
}

// begin gives way to a snapshot, as a real applier gives its turn to a loop that waits for it.
func (a *applier) begin() {
	a.isDue = false
	a.isWoken = false
	if a.process.store.staged != nil {
		return
	}
	a.worked = 0
	a.fiber = newFiber(func() {
		began := a.process.world.now + a.owed
		more := a.Step()
		a.sleep()
		a.busy += a.process.world.now + a.owed - began
		a.fiber = nil
		if more || a.isWoken {
			a.wake()
		}
	})
	a.resume()
}

func (a *applier) resume() {
	a.isOnFiber = true
	a.fiber.resume()
	a.isOnFiber = false
	if a.process.state == ended { // It crashed on giving a reply.
		a.stop()
	}
}

// sleep lets the time pass that the fiber owes.
func (a *applier) sleep() {
	if a.owed < minApplierSleep {
		return
	}
	a.process.world.probes["the loop went on beside its applier"]++
	a.after(a.owed, a.resume)
	a.owed = 0
	a.fiber.wait()
}

// stop ends a step that sleeps.
func (a *applier) stop() {
	if a.fiber != nil && !a.isOnFiber {
		a.fiber.stop()
	}
}

// charge counts some time against the applier if that is running, and otherwise against the loop.
func (p *process) charge(d time.Duration) {
	a := p.applier
	if !a.isOnFiber {
		p.owed += d
		return
	}
	a.owed += d
	if a.isInCommand { // A held read must not sleep, since all reads of a process share one Reader.
		a.sleep()
	}
}

// Put lets an applier that is short of a processor lose it between two keys of one command.
func (s *store) Put(slot wire.Slot, key []byte, hash uint64, value []byte) {
	s.put(slot, key, hash, value)
	const oneIn = 64
	if a := s.process.applier; s.process.node.ApplierDelay > 0 && a.random.IntN(oneIn) == 0 {
		s.process.charge(a.delay())
	}
}

// delayAppliers makes some appliers slow to get a processor now and then, until the faults stop. It
// has a generator of its own, so that the faults of a seed do not depend on it.
func (n *nemesis) delayAppliers() {
	random := rand.New(rand.NewPCG(n.options.Seed, 3))
	var change func()
	change = func() {
		node := n.nodes[random.IntN(len(n.nodes))]
		node.ApplierDelay = 0
		if random.IntN(2) == 0 {
			node.ApplierDelay = usualWakeUp << random.IntN(10)
		}
		n.later(time.Duration(random.Int64N(int64(500*time.Millisecond))), change)
	}
	change()
}
