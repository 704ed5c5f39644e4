package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/debt"
	"github.com/perchdb/perch/internal/protocol/sequence"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
)

// Hardware says how fast a node's processor and disk are.
//
// Commands take time by the work that the state machine charges for them. Most of that is the applier's. If it is
// the loop's, a flush is carried out at once, but its messages leave only when that time has passed, and until
// then the loop takes no input. Less than flushGap costs nothing, as the loop would have been idle.
type Hardware struct {
	// WorkTime is how long a million units of work take.
	WorkTime time.Duration

	// ApplierDelay is the longest that the applier waits for a processor. Unless it is zero, the loop runs no command.
	ApplierDelay time.Duration

	// ReadTime is how long it takes to read a key that Evict has left on disk.
	ReadTime time.Duration

	// SerialReads makes the loaders and the applier wait for each other's reads, as where the disk's bandwidth is the limit.
	SerialReads bool

	// NoLoaders leaves all those reads to the applier, as if the keys had been evicted at the last moment.
	NoLoaders bool

	// KeeperDelay is how much longer a key takes that the node Borrows.
	KeeperDelay time.Duration

	// Trail is how long a node with a share keeps a change pinned once that is saved.
	Trail time.Duration

	// DiskRate, unless zero, is how many bytes the disk saves in a second. MaxBacklog is how
	// many may wait for it, as in package node.
	DiskRate   int
	MaxBacklog int

	// DiskHangs keeps any save from ending, for as long as it is set.
	DiskHangs bool
}

var usualHardware = Hardware{WorkTime: 500 * time.Microsecond, ReadTime: time.Millisecond, MaxBacklog: 128 << 20, Trail: usualTrail}

// loopTime is a process's account of the time that its loop spends.
type loopTime struct {
	owed    time.Duration // for work that is done
	working bool          // that time is passing
	waiting []task        // meanwhile

	// The time worked on a processor that is slower than usual: see excusedTime.
	slow              bool
	workBegan, worked time.Duration

	backlogged bool   // the replica wants no more of the log
	heldBack   []task // on the log's lane

	evicted    map[string]bool
	readsEndAt time.Duration // under SerialReads
}

// readFromDisk returns how long the read of a key takes, if it is asked for at a certain time.
func (p *process) readFromDisk(at time.Duration) time.Duration {
	if !p.node.SerialReads {
		return p.node.ReadTime
	}
	p.readsEndAt = max(p.readsEndAt, at) + p.node.ReadTime
	return p.readsEndAt - at
}

// watchedMachine charges a process for the commands that it runs.
type watchedMachine struct {
	machine.Machine
	node *Node
}

func (m watchedMachine) Parse(command []byte) machine.Op {
	return &watchedOp{m.Machine.Parse(command), m.node}
}

type watchedOp struct {
	machine.Op
	node *Node
}

func (o *watchedOp) Apply(slot wire.Slot, wantReply bool, changes []machine.Mutation) (machine.Result, []machine.Mutation) {
	if p := o.node.process; p != nil {
		p.applier.isInCommand = true
		w := p.world
		began := w.now + p.applier.owed
		defer func() {
			p.applier.isInCommand = false
			w.longestCommand = max(w.longestCommand, w.now+p.applier.owed-began)
		}()
	}
	result, changes := o.Op.Apply(slot, wantReply, changes)
	o.node.noteStateTime(slot, o.Op) // Readers see a closing at once, and the applier may sleep now.
	o.node.spend(result.Work)
	if d := result.Deferral; d != nil {
		o.node.world.probes["a command was deferred"]++
		o.node.world.probeIf(d.Follows, "a command was deferred behind another")
		o.node.world.probeIf(d.LacksInputs, "a command lacked an input")
	}
	return result, changes
}

// spend charges the node's process for some work.
func (n *Node) spend(work int) {
	if p := n.process; p != nil {
		took := time.Duration(work) * n.WorkTime / 1e6
		if a := p.applier; a.isOnFiber {
			a.worked += took
			n.world.longestWork = max(n.world.longestWork, a.worked)
		}
		p.charge(took)
	}
}

// holdsBack keeps a task for later, if the loop cannot take it now.
func (p *process) holdsBack(t task) bool {
	switch {
	case t.source == fromReads:
		return false
	case p.working:
		p.waiting = append(p.waiting, t)
	case t.source.isLogLane() && (len(p.heldBack) > 0 || p.refusesLog()):
		p.heldBack = append(p.heldBack, t)
	default:
		return false
	}
	return true
}

func (s source) isLogLane() bool {
	return s >= fromPeers && wire.Lane(int(s-fromPeers)%int(wire.Lanes)) == wire.LogLane
}

func (p *process) refusesLog() bool { return p.backlogged || p.store.backlogReaches(1) }

// resumeLog comes before a flush.
func (p *process) resumeLog() {
	for len(p.heldBack) > 0 && !p.refusesLog() {
		t := p.heldBack[0]
		p.heldBack = p.heldBack[1:]
		t.do(p)
	}
}

// sendAfterWork sends a flush's messages once the time that it owes has passed.
func (p *process) sendAfterWork(out *replica.Output) {
	w, n, owed := p.world, p.node, p.owed
	p.owed = 0
	p.backlogged = out.Backlogged
	if owed <= flushGap || out.Halt != nil || p.leaving {
		n.transmit(out.Messages)
		return
	}
	w.longestWork = max(w.longestWork, owed)
	messages := slices.Clone(out.Messages)
	p.working = true
	p.slow = n.WorkTime > usualHardware.WorkTime
	p.workBegan = w.now
	p.after(owed, func() {
		n.transmit(messages)
		p.worked = p.excusedTime()
		p.working = false
		waiting := p.waiting
		p.waiting = nil
		if p.state == running {
			p.catchUp(waiting)
		} else { // it froze meanwhile, and these came first
			p.backlog = append(waiting, p.backlog...)
		}
	})
}

func (n *Node) transmit(messages []*wire.Message) {
	for _, m := range messages {
		n.Link(n.world.Node(m.Hop(n.Name))).send(m)
	}
}

// excusedTime is how long the loop has spent on commands while its processor was slowed. One command
// can then take seconds, which no promise of an answer in time can cover, any more than it covers a
// pause. On the usual hardware, no amount of work excuses a late answer.
func (p *process) excusedTime() time.Duration {
	if p.working && p.slow {
		return p.worked + p.world.now - p.workBegan
	}
	return p.worked
}

// Evict leaves all of the node's saved keys on disk only, each until it is next read.
func (n *Node) Evict() {
	if !n.Up() {
		return
	}
	p := n.process
	p.store.foreign.evict(func(string) bool { return true })
	p.evicted = map[string]bool{}
	p.store.Scan(machine.Data, nil, nil, func(key, _ []byte) bool {
		p.evicted[string(key)] = true
		return true
	})
}

// Get charges for a key that is on disk. The loop pays if a client's goroutine reads it.
func (s *store) Get(dst, key []byte, hash uint64, limit int) ([]byte, bool) {
	if s.isForeign(key) {
		s.process.world.Failf("violation: %s calls Get for %q, which is outside its share", s.process.node, key)
	}
	if p := s.process; p.applier != nil && p.applier.isOnFiber && p.applier.isInCommand && !s.Keeps(key, hash) {
		p.world.Failf("violation: the applier of %s waits for a keeper of %q", p.node, key)
	}
	if p := s.process; p.evicted[string(key)] {
		delete(p.evicted, string(key))
		p.charge(p.readFromDisk(p.world.now + p.owed))
		p.world.probes["a key was read from disk"]++
	}
	return s.State.Get(dst, key, hash, limit)
}

// GetFromMemory implements machine.Memory.
func (s *store) GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	if s.process.evicted[string(key)] && !s.isForeign(key) {
		return dst, false, false
	}
	return s.getFromDisk(dst, key, hash, limit)
}

// getFromDisk is for goroutines whose time does not count.
func (s *store) getFromDisk(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool) {
	if s.isForeign(key) {
		return s.foreign.get(dst, key, limit)
	}
	value, found = s.State.Get(dst, key, hash, limit)
	return value, found, true
}

// InMemory is what kv asks before it reads keys on the loop.
func (s *store) InMemory(keys [][]byte, _ []uint64) bool {
	return !slices.ContainsFunc(keys, func(key []byte) bool {
		if s.isForeign(key) {
			_, has := s.foreign.entries[string(key)]
			return !has
		}
		return s.process.evicted[string(key)]
	})
}

// backlog returns the bytes that wait for the disk.
func (s *store) backlog() (bytes int) {
	for _, save := range s.queue {
		bytes += weigh(save)
	}
	return bytes
}

func weigh(save *machine.Save) (bytes int) {
	for i := range save.Entries {
		bytes += save.Entries[i].Size()
	}
	for _, m := range save.Mutations {
		bytes += len(m.Key) + len(m.Value)
	}
	return bytes
}

// usage is a replica.Config's Usage. Messages cost no processor time here.
func (p *process) usage() debt.Usage {
	s, backlog := p.store, p.store.backlog()
	return debt.Usage{
		Applier: p.applier.busy, DiskTaken: s.taken, DiskDone: s.taken - int64(backlog),
		DiskIsBehind: s.backlogReaches(8), DiskRoom: int64(p.node.MaxBacklog/2 - backlog),
	}
}

// backlogReaches reports whether the backlog is at least one part in so many of its limit.
func (s *store) backlogReaches(parts int) bool {
	n := s.process.node
	reached := (n.DiskRate > 0 || n.DiskHangs) && s.backlog()*parts >= n.MaxBacklog
	s.process.world.probeIf(reached && parts == 1, "a disk was backlogged")
	return reached
}

// afterWriting calls then once a time has passed and the disk has taken some bytes. It goes by the
// disk's rate from second to second, so that a long write ends soon after the disk is healed.
func (s *store) afterWriting(first time.Duration, bytes int, then func()) {
	p, rate := s.process, s.process.node.DiskRate
	switch {
	case p.node.DiskHangs:
		p.after(100*time.Millisecond, func() { s.afterWriting(first, bytes, then) })
	case rate == 0:
		p.after(first, then)
	case bytes <= rate:
		p.after(first+time.Duration(bytes)*time.Second/time.Duration(rate), then)
	default:
		p.after(first+time.Second, func() { s.afterWriting(0, bytes-rate, then) })
	}
}

// offer puts a write in the inbox, which passes it on at once if there is room.
func (p *process) offer(command []byte, waited time.Duration, done machine.Done) {
	p.offerInPlace(command, nil, waited, done)
}

func (p *process) offerInPlace(command []byte, place *sequence.Place, waited time.Duration, done machine.Done) {
	quote := watchedMachine{p.machine, p.node}.Quote(command)
	p.inbox.Offer(inbox.Write{Quote: quote, Place: place, Arrived: p.clock().Mono - waited, Done: done})
	p.drainInbox()
}

// drainInbox cannot be entered twice. A write that is sent from within an answer is reached by the first call.
func (p *process) drainInbox() {
	if p.draining {
		return
	}
	p.draining = true
	p.inbox.Drain(p.replica, p.clock().Mono, math.MaxInt, p.store.backlogReaches(2))
	p.draining = false
	p.world.probeIf(p.inbox.Level(p.clock().Mono) != inbox.Clear, "a write waited for room")
}

// SendAs sends a user's command through the log, and off the record: the checker has no model
// of the limits on work. The other requests are then checked without the log.
func (n *Node) SendAs(user kv.Owner, connection uint64, args []string, done machine.Done) {
	n.world.unrecorded = true
	n.onLoop(fromWrites, func(p *process) {
		p.offer(user.Meter(p.encode(args, connection)), 0, p.once(args[0], done))
	})
}

// strain gives some nodes poor hardware now and then, until the faults stop. It has a generator
// of its own, so that the faults of a seed do not depend on it.
func (n *nemesis) strain() {
	random := rand.New(rand.NewPCG(n.options.Seed, 1))
	var change func()
	change = func() {
		node := n.nodes[random.IntN(len(n.nodes))]
		switch random.IntN(5) {
		case 0:
			node.Hardware = usualHardware
		case 1:
			node.WorkTime = usualHardware.WorkTime << random.IntN(9)
		case 2:
			node.DiskRate = 4 << 10 << random.IntN(5)
			node.MaxBacklog = 1 << 10 << random.IntN(4)
		default:
			node.Evict()
		}
		n.later(time.Duration(random.Int64N(int64(500*time.Millisecond))), change)
	}
	change()
	n.delayAppliers()
}
