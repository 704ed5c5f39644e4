package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/inbox"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/sample"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/lending"
	"github.com/perchdb/perch/internal/protocol/link"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/sys/queue"
)

// process is one incarnation of a node. It stands in for package node: it feeds
// the replica's loop, and carries out what each Flush asks for.
//
// Only commands take simulated time: see Hardware. Other slowness is a freeze, during which work waits in
// a backlog. A real process that wakes finds many goroutines runnable at once,
// so the backlog keeps the order within each source of work and no other.
type process struct {
	world *World
	node  *Node

	incarnation wire.Incarnation
	startedAt   time.Duration
	calledAt    time.Duration // when it last had a message from the cluster that the ledger follows; zero if never
	origin      time.Duration // what Mono would have read when the run began
	fileVoters  []wire.NodeID // as it read them at its start
	build       Build
	replica     *replica.Replica
	applier     *applier
	inbox       *inbox.Inbox
	draining    bool // the inbox
	gate        *gate.Gate
	lender      *lending.Lender
	machine     *kv.Machine
	store       *store
	loaders     *loaders
	requests    requests
	nearby      nearby

	leftoverCalledAt time.Duration // like calledAt, of the node that is left over from a lost cluster
	reader           *kv.Reader
	arrival          wire.Time // of the read that is looking
	reads            sample.Reads
	dice             sample.Dice
	socket           socket

	loopTime

	state     runState
	frozenAt  time.Duration
	frozenFor time.Duration // in all freezes that have ended
	backlog   []task
	unwoken   []task // during wake, the rest of the backlog

	flushedAt time.Duration
	flushAt   time.Duration // of the one timer that counts, or never
	onTimer   func()        // flushIfDue, bound once
	leaving   bool
	queued    int     // requests that its connections have yet to answer
	calls     []*call // the unanswered ones, and some answered ones behind them
}

type runState uint8

const (
	running runState = iota
	stalled
	paused
	ended
)

type task struct {
	source source
	do     func(*process)
}

// source is a queue or connection, whose work keeps its order.
type source int

const (
	fromReads source = iota // the only work that does not need the loop
	fromWrites
	fromOperator
	fromDisk
	fromTimer
	fromPeers
)

func fromPeer(n *Node, lane wire.Lane) source {
	return fromPeers + source(n.index*int(wire.Lanes)+int(lane))
}

const (
	flushGap   = time.Millisecond // the least time between two flushes
	inboxBytes = 64 << 20
	never      = time.Duration(1<<63 - 1)
)

func newProcess(n *Node) *process {
	w := n.world
	p := &process{
		world: w, node: n, startedAt: w.now, flushAt: never,
		incarnation: wire.Incarnation(w.rand.Uint64()|1<<63) &^ 1,
		origin:      w.scale(time.Millisecond, 1000*time.Hour) - n.elapsed(),
	}
	if n.unlisted {
		p.incarnation++
	}
	n.disk.history = n.disk.boot().NextHistory(p.incarnation)
	if n.disk.secret == (wire.Secret{}) {
		n.disk.secret = n.newSecret(p.incarnation)
	}
	boot := n.disk.boot()
	boot.NodeSecret = []byte(n.Name) // as in newSecret
	n.logf("start as %04x with checkpoint %d, slots through %d, vote %+v",
		uint16(p.incarnation), n.disk.checkpointSlot(), n.disk.last(), boot.Vote)
	p.gate, p.store = gate.New(p.clock, w.options.Buckets), newStore(p)
	p.lender = lending.New(p.gate, p.incarnation)
	p.machine = kv.NewMachineWithin(p.store, n.tokenRoom())
	p.reader = p.machine.NewReader(p.store, func() wire.Time { return p.replica.Dating().Date(p.arrival) })
	if p.nearby.store = p.store; !n.disk.share.IsWhole() {
		p.reader.KeepTo(&p.nearby)
	}
	p.onTimer = p.flushIfDue
	p.machine.Once = w.options.Once
	p.machine.LostBins = p.requests.views.Lost
	p.dice = sample.Dice(^p.incarnation)
	p.fileVoters = n.fileVoters()
	p.build = n.Build
	p.inbox = inbox.New(inboxBytes, queue.NewBell())
	p.applier = newApplier(p)
	p.loaders = newLoaders(p)
	p.assembleLink()
	p.assembleShares()
	p.replica = replica.New(replica.Config{
		Self:           wire.Peer{Node: n.Name, Incarnation: p.incarnation},
		Build:          n.Build,
		Share:          n.disk.share,
		LevelCommand:   p.machine.LevelCommand,
		MaxClockOffset: n.MaxClockOffset,
		TimeDaemon:     p.timeDaemon(),
		InFile:         inFile(n.File),
		FileVoters:     p.fileVoters,
		TokenMemory:    n.tokenMemory(),
		Clock:          p.clock,
		Applier:        p.applier.Applier,
		Backups:        n.Backups,
		DiskLags:       func() bool { return n.DiskLags || p.store.backlogReaches(2) },
		DiskFilling:    func() bool { return p.store.backlogReaches(8) },
		DiskBehind:     func() bool { return p.store.backlogReaches(1) },
		Usage:          p.usage,
		DiskRoom:       func() machine.Room { return n.DiskRoom },
		DiskTight:      func() bool { return n.DiskTight },
		Warming:        func() bool { return n.Warming },
		Link:           n.readLink,
		Fetched:        p.store.progress,
		FailedFetches:  func() int { return p.store.failures },
		KeepData:       p.store.keepCopy,
		Audited:        p.store.audited,
		Gate:           p.gate,
		Lender:         p.lender,
		Reads:          &p.reads,
		Machine:        watchedMachine{p.machine, n},
		OnChosen:       n.checkCommand,
		Archive:        n.disk,
		Loaders:        p.loaders,
		Views:          &p.requests.views,
		Log:            n.logger(),
		Tuning:         n.tuning(),
	}, boot)
	p.machine.Retention.Users.Store(uint32(n.index % 3)) // The files differ, and only the leader's may count.
	p.machine.Retention.TokenMemory = p.replica.Bounds().TokenMemory
	p.machine.Retention.Disks = func() (bool, uint64) { return p.replica.Bounds().DisksAreFull(), n.StreamRoom }
	return p
}

// elapsed is the time since the run began, as the node's crystal has it.
func (n *Node) elapsed() time.Duration {
	return n.world.now + time.Duration(float64(n.world.now)*n.drift)
}

func (p *process) clock() wire.Time {
	return wire.Time{Mono: p.origin + p.node.elapsed(), Wall: epoch + p.world.now + p.node.wallError}
}

// after schedules an event that dies with the process.
func (p *process) after(d time.Duration, do func()) {
	p.world.After(d, func() {
		if p.state != ended {
			do()
		}
	})
}

// onLoop gives work to the node's process, if it has one.
func (n *Node) onLoop(from source, do func(*process)) {
	if n.Up() {
		n.process.run(task{from, n.process.arrive(from, do)})
	}
}

// run keeps a task behind those of its source that a waking process has yet to reach.
func (p *process) run(t task) {
	if slices.ContainsFunc(p.unwoken, func(other task) bool { return other.source == t.source }) {
		p.unwoken = append(p.unwoken, t)
		return
	}
	p.dispatch(t)
}

func (p *process) dispatch(t task) {
	switch {
	case p.state == ended:
	case p.state == paused || p.state == stalled && t.source != fromReads:
		p.backlog = append(p.backlog, t)
	case p.holdsBack(t):
	default:
		t.do(p)
		if t.source != fromReads && t.source != fromTimer {
			p.flushSoon()
		}
	}
}

func (p *process) freeze(state runState) {
	if p.state == running {
		p.frozenAt = p.world.now
	}
	p.state = max(p.state, state)
}

func (p *process) wake() {
	w, backlog := p.world, p.backlog
	p.state, p.backlog = running, nil
	p.frozenFor += w.now - p.frozenAt
	rank := w.rand.Perm(int(fromPeers) + len(w.nodes)*int(wire.Lanes))
	if w.chance(0.5) {
		rank[fromReads] = -1 // before the process can learn how long it slept
	}
	slices.SortStableFunc(backlog, func(a, b task) int { return cmp.Compare(rank[a.source], rank[b.source]) })
	p.catchUp(backlog)
}

// catchUp runs tasks that have waited, ahead of any new ones from the same sources.
func (p *process) catchUp(backlog []task) {
	for len(backlog) > 0 {
		t := backlog[0]
		p.unwoken = backlog[1:]
		p.dispatch(t)
		backlog = p.unwoken
	}
}

// runTime is a clock that stands still while the process is frozen, or busy on a slowed processor.
func (p *process) runTime() time.Duration {
	if p.state != running {
		return p.frozenAt - p.frozenFor - p.excusedTime()
	}
	return p.world.now - p.frozenFor - p.excusedTime()
}

func (p *process) status() replica.Status {
	status := p.replica.Status()
	status.Counters.Forwarded = p.requests.caller.Counts().Sent[link.Read]
	return status
}

func (p *process) end() {
	status := p.status()
	addCounters(&p.world.retired, status.Counters)
	if status.Flags.Has(wire.HasJoined) {
		p.node.joinedUntil = p.world.now
	}
	p.state, p.node.process = ended, nil
	p.applier.stop()
	p.world.clockRecord.forget(p.node)
	p.store.losePower()
}

func (p *process) flushSoon() { p.flushBy(p.world.now) }

func (p *process) flushBy(at time.Duration) {
	if at = max(at, p.flushedAt+flushGap); at >= p.flushAt {
		return
	}
	p.flushAt = at
	p.world.events.push(at, p.onTimer)
}

func (p *process) flushIfDue() {
	if p.flushAt == p.world.now {
		p.run(task{fromTimer, (*process).flush})
	}
}

func (p *process) flush() {
	w, n := p.world, p.node
	p.flushedAt, p.flushAt = w.now, never
	p.resumeLog()
	p.drainInbox()
	out := p.replica.Flush()
	if p.inbox.CanGoOn(p.replica, p.store.backlogReaches(2)) {
		out.Wake = 0
	}
	p.noteTick()
	if out.Save != nil {
		p.store.save(out.Save)
	}
	w.lookout.afterFlush(p, out.Messages)
	p.sendAfterWork(&out)
	for _, way := range out.Standby {
		n.Link(w.Node(way.To)).keepOpen(way.FirstRate)
	}
	if out.HangUp && p.store.staged == nil {
		p.store.fetching = nil
	}
	if out.Snapshot != "" {
		p.store.fetchSnapshot(w.Node(out.Snapshot))
	}
	p.checkCalls()
	switch {
	case p.state == ended: // A filter crashed the node.
	case out.Halt != nil:
		p.halt(out.Halt)
	case !n.disk.share.IsWhole() && n.Share.IsWhole() && !w.options.SplitsVoters && n.isVoterInItsView(): // Its promotion was on its way when it was narrowed.
		n.Narrow(share.Whole)
	case p.leaving && p.replica.Left() && p.requests.caller.Counts().Open == 0:
		n.logf("has left")
		w.probes["left gracefully"]++
		p.end()
	default:
		p.flushBy(w.now + time.Duration(float64(out.Wake)/(1+n.drift)) + time.Microsecond)
		p.store.restoreIfStaged()
	}
}

func (p *process) halt(reason error) {
	if p.stopsIfTooOld(reason) {
		return
	}
	if errors.Is(reason, replica.ErrStartOver) {
		p.world.probes["started over after a failed recovery"]++
		p.node.Crash()
		p.node.Start()
		return
	}
	if errors.Is(reason, replica.ErrLastCopy) {
		p.world.probes["stopped with a last copy"]++
		p.node.logf("halt: %v", reason)
		p.end()
		return
	}
	if errors.Is(reason, replica.ErrDiverged) {
		p.node.setAside()
		return
	}
	if errors.Is(reason, replica.ErrForked) {
		p.node.setForkAside(reason)
		return
	}
	if !p.node.dismissed {
		p.world.Failf("%s halted, though nobody removed it or started it twice: %v", p.node, reason)
	}
	p.node.logf("halt: %v", reason)
	p.world.probes["halted on removal"]++
	p.node.halted = true
	p.end()
}

// call is one promise of an answer from the replica or the gate.
type call struct {
	what     any
	since    time.Duration // in runTime
	answered bool
}

// answerWithin is the replica's promise, and a little for drift and batching.
const answerWithin = 3500*time.Millisecond + 5*flushGap

// expect returns a function that must be called once, and in time.
func (p *process) expect(what any) (answered func()) {
	c := &call{what: what, since: p.runTime()}
	p.calls = append(p.calls, c)
	return func() {
		if c.answered {
			p.world.Failf("%s answered twice: %v", p.node, what)
		}
		p.checkCalls()
		c.answered = true
	}
}

func (p *process) checkCalls() {
	for len(p.calls) > 0 && p.calls[0].answered {
		p.calls = p.calls[1:]
	}
	if len(p.calls) > 0 && p.state != ended && p.runTime()-p.calls[0].since > answerWithin {
		p.world.Failf("%s gave no answer within %v: %v", p.node, answerWithin, p.calls[0].what)
	}
}

// once wraps a Done in expect.
func (p *process) once(what any, done machine.Done) machine.Done {
	answered := p.expect(what)
	return func(reply []byte, err error) {
		answered()
		done(reply, err)
	}
}

// idle reports whether the node owes no answer.
func (n *Node) idle() bool {
	return !n.Up() || n.process.queued == 0 && all(n.process.calls, func(c *call) bool { return c.answered })
}
