package kv

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// maxQuickSize is the largest command that may count as quick: see machine.Footprint.
const maxQuickSize = 4 << 10

// An op is a command that has a function to run. The usual one, with a single key,
// is a single allocation.
type op struct {
	machine *Machine
	desk    *desk
	command *Command

	body
	watched []byte // the list of a command of formWatching
	stopped bool   // by a watch, or by judgePutBack
	guarded bool   // it is part of a guardedOp
	listed  bool   // it is part of a watchOp
	isDated bool   // it is a WATCH that goes by the time: see DateWatch
	isReap  bool   // its command is reapCommand
	isClear bool   // it is such a chore of formClear
	retry   retry  // if it is a ONCE write

	envelope   envelope
	usesWindow bool // Order sets it: see call.readsWindow
	lacksValue bool // it has read beyond its inputs

	heir *heirsClaim // nil unless it is the first EXEC of a connection

	keys   [][]byte
	hashes []uint64

	size       int // of its encoding
	connection uint64
	doubt      int64 // see scripting
	skew       statedSkew
	guess      int64  // see guessedTime
	userName   []byte // see formNamed

	// From formMetered.
	meter     byte // which of its forms
	user      admission.User
	allowance int

	// lax marks an entry from before disk format 4, which keeps two faults of that time. A step
	// that makes the reply too large does not stop its transaction, and a FENCE advances its
	// lane although its token has been used.
	lax bool

	// keepsResult is false for an entry from before disk format 6. Other nodes may have put that in their
	// streams before they were upgraded, without a result, and an entry must be the same on all.
	keepsResult bool

	// Set by Order.
	number  number
	horizon number // tokens and watches through this number are forgotten, as of ours
	clock   int64  // the logClock with our date; zero below version.Mended

	// entry is the encoded body for the stream. Run drops it if the op is to have none.
	entry      []byte
	parsedFrom *byte // the start of that, until Run rewrites it

	// Set by Run.
	result      []byte // valid until the next op runs
	changes     []change
	endings     []machine.Mutation // see endHiddenKeys
	others      []machine.Mutation
	watchRecord []byte
	work        int
	overdrawn   bool // it ran out of allowance, and had no effect
	deferral    *machine.Deferral
	popNotes

	lackedTime                  bool // a script needed the time, and was undone
	runsScripts, flushesScripts bool
	news                        *opNews // nil unless it has to do with notifications
	*opScripts                          // nil unless it has an EVAL or a SCRIPT

	room struct {
		args    [5][]byte // as for SET with EX or IFEQ
		hashes  [1]uint64
		changes [1]change
	}
}

// A change is a key's new record. A nil one deletes.
type change struct {
	key, record []byte
	hash        uint64
	oldDeadline int64 // zero also if the write did not look
}

// parseOp reads a command of a form that has a body.
func (p *parser) parseOp(encoded []byte) (o *op, err error) {
	o = p.spare
	p.spare = nil
	if o == nil {
		o = new(op)
	}
	o.reset(p.machine, len(encoded))
	if encoded[0] == formWatching {
		if o.watched, encoded, _ = cutField(encoded[1:]); len(encoded) == 0 || len(o.watched)%watchedSize != 0 {
			return nil, errUnreadable
		}
	}
	if encoded = o.cutUserName(encoded); len(encoded) == 0 {
		return nil, errUnreadable
	}
	if encoded = o.cutNotifying(encoded); len(encoded) == 0 {
		return nil, errUnreadable
	}
	var forScripts scripting
	if encoded = forScripts.cut(encoded); len(encoded) == 0 {
		return nil, errUnreadable
	}
	o.takeDoubt(forScripts.doubt)
	o.skew = forScripts.skew
	owner, encoded := cutOwner(encoded)
	o.retry.owner = owner
	o.retry.final, encoded = cutFinal(encoded)
	encoded = o.retry.cutTick(encoded)
	form, conn := encoded[0], uint64(0)
	o.entry = encoded[1:]
	if form == formTied && len(encoded) >= numberSize {
		conn, o.entry = numberOf(encoded), encoded[numberSize:]
	}
	if !o.parse(o.entry) {
		return nil, errUnreadable
	}
	o.parsedFrom = &o.entry[0]
	if isReap(form) {
		o.isReap = true
		o.isClear = form == formClear
		o.keepsResult = form != formReapMute
		o.command, err = &reapCommand, reapCommand.Check(o.args)
	} else {
		o.command, err = p.resolve(o.args)
	}
	if err != nil || o.command.run == nil {
		return nil, cmp.Or(err, errUnreadable)
	}
	o.findFootprint(conn)
	o.findScripts(forScripts)
	return o, nil
}

// resolve is Resolve, and spares a run of one command the search.
func (p *parser) resolve(args [][]byte) (*Command, error) {
	if p.last == nil || p.last.Name != string(args[0]) {
		if p.last = Lookup(args[0]); p.last == nil {
			return Resolve(args)
		}
	}
	if p.isChecked {
		return p.last, nil
	}
	return p.last, p.last.Check(args)
}

// reset clears the op in place. A literal would be built apart and then copied.
func (o *op) reset(m *Machine, size int) {
	const keptOthers = 64
	others := o.others
	*o = op{}
	if cap(others) <= keptOthers {
		clear(others)
		o.others = others[:0]
	}
	o.machine = m
	o.desk = &m.desk
	o.size = size
	o.user = machine.Unmetered
	o.allowance = unmetered
	o.lax = true
	o.args = o.room.args[:0]
	o.changes = o.room.changes[:0]
}

func (o *op) findFootprint(conn uint64) {
	o.connection = conn
	o.keys = o.command.Keys.Of(o.args)
	if len(o.keys) == 1 {
		o.hashes = o.room.hashes[:]
	} else {
		o.hashes = make([]uint64, len(o.keys))
	}
	for i, key := range o.keys {
		o.hashes[i] = gate.Hash(key)
	}
}

func (o *op) Footprint() machine.Footprint {
	f := machine.Footprint{Keys: o.keys, Hashes: o.hashes, User: o.user}
	f.Quick = o.command.Keys.Step != 0 && len(o.keys) == 1 && o.size <= maxQuickSize && !o.mayWalkFar()
	if o.marksKeys() && o.command.Keys != noKeys {
		f.Writes = true
		f.Total = o.command.Keys == everything || o.flushesScripts
	}
	return f
}

func (o *op) blind() bool { return isBlind(o.command, o.args) }

func isBlind(command *Command, args [][]byte) bool {
	return command.Name == "MSET" || command.Keys == fencedPairs || command.Name == "SET" && len(args) == 3
}

func (o *op) once() bool { return o.command.Kind == Write && len(o.token) > 0 || o.isKeptRead() }

// runsEverywhere is false for a read in the log that only its origin runs.
func (o *op) runsEverywhere() bool {
	return o.command.Kind != Read || o.isKeptRead() || o.meter == formEndingRead && o.runsScripts
}

func (o *op) Order(slot wire.Slot) {
	o.number, o.horizon = slot, o.machine.horizon
	o.usesWindow = o.machine.window.IsOn() && o.runsEverywhere()
	o.orderTime()
	if o.opScripts != nil {
		o.orderScripts()
	}
}

// sharedOK is the reply to most writes. Nobody changes a reply.
var sharedOK = slices.Clip([]byte("+OK\r\n"))

func (o *op) Run(wantReply bool) []byte {
	if o.command.Kind != Write {
		o.entry = nil
	}
	var reply []byte
	switch {
	case o.command == &Forfeit && o.once():
		reply = o.answerQuestion(wantReply)
	case o.once():
		reply = o.callOnce()
	case wantReply || o.runsEverywhere():
		reply = o.call()
	}
	o.reply = reply
	if o.keepsResult {
		o.result = reply
	}
	if !wantReply {
		return nil
	}
	if bytes.Equal(reply, sharedOK) {
		return sharedOK
	}
	return bytes.Clone(reply)
}

// Work is never less than the op's entry costs, even if its command did not run.
func (o *op) Work() int {
	work := max(o.work, o.entryWork())
	if o.opScripts != nil {
		work += o.compiling
	}
	if o.escrow != nil {
		work += o.escrowWork()
	}
	if o.heir != nil {
		work += o.heir.work
	}
	return work
}

// call returns the command's reply, which is valid until the next op runs.
func (o *op) call() []byte {
	if o.stopped || len(o.watched) > 0 && !o.unchanged() {
		o.entry = nil
		return resp.V3.AppendNull(nil)
	}
	if o.heir != nil {
		if refusal := o.judgeHeir(); refusal != nil {
			o.entry = nil
			return refusal
		}
	}
	if o.namesDoubtfulKey() {
		o.refuseInDoubt(machine.ErrDeadlineInDoubt)
		return replyDeferred
	}
	if o.escrow != nil || o.heldName != nil || o.retry.form == formOnceSession {
		if refusal := o.escrowRefusal(); refusal != nil {
			o.entry = nil
			return refusal
		}
	}
	c := &o.desk.call
	c.op, c.args, c.keys, c.hashes = o, o.args, o.keys, o.hashes
	c.beginNotes(o)
	granted := o.allowance
	o.adjustAllowance()
	waived := o.waivedWork()
	c.account = account{}
	c.work, c.allowance = o.entryWork()-waived, o.allowance
	reply := c.run(o.desk.reply[:0], o.command)
	o.work = c.work + waived + c.excusedWork
	o.chargeBudget(granted)
	if o.overdrawn = c.work > o.allowance; o.overdrawn {
		o.entry = nil
		o.changes = nil
		o.deferOverdraft(granted)
	}
	switch {
	case c.usedTime && o.timeRefusal() != nil:
		o.refuseInDoubt(o.timeRefusal())
	case c.metDoubtfulKey && o.command.Kind == Write:
		o.refuseInDoubt(machine.ErrDeadlineInDoubt)
	case c.metDoubtfulKey:
		reply = append(reply[:0], replyDeadlineInDoubt...)
	}
	if c.hidden != nil {
		reply = o.endHiddenKeys(reply)
	}
	if !o.findRoomForReply(reply) {
		reply = append(reply[:0], replyCannotKeep...)
		o.changes, o.entry = nil, nil
	}
	if c.paging.hasWritten() {
		c.endPaging(len(o.changes) > 0) // No page changes without its key.
	}
	if c.effects != nil && !o.runsScripts && o.entry != nil {
		o.entry = entryWithEffects(o.entry, c.effects)
	}
	if o.opScripts != nil && o.deferral == nil {
		o.changeCache(reply)
	}
	if o.runsScripts {
		o.finishScripts()
	}
	if c.cramped && c.isLogged() && o.lacksValue {
		return replyEvicted
	} else if c.cramped && c.isLogged() {
		return machine.ReplyOverdue
	} else if c.cramped {
		return nil // Only the log can answer this read.
	}
	if c.setsDeadline {
		o.redateEntry()
		o.machine.lateStarts.note(o.time, o.doubt)
	}
	for i := range o.changes {
		o.machine.show(&o.changes[i], o.number)
		o.breakWatch(o.changes[i].hash)
	}
	if cap(reply) <= keptScratch {
		o.desk.reply = reply
	}
	return reply
}

// show makes a record visible.
func (m *Machine) show(ch *change, by number) {
	m.state.Put(m.batch.slot, ch.key, ch.hash, ch.record)
	if m.isSpread(ch.key) {
		m.window.Put(ch.key, ch.hash, ch.record)
	}
	m.watchTable.noteChange(ch.key, by)
	m.largeHeaders.note(ch)
	m.callWaiters(ch)
	if deadlineIn(ch.record) != 0 {
		m.deadlines.keys.add(ch.hash)
	}
}

// settleChange appends what must be saved for a change that is visible.
func (m *Machine) settleChange(changes []machine.Mutation, ch *change, by number) []machine.Mutation {
	changes = m.deadlines.settle(appendData(changes, ch.key, ch.record), ch, &m.spare)
	m.noteLifetime(ch)
	return m.watchTable.saveChange(changes, ch.key, by)
}

func (o *op) Settle(changes []machine.Mutation) []machine.Mutation {
	m := o.machine
	changes = append(changes, o.endings...)
	for i := range o.changes {
		changes = m.settleChange(changes, &o.changes[i], o.number)
	}
	changes = append(changes, o.others...)
	changes = o.settlePops(changes)
	if o.heir != nil {
		changes = o.countStray(changes)
	}
	if o.opScripts != nil && !m.batch.isShared { // endBatch saves them once for a whole batch.
		changes = m.scripts.cache.save(changes, m.isMended())
	}
	if o.watchRecord != nil {
		changes = append(changes, m.record(recordWatch, uint64(o.number), o.watchRecord))
	}
	if o.entry == nil {
		return changes
	}
	if o.userName != nil {
		changes = o.saveUserName(changes)
	}
	var w write
	w.body, w.result, w.notes, w.changes, w.flushes, w.user = o.entry, o.result, o.savedNotes(), o.changes, o.command.Keys == everything, o.user
	if &o.entry[0] == o.parsedFrom && len(o.args) > 1 {
		w.operand = o.args[1]
	}
	changes = m.addToStream(changes, &w)
	m.announce(o.news, o.changes, w.flushes)
	return changes
}

func appendData(changes []machine.Mutation, key, value []byte) []machine.Mutation {
	added := extend(&changes)
	added.Space, added.Key, added.Value = machine.Data, key, value
	return changes
}

func (m *Machine) record(kind byte, n uint64, value []byte) machine.Mutation {
	return machine.Mutation{Space: machine.Records, Key: appendNumber(m.spare.take(numberSize), kind, n), Value: value}
}

// inert is an op that does nothing. The ops that do little start from it.
type inert struct{}

func (inert) Footprint() machine.Footprint                         { return machine.Footprint{Quick: true} }
func (inert) Order(wire.Slot)                                      {}
func (inert) Run(bool) []byte                                      { return resp.AppendStatus(nil, "OK") }
func (inert) AppendLoads(loads []machine.Load) []machine.Load      { return loads }
func (inert) Work() int                                            { return 0 }
func (inert) Settle(changes []machine.Mutation) []machine.Mutation { return changes }

// unreadable stands for bytes that Encode would not have produced.
type unreadable struct {
	inert
	err error
}

func (u unreadable) Run(bool) []byte { return resp.AppendError(nil, u.err.Error()) }
