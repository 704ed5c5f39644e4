package kv

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/version"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// Some libraries reconnect between WATCH and MULTI without a word to their caller, and send the transaction unwatched.
// No byte tells that from an innocent one. So, from version.LostWatches on, each connection is the heir to all watches
// that its user made from its address before it was opened, and that have not been ended.
//
// If a key of such a watch has changed, that concerns the heir's first EXEC that writes:
//
//	the watch                  the EXEC names a key of it,   the EXEC is unwatched,
//	                           and has not watched that      and names none
//	is lost                    stopped                       stopped, up to maxStraysOfLost
//	is at a node that is gone  stopped, at the last try      stopped at the last try, up to maxStraysOfGone
//	seems to be in use         stopped, at the last try      runs, once any earlier hang-up must be known
//
// Until then the heir is told to try again, since the watch's own EXEC may be about to end it. An EXEC of the second column, a stray,
// is nearly always innocent. Its limits count for the whole label, so that no program has all its transactions stopped for minutes.
//
// From version.OwnedWatches on, an heir has only its own user's watches, whoever else has its label. And if both the watch and the
// heir are of a library that is known to be silent in this way, the first column holds whatever the keys and the address,
// and also for an unwatched EXEC that only reads.
//
//	formLabelled | source | a command of formWatch
//	formLose     | list:64                                       its connection has ended
//	formHeir     | source | try:8 | size | process:64… | an EXEC, guarded or not
//	formKin      | owner:64 | is silent:8 | a command of formLabelled or formHeir
//
// A source is label:64 | date:64 | process:64. The strays that were stopped are counted by a list that expires like any other: see tally.
// A lost list ends with a heldWatch that has no keys. If that is all it has, it counts as changed: see loseOp.

const recordSource byte = 'L'

const (
	sourceSize = numberSize + 8 + 8
	kinSize    = numberSize + 1
)

// These decide results. A client may well close its connection on purpose, so a watch that is lost is weaker evidence than a crash.
const (
	maxStraysOfLost = 8
	maxStraysOfGone = 128
)

// A Label stands for a user at an address. Zero is none. It is a weak hash: by stating an IPv6 address, anyone can have any odd label.
type Label uint64

// silentLabel is a second label on each watch of a silent library. No address has it.
const silentLabel Label = 2

// Label returns zero while some node could not follow labels. Any goroutine may call it.
func (m *Machine) Label(owner Owner, address netip.Addr) Label {
	if m.Level() < version.LostWatches {
		return 0
	}
	if address = address.Unmap(); address == netip.IPv6Loopback() { // A client of "localhost" may try either.
		address = netip.AddrFrom4([4]byte{127, 0, 0, 1})
	}
	return Label(gate.Hash(binary.BigEndian.AppendUint64(address.AsSlice(), uint64(owner))) | 1)
}

// IsLabelOfAnother reports whether a command with this label would meet another user's watches. Any goroutine may call it.
func (m *Machine) IsLabelOfAnother(label Label, owner Owner) bool {
	return m.Level() < version.OwnedWatches && m.families.hasOtherOwner(label, owner)
}

// HasSilentWatches reports whether this node knows of a user's watch by a library that reconnects in silence. Any goroutine may call it.
func (m *Machine) HasSilentWatches(owner Owner) bool { return m.families.has(silentLabel, owner) }

// A WatchSource says whose a WATCH is, and no later than when it came. For an heir, the date is no
// earlier than when its connection was opened. A date of zero is unknown, and spares nobody.
type WatchSource struct {
	Label   Label
	Date    time.Duration
	Process wire.Incarnation // of its node

	isSilent bool // from formKin
}

func (s WatchSource) append(form byte) []byte {
	b := binary.BigEndian.AppendUint64(appendNumber(nil, form, uint64(s.Label)), uint64(s.Date))
	return binary.BigEndian.AppendUint64(b, uint64(s.Process))
}

func parseSource(b []byte) WatchSource {
	label, date, process := binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:]), binary.BigEndian.Uint64(b[16:])
	return WatchSource{Label: Label(label), Date: time.Duration(date), Process: wire.Incarnation(process)}
}

// record has one more byte for a silent library.
func (s WatchSource) record() []byte {
	if s.isSilent {
		return append(s.append(0)[1:], 1)
	}
	return s.append(0)[1:]
}

// WithKin follows From or Inherit. It says whose the command is, and whether its library reconnects in silence. Any goroutine may call it.
func (m *Machine) WithKin(command []byte, owner Owner, isSilent bool) []byte {
	if m.Level() < version.OwnedWatches || !isSourced(command[0]) {
		return command
	}
	head := append(appendNumber(nil, formKin, uint64(owner)), 0)
	if isSilent {
		head[numberSize] = 1
	}
	return append(head, command...)
}

func isSourced(form byte) bool { return form == formLabelled || form == formHeir }

// From says whose a command of Watch is.
func (l *WatchList) From(source WatchSource, command []byte) []byte {
	if source.Label == 0 {
		return command
	}
	l.isLabelled = true
	return append(source.append(formLabelled), command...)
}

// Lose takes the place of Unwatch if the list's connection has ended. A client that has had no OK counts on no watch.
func (l *WatchList) Lose() []byte {
	if !l.isLabelled || len(l.hashes) == 0 {
		return l.Unwatch()
	}
	return appendNumber(nil, formLose, l.id)
}

// A Try says for how long an heir's EXEC has waited.
type Try uint8

// The tries.
const (
	EarlyTry   Try = iota
	SettledTry     // the log knows of any connection that had ended when the heir's was opened
	LastTry
)

// Inherit makes an EXEC depend on the watches that its client may have lost. It takes the processes that its node hears, and comes after Guard.
func Inherit(command []byte, heir WatchSource, try Try, heard []wire.Incarnation) []byte {
	processes := binary.BigEndian.AppendUint64(nil, uint64(heir.Process))
	for _, process := range heard {
		processes = binary.BigEndian.AppendUint64(processes, uint64(process))
	}
	return append(appendField(append(heir.append(formHeir), byte(try)), processes), command...)
}

var (
	// replyContested is for the EXEC's origin. The token and the EXEC's own watch are as they were.
	replyContested = resp.AppendError(nil, "TRYAGAIN the transaction had no effect: a watch from its address is about to end")

	// Null would be lost on a program that has watched nothing, and TRYAGAIN would invite the one that has to send it again as it is.
	replyLostWatch = resp.AppendError(nil, "EXECABORT Transaction discarded because of: an earlier connection of this user "+
		"from this address has left a WATCH whose key has changed; start again, from WATCH if there was one")
)

// IsContested reports whether an heir's EXEC must be sent again a little later.
func IsContested(reply []byte) bool { return bytes.Equal(reply, replyContested) }

// An heirsClaim is the part of an op that comes from formHeir.
type heirsClaim struct {
	WatchSource
	try     Try
	running []byte     // processes
	own     *guardedOp // nil if it is unwatched

	owner    Owner
	hasOwner bool // by formKin

	// onlyReads is for an EXEC that no node but its origin need run. So its fate must change no state: it counts as no stray, and has no watch to keep.
	onlyReads bool

	// Set by judgeHeir.
	isContested bool
	work        int
	strayOf     *heldWatch // nil unless it was stopped as a stray
}

func (h *heirsClaim) hears(process wire.Incarnation) bool {
	for b := h.running; len(b) >= 8; b = b[8:] {
		if binary.BigEndian.Uint64(b) == uint64(process) {
			return true
		}
	}
	return false
}

func (o *op) isContested() bool { return o.heir != nil && o.heir.isContested }

func (p *parser) parseSourced(command []byte, hasOwner bool) staged {
	if len(command) <= sourceSize+1 {
		return unreadable{err: errUnreadable}
	}
	source, rest := parseSource(command[1:]), command[sourceSize:]
	if command[0] == formLabelled && rest[0] == formWatch {
		parsed := p.parseWatchOp(rest)
		if o, isWatch := parsed.(*watchOp); isWatch {
			o.source = source
		}
		return parsed
	}
	running, exec, _ := cutField(rest[1:])
	if command[0] != formHeir || len(exec) == 0 || isMeter(exec[0]) || slices.Contains([]byte{formHeir, formLabelled, formKin, formNamedPop}, exec[0]) {
		return unreadable{err: errUnreadable}
	}
	parsed := p.parse(exec)
	if o := opOf(parsed); o != nil && o.command.Kind == Write {
		o.heir = &heirsClaim{WatchSource: source, try: Try(rest[0]), running: running}
		o.heir.own, _ = parsed.(*guardedOp)
	} else if o, isUnwatched := parsed.(*op); isUnwatched && hasOwner {
		o.heir = &heirsClaim{WatchSource: source, try: Try(rest[0]), onlyReads: true}
	}
	return parsed
}

func (p *parser) parseKin(command []byte) staged {
	if !isSourced(command[kinSize]) {
		return unreadable{err: errUnreadable}
	}
	parsed, isSilent := p.parseSourced(command[kinSize:], true), command[numberSize] != 0
	if w, isWatch := parsed.(*watchOp); isWatch {
		w.source.isSilent = isSilent
	} else if o := opOf(parsed); o != nil && o.heir != nil {
		o.heir.owner, o.heir.hasOwner, o.heir.isSilent = Owner(numberOf(command)), true, isSilent
	}
	return parsed
}

// judges returns the families that an heir is judged by.
func (h *heirsClaim) judges(fs *families) []*family {
	switch {
	case !h.hasOwner:
		return fs.byLabel[h.Label]
	case h.onlyReads:
		return fs.of(silentLabel, h.owner)
	case h.isSilent:
		return append(fs.of(h.Label, h.owner), fs.of(silentLabel, h.owner)...)
	}
	return fs.of(h.Label, h.owner)
}

// workPerKey is the price of each key that the search looks at. Release 0.11 looked each up, and its charge stands.
func (h *heirsClaim) workPerKey() int {
	if h.hasOwner {
		return workPerComparison
	}
	return workPerLookup
}

// tally returns the id of the list that counts the strays of the heir's family. Nobody can choose a label that gives
// another's, and no connection's list has an even id.
func (h *heirsClaim) tally() uint64 {
	if !h.hasOwner {
		return uint64(h.Label)
	}
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(appendNumber(nil, formKin, uint64(h.Label)), uint64(h.owner)))
	return binary.BigEndian.Uint64(sum[:])&^1 | 2
}

// An heirsFate is what one watch means for an EXEC. The worst counts.
type heirsFate uint8

const (
	runs heirsFate = iota
	contested
	stoppedAsStray
	stopped
)

// judgeHeir returns the reply in place of running, or nil. It looks at every list, and of those
// that are equally bad it blames the oldest, so that their order decides nothing.
func (o *op) judgeHeir() (refusal []byte) {
	h, table := o.heir, o.machine.watchTable
	judges := h.judges(table.families)
	if len(judges) == 0 {
		return nil
	}
	o.markHeirsKeys()
	worst, cause, strays := runs, (*heldWatch)(nil), len(table.held(h.tally()))
	for _, f := range judges {
		for l := range listsIn(&f.open, &f.lost) {
			first := l.watches[0]
			h.work += workPerComparison
			isYounger := h.Date != 0 && first.source.Date > h.Date
			if isYounger || first.slot <= o.horizon {
				continue
			}
			h.work += h.workPerKey() * l.keys
			if !o.hasChanged(l) {
				continue
			}
			fate := h.fateBy(l, f.label == silentLabel || o.namesKeyOf(l), strays)
			if fate > worst || fate == stoppedAsStray && worst == fate && first.slot < cause.slot {
				worst, cause = fate, first
			}
		}
	}
	switch {
	case worst == runs:
		return nil
	case worst == contested:
		h.isContested = true
		return replyContested
	case worst == stoppedAsStray:
		h.strayOf = cause
	case h.own != nil:
		return resp.V3.AppendNull(nil)
	}
	return replyLostWatch
}

// markHeirsKeys spares the search a lookup for each watched key.
func (o *op) markHeirsKeys() {
	if own := o.heir.own; own != nil {
		for _, w := range own.watches {
			for _, k := range w.keys {
				k.watchedBy = o.number
			}
		}
	}
	for _, key := range o.keys {
		if k := o.machine.watchTable.keys[string(key)]; k != nil && k.watchedBy != o.number {
			k.namedBy = o.number
		}
	}
}

// fateBy takes a list that has changed.
func (h *heirsClaim) fateBy(l *heldList, isNamed bool, strays int) heirsFate {
	isHeard := h.hears(l.watches[0].source.Process)
	limit := maxStraysOfGone
	if l.isLost() {
		limit = maxStraysOfLost
	}
	switch {
	case !isNamed && (h.own != nil || strays >= limit):
		return runs
	case !isNamed && !l.isLost() && isHeard && h.try >= SettledTry:
		return runs
	case !l.isLost() && h.try < LastTry:
		return contested
	case !isNamed:
		return stoppedAsStray
	}
	return stopped
}

// countStray is for the Settle of an heir.
func (o *op) countStray(changes []machine.Mutation) []machine.Mutation {
	if o.heir.strayOf == nil {
		return changes
	}
	id := o.heir.tally()
	return o.machine.watchTable.hold(id, o.heir.strayOf.owner, WatchSource{}, o.number, nil).save(changes, id)
}

func (o *op) namesKeyOf(l *heldList) bool {
	return slices.ContainsFunc(l.watches, func(w *heldWatch) bool {
		return slices.ContainsFunc(w.keys, func(k *watchedKey) bool { return k.namedBy == o.number })
	})
}

// hasChanged overlooks the keys that the heir has watched again. It reads nothing of the state.
func (o *op) hasChanged(l *heldList) bool {
	m := o.machine
	for _, w := range l.watches {
		for i, k := range w.keys {
			isWritten := max(k.changed, m.watchTable.flushed) > w.slot
			if k.watchedBy != o.number && (isWritten || o.passedWatchedDeadline(w, i) != 0) {
				return true
			}
		}
	}
	return len(l.watches[0].keys) == 0
}

func (l *heldList) isLost() bool { return len(l.watches[len(l.watches)-1].keys) == 0 }

// A loseOp marks a list as lost. Lost lists must not use up their user's account. So if that is half full,
// all those of its family are replaced by one without keys, which no heir names.
type loseOp struct {
	inert
	machine *Machine
	id      uint64

	mark     *heldWatch // nil if there is nothing to do
	released []*heldWatch
}

func (o *loseOp) Order(slot wire.Slot) {
	table := o.machine.watchTable
	lost := table.lists[o.id]
	if lost == nil || lost.isLost() {
		return
	}
	first := lost.watches[0]
	source := first.source
	if table.accounts[first.owner] > MaxWatchBytes/2 {
		source.Date = 0
		o.released = table.release(o.id)
		for _, l := range o.lostKin(first) {
			source.isSilent = source.isSilent || l.watches[0].source.isSilent
			o.released = append(o.released, table.release(l.id)...)
		}
		slices.SortFunc(o.released, func(a, b *heldWatch) int { return cmp.Compare(a.slot, b.slot) })
	}
	o.mark = table.hold(o.id, first.owner, source, slot, nil)
}

func (o *loseOp) lostKin(w *heldWatch) (lost []*heldList) {
	heir := heirsClaim{WatchSource: WatchSource{Label: w.source.Label}, owner: w.owner, hasOwner: o.machine.Level() >= version.OwnedWatches}
	for _, f := range heir.judges(&o.machine.families) {
		lost = slices.AppendSeq(lost, listsIn(&f.lost))
	}
	return lost
}

func (o *loseOp) Settle(changes []machine.Mutation) []machine.Mutation {
	if o.mark == nil {
		return changes
	}
	return o.mark.save(o.machine.watchTable.free(changes, o.released), o.id)
}

// saveSource deletes the record if the value is nil.
func (w *heldWatch) saveSource(changes []machine.Mutation, value []byte) []machine.Mutation {
	if w.source.Label == 0 {
		return changes
	}
	return append(changes, machine.Mutation{Space: machine.Records, Key: appendNumber(nil, recordSource, uint64(w.slot)), Value: value})
}

func loadSources(state machine.Scanner) map[uint64]WatchSource {
	sources := map[uint64]WatchSource{}
	scanRecords(state, recordSource, 0, func(slot uint64, value []byte) bool {
		source := parseSource(value)
		source.isSilent = len(value) >= sourceSize
		sources[slot] = source
		return true
	})
	return sources
}
