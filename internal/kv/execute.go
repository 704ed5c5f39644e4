package kv

import (
	"bytes"

	"github.com/perchdb/perch/internal/resp"
)

// An op is carried out in three parts, of which only the middle one can take long.
//
//   - Start looks at what commands share: tokens and watches. They may decide the reply.
//   - The command's function turns the values of its keys into changes and a reply. It sees
//     nothing but its call, so it can run on any goroutine, and be given up and run again.
//   - Commit puts the changes in the state, and updates what commands share.
//
// So a new command needs to know nothing of all this, as long as it keeps to its call. If it
// must change something besides its keys, it leaves that to Commit as the op's effect.

const (
	// workPerTriedByte makes a budget of work into a bound on the values that a try may read.
	workPerTriedByte = 8

	// A command that reads so many keys is slow whenever they are on the disk.
	manyKeys = 64
)

// mayBeSlow leaves out blind writes, whose work is nearly all in Commit.
func (o *op) mayBeSlow() bool { return (o.slow || len(o.keys) >= manyKeys) && !o.blind() }

// Start implements replica.Op.
func (o *op) Start(wantReply bool, budget int) (work int, done bool) {
	o.wantReply = wantReply
	if o.command.Kind != Write {
		o.entry = nil
	}
	if reply, decided := o.replyWithoutCall(); decided {
		o.entry = nil
		o.reply = reply
		return 0, true
	}
	m := o.machine
	m.call.surroundings = m.surroundings()
	switch {
	case o.needsNoRead() && budget > 0: // A worker could only copy its values.
		o.run(&m.call, unconfined)
		return o.work - o.entryWork(), true
	case o.slow || !m.inMemory(o.keys, o.hashes):
	case o.run(&m.call, budget):
		return o.work - o.entryWork(), true
	default:
		work = budget
	}
	o.job = &call{state: m.state, version: resp.V3, surroundings: m.surroundings()}
	o.job.headers = m.largeHeaders.of(o.keys)
	return work, false
}

// replyWithoutCall finds the ops whose command is not to run.
func (o *op) replyWithoutCall() (reply []byte, decided bool) {
	if o.once() {
		if reply, decided = o.replyToRetry(); decided {
			return reply, true
		}
	}
	if o.stopped || len(o.watched) > 0 && !o.unchanged() {
		o.retry.ran = o.once()
		return resp.V3.AppendNull(nil), true
	}
	return nil, o.command.Kind == Read && !o.wantReply
}

// Execute implements replica.Op.
func (o *op) Execute() { o.run(o.job, unconfined) }

// unconfined is the budget of a run that only the op's allowance can stop.
const unconfined = -1

// run calls the command's function, and keeps its result. If that needs more work than the
// budget, it leaves the op as it was and returns false.
func (o *op) run(c *call, budget int) (done bool) {
	entry := o.entry
	others := len(o.others)
	c.open(o, budget)
	reply := c.run(c.buffer[:0], o.command)
	if cap(reply) <= keptScratch {
		c.buffer = reply
	}
	if c.cramped {
		o.entry = entry
		o.others = o.others[:others]
		o.changes = o.changes[:0]
		o.effect = nil
		return false
	}
	o.work = c.work
	o.overdrawn = c.work > o.allowance
	if o.overdrawn {
		o.entry = nil
		o.changes = nil
	}
	// The token of an outgrown write stays unused, so that the write can be sent again. But see MakeFinal.
	o.retry.ran = o.once() && (o.retry.final || !o.outgrown())
	o.keepReply(c, reply)
	return true
}

// open prepares a call for an op.
func (c *call) open(o *op, budget int) {
	c.op = o
	c.args = o.args
	c.keys = o.keys
	c.hashes = o.hashes
	c.account = account{work: o.entryWork(), allowance: o.allowance, legacy: o.allowance == unmetered}
	c.room = 0
	if budget != unconfined {
		c.allowance = min(c.allowance, c.work+budget)
		c.room = max(budget/workPerTriedByte, 1)
	}
}

// keepReply copies a reply out of the call's buffer, if a client or a token needs it.
func (o *op) keepReply(c *call, reply []byte) {
	switch {
	case o.wantReply:
		o.reply = bytes.Clone(reply)
	case o.retry.ran:
		o.reply = append(c.spare.take(len(reply)), reply...)
	}
}

// Commit implements replica.Op.
func (o *op) Commit() (reply []byte, work int) {
	work = o.entryWork()
	if o.effect != nil {
		o.effect(o)
	}
	for _, ch := range o.changes {
		o.change(ch)
	}
	if o.job != nil { // Start has counted the others' stores.
		work += o.job.stored
		o.job = nil
	}
	if o.retry.ran {
		o.useToken()
	}
	if o.wantReply {
		reply = o.reply
	}
	o.reply = nil
	return reply, work
}

// change makes a record visible.
func (o *op) change(ch change) {
	o.machine.state.Put(o.slot, ch.key, ch.hash, ch.record)
	o.breakWatch(ch.hash)
	o.machine.watchTable.noteChange(ch.key, o.slot)
	o.machine.largeHeaders.note(ch)
	if parseRecord(ch.record).deadline != 0 {
		o.machine.deadlines.keys.add(ch.hash)
	}
}

// surroundings is all that a command's function may know of the machine. None of it changes,
// as far as the command's keys go, from its Start to its Commit.
type surroundings struct {
	expiring keyFilter // the keys that may have a deadline
	position uint64    // the stream's last, for a command that waits for all before it

	// headers spares a job from reading large values from the disk.
	headers map[string][]byte
}

func (m *Machine) surroundings() surroundings {
	return surroundings{expiring: m.deadlines.keys, position: m.stream.last}
}
