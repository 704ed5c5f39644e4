package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/gate"
	"github.com/perchdb/perch/internal/protocol/wire"
)

var (
	errWatchedLog  = errors.New("ERR " + StreamKey + " cannot be watched, as every write appends to it: watch a key that the same transactions change")
	errWatchesFull = fmt.Errorf("ERR this user's watches take over %d bytes: EXEC or UNWATCH on other connections, and try again", MaxWatchBytes)
)

// A WatchList is a connection's side of the WATCHes that lead up to one EXEC. It makes their
// commands for the log, which the watchTable carries out:
//
//	formWatch   | list:64 | a WATCH, claimed by its owner
//	formGuarded | list:64 | size | hash:64… | the EXEC
//	formUnwatch | list:64
//
// The hashes are those of the watched keys. This release only counts them, but earlier ones order the EXEC
// by them. There are none if any WATCH failed, or was never answered. Such an EXEC replies null.
type WatchList struct {
	id          uint64
	hashes      []byte
	unconfirmed int
	isLabelled  bool
}

// NewWatchList returns an empty list. The id is not zero, and no other list in the cluster has it.
func NewWatchList(id uint64) *WatchList { return &WatchList{id: id} }

// CheckWatch says whether the keys can be watched.
func CheckWatch(keys [][]byte) error {
	if slices.ContainsFunc(keys, isStreamKey) {
		return errWatchedLog
	}
	return nil
}

// Expect counts a WATCH that the client has sent, whatever becomes of it.
func (l *WatchList) Expect() { l.unconfirmed++ }

// Watch makes an encoded WATCH part of the list, at the owner's expense.
func (l *WatchList) Watch(owner Owner, command []byte) []byte {
	return append(appendNumber(nil, formWatch, l.id), owner.Claim(command)...)
}

// DateWatch comes before Watch, and takes what Doubt returns. The WATCH then ends its overdue keys
// before it begins, so that their end is no change. Any goroutine may call it.
func (m *Machine) DateWatch(command []byte, doubt time.Duration) []byte {
	if !m.isRevised() {
		return command
	}
	return withScripting(command, nil, doubt)
}

// Confirm takes the machine's reply to a WATCH, and reports whether that succeeded.
func (l *WatchList) Confirm(keys [][]byte, reply []byte) bool {
	if string(reply) != "+OK\r\n" {
		return false
	}
	l.unconfirmed--
	for _, key := range keys {
		l.hashes = binary.BigEndian.AppendUint64(l.hashes, gate.Hash(key))
	}
	return true
}

// Guard makes an encoded write depend on the list, and release it. If a key has changed,
// the write replies null and has no entry in the stream.
func (l *WatchList) Guard(command []byte) []byte {
	hashes := l.hashes
	if l.unconfirmed > 0 {
		hashes = nil
	}
	return append(appendField(appendNumber(nil, formGuarded, l.id), hashes), command...)
}

// Unwatch returns the command that releases the list.
func (l *WatchList) Unwatch() []byte { return appendNumber(nil, formUnwatch, l.id) }

func (p *parser) parseWatchOp(command []byte) staged {
	if len(command) < numberSize {
		return unreadable{err: errUnreadable}
	}
	form := command[0]
	id := numberOf(command)
	rest := command[numberSize:]
	if form == formUnwatch {
		return &unwatchOp{machine: p.machine, id: id}
	}
	var hashes []byte
	if form == formGuarded {
		hashes, rest, _ = cutField(rest)
	}
	if len(rest) == 0 || len(hashes)%8 != 0 {
		return unreadable{err: errUnreadable}
	}
	owner, claimed := cutOwner(rest)
	isDated := form == formWatch && claimed[0] == formScripting
	if isDated {
		rest = claimed
	}
	o, err := p.parseOp(rest)
	if err != nil {
		return unreadable{err: err}
	}
	if form == formWatch {
		o.listed = true
		o.isDated = isDated
		return &watchOp{op: o, id: id, account: owner}
	}
	return &guardedOp{op: o, id: id, watchedKeys: len(hashes) / 8}
}

// A watchOp is a WATCH. Its footprint has its keys, so by the time of its reply every earlier
// write to them is visible to the reads that the client goes on to make.
type watchOp struct {
	*op
	id      uint64
	account Owner
	source  WatchSource

	held    *heldWatch // nil if the account had no room
	expired []*heldWatch
}

func (o *watchOp) Order(slot wire.Slot) {
	o.op.Order(slot)
	table := o.machine.watchTable
	o.expired = table.expire(o.horizon)
	if table.hasRoom(o.account, o.keys) {
		o.held = table.hold(o.id, o.account, o.source, slot, o.keys)
		o.held.date = o.time
	}
}

func (o *watchOp) Run(bool) []byte {
	if o.held == nil {
		return resp.AppendError(nil, errWatchesFull.Error())
	}
	return resp.AppendStatus(nil, "OK")
}

func (o *watchOp) Settle(changes []machine.Mutation) []machine.Mutation {
	changes = o.machine.watchTable.free(changes, o.expired)
	if o.held == nil {
		return changes
	}
	o.machine.noteDeadlines(o.held, func([]byte) bool { return true })
	if o.machine.window.IsOn() {
		changes = o.held.saveDeadlines(changes)
	}
	return o.held.save(changes, o.id)
}

// A guardedOp is the EXEC of a list. A repeat under ONCE gets the first reply, whatever
// has become of the list.
type guardedOp struct {
	*op
	id          uint64
	watchedKeys int

	watches []*heldWatch
	expired []*heldWatch

	overdue  []byte // the watched key whose time has stopped it, if any
	deadline int64  // that key's
}

func (o *guardedOp) Order(slot wire.Slot) {
	o.op.Order(slot)
	o.expired = o.machine.watchTable.expire(o.horizon)
	o.watches = o.machine.watchTable.held(o.id)
}

func (o *guardedOp) Run(wantReply bool) []byte {
	o.guarded = true
	o.stopped = !o.machine.watchTable.unchanged(o.watches, o.watchedKeys) || o.watchesAnOverdueKey()
	o.noteContention()
	reply := o.op.Run(wantReply)
	if o.outgrown() { // That error says to send it again, but the watch has ended.
		return resp.V3.AppendNull(nil)
	}
	return reply
}

// watchesAnOverdueKey is for the keys that the transaction does not name, and so has not ended.
func (o *guardedOp) watchesAnOverdueKey() bool {
	for _, w := range o.watches {
		for i, k := range w.keys {
			if o.deadline = o.passedWatchedDeadline(w, i); o.deadline != 0 {
				o.overdue = []byte(k.key)
				return true
			}
		}
	}
	return false
}

// sequel returns the read that ends the key which has stopped the transaction, or nil. The transaction
// has not marked that key, so a node with a slower clock would show it after the client had its null.
func (o *guardedOp) sequel() []byte {
	if o.overdue == nil || o.deadline > o.clock { // A guess ends no key.
		return nil
	}
	if o.deadline <= o.machine.ClosedTime() {
		return nil
	}
	return endingRead(o.user, [][]byte{o.overdue}, o.deadline)
}

func (o *guardedOp) Settle(changes []machine.Mutation) []machine.Mutation {
	table := o.machine.watchTable
	changes = table.free(changes, o.expired)
	if o.deferral == nil && !o.isContested() {
		changes = table.free(changes, table.release(o.id))
	}
	return o.op.Settle(changes)
}

// An unwatchOp releases a list. With the id zero, it is the chore that releases those that have expired.
type unwatchOp struct {
	inert
	machine  *Machine
	id       uint64
	released []*heldWatch
}

func (o *unwatchOp) Order(wire.Slot) {
	table := o.machine.watchTable
	o.released = table.expire(o.machine.horizon)
	o.released = append(o.released, table.release(o.id)...)
}

func (o *unwatchOp) Settle(changes []machine.Mutation) []machine.Mutation {
	return o.machine.watchTable.free(changes, o.released)
}
