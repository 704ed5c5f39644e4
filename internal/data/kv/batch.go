package kv

import (
	"encoding/binary"

	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// A number is a command's place in the log (R26). It is the command's slot, plus one for each command
// so far that was not the first in its batch. Watches and tokens go by numbers, since two commands of
// one slot must be told apart. In a log without batches, such as an earlier release's, it is the slot.
type number = wire.Slot

// A runningBatch is the slot that is being applied. A lone command is a batch of one.
type runningBatch struct {
	slot  wire.Slot
	first number

	isShared bool // by several commands

	// extra counts the commands of the whole log that were not first in their batches. It is saved as
	//
	//	recordExtra | 0:64  ->  extra:64
	extra number
}

func loadBatch(state machine.Scanner) (b runningBatch) {
	scanRecords(state, recordExtra, 0, func(_ uint64, value []byte) bool {
		b.extra = number(binary.BigEndian.Uint64(value))
		return false
	})
	return b
}

// current returns the number of the command that is running.
func (b *runningBatch) current() number { return b.slot + b.extra }

// beginBatch comes before the first command of every slot.
func (m *Machine) beginBatch(slot wire.Slot) {
	m.assertSlotMayBegin()
	m.batch.slot = slot
	m.batch.isShared = false
	m.spare.slot = slot
	m.batch.first = m.batch.current()
}

// endBatch comes after the last command of every slot, and appends what is saved once for all of them.
// No checkpoint falls between beginBatch and endBatch.
func (m *Machine) endBatch(changes []machine.Mutation) []machine.Mutation {
	changes = m.sealStream(m.storeSlotPages(changes))
	if m.window.IsOn() {
		changes = m.window.Seal(changes, m.batch.slot, m.windowRoom(), m.spare.take)
	}
	changes = m.scripts.clock.save(changes, &m.spare)
	changes = m.scripts.cache.save(changes, m.isMended())
	if m.batch.current() != m.batch.first {
		extra := binary.BigEndian.AppendUint64(m.spare.take(8), uint64(m.batch.extra))
		changes = append(changes, m.record(recordExtra, 0, extra))
	}
	return m.saveRetries(m.savePops(changes))
}

// A batchOp is the machine.Op of a slot that holds several commands.
//
// It waits a round trip or two for its release, beside tens of thousands of other commands. A parsed
// command is several times the size of its bytes, and would have left the processor's caches by
// then. So each is parsed twice into one reused op: for its keys on receipt, and just before it runs.
type batchOp struct {
	machine   *Machine
	footprint machine.Footprint
	tokens    batchTokens
	window    windowWarmth

	rest  batch.Cursor
	begun bool

	// loadless has a bit for each command that had no key to load on receipt.
	loadless [batch.MaxCommands / 64]uint64

	hasUnreadable bool // or any other command that is no op
}

func (m *Machine) parseBatch(commands batch.Cursor, count int) *batchOp {
	b := &batchOp{machine: m, rest: commands}
	b.footprint = machine.Footprint{Keys: make([][]byte, 0, count), Hashes: make([]uint64, 0, count), Quick: true}
	b.footprint.Sizes = make([]uint16, 0, count)
	isSpreading := m.window.View() != nil
	for i := 0; commands.More(); i++ {
		parsed := m.parse(commands.Next())
		if o, ok := parsed.(*op); ok && i < batch.MaxCommands && !o.isDated && o.needsNoRead() {
			b.loadless[i/64] |= 1 << (i % 64)
		}
		b.hasUnreadable = b.hasUnreadable || opOf(parsed) == nil
		b.include(parsed)
		b.tokens.note(parsed, count)
		if isSpreading {
			b.window.note(opOf(parsed))
		}
		m.loopParser.recycle(parsed)
	}
	return b
}

// include adds a command's footprint to the batch's. A command that only reads must mark no key.
func (b *batchOp) include(parsed staged) {
	all, f := &b.footprint, parsed.Footprint()
	all.User = f.User
	all.Quick = all.Quick && f.Quick
	if !f.Writes {
		return
	}
	all.Writes = true
	all.Total = all.Total || f.Total
	size := guessRecordSize(opOf(parsed))
	for i, key := range f.Keys {
		all.Keys = append(all.Keys, key)
		all.Hashes = append(all.Hashes, f.Hashes[i])
		all.Sizes = append(all.Sizes, size)
	}
}

// guessRecordSize knows only SET, and returns zero for any other op, or none.
func guessRecordSize(o *op) uint16 {
	if o == nil || o.command.Name != "SET" || o.size > maxQuickSize {
		return 0
	}
	return uint16(1 + len(o.args[2]))
}

func (b *batchOp) Footprint() machine.Footprint { return b.footprint }

func (b *batchOp) Warm() {
	b.machine.retries.Warm(b.tokens.all)
	b.window.begin(&b.machine.window, b.footprint.Hashes)
}

// AppendLoads lets the op of a command that has loads go with them, since they point into it.
func (b *batchOp) AppendLoads(loads []machine.Load) []machine.Load {
	for i, commands := 0, b.rest; commands.More(); i++ {
		command := commands.Next()
		if i < batch.MaxCommands && b.loadless[i/64]&(1<<(i%64)) != 0 {
			continue
		}
		parsed := b.machine.parse(command)
		before := len(loads)
		if loads = withoutSupplied(parsed.AppendLoads(loads), before); len(loads) == before {
			b.machine.loopParser.recycle(parsed)
		}
	}
	return loads
}

func (b *batchOp) Apply(slot wire.Slot, wantReply bool, changes []machine.Mutation) (result machine.Result, _ []machine.Mutation) {
	m := b.machine
	if b.begun {
		m.batch.extra++
	} else {
		m.beginBatch(slot)
		m.batch.isShared = true
		b.begun = true
	}
	if m.window.IsOn() {
		b.window.advance(&m.window, b.footprint.Hashes)
	}
	m.applierParser.isChecked = !b.hasUnreadable
	next := m.applierParser.parseSingle(b.rest.Next())
	m.applierParser.isChecked = false
	b.tokens.attach(next.staged)
	changes = next.apply(&result, wantReply, changes)
	m.applierParser.recycle(next.staged)
	b.window.used += result.Keys
	result.More = b.rest.More()
	if !result.More {
		changes = m.endBatch(changes)
	}
	return result, changes
}
