package kv

import (
	"bytes"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// This file keeps commands from seeing a key after its deadline, from version.Mended on. From version.ClosedTime
// on, a closing has nearly always come first (see closing.go), and a read goes this way only if none comes.
//
// Only the log ends a key. If a node hid one by its own clock, a PERSIST that is on its way could bring it back.
//
//   - A write first ends those of its keys that the logClock has passed, as the leader's chore would have.
//   - A read that meets such a key is given up. It goes through the log, marks its keys, and ends them likewise.
//
// These stand in place of formMetered, before a read:
const (
	formEndingRead byte = 0x23

	// formWaryRead marks no key. It replies machine.ReplyOverdue if it should have been a formEndingRead.
	formWaryRead byte = 0x24

	// formHidingRead is a formEndingRead for disks that have no room for the end of a key. It finds the keys
	// absent, and saves only the logClock. That keeps any later command from finding them.
	formHidingRead byte = 0x26
)

// marksKeys reports whether no node can read the op's keys without it, once it has run anywhere.
func (o *op) marksKeys() bool { return o.mayEndKeys() && !o.isClear || o.meter == formHidingRead }

// mayEndKeys reports whether the op may change its keys.
func (o *op) mayEndKeys() bool { return o.command.Kind == Write || o.meter == formEndingRead }

// PrepareRead implements machine.Machine.
func (m *Machine) PrepareRead(read []byte, hasMetOverdueKey bool) []byte {
	if !m.isMended() || read[0] == formEndingRead {
		return read
	}
	if isMetered(read) {
		read = bytes.Clone(read) // A message or the log may have it.
	} else {
		read = Owner(0).Meter(read)
	}
	read[0] = formWaryRead
	if hasMetOverdueKey && !m.awaitsClosing(read) {
		read[0] = formEndingRead
	}
	return read
}

// awaitsClosing reports whether a read may have met a key that its origin could not end: see dueTime.
func (m *Machine) awaitsClosing(read []byte) bool {
	parsed := m.parse(read)
	defer m.loopParser.recycle(parsed)
	o := opOf(parsed)
	return o != nil && o.dueTime() > m.scripts.clock.at(o.earlyDate()) && m.scripts.clock.expectsClosings()
}

// foreseeOverdueKeys makes a formEndingRead of a read whose origin expects it to need that.
func (e *estimator) foreseeOverdueKeys() {
	q := e.quote
	if !q.op.marksKeys() && q.machine.looksForOverdueKeys(q.op) && e.expectsOverdueKeys() {
		q.setMeter(formEndingRead)
	}
}

func (q *quote) setMeter(form byte) {
	q.op.meter = form
	q.command[0] = form
}

// endingRead returns a read that ends those of some keys that are overdue by now.
func endingRead(user admission.User, keys [][]byte, now int64) []byte {
	read := meterFor(user, appendBody([]byte{formClient}, nil, now, "EXISTS", keys))
	read[0] = formEndingRead
	return read
}

// TimeAt returns the time by which keys are overdue for a read, or zero if none is. It takes
// what calendar.Dating.Overdue returns. Any goroutine may call it.
func (m *Machine) TimeAt(now wire.Time) int64 {
	if !m.isMended() {
		return 0
	}
	return m.scripts.clock.at(now.Wall.Milliseconds())
}

// isOverdueIn reports whether a key is in memory, and overdue by what TimeAt has returned.
func isOverdueIn(memory Memory, key []byte, hash uint64, now int64) bool {
	header, _, _ := memory.GetFromMemory(nil, key, hash, maxRecordHeader)
	return isOverdue(header, now)
}

// LastDeadline returns the latest deadline up to a time among those of some keys that are in memory, or zero.
func LastDeadline(memory Memory, keys [][]byte, through time.Duration) time.Duration {
	var last int64
	for _, key := range keys {
		header, _, _ := memory.GetFromMemory(nil, key, gate.Hash(key), maxRecordHeader)
		if isOverdue(header, through.Milliseconds()) {
			last = max(last, deadlineIn(header))
		}
	}
	return time.Duration(last) * time.Millisecond
}

// foresight is about the most by which other nodes' dates move the logClock while a command is on its way, in milliseconds.
const foresight = 300

// expectsOverdueKeys saves a formWaryRead two trips. Any other read would have its whole connection deferred,
// or below version.Revised show the key. So a key that cannot be looked at counts as overdue, as does one that soon will be.
func (e *estimator) expectsOverdueKeys() bool {
	o, m := e.quote.op, e.quote.machine
	closesTime := m.scripts.clock.expectsClosings()
	hasOneTry := o.meter != formWaryRead && !closesTime
	now := m.scripts.clock.at(o.earlyDate())
	if hasOneTry {
		now += foresight
	} else if closesTime { // Other keys will be closed before it arrives.
		now -= gate.ClosingPatience.Milliseconds()
	}
	memory := rationedDisk{machine: m}
	var room [maxRecordHeader]byte
	for i, key := range o.keys {
		if hasOneTry && o.runsScripts && roster.GroupOf(key) != nil {
			return true
		}
		if !m.deadlines.keys.mayHave(o.hashes[i]) {
			continue
		}
		e.Effort += workPerLookup
		header, _, isKnown := memory.GetFromMemory(room[:0], key, o.hashes[i], maxRecordHeader)
		if isOverdue(header, now) && !isOverdue(header, m.ClosedTime()) || hasOneTry && !isKnown {
			return true
		}
	}
	return false
}

func (q *quote) SeemsOverdue(guess wire.Time) bool {
	q.parse()
	m := q.machine
	known, now := m.TimeAt(wire.Time{}), m.TimeAt(guess)
	for i, key := range q.op.keys {
		hash, memory := q.op.hashes[i], &rationedDisk{machine: m}
		if m.deadlines.keys.mayHave(hash) && isOverdueIn(memory, key, hash, now) && !isOverdueIn(memory, key, hash, known) {
			return true
		}
	}
	return false
}

func (m *Machine) looksForOverdueKeys(o *op) bool {
	return o.isDated || o.command.Kind == Read && m.isMended()
}

// meetsKeyThatItMayNotEnd reports whether the op names a key that is due, and that it would find alive.
func (o *op) meetsKeyThatItMayNotEnd() bool {
	m := o.machine
	var ended int64
	switch {
	case !o.marksKeys() && m.looksForOverdueKeys(o):
		ended = m.ClosedTime()
	case o.doubt > 0 && !o.blind():
		ended = m.scripts.clock.at(o.earlyDate())
	default:
		return false
	}
	due := o.dueTime()
	for i, key := range o.keys {
		if due > ended && m.passedDeadline(key, o.hashes[i], due) > ended {
			return true
		}
	}
	return false
}

func isOverdue(record []byte, now int64) bool {
	deadline := deadlineIn(record)
	return deadline != 0 && deadline <= now
}

// passedDeadline returns a key's deadline if that is at or before now, and otherwise zero. It is for the applier.
// Nodes differ in which keys they must look at, but not in what they find.
func (m *Machine) passedDeadline(key []byte, hash uint64, now int64) int64 {
	if now == 0 || !m.deadlines.keys.mayHave(hash) {
		return 0
	}
	var header []byte
	if m.isSpread(key) {
		header, _ = m.findSpread(key, hash)
	} else if header = m.largeHeaders.find(key); header == nil {
		header, _ = m.state.Get(m.header[:0], key, hash, maxRecordHeader)
	}
	if !isOverdue(header, now) {
		return 0
	}
	return deadlineIn(header)
}

// endOverdueKeys applies the chore for those of some keys that are overdue. That has its own
// entry in the stream, before the op's. So the keys stay ended whatever becomes of the op.
func (o *op) endOverdueKeys(changes []machine.Mutation, keys [][]byte, hashes []uint64) (_ []machine.Mutation, work int) {
	m, now := o.machine, o.clock
	if !o.mayEndKeys() && o.isDated { // The end of a closed key must not count as a change to the WATCH.
		now = m.ClosedTime()
	} else if !o.mayEndKeys() || o.isReap {
		return changes, 0
	}
	if len(keys) == 1 && !m.deadlines.keys.mayHave(hashes[0]) { // as for most writes
		return changes, 0
	}
	var operands [][]byte
	var listed map[string]bool
	for i, key := range keys {
		deadline := m.passedDeadline(key, hashes[i], now)
		if deadline == 0 || listed[string(key)] {
			continue
		}
		if listed == nil {
			listed = map[string]bool{}
		}
		listed[string(key)] = true
		operands = append(operands, key, indexAt(deadline))
	}
	if operands == nil {
		return changes, 0
	}
	chore := new(op)
	chore.reset(m, 0)
	chore.desk = new(m.newDesk()) // The op may be in the middle of its run.
	chore.command = &reapCommand
	chore.isReap = true
	chore.keepsResult = true
	chore.body = body{time: now, args: append([][]byte{[]byte(reapCommand.Name)}, operands...)}
	chore.findFootprint(0)
	chore.Order(o.number)
	chore.Run(false)
	return chore.Settle(changes), chore.Work()
}

// endHiddenKeys comes between a run and its changes. The op's scripts have found these keys absent, and have not declared
// them, so they could not be ended beforehand. It returns the reply, in which each XADD's id has moved on by one.
func (o *op) endHiddenKeys(reply []byte) []byte {
	c, stream := &o.desk.call, &o.machine.stream
	oldID := resp.AppendBulk(nil, appendID(nil, stream.last+1))
	var work int
	o.endings, work = o.endOverdueKeys(nil, c.hidden.keys, c.hidden.hashes)
	o.work += work
	if o.machine.stopsHere() {
		o.deferral = new(machine.Deferral) // It keeps its token and its watch.
		o.entry = nil
		o.changes = nil
	}
	if reply[0] == '-' {
		return reply
	}
	var patched []byte
	done := 0
	for _, start := range c.hidden.idStarts {
		patched = resp.AppendBulk(append(patched, reply[done:start]...), appendID(nil, stream.last+1))
		done = start + len(oldID)
	}
	return append(patched, reply[done:]...)
}

// deadlineState is what a call knows of deadlines.
type deadlineState struct {
	firstDeadline  int64 // the earliest of the keys that a read has shown, or zero
	setsDeadline   bool
	usedTime       bool // see timeRefusal
	metDoubtfulKey bool // see guessedTime

	hidden *hiddenKeys // usually nil
}

// hiddenKeys is what endHiddenKeys needs of a call.
type hiddenKeys struct {
	keys     [][]byte
	hashes   []uint64
	idStarts []int // in the reply
}

func (d *deadlineState) ownHidden() *hiddenKeys {
	if d.hidden == nil {
		d.hidden = new(hiddenKeys)
	}
	return d.hidden
}

// unlessOverdue takes each look at the i-th key's saved record.
func (c *call) unlessOverdue(i int, record []byte) []byte {
	if len(record) > 0 && record[0]&flagDeadline != 0 && c.hides(i, deadlineIn(record)) {
		return nil
	}
	return record
}

// hides reports whether the call finds a key absent, because the key is closed or the call will end it.
func (c *call) hides(i int, deadline int64) bool {
	o, isClosed := c.op, deadline <= c.scripts.clock.closed.Load()
	if o != nil && !isClosed && o.clock < deadline && deadline <= o.guessedTime() {
		c.metDoubtfulKey = true
	}
	if o != nil && o.meter == formHidingRead {
		isDue := deadline <= o.clock
		c.metDoubtfulKey = c.metDoubtfulKey || isDue && !isClosed && c.scripts.clock.mayRevive(deadline, o.clock)
		return isDue
	}
	if o != nil && o.mayEndKeys() {
		if deadline > o.clock || o.isReap {
			return false
		}
		hidden := c.ownHidden()
		hidden.keys = append(hidden.keys, c.keys[i])
		hidden.hashes = append(hidden.hashes, c.hashes[i])
		return true
	}
	if isClosed {
		return true
	}
	if c.firstDeadline == 0 || deadline < c.firstDeadline {
		c.firstDeadline = deadline
		c.cramped = c.cramped || c.isLogged() && o.mayAskForEnding() && deadline <= o.dueTime()
	}
	return false
}

// mayAskForEnding reports whether a logged read replies machine.ReplyOverdue if it has shown a key that is due.
// Any but a formWaryRead has been deferred for its declared keys, so that is one which a script has named.
func (o *op) mayAskForEnding() bool {
	return o.meter == formWaryRead && o.machine.isMended() || o.runsScripts && o.machine.scripts.closesTime()
}

// SizeBelow returns how many bytes some keys have in all, if they are in memory and that is below a limit. Otherwise it returns the limit.
func SizeBelow(memory Memory, keys [][]byte, hashes []uint64, limit int) (bytes int) {
	var record []byte
	for i, key := range keys {
		var isKnown bool
		record, _, isKnown = memory.GetFromMemory(record[:0], key, hashes[i], limit-bytes)
		if bytes += len(record); !isKnown || bytes >= limit || parseRecord(record).isLarge() {
			return limit
		}
	}
	return bytes
}

// Expiry returns the first deadline of the last read's keys, or zero, and when that comes on the monotonic clock.
func (r *Reader) Expiry() (deadline int64, at time.Duration) {
	const century = 100 * 365 * 24 * time.Hour // A Duration holds less than a deadline does.
	c := &r.call
	if c.firstDeadline == 0 {
		return 0, 0
	}
	now := c.clock()
	left := min(c.firstDeadline-c.scripts.clock.at(now.Wall.Milliseconds()), century.Milliseconds())
	return c.firstDeadline, now.Mono + time.Duration(left-1)*time.Millisecond // now is up to a millisecond into the first
}
