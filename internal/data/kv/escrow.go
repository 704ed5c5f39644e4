package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/version"
)

// This file keeps the putback.Escrow, from version.HeldPops on. It has the pops that name a holder. One under ONCE
// does so by its session. The rest of a node's pop, or of a return, follows one of these:
//
//	formHeldPop | size | holder | number:64
//	formReturn  | size | list
const (
	formHeldPop byte = 0x3a
	formReturn  byte = 0x3b
)

const (
	// The escrow's account is this part of the memory for tokens.
	tokenMemoryPerEscrow = 2

	// workPerHeldPop is for looking one up, and changing its record.
	workPerHeldPop = workPerLookup + workPerStore
)

var (
	replyEscrowFull = resp.AppendError(nil, "OOM the command had no effect: too many of this user's popped elements are on their way to their clients")
	replyNotHeld    = resp.AppendError(nil, putback.NotHeld)
)

// SettlePops is putback.SettleCommand. Like Forfeit, it has no row in the table.
var SettlePops = Command{putback.SettleCommand, Write, -3, noKeys, settlePops}

func settlePops(c *call) error {
	o := c.op
	o.entry = nil
	for pair := range slices.Chunk(c.args[1:], 2) {
		if len(pair) == 2 && putback.IsHolder(pair[0]) && c.afford(workPerHeldPop*len(pair[1])) {
			o.machine.escrow.Settle(putback.User(o.user), pair[0], pair[1], saverTo(&o.others))
		}
	}
	return c.replyOK()
}

func saverTo(changes *[]machine.Mutation) putback.Saver {
	return func(key, value []byte) {
		*changes = append(*changes, machine.Mutation{Space: machine.Records, Key: key, Value: value})
	}
}

// escrowNotes is what an op has to do with the escrow. Most have none.
type escrowNotes struct {
	list      []byte // from formReturn
	judgement putback.Judgement
	keyEvents []keyEvent // in their order
}

// A keyEvent is something that an op has done to a key which the escrow follows.
type keyEvent struct {
	kind                  keyEventKind
	trimmed               putback.Kind
	key, newKey           []byte
	oldDeadline, deadline int64
}

type keyEventKind uint8

const (
	keyCleared keyEventKind = iota
	keyTrimmedAway
	keyStored
	keyRenamed
)

func (o *op) escrowNotes() *escrowNotes {
	if o.escrow == nil {
		o.escrow = new(escrowNotes)
	}
	return o.escrow
}

// HeldPops returns how many pops the log holds, and how many it has given up since this node started. Any goroutine may call it.
func (m *Machine) HeldPops() (held int64, expired uint64) { return m.escrow.Counts() }

// CheckReturn refuses a return that this cluster could not judge. Any goroutine may call it.
func (m *Machine) CheckReturn() error {
	if m.Level() < version.HeldPops {
		return (&Command{Name: putback.ReturnWord}).needsLevel(version.HeldPops)
	}
	return nil
}

// AsReturn gives an encoded push the list of a return. It comes just before Meter.
func AsReturn(command, list []byte) []byte {
	return prepend(command, appendField([]byte{formReturn}, list)...)
}

func heldPop(command []byte, id putback.ID) []byte {
	named := append(make([]byte, 0, 2+len(id.Holder)+8+len(command)), formHeldPop)
	return append(binary.BigEndian.AppendUint64(appendField(named, id.Holder), id.Number), command...)
}

func (p *parser) parseForEscrow(command []byte) staged {
	field, rest, ok := cutField(command[1:])
	var name []byte
	if command[0] == formHeldPop {
		if ok = ok && putback.IsHolder(field) && len(rest) >= 8; ok {
			end := len(command) - len(rest) + 8
			name, rest = command[end-8-len(field):end], rest[8:]
		}
	}
	if !ok || len(field) == 0 || len(rest) == 0 || isMeter(rest[0]) || rest[0] == formHeldPop || rest[0] == formReturn {
		return unreadable{err: errUnreadable}
	}
	parsed := p.parse(rest)
	if o := opOf(parsed); o != nil && name != nil {
		o.heldName = name
	} else if o != nil {
		o.escrowNotes().list = field
	}
	return parsed
}

func (o *op) isReturn() bool { return o.escrow != nil && o.escrow.list != nil }

// heldID returns the name that a holder has given to the op, or to the pop that it asks about.
func (o *op) heldID() (_ putback.ID, isHeld bool) {
	if size := len(o.heldName) - 8; size > 0 {
		return putback.ID{Holder: string(o.heldName[:size]), Number: binary.BigEndian.Uint64(o.heldName[size:])}, true
	}
	if o.retry.form != formOnceSession || o.machine.Level() < version.HeldPops {
		return putback.ID{}, false
	}
	return putback.IDIn(cutNumber(o.token))
}

func (m *Machine) escrowLimits() putback.Limits {
	return putback.Limits{Bytes: m.ticks.memory / tokenMemoryPerEscrow, Users: int(m.ticks.users)}
}

// escrowRefusal returns the reply in place of running, or nil. It is for a write that is about to run.
func (o *op) escrowRefusal() []byte {
	m, user := o.machine, putback.User(o.user)
	if o.isReturn() {
		j := &o.escrow.judgement
		*j = m.escrow.Judge(user, o.escrow.list, o.args, o.escrowTime())
		o.restoredDeadline = j.Deadline
		return j.Refusal
	}
	if m.escrow.HasRoom(user, m.escrowLimits()) {
		return nil
	}
	id, isHeld := o.heldID()
	if _, isPop := o.command.AsPop(o.args); isHeld && isPop && !m.escrow.HasReserveFor(user, id.Holder, m.escrowLimits()) {
		return replyEscrowFull
	}
	return nil
}

// escrowTime is that by which a key's held elements expire. No step of the clocks may drop them.
func (o *op) escrowTime() int64 {
	if o.machine.scripts.clock.isHeld() {
		return o.clock
	}
	return max(o.clock, o.guessedTime())
}

// escrowWork is what Work has beyond the op's command.
func (o *op) escrowWork() int { return workPerHeldPop * o.escrow.judgement.Parts }

// answerQuestion is callOnce for a FORFEIT. A pop that is held has its answer, however old it is. Only the origin reads that.
func (o *op) answerQuestion(wantReply bool) (reply []byte) {
	id, isHeld := o.heldID()
	if !isHeld {
		return o.callOnce()
	}
	m, user := o.machine, putback.User(o.user)
	size := m.escrow.Size(user, id)
	if size == 0 {
		if reply = o.callOnce(); bytes.HasPrefix(reply, []byte("-"+once.Forfeited)) {
			return replyNotHeld
		}
		return reply
	}
	o.entry, o.work = nil, workPerLookup+workPerReplyByte*size
	if !wantReply {
		return nil
	}
	return m.escrow.Reply(user, id, func(key []byte) (record []byte) {
		m.state.Scan(machine.Records, key, append(slices.Clip(key), 0), func(_, value []byte) bool {
			record = bytes.Clone(value)
			return false
		})
		return record
	})
}

// escrowEstimate is the origin's guess at the work that the escrow adds.
func (o *op) escrowEstimate() int {
	if o.isReturn() {
		const minPartSize = 5
		return workPerHeldPop * len(o.escrow.list) / minPartSize
	}
	if o.command != &Forfeit {
		return 0
	}
	id, _ := o.heldID()
	return workPerReplyByte * o.machine.escrow.LargeSize(putback.User(o.user), id)
}

// follows is Escrow.Follows in the middle of an op, which may have renamed a key.
func (o *op) follows(key []byte) bool {
	return o.machine.escrow.Follows(key) || o.hasRenamedSource
}

func (o *op) noteKeyEvent(e keyEvent) {
	notes := o.escrowNotes()
	notes.keyEvents = append(notes.keyEvents, e)
}

// noteDeadline is for each value that is stored. A key that has lost its last element keeps its deadline in the escrow.
func (c *call) noteDeadline(key []byte, old, v value) {
	switch {
	case !c.op.follows(key):
	case v.exists() && v.deadline == 0 && c.op.escrow == nil && c.op.machine.escrow.DeadlineOf(key) == 0: // as for most pops and pushes
	case v.exists():
		c.op.noteKeyEvent(keyEvent{kind: keyStored, key: key, oldDeadline: old.deadline, deadline: v.deadline})
	case c.op.isReap:
		c.op.noteKeyEvent(keyEvent{kind: keyCleared, key: key})
	}
}

// noteRenamed comes before the first key's value is stored under the second.
func (c *call) noteRenamed() {
	if o := c.op; o.follows(c.keys[0]) {
		o.hasRenamedSource = true
		o.noteKeyEvent(keyEvent{kind: keyRenamed, key: c.keys[0], newKey: c.keys[1]})
	}
}

// noteAbsentDeadline is for an EXPIRE or a PERSIST that has found no key. Pops may have emptied it. A PERSIST has no deadline.
func (c *call) noteAbsentDeadline(options expireOptions, deadline int64, persists bool) {
	o, key := c.op, c.keys[0]
	if !o.follows(key) || !persists && !options.allow(o.machine.escrow.DeadlineOf(key), deadline) {
		return
	}
	if !persists && deadline <= o.now() {
		o.noteKeyEvent(keyEvent{kind: keyCleared, key: key})
	} else {
		o.noteKeyEvent(keyEvent{kind: keyStored, key: key, deadline: deadline})
	}
}

// settleEscrow is for an op that has run, and reports whether it was a pop that is now held.
// One without an entry or a change has been undone.
func (o *op) settleEscrow(changes []machine.Mutation) (_ []machine.Mutation, isHeld bool) {
	if o.entry == nil && len(o.changes) == 0 {
		return changes, false
	}
	m, save := o.machine, saverTo(&changes)
	if o.escrow != nil {
		for _, e := range o.escrow.keyEvents {
			switch e.kind {
			case keyCleared:
				m.escrow.Cleared(e.key, save)
			case keyTrimmedAway:
				m.escrow.TrimmedAway(e.key, e.trimmed, save)
			case keyStored:
				m.escrow.Stored(e.key, e.oldDeadline, e.deadline, o.escrowTime(), save)
			case keyRenamed:
				m.escrow.Renamed(e.key, e.newKey, o.escrowTime(), m.escrowLimits(), save)
			}
		}
	}
	if o.isReturn() && o.reply[0] == ':' {
		m.escrow.Returned(&o.escrow.judgement, save)
	}
	id, isHeld := o.heldID()
	if !isHeld || !o.hasPopped {
		return changes, false
	}
	if pop, _ := o.command.AsPop(o.args); pop.Took(o.reply) {
		taking := putback.Taking{User: putback.User(o.user), ID: id, Pop: pop, Reply: o.reply, Number: uint64(o.number), Slot: m.batch.slot, Tick: m.ticks.now}
		m.escrow.Hold(&taking, o.oldDeadlines(), save)
	}
	return changes, true
}

// oldDeadlines returns what finds the deadline that a key had before the op.
func (o *op) oldDeadlines() func(key []byte) int64 {
	var byKey map[string]int64
	for i := range o.changes {
		if ch := &o.changes[i]; ch.oldDeadline != 0 {
			if byKey == nil {
				byKey = map[string]int64{}
			}
			byKey[string(ch.key)] = ch.oldDeadline
		}
	}
	return func(key []byte) int64 { return byKey[string(key)] }
}

// shedEscrow frees the replies that can be read back from the disk.
func (m *Machine) shedEscrow() {
	if m.escrow.HasUnsaved() && m.spare.saved != nil {
		m.escrow.NoteSaved(m.spare.saved())
	}
}

func (m *Machine) loadEscrow() {
	m.escrow.Load(func(visit func(key, value []byte) bool) {
		m.state.Scan(machine.Records, []byte{putback.Record}, []byte{putback.Record + 1}, visit)
	})
}
