package kv

import (
	"math"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/effects"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
	"github.com/perchdb/perch/internal/sys/access"
)

// keptScratch is the most that the machine's buffers keep between commands.
const keptScratch = 64 << 10

var (
	errReplySize = limitErrorf("ERR reply is over %d bytes: ask for fewer keys at a time", MaxReplySize)
	errValueSize = limitErrorf("ERR the value would be over %d bytes: spread it over several keys", MaxValueSize)
)

// A call is one run of a command's function. It reaches keys only by their
// index in the footprint, so it cannot touch any other.
type call struct {
	state   machine.State
	version resp.Version

	args   [][]byte
	keys   [][]byte
	hashes []uint64

	// op collects the changes. It is nil for a local read, which has a clock instead.
	op    *op
	clock func() wire.Time

	// staged lets a command see its own changes: see stage. It is usually nil.
	staged, spareStaged map[string]change

	// The reply is out[start:].
	out   []byte
	start int

	account

	// If room is set, a read whose values or reply would take more is given up. If memory
	// is, so is one that needs the disk.
	room    int
	memory  Memory
	cramped bool

	// These are set only for a Reader, whose state may have no parts. See excerpt.
	parts     machine.Parts
	outermost *Command

	scratch []byte
	buffers []byte   // see buffer
	starts  []uint32 // for an index of a collection

	takesNotes bool
	notes      effects.Notes
	savedNotes []byte // scratch

	paging paging
	scriptRoom
}

// run appends the command's reply to dst. The account must be open. If it ends overdrawn,
// the reply is an error, and the caller must drop the command's changes.
func (c *call) run(dst []byte, command *Command) []byte {
	c.out = dst
	c.start = len(dst)
	c.cramped = false
	c.buffers = c.buffers[:0]
	if err := c.step(command); err != nil {
		c.fail(c.start, err)
	}
	if c.work = c.spent(); c.work > c.allowance {
		c.cramped = c.cramped || c.room > 0
		c.out = resp.AppendError(c.out[:c.start], c.overdraft().Error())
	}
	dst = c.out
	c.out = nil
	if c.op != nil && c.handled > keptScratch {
		c.scratch = nil
		c.starts = nil
	}
	return dst
}

// fail replaces whatever has been replied from start on, which is still paid for.
func (c *call) fail(start int, err error) {
	c.work += workPerReplyByte * (len(c.out) - start)
	c.out = resp.AppendError(c.out[:start], err.Error())
}

// now is the command's time in milliseconds. In the log, that is the same on every node.
func (c *call) now() int64 {
	c.usedTime = true
	if c.scriptTime != 0 {
		return c.scriptTime
	}
	if c.isLogged() {
		return c.op.now()
	}
	return c.readersNow()
}

// isOfEarlierRelease reports whether the command was logged before disk format 6, and must have the result that it had then.
func (c *call) isOfEarlierRelease() bool { return c.op != nil && !c.op.keepsResult }

// roomLeft returns the size of value at which the call is cramped.
func (c *call) roomLeft() int {
	if c.room > 0 {
		return max(c.room-c.handled, 1)
	}
	return math.MaxInt
}

// fetch returns the record of the i-th key, or nil. It is valid until the next fetch.
func (c *call) fetch(i int) []byte {
	limit := c.roomLeft()
	record := c.lookUp(i, limit)
	c.handled += len(record)
	if len(record) == limit {
		c.cramped = true
		return nil
	}
	return record
}

// lookUp returns up to limit bytes of the i-th key's record, and charges for them.
func (c *call) lookUp(i, limit int) []byte {
	if !c.afford(workPerLookup) {
		return nil
	}
	record := c.read(i, limit)
	c.work += len(record)
	return record
}

// read returns the start of the i-th key's record, with the call's own changes.
func (c *call) read(i, limit int) []byte {
	key := c.keys[i]
	if c.staged != nil {
		if staged, ok := c.staged[string(key)]; ok {
			return staged.record[:min(len(staged.record), limit)]
		}
	}
	if limit == maxRecordHeader && c.isLogged() && !c.readsWindow(key) {
		if header := c.op.machine.largeHeaders.find(key); header != nil {
			return c.unlessOverdue(i, header)
		}
	}
	record, found := c.get(c.scratch[:0], key, c.hashes[i], limit)
	if !found {
		return nil
	}
	c.scratch = record
	return c.unlessOverdue(i, record)
}

// get is the one place where a command reads the state.
func (c *call) get(dst, key []byte, hash uint64, limit int) (record []byte, found bool) {
	var known bool
	switch {
	case c.memory != nil:
		record, found, known = c.memory.GetFromMemory(dst, key, hash, limit)
	case c.op == nil:
		return c.state.Get(dst, key, hash, limit)
	case c.readsWindow(key):
		return c.getSpread(dst, key, hash, limit)
	default:
		record, found, known = c.op.machine.getOwn(dst, key, hash, limit)
		c.op.lacksValue = c.op.lacksValue || !known
	}
	if !known {
		c.cramped = true
	}
	return record, found
}

// head returns the type and the deadline of the i-th key, without its payload.
func (c *call) head(i int) value {
	if c.inLegacyTransaction() {
		return c.load(i)
	}
	v := parseRecord(c.lookUp(i, maxRecordHeader))
	v.payload = nil
	return v
}

// inLegacyTransaction reports whether whole values must be read, so that they count
// toward legacyLimit as they did when the entry was written.
func (c *call) inLegacyTransaction() bool {
	return c.allowance == unmetered && c.op.command.IsTransaction()
}

// load returns the value of the i-th key. It is valid until the next load.
func (c *call) load(i int) value { return parseRecord(c.fetch(i)) }

// loadAs is load for a key that must be absent or of one type.
func (c *call) loadAs(i int, kind byte) (value, error) {
	v := c.load(i)
	if v.kind != kind && v.exists() {
		return value{}, errWrongType
	}
	return v, nil
}

// store gives the i-th key a new value in place of the old. The change is only noted
// here, and the command does not see it unless it has called stage.
func (c *call) store(i int, old, v value) {
	if v.exists() && !old.exists() {
		c.raise(i, eventNew)
	}
	if old.isLarge() {
		c.suspect(i, v)
	}
	c.storeQuietly(i, old, v)
}

func (c *call) storeQuietly(i int, old, v value) {
	key := c.keys[i]
	if !c.afford(storeWork(key, maxRecordHeader+len(v.payload), old.deadline, v.deadline)) {
		return
	}
	record := c.op.machine.spare.recordOf(v.kind, v.deadline, v.payload)
	c.noteRetyped(i, v.kind)
	c.noteDeadline(key, old, v)
	c.handled += len(record)
	c.stores++
	if c.staged == nil {
		ch := extend(&c.op.changes)
		ch.key, ch.record, ch.hash, ch.oldDeadline = key, record, c.hashes[i], old.deadline
		return
	}
	c.noteStored(i, old, v)
	if first, ok := c.staged[string(key)]; ok {
		old.deadline = first.oldDeadline
	}
	c.staged[string(key)] = change{key: key, hash: c.hashes[i], record: record, oldDeadline: old.deadline}
}

// extend appends a zero element, for the caller to fill in. A literal would be built apart, and its copy would stall on the stores that built it.
func extend[T any](s *[]T) *T {
	var zero T
	*s = append(*s, zero)
	return &(*s)[len(*s)-1]
}

// overwrite is store for a command that has no use for the old value. The old deadline
// must still leave the index, so it is read, but only if the key may have one. Nodes differ
// in that guess, so the read has no charge of its own, and must find no deadline that a node
// which skips it would miss. raiseSets must come first.
func (c *call) overwrite(i int, v value) {
	var old value
	if c.mayBeIndexed(i) && !c.overdrawn() {
		old = parseRecord(c.read(i, maxRecordHeader))
	}
	c.storeQuietly(i, old, v)
}

// mayBeIndexed reports whether the i-th key may have had a deadline when the command began.
//
// For a staged key that is known, and the filter must not be asked. An earlier step may have
// staged a deadline, which a node would find, and pay to end, only if its own filter happened
// to have the key.
func (c *call) mayBeIndexed(i int) bool {
	if c.staged != nil {
		if staged, ok := c.staged[string(c.keys[i])]; ok {
			return staged.oldDeadline != 0
		}
	}
	m := c.op.machine
	mayHave := m.deadlines.keys.mayHave(c.hashes[i])
	if mayHave && c.readsWindow(c.keys[i]) { // Its input may say no more than that it has none.
		record, _ := m.findSpread(c.keys[i], c.hashes[i])
		return deadlineIn(record) != 0
	}
	return mayHave
}

// stage runs a command that must see its own changes, because it may meet a key twice.
// Each key then changes once, to its last value. If the command fails, none does.
func (c *call) stage(run func(*call) error) error {
	if c.op == nil || c.staged != nil {
		return run(c)
	}
	keys := c.keys
	if c.staged, c.spareStaged = c.spareStaged, nil; c.staged == nil {
		c.staged = map[string]change{}
	}
	defer c.endStaging(c.stores)
	if err := run(c); err != nil {
		return err
	}
	c.unstage(keys)
	if c.ranScript {
		c.unstage(c.op.undeclared)
	}
	return nil
}

// endStaging keeps the map for the next command, unless it may have grown.
func (c *call) endStaging(storesBefore int) {
	if c.stores-storesBefore <= fewKeys {
		clear(c.staged)
		c.spareStaged = c.staged
	}
	c.staged = nil
}

func (c *call) unstage(keys [][]byte) {
	for _, key := range keys {
		if ch, ok := c.staged[string(key)]; ok {
			c.op.changes = append(c.op.changes, ch)
			delete(c.staged, string(key))
		}
	}
}

// update changes a key's content and keeps its deadline.
func (c *call) update(i int, old value, kind byte, payload []byte) error {
	if len(payload) > MaxValueSize {
		return errValueSize
	}
	c.store(i, old, value{kind, old.deadline, payload})
	return nil
}

func (c *call) remove(i int, old value) { c.store(i, old, value{}) }

// The replies return nil, so that a command's function can end with one.

func (c *call) reply(out []byte) error      { c.out = out; return nil }
func (c *call) replyOK() error              { return c.reply(resp.AppendStatus(c.out, "OK")) }
func (c *call) replyNull() error            { return c.reply(c.version.AppendNull(c.out)) }
func (c *call) replyInt(n int64) error      { return c.reply(resp.AppendInt(c.out, n)) }
func (c *call) replyCount(n int) error      { return c.replyInt(int64(n)) }
func (c *call) replyBulk(text []byte) error { return c.reply(resp.AppendBulk(c.out, text)) }

func (c *call) replyBool(yes bool) error {
	if yes {
		return c.replyInt(1)
	}
	return c.replyInt(0)
}

func (c *call) replyIf(text []byte, found bool) error {
	if !found {
		return c.replyNull()
	}
	return c.replyBulk(text)
}

// beginElement comes before each element of an array. A long reply doubles its buffer,
// where append would add a quarter, and so copy it five times over.
func (c *call) beginElement() {
	c.work += workPerElement
	if size := len(c.out); size > keptScratch && cap(c.out)-size < size/8 {
		c.out = slices.Grow(c.out, size)
	}
}

// replyEach replies with an array of n elements, within the limit on replies.
func (c *call) replyEach(n int, element func(i int) error) error {
	c.out = resp.AppendArray(c.out, n)
	for i := range n {
		c.beginElement()
		if err := element(i); err != nil {
			return err
		}
		if err := c.withinLimits(); err != nil {
			return err
		}
	}
	return nil
}

// A Reader runs Read commands beside the machine, on the caller's goroutine and
// without allocating. Whether the answer may be given is for the gate to say.
type Reader struct {
	call      call
	allowance int
}

// NewReader returns a Reader for one goroutine at a time. The clock gives the date of
// each read's arrival. It says how long a key has left and whether it is due, never whether it exists.
func (m *Machine) NewReader(state machine.State, clock func() wire.Time) *Reader {
	parts, _ := state.(machine.Parts)
	return &Reader{call{state: state, parts: parts, clock: clock, scriptRoom: scriptRoom{scripts: &m.scripts}}, maxWork}
}

// ActFor gives the next reads' scripts a user's rights. Nil gives them all rights.
func (r *Reader) ActFor(user *access.User) { r.call.user = user }

// Confine bounds the bytes of values that one read may take, and so the buffers that the
// Reader keeps. It bounds the read's work in proportion. Zero is no bound.
func (r *Reader) Confine(room int) {
	r.call.room = room
	r.allowance = maxWork
	if room > 0 {
		r.allowance = ConfinedWork(room)
	}
}

// ConfinedWork is the most that a read may cost within some room.
func ConfinedWork(room int) int { return min(workPerCollectionByte*room, maxWork) }

// A Memory is the part of a state that can be read without waiting.
type Memory = machine.Memory

// KeepTo confines reads to the state's memory. Nil lets them use the disk again.
func (r *Reader) KeepTo(memory Memory) { r.call.memory = memory }

// Cramped reports whether the last read needed more than it was confined to, or a script that this node lacks.
// Its reply then means nothing.
func (r *Reader) Cramped() bool { return r.call.cramped }

// Work returns what the last read cost.
func (r *Reader) Work() int { return r.call.work + r.call.compiling }

// Read appends the reply to a Read command that has passed Check. There is a
// hash for each of its keys.
func (r *Reader) Read(dst []byte, version resp.Version, command *Command, args [][]byte, hashes []uint64) []byte {
	c := &r.call
	c.version, c.args, c.keys, c.hashes = version, args, command.Keys.Of(args), hashes
	c.account = account{allowance: r.allowance}
	c.outermost = command
	return c.run(dst, command)
}
