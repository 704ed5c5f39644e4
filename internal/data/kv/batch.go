package kv

import (
	"encoding/binary"

	"github.com/perchdb/perch/internal/data/dedup"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/batch"
	"github.com/perchdb/perch/internal/protocol/gate"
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
	warmth    batchWarmth

	rest batch.Cursor
	next int // the index of the first command in rest

	loadless commandSet // had no key to load on receipt
	short    commandSet // may take the short path

	hasUnreadable bool // or any other command that is no op
}

// A commandSet has a bit for each command of a batch. It leaves out those of a batch that no origin would make.
type commandSet [batch.MaxCommands / 64]uint64

func (s *commandSet) add(i int) {
	if i < batch.MaxCommands {
		s[i/64] |= 1 << (i % 64)
	}
}

func (s *commandSet) has(i int) bool { return i < batch.MaxCommands && s[i/64]&(1<<(i%64)) != 0 }

func (m *Machine) newBatchOp(commands batch.Cursor, count int) *batchOp {
	b := &batchOp{machine: m, rest: commands}
	b.footprint = machine.Footprint{Keys: make([][]byte, 0, count), Hashes: make([]uint64, 0, count), Quick: true}
	b.footprint.Sizes = make([]uint16, 0, count)
	return b
}

func (m *Machine) parseBatch(commands batch.Cursor, count int) *batchOp {
	b := m.newBatchOp(commands, count)
	for i := 0; commands.More(); i++ {
		command := commands.Next()
		if s := (shortSet{}); s.parse(command) && s.isSound() {
			b.receiveShort(&s, i, count)
		} else {
			b.receive(m.parse(command), i, count)
		}
	}
	return b
}

// receive takes the i-th of so many commands.
func (b *batchOp) receive(parsed staged, i, count int) {
	m, o := b.machine, opOf(parsed)
	if _, isBare := parsed.(*op); isBare && !o.isDated && o.needsNoRead() {
		b.loadless.add(i)
	}
	b.hasUnreadable = b.hasUnreadable || o == nil
	b.include(parsed)
	if o != nil && o.hasToken() {
		b.tokens.add(o.retry.owner, o.token, count)
	}
	if o != nil && !o.blind() && m.window.View() != nil {
		b.warmth.noteRead(o.hashes...)
	}
	m.loopParser.recycle(parsed)
}

func (b *batchOp) receiveShort(s *shortSet, i, count int) {
	m, all, hash := b.machine, &b.footprint, gate.Hash(s.key)
	b.short.add(i)
	if s.isBlind() && m.mayOverwriteUnread(hash) {
		b.loadless.add(i)
	}
	all.User, all.Writes = s.user, true
	all.Keys = append(all.Keys, s.key)
	all.Hashes = append(all.Hashes, hash)
	all.Sizes = append(all.Sizes, s.guessRecordSize())
	if s.hasToken() {
		b.tokens.add(s.retry.owner, s.token, count)
	}
	if !s.isBlind() && m.window.View() != nil {
		b.warmth.noteRead(hash)
	}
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
	b.warmth.begin(b.machine, b.footprint.Hashes)
}

// AppendLoads lets the op of a command that has loads go with them, since they point into it.
func (b *batchOp) AppendLoads(loads []machine.Load) []machine.Load {
	for i, commands := 0, b.rest; commands.More(); i++ {
		command := commands.Next()
		if b.loadless.has(i) {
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
	if b.next > 0 {
		m.batch.extra++
	} else {
		m.beginBatch(slot)
		m.batch.isShared = true
	}
	b.warmth.advance(m, b.footprint.Hashes)
	command, isDone := b.rest.Next(), false
	var token *dedup.Fingerprint
	if b.short.has(b.next) {
		var s shortSet
		if s.parse(command); s.hasToken() {
			token = b.tokens.take(m.retries)
		}
		s.retry.fingerprint = token
		result.Size = len(command)
		changes, isDone = m.applyShort(&s, &result, wantReply, changes)
	}
	if !isDone {
		changes = b.applyOp(command, token, &result, wantReply, changes)
	}
	b.next++
	b.warmth.used += result.Keys
	result.More = b.rest.More()
	if !result.More {
		changes = m.endBatch(changes)
	}
	return result, changes
}

// applyOp takes the command's token if the short path has taken that from the batch's.
func (b *batchOp) applyOp(command []byte, token *dedup.Fingerprint, result *machine.Result, wantReply bool, changes []machine.Mutation) []machine.Mutation {
	m := b.machine
	m.applierParser.isChecked = !b.hasUnreadable
	next := m.applierParser.parseSingle(command)
	m.applierParser.isChecked = false
	if o := opOf(next.staged); o != nil && o.hasToken() {
		if token == nil {
			token = b.tokens.take(m.retries)
		}
		o.retry.fingerprint = token
	}
	changes = next.apply(result, wantReply, changes)
	m.applierParser.recycle(next.staged)
	return changes
}
