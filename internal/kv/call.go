package kv

import (
	"fmt"
	"math"

	"github.com/perchdb/perch/internal/replica"
	"github.com/perchdb/perch/internal/resp"
	"github.com/perchdb/perch/internal/wire"
)

const (
	// keptScratch is the most that the machine's buffers keep between commands.
	keptScratch = 64 << 10

	// maxWork bounds the bytes of values that a transaction, or a command on
	// several sets, may read and write. It keeps the protocol's loop prompt.
	maxWork = 32 << 20
)

var (
	errReplySize = fmt.Errorf("ERR reply is over %d bytes: ask for fewer keys at a time", MaxReplySize)
	errValueSize = fmt.Errorf("ERR the value would be over %d bytes: spread it over several keys", MaxValueSize)
	errWork      = fmt.Errorf("ERR the command handles over %d bytes of values, and had no effect: split it", maxWork)
)

// A call is one run of a command's function. It reaches keys only by their
// index in the footprint, so it cannot touch any other.
type call struct {
	state   replica.State
	version resp.Version

	args   [][]byte
	keys   [][]byte
	hashes []uint64

	// op collects the changes. It is nil for a local read, which has a clock instead.
	op    *op
	clock func() wire.Time

	// staged holds a transaction's changes until its end. It is nil outside one.
	staged map[string]change

	// The reply is out[start:].
	out   []byte
	start int

	work int // see maxWork

	// If room is set, a read whose values or reply would take more is given up. If memory
	// is, so is one that needs the disk.
	room    int
	memory  Memory
	cramped bool

	scratch []byte
	items   []item
}

// run appends the command's reply to dst.
func (c *call) run(dst []byte, command *Command) []byte {
	c.out, c.start, c.work, c.cramped = dst, len(dst), 0, false
	if err := command.run(c); err != nil {
		c.fail(c.start, err)
	}
	dst, c.out = c.out, nil
	if c.op != nil && c.work > keptScratch {
		c.scratch, c.items = nil, nil
	}
	return dst
}

// fail replaces whatever has been replied from start on.
func (c *call) fail(start int, err error) { c.out = resp.AppendError(c.out[:start], err.Error()) }

// withinLimits is for commands whose work or reply grows with their arguments.
// They must not have changed anything yet.
func (c *call) withinLimits() error {
	c.cramped = c.cramped || c.room > 0 && len(c.out)-c.start > c.room
	switch {
	case c.cramped, len(c.out)-c.start > MaxReplySize:
		return errReplySize
	case c.work > maxWork:
		return errWork
	}
	return nil
}

// now is the command's time in milliseconds. In the log, that is the time at which
// its origin took it, and so the same on every node.
func (c *call) now() int64 {
	if c.op != nil {
		return c.op.time
	}
	return c.clock().Wall.Milliseconds()
}

// fetch returns the record of the i-th key, or nil. It is valid until the next fetch.
func (c *call) fetch(i int) []byte {
	if c.staged != nil {
		if staged, ok := c.staged[string(c.keys[i])]; ok {
			c.work += len(staged.record)
			return staged.record
		}
	}
	limit := math.MaxInt
	if c.room > 0 {
		limit = max(c.room-c.work, 0)
	}
	var record []byte
	found, known := false, true
	if c.memory != nil {
		record, found, known = c.memory.GetFromMemory(c.scratch[:0], c.keys[i], c.hashes[i], limit)
	} else {
		record, found = c.state.Get(c.scratch[:0], c.keys[i], c.hashes[i], limit)
	}
	if c.cramped = c.cramped || !known; !found {
		return nil
	}
	c.scratch, c.work = record, c.work+len(record)
	if len(record) == limit {
		c.cramped = true
		return nil
	}
	return record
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

// store gives the i-th key a new value in place of the old. A write that has not
// looked at the old one passes the zero value.
func (c *call) store(i int, old, v value) {
	ch := change{key: c.keys[i], hash: c.hashes[i], record: v.record(&c.op.machine.spare), oldDeadline: old.deadline}
	c.work += len(ch.record)
	if c.staged == nil {
		c.op.change(ch)
		return
	}
	if first, ok := c.staged[string(ch.key)]; ok {
		ch.oldDeadline = first.oldDeadline
	}
	c.staged[string(ch.key)] = ch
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

// replyEach replies with an array of n elements, within the limit on replies.
func (c *call) replyEach(n int, element func(i int) error) error {
	c.out = resp.AppendArray(c.out, n)
	for i := range n {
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
type Reader struct{ call call }

// NewReader returns a Reader for one goroutine at a time. The clock serves only to
// say how long a key has left, never whether it exists.
func NewReader(state replica.State, clock func() wire.Time) *Reader {
	return &Reader{call{state: state, clock: clock}}
}

// Confine bounds the bytes of values that one read may take, and so the buffers that the
// Reader keeps. Zero is no bound.
func (r *Reader) Confine(room int) { r.call.room = room }

// A Memory is the part of a state that can be read without waiting.
type Memory interface {
	// GetFromMemory is like Get, unless only the disk knows.
	GetFromMemory(dst, key []byte, hash uint64, limit int) (value []byte, found, known bool)
}

// KeepTo confines reads to the state's memory. Nil lets them use the disk again.
func (r *Reader) KeepTo(memory Memory) { r.call.memory = memory }

// Cramped reports whether the last read needed more than it was confined to. Its reply then means nothing.
func (r *Reader) Cramped() bool { return r.call.cramped }

// Read appends the reply to a Read command that has passed Check. There is a
// hash for each of its keys.
func (r *Reader) Read(dst []byte, version resp.Version, command *Command, args [][]byte, hashes []uint64) []byte {
	c := &r.call
	c.version, c.args, c.keys, c.hashes = version, args, command.Keys.Of(args), hashes
	return c.run(dst, command)
}
