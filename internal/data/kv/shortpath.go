package kv

import (
	"encoding/binary"
	"math"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/dedup"
	"github.com/perchdb/perch/internal/data/effects"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/data/window"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/version"
)

// This file is a short path for the SETs of a batch, which are most of what a busy cluster writes.
//
// An op is ready for any command in any state, and that is half of what a SET costs the applier. The short path knows
// only the usual case: the SET is new, meets a string or no key, and replies OK or nil. It finds that out before it changes anything
// that is replicated, and otherwise leaves the command to an op. So it has no refusal, deferral or error of its own.
//
// Nodes differ in which way a command takes, so the two must agree in every byte and charge. A new rule for writes
// must therefore make the short path decline, or be shared with it. TestTheShortPathChangesNoResult compares them.

// A shortSet is a parsed SET of one of today's forms. It stays on the stack.
type shortSet struct {
	user       machine.User
	allowance  int
	envelope   envelope
	doubt      int64
	retry      retry
	connection uint64

	size  int    // as for an op
	entry []byte // its body, which has the rest
	time  int64

	token, key, value, options []byte // the last has fields
}

var sharedNull = resp.V3.AppendNull(nil)

// parse fills in an empty shortSet. It accepts only what a parser would make an op of, but for the key's name: see isSound.
func (s *shortSet) parse(command []byte) (ok bool) {
	if len(command) <= meterSize || command[0] != formMetered {
		return false
	}
	s.user, s.allowance = meteredUser(command), meteredAllowance(command)
	rest := command[meterSize:]
	if rest[0] == formInputs {
		s.envelope, rest = cutEnvelope(rest)
	}
	if s.size = len(rest); s.size == 0 || s.size > maxQuickSize {
		return false
	}
	if rest[0] == formSkewed || rest[0] == formScripting {
		var stated scripting
		if rest = stated.cut(rest); len(rest) == 0 || stated.doubt >= totalDoubt {
			return false
		}
		s.doubt = stated.doubt
	}
	s.retry.owner, rest = cutOwner(rest)
	s.retry.final, rest = cutFinal(rest)
	switch rest = s.retry.cutTick(rest); {
	case rest[0] == formClient:
		s.entry = rest[1:]
	case rest[0] == formTied && len(rest) >= numberSize:
		s.connection, s.entry = numberOf(rest), rest[numberSize:]
	default:
		return false
	}
	return s.parseBody() && (len(s.token) > 0) == (s.retry.form >= formOnceStated)
}

func (s *shortSet) parseBody() (ok bool) {
	const name = "\x03SET"
	time, at := cutTime(s.entry)
	if at <= 0 || time > math.MaxInt64 {
		return false
	}
	s.time = int64(time)
	var rest []byte
	s.token, rest, _ = cutField(s.entry[at:])
	if len(s.token) > MaxTokenSize || len(rest) < len(name) || string(rest[:len(name)]) != name {
		return false
	}
	s.key, rest, _ = cutField(rest[len(name):])
	s.value, s.options, ok = cutField(rest)
	return ok
}

// isSound completes parse, on receipt.
func (s *shortSet) isSound() bool {
	var room [maxShortOptions][]byte
	_, ok := s.words(&room)
	return ok && isClientKey(s.key) && !isStreamKey(s.key)
}

// maxShortOptions has room for a condition and a lifetime.
const maxShortOptions = 4

// words returns those of the options.
func (s *shortSet) words(room *[maxShortOptions][]byte) (_ [][]byte, ok bool) {
	count := 0
	for rest := s.options; len(rest) > 0; count++ {
		if count == len(room) {
			return nil, false
		}
		if room[count], rest, ok = cutField(rest); !ok {
			return nil, false
		}
	}
	return room[:count], true
}

func (s *shortSet) isBlind() bool { return len(s.options) == 0 }

func (s *shortSet) hasToken() bool { return len(s.token) > 0 && s.retry.form != formOnceSession }

// guessRecordSize takes the options for a lifetime if they begin like one.
func (s *shortSet) guessRecordSize() uint16 {
	if len(s.options) > 1 && (resp.Upper(s.options[1]) == 'E' || resp.Upper(s.options[1]) == 'P') {
		return uint16(maxRecordHeader + len(s.value))
	}
	return uint16(1 + len(s.value))
}

// A shortRun is what a shortSet is about to do.
type shortRun struct {
	hash  uint64
	clock int64 // as for an op
	words int
	work  int

	// These are of the key's input, if the window covers that.
	depth depth
	input []byte

	isAllowed, givesLifetime bool
	deadline, oldDeadline    int64
}

// shortScratch is for what would escape from the stack.
type shortScratch struct {
	changes [1]change
	notes   [2 * binary.MaxVarintLen64]byte
	entry   []byte
}

// applyShort carries the SET out as the current command of the running batch, unless it declines.
func (m *Machine) applyShort(s *shortSet, result *machine.Result, wantReply bool, changes []machine.Mutation) (_ []machine.Mutation, isDone bool) {
	clock := &m.scripts.clock
	r := shortRun{hash: gate.Hash(s.key), clock: clock.at(max(s.time-s.doubt, 0)), words: 3, isAllowed: true}
	if !m.isUsualFor(s, r.hash) || m.window.IsOn() && !m.takeShortInput(s, &r) || !m.foresee(s, &r) {
		return changes, false
	}
	reply := sharedNull
	if r.isAllowed {
		reply = sharedOK
		r.work += storeWork(s.key, maxRecordHeader+len(s.value), r.oldDeadline, r.deadline)
	}
	r.work += entryWork(s.size, r.words, 1) + workPerReplyByte*len(reply)
	if r.work > s.allowance || len(s.token) > 0 && !m.rememberIfNew(s, reply) {
		return changes, false
	}
	clock.moveTo(r.clock)
	if wantReply {
		result.Reply = reply
	}
	result.User, result.Work, result.Keys = s.user, r.work, 1
	return m.settleShort(s, &r, reply, changes), true
}

// isUsualFor reports whether no other rule has a say in the SET.
func (m *Machine) isUsualFor(s *shortSet, hash uint64) bool {
	if m.Level() < version.Grown || m.Events() != 0 || m.scripts.clock.isHeld() || len(m.watches.byHash) > 0 {
		return false
	}
	if len(m.suspended) > 0 {
		if _, follows := m.suspended[s.connection]; follows {
			return false
		}
	}
	_, isPush := putback.ReceiptIn(s.token)
	return !isPush && !m.pops.Follows(hash) && !m.escrow.Follows(s.key)
}

// foresee reads the key as far as the SET needs that, and decides what becomes of it.
func (m *Machine) foresee(s *shortSet, r *shortRun) (isUsual bool) {
	if s.isBlind() {
		limit := 0
		if m.deadlines.keys.mayHave(r.hash) {
			limit = maxRecordHeader
		}
		if limit == 0 && !m.window.IsOn() {
			return true
		}
		record, isKnown := m.readShort(s, r, limit)
		r.oldDeadline = deadlineIn(record)
		return isKnown
	}
	var room [maxShortOptions][]byte
	words, _ := s.words(&room)
	options, err := parseSetOptions(words)
	if err != nil || options.get {
		return false
	}
	limit := maxRecordHeader
	if options.needPayload() {
		limit = math.MaxInt
	}
	record, isKnown := m.readShort(s, r, limit)
	old := parseRecord(record)
	if !isKnown || old.exists() && old.kind != typeString {
		return false
	}
	r.words += len(words)
	r.work = workPerLookup + len(record)
	r.isAllowed, r.oldDeadline = options.allow(old), old.deadline
	if options.expiry.other { // KEEPTTL
		r.deadline = old.deadline
	}
	if r.givesLifetime = options.expiry.form != nil; !r.givesLifetime {
		return true
	}
	return s.time != 0 && r.clock-s.time <= maxClockLead && r.findDeadline(options.expiry, max(s.time, r.clock))
}

// findDeadline fails unless that lies ahead.
func (r *shortRun) findDeadline(option expiryOption, now int64) (ok bool) {
	var origin int64
	if option.form.relative {
		origin = now
	}
	amount, _ := resp.ParseInt(option.amount)
	r.deadline, ok = option.form.add(origin, amount, 1)
	return ok && r.deadline > now
}

// readShort returns up to limit bytes of the key's record. It fails if they are not at hand, or if the key may be due.
func (m *Machine) readShort(s *shortSet, r *shortRun, limit int) (record []byte, ok bool) {
	if ok = true; m.isSpread(s.key) {
		record, ok = m.readSpreadShort(s, r, limit)
	} else if limit > 0 {
		record, ok = m.readOwnShort(s.key, r.hash, limit)
	}
	if deadline := deadlineIn(record); deadline != 0 && deadline <= max(r.clock, m.scripts.clock.at(s.time)) {
		return nil, false
	}
	return record[:min(len(record), limit)], ok
}

func (m *Machine) readOwnShort(key []byte, hash uint64, limit int) (record []byte, ok bool) {
	if m.largeHeaders.find(key) != nil {
		return nil, false
	}
	scratch := &m.call.scratch
	record, found, ok := m.getOwn((*scratch)[:0], key, hash, limit)
	if !found {
		return nil, ok
	}
	if cap(record) > cap(*scratch) && cap(record) <= keptScratch {
		*scratch = record
	}
	return record, ok
}

// takeShortInput is takeInputs for a list of at most one, which is too small for dropInputs to keep.
func (m *Machine) takeShortInput(s *shortSet, r *shortRun) (ok bool) {
	list := s.envelope.list
	if len(list) == 0 {
		return true
	}
	stated, list := depth(list[0]), list[1:]
	var record []byte
	if ok = stated <= depthWhole; ok && stated >= depthHead {
		record, list, ok = cutField(list)
	}
	if !ok || len(list) > 0 || len(record) >= window.Bulky {
		return false
	}
	if m.window.Covers(s.envelope.mark) {
		r.depth, r.input = stated, record
		m.noteInputsDeadline(record, r.hash)
	}
	return true
}

// readSpreadShort is findSpread, and fails where a command would lack an input or need more of it.
func (m *Machine) readSpreadShort(s *shortSet, r *shortRun, limit int) (record []byte, ok bool) {
	if limit == 0 && r.depth != depthNone {
		return nil, true
	}
	if record, isKnown := m.window.Find(s.key, r.hash); isKnown || r.depth == depthNone {
		return record, isKnown
	}
	if !s.isBlind() && r.depth < depthHead || limit > maxRecordHeader && r.depth < depthWhole {
		return nil, false
	}
	m.useInput(&input{key: s.key, hash: r.hash, record: r.input, depth: r.depth})
	return r.input, true
}

// rememberIfNew adds a ONCE write that is young and unknown, and has room.
func (m *Machine) rememberIfNew(s *shortSet, reply []byte) (isNew bool) {
	w := dedup.Write{ShortReply: shortReply}
	s.retry.describe(&w, s.token)
	if s.hasToken() {
		w.Token = *s.retry.fingerprint
	}
	return m.Once.Admits(m.tickOf(&s.retry), m.ticks.now) && m.retries.AddIfNew(m.batch.current(), &w, reply)
}

func (m *Machine) settleShort(s *shortSet, r *shortRun, reply []byte, changes []machine.Mutation) []machine.Mutation {
	scratch := &m.shortScratch
	var w write
	w.body, w.operand, w.result, w.user = s.entry, s.key, reply, s.user
	if r.isAllowed {
		ch := &scratch.changes[0]
		ch.key, ch.hash, ch.oldDeadline = s.key, r.hash, r.oldDeadline
		ch.record = m.spare.recordOf(typeString, r.deadline, s.value)
		m.show(ch, m.batch.current())
		changes = m.settleChange(changes, ch, m.batch.current())
		w.changes = scratch.changes[:]
	}
	if r.isAllowed && !s.isBlind() {
		outcome := effects.Outcome{Form: effects.Argument, Number: r.words - 3, Deadline: r.deadline, IsRetimed: r.deadline != r.oldDeadline}
		w.notes = outcome.AppendTo(scratch.notes[:0])
	}
	if r.isAllowed && r.givesLifetime {
		if r.clock > s.time {
			scratch.entry = appendRedated(scratch.entry[:0], s.entry, r.clock)
			w.body = scratch.entry
		}
		m.lateStarts.note(s.time, s.doubt)
	}
	changes = m.addToStream(changes, &w)
	m.announce(nil, w.changes, false)
	return changes
}
