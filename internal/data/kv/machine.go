// Package kv is the replicated state machine: the commands and their effects,
// ONCE tokens, and the log as a stream.
package kv

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/data/dedup"
	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/data/window"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/contention"
	"github.com/perchdb/perch/internal/policy/expiry"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/share"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/flat"
	"github.com/perchdb/perch/internal/sys/stock"
)

// The first byte of a key in replica.Records.
const (
	recordExtra    byte = 'b' // see runningBatch
	recordDeadline byte = 'd' // by time: see deadlines
	recordHorizon  byte = 'h' // the slot through which tokens and watches are forgotten
	recordTick     byte = 'k' // by number: see ticks
	recordRetries  byte = 'u' // by slot: see dedup.Record
	recordRetry    byte = 'o' // by slot, up to disk format 5: see savedRetries
	recordEntry    byte = 's' // by position: see stream
	recordOldest   byte = 'z' // see stream
	recordToken    byte = 't' // by slot, from before ticks: see savedRetries
	recordWatch    byte = 'w' // by slot: see watches

	recordWatchList byte = 'l' // by slot: see watchTable, also for the next two
	recordChanged   byte = 'c' // by key
	recordFlushed   byte = 'f'
	recordWatchEnds byte = 'e' // by slot

	_ = window.Record  // 'W'
	_ = putback.Record // 'Q'

	recordClock       byte = 'y' // see logClock
	recordScript      byte = 'x' // by SHA: see scriptCache
	recordScriptStamp byte = 'X' // likewise
	recordFence       byte = 'i' // by owner and lane: see fences
)

// Retention says how much of the past to keep. Only the leader's counts, since
// it takes effect through the log.
type Retention struct {
	// TokenMemory returns the bytes that ONCE tokens and their replies may take on each node.
	TokenMemory func() int64

	// Users is how many users the cluster file has. Each gets a floor in that memory. It may change at any time.
	Users atomic.Uint32

	// StreamBytes is the size down to which the stream is trimmed.
	StreamBytes uint64

	// GrowsWithDisks keeps more than that where the disks have room: see streamLimits.
	GrowsWithDisks bool

	// HeldBytes, unless zero, is the most that groups may hold in place of the default.
	HeldBytes uint64

	// SpareDisk, if set, returns the least that a node has free beyond what it wants free, or zero if that is not known.
	// The second figure overlooks a few disks that other programs have lately filled. StateBytes must then be set too.
	SpareDisk  func() (now, forGroups int64)
	StateBytes func() uint64

	// StreamAge, unless zero, is the age at which entries go whatever the size.
	StreamAge time.Duration

	// Disks, if set, reports whether so many disks are full that writes are refused, and the longest
	// stream that this node's disk could ever hold, or zero. See squeeze.
	Disks func() (full bool, streamRoom uint64)
}

// A Machine gives commands their meaning. It implements machine.Machine.
//
// Every node runs the same commands in the same order, and must reach the same results.
//
// Clocks and Retention only decide which chores to propose. The only times that a
// result depends on are those written into the log.
type Machine struct {
	// These may be changed before the machine is first used.
	Retention Retention
	Once      once.Rule

	// LostBins returns those of which no keeper is in reach. It only decides what is proposed. Any goroutine may call it.
	LostBins func() share.Spans

	state machine.State
	cache cache // the state, unless it has every key in memory

	// These are the state too, if it offers them.
	partial machine.Partial
	checker machine.InputChecker

	// These belong to the applier.
	_         cpu.CacheLinePad
	batch     runningBatch
	slotPages slotPages
	ticks     ticks
	horizon   wire.Slot // tokens and watches through this slot are forgotten
	retries   *dedup.Store
	tokenRoom TokenRoom
	watches   watches
	deadlines deadlines
	pace      expiry.Pace
	stream    stream
	groups    groups
	squeeze   squeeze
	orphans   orphanSearch
	window    window.Window
	inputs    inputs // of the command that is running

	lateStarts lateStarts

	hasStopped func() bool // set by a Limited, which may stop between a command and the expiry before it

	watchTable *watchTable
	pops       putback.History
	escrow     putback.Escrow
	fences     fences
	suspended  suspensions
	scripts    scripts
	masters    masters

	fenceWatches fenceWatches

	desk
	applierParser parser
	spare         spare
	header        [maxRecordHeader]byte // scratch
	shortScratch  shortScratch

	// These belong to the loop.
	_             cpu.CacheLinePad
	loopParser    parser
	quotes        stock.Stock[quote]
	growth        flat.Map[int] // what this node's writes in flight may add to each key
	carried       flat.Map[int] // the sizes of the bulky inputs that those writes bring
	brought       brought
	peeked        []byte       // scratch
	gathering     gathering    // scratch
	gatherersDisk rationedDisk // scratch
	gathered      []byte       // scratch

	// These are for both, and have locks.
	_            cpu.CacheLinePad
	largeHeaders largeHeaders
	brake        expiry.Brake
	forecasts    forecasts
	families     families
	turns        contention.Turns
	userNames    userNames
	queryDesks   sync.Pool
	_            cpu.CacheLinePad

	// Copies for other goroutines.
	tip        tip
	_          cpu.CacheLinePad // The tip changes with every write.
	tokenBytes atomic.Int64
	knownTick  atomic.Uint64
	events     atomic.Uint32 // a notice.Classes
	notices    notice.Queue
	waiters    blocking.Room
}

// NewMachine returns a machine that goes on from what state has saved.
func NewMachine(state machine.State) *Machine { return NewMachineWithin(state, TokenRoom{}) }

// NewMachineWithin is NewMachine for a node whose memory is bounded.
func NewMachineWithin(state machine.State, room TokenRoom) *Machine {
	m := &Machine{
		Retention: Retention{TokenMemory: func() int64 { return 2 << 30 }, StreamBytes: 1 << 30},
		Once:      once.Standard,
		LostBins:  func() share.Spans { return nil },
		state:     state,
		tokenRoom: room,
	}
	m.scripts.listingWork = maxListingWork
	m.desk = m.newDesk()
	m.queryDesks.New = func() any { return new(m.newDesk()) }
	m.loopParser.machine = m
	m.applierParser.machine = m
	m.cache, _ = state.(cache)
	m.partial, _ = state.(machine.Partial)
	m.checker, _ = state.(machine.InputChecker)
	m.Reload()
	return m
}

// A desk is the scratch space in which one command runs at a time.
type desk struct {
	call  call
	reply []byte
}

func (m *Machine) newDesk() desk {
	return desk{call: call{state: m.state, version: resp.V3, scriptRoom: scriptRoom{scripts: &m.scripts}}}
}

// Position returns the stream's last position. Any goroutine may call it.
func (m *Machine) Position() uint64 { return m.tip.position.Load() }

// Describe implements machine.Machine.
func (m *Machine) Describe(command []byte) [][]byte {
	o := opOf(m.parse(command))
	if o == nil || o.command == &reapCommand || !o.Footprint().Writes {
		return nil
	}
	return slices.Clone(o.args)
}

// StreamHash implements machine.Machine.
func (m *Machine) StreamHash() uint64 { return binary.BigEndian.Uint64(m.stream.hash.sum[:]) }

// TokenBytes returns about how much memory ONCE tokens and their replies take.
// Any goroutine may call it.
func (m *Machine) TokenBytes() int64 { return m.tokenBytes.Load() }

// Reload implements machine.Machine.
func (m *Machine) Reload() {
	m.ReuseSaved(m.spare.saved, m.spare.limit)
	m.batch = loadBatch(m.state)
	m.slotPages.drop()
	m.loadRetries(m.loadTicks())
	m.watches = loadWatches(m.state, m.horizon)
	m.watchTable = loadWatchTable(m.state, &m.families)
	m.pops = loadPops(m.state)
	m.loadEscrow()
	m.fences = loadFences(m.state)
	m.fenceWatches = loadFenceWatches(m.state)
	m.suspended = loadSuspensions(m.state)
	m.scripts.cache.load(m.state)
	m.scripts.clock.load(m.state)
	m.scripts.budgets = loadScriptBudgets(m.state)
	m.scripts.readBudgets = scriptBudgets{}
	m.userNames.load(m.state)
	m.masters.load(m.state)
	m.loadLevel()
	m.deadlines = loadDeadlines(m.state)
	m.scripts.clock.agenda.Forget()
	m.largeHeaders.clear()
	m.orphans = orphanSearch{}
	m.loadWindow()
	m.recallWatchedDeadlines()
	m.stream = loadStream(m.state)
	m.groups = loadGroups(m.state)
	m.reloadNotices(m.stream.last)
	m.tip.publish(&m.stream)
	m.tokenBytes.Store(m.retries.Memory() + m.watches.memory())
}

// Parse implements machine.Machine.
func (m *Machine) Parse(command []byte) machine.Op {
	if commands, isBatch := batch.Open(command); isBatch {
		return m.parseBatch(commands, batch.Count(command))
	}
	return m.loopParser.parseSingle(command)
}

// parse is for the loop.
func (m *Machine) parse(command []byte) staged { return m.loopParser.parse(command) }

// A parser reads commands for one goroutine.
type parser struct {
	machine *Machine
	spare   *op
	last    *Command // that it has looked up

	isChecked bool // the command has been parsed before, without an error
}

// recycle lets the next parse reuse a command's op. Nothing may refer to it any more.
func (p *parser) recycle(parsed staged) { p.spare = opOf(parsed) }

func (p *parser) parse(command []byte) staged {
	m := p.machine
	if len(command) == 0 {
		return unreadable{err: errUnreadable}
	}
	switch form, size := command[0], len(command); {
	case isMetered(command):
		return p.parseMetered(command)
	case form == formClient, form == formTied, isOnceForm(form), form == formWatching, form == formOwned, isReap(form),
		form == formFinal, form == formScripting, form == formSkewed, form == formNotifying, form == formNamed:
		o, err := p.parseOp(command)
		if err != nil {
			return unreadable{err: err}
		}
		return o
	case form == formWatch, form == formGuarded, form == formUnwatch:
		return p.parseWatchOp(command)
	case form == formLabelled, form == formHeir:
		return p.parseSourced(command, false)
	case form == formKin && size > kinSize:
		return p.parseKin(command)
	case form == formNamedPop && size > numberSize:
		return p.parseNamedPop(command)
	case form == formHeldPop, form == formReturn:
		return p.parseForEscrow(command)
	case form == formLose && size == numberSize:
		return &loseOp{machine: m, id: numberOf(command)}
	case form == formInputs:
		return p.parseWithInputs(command)
	case form == formSpread && size == switchSize:
		return m.parseSpread(command)
	case form == formReadMasters, form == formChangeMasters:
		return m.masters.parse(command)
	case form == formLoad && size >= loadHeaderSize:
		return loadRequest{machine: m, command: command}
	case form == formMemo && size > numberSize:
		return memoOp{machine: m, command: command}
	case form == formFree:
		return m.parseFreeing(command)
	case form == formBarrier && size == 1, CutIn(command) != 0:
		return barrier{machine: m}
	case form == formTick && (size == tickSize || size == tickSize+usersSize):
		return m.parseTick(command)
	case form == formForget && size == numberSize:
		return &forget{machine: m, through: wire.Slot(numberOf(command))}
	case form == formLevel && size == numberSize:
		return levelOp{machine: m, level: wire.Level(numberOf(command))}
	case form == formResume && size == numberSize:
		return resumeOp{machine: m, connection: numberOf(command)}
	case form == formSetClock && (size == setClockSize || size == setClockSize+8):
		return m.scripts.clock.parseSetClock(command)
	case form == formMotion && size == motionSize:
		return motionOp{machine: m, motion: parseMotion(command[1:])}
	case form == formClose && size == numberSize:
		return closing{clock: &m.scripts.clock, time: int64(numberOf(command))}
	case form == formTrim && (size == numberSize || size == numberSize+8):
		return m.parseTrim(command)
	}
	return unreadable{err: errUnreadable}
}

// Chores implements machine.Machine.
func (m *Machine) Chores(now wire.Time) (chores [][]byte) {
	if m.scripts.clock.isHeld() { // This node may not have noticed yet.
		now.Wall = 0
	}
	m.retries.Sweep()
	m.turns.Age(now.Wall)
	m.watches.sweep(m.horizon, sweptPerChores)
	m.tokenBytes.Store(m.retries.Memory() + m.watches.memory())
	chores = append(m.ExpiryChores(now), m.orphans.chores(m)...)
	if m.isMended() {
		chores = append(chores, m.scripts.clock.chores(now, m.deadlines.earliest())...)
	}
	if m.holdsTime() {
		chores = append(chores, m.scripts.clock.idleChores(now)...)
	}
	if m.ticks.nextIsDue(now.Mono, m.Once.Interval) {
		chores = append(chores, m.nextTick())
	}
	if m.watchTable.hasExpired(m.horizon) {
		chores = append(chores, appendNumber(nil, formUnwatch, 0))
	}
	if trim := m.trimChore(now); trim != nil {
		chores = append(chores, trim)
	}
	return chores
}

// dropRecords deletes the records of one kind with numbers in [from, to).
func dropRecords(kind byte, from, to uint64) machine.Mutation {
	return machine.Mutation{Space: machine.Records, Ranged: true, Key: appendNumber(nil, kind, from), End: appendNumber(nil, kind, to)}
}

func dropAllRecords(kind byte) machine.Mutation {
	return machine.Mutation{Space: machine.Records, Ranged: true, Key: []byte{kind}, End: []byte{kind + 1}}
}

// scanRecords visits the saved records of one kind, from a number on.
func scanRecords(state machine.Scanner, kind byte, from uint64, visit func(n uint64, value []byte) bool) {
	state.Scan(machine.Records, appendNumber(nil, kind, from), []byte{kind + 1}, func(key, value []byte) bool {
		return visit(numberOf(key), value)
	})
}
