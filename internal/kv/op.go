package kv

import (
	"cmp"
	"slices"

	"github.com/perchdb/perch/internal/gate"
	"github.com/perchdb/perch/internal/policy/admission"
	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/resp"
	"github.com/perchdb/perch/internal/sys/prefetch"
	"github.com/perchdb/perch/internal/wire"
)

// An op is a command that has a function to run. The usual one, with a single key,
// is a single allocation.
type op struct {
	machine *Machine
	command *Command
	passage passage // set by Order, if the command uses a fence

	body
	watched []byte // the list of a command of formWatching
	stopped bool   // by a watch: see guardedOp
	retry   retry  // if it is a ONCE write

	keys   [][]byte
	hashes []uint64
	ties   []uint64 // the token's first, if there is a token

	size       int // of its encoding
	connection uint64

	// From formMetered.
	user      admission.User
	allowance int
	slow      bool

	// Set by Order.
	slot    wire.Slot
	horizon wire.Slot // tokens and watches through this slot are forgotten, as of ours

	// entry is the encoded body for the stream. It is dropped if the op is to have none.
	entry []byte

	// Set by Start.
	wantReply bool
	job       *call // if the rest is left to Execute

	// The result.
	changes     []change
	others      []replica.Mutation
	effect      func(*op) // what Commit does besides the changes, if anything
	reply       []byte
	watchRecord []byte
	work        int
	overdrawn   bool // it ran out of allowance, and had no effect

	room struct {
		args    [3][]byte
		hashes  [1]uint64
		ties    [2]uint64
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
func (m *Machine) parseOp(encoded []byte) (o *op, err error) {
	o = m.spareOp
	m.spareOp = nil
	if o == nil {
		o = new(op)
	}
	*o = op{machine: m, size: len(encoded), user: replica.Unmetered, allowance: unmetered}
	o.args, o.hashes, o.ties, o.changes = o.room.args[:0], o.room.hashes[:0], o.room.ties[:0], o.room.changes[:0]
	if encoded[0] == formWatching {
		if o.watched, encoded, _ = cutField(encoded[1:]); len(encoded) == 0 || len(o.watched)%watchedSize != 0 {
			return nil, errUnreadable
		}
	}
	owner, encoded := cutOwner(encoded)
	o.retry.owner = owner
	encoded = o.retry.cutTick(encoded)
	form, conn := encoded[0], uint64(0)
	o.entry = encoded[1:]
	if form == formTied && len(encoded) >= numberSize {
		conn, o.entry = numberOf(encoded), encoded[numberSize:]
	}
	if !o.parse(o.entry) {
		return nil, errUnreadable
	}
	o.token = owner.qualify(o.token)
	if form == formReap {
		o.command, err = &reapCommand, reapCommand.Check(o.args)
	} else {
		o.command, err = Resolve(o.args)
	}
	if err != nil || o.command.run == nil {
		return nil, cmp.Or(err, errUnreadable)
	}
	o.findFootprint(conn)
	return o, nil
}

func (o *op) findFootprint(conn uint64) {
	o.connection = conn
	o.keys = o.command.Keys.Of(o.args)
	o.hashes = slices.Grow(o.hashes, len(o.keys))
	for _, key := range o.keys {
		o.hashes = append(o.hashes, gate.Hash(key))
	}
	if len(o.token) > 0 {
		o.retry.hash = indexHash(o.token)
		o.ties = append(o.ties, o.retry.hash)
	}
	if conn != 0 {
		o.ties = append(o.ties, conn)
	}
	eachWatched(o.watched, func(w hashWatch) { o.ties = append(o.ties, w.hash) })
}

func (o *op) Footprint() replica.Footprint {
	return replica.Footprint{
		Keys: o.keys, Hashes: o.hashes, Ties: o.ties,
		Writes: o.command.Kind == Write && o.command.Keys != noKeys, Blind: o.needsNoRead(), Scope: o.command.scope(o.keys), User: o.user,
		Slow: o.mayBeSlow(),
	}
}

func (o *op) blind() bool {
	return o.command.Name == "MSET" || o.command.Keys == fencedPairs || o.command.Name == "SET" && len(o.args) == 3
}

func (o *op) once() bool { return o.command.Kind == Write && len(o.token) > 0 }

func (o *op) Order(slot wire.Slot) {
	tokens := &o.machine.tokens
	o.slot, o.horizon = slot, tokens.ordered
	if o.once() {
		o.orderOnce()
	}
	if o.command.UsesFence() && o.retry.refusal == nil { // a refused copy must not advance it
		o.passage.number, o.passage.err = o.orderAtFence()
	}
}

// Work is never less than the op's entry costs, even if its command did not run.
func (o *op) Work() int { return max(o.work, o.entryWork()) }

func (o *op) Memory() int {
	memory := max(len(o.reply), len(o.retry.reply))
	for _, ch := range o.changes {
		memory += len(ch.record)
	}
	return max(memory, o.size)
}

func (o *op) Settle(changes []replica.Mutation) []replica.Mutation {
	m := o.machine
	for _, ch := range o.changes {
		changes = m.deadlines.settle(append(changes, replica.Mutation{Space: replica.Data, Key: ch.key, Value: ch.record}), ch)
		changes = m.watchTable.saveChange(changes, ch.key, o.slot)
	}
	changes = append(changes, o.others...)
	changes = o.settleOnce(changes)
	if o.watchRecord != nil {
		changes = append(changes, m.record(recordWatch, uint64(o.slot), o.watchRecord))
	}
	if o.entry == nil {
		return changes
	}
	entry := m.stream.add(m.spare.take(entryHeaderSize+len(o.entry)), o.slot, o.entry, m.Retention.StreamBytes)
	m.tip.publish(&m.stream)
	return append(changes, m.record(recordEntry, m.stream.last, entry))
}

func (o *op) Prefetch() { prefetch.Object(o) }

func (m *Machine) record(kind byte, n uint64, value []byte) replica.Mutation {
	return replica.Mutation{Space: replica.Records, Key: appendNumber(m.spare.take(numberSize), kind, n), Value: value}
}

// inert is an op that does nothing. The ops that do little start from it.
type inert struct{}

func (inert) Footprint() replica.Footprint                         { return replica.Footprint{} }
func (inert) Order(wire.Slot)                                      {}
func (inert) Start(bool, int) (int, bool)                          { return 0, true }
func (inert) Execute()                                             {}
func (inert) Commit() ([]byte, int)                                { return resp.AppendStatus(nil, "OK"), 0 }
func (inert) Prefetch()                                            {}
func (inert) Memory() int                                          { return 0 }
func (inert) Work() int                                            { return 0 }
func (inert) Settle(changes []replica.Mutation) []replica.Mutation { return changes }

// unreadable stands for bytes that Encode would not have produced.
type unreadable struct {
	inert
	err error
}

func (u unreadable) Commit() ([]byte, int) { return resp.AppendError(nil, u.err.Error()), 0 }
