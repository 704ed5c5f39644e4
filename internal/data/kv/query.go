package kv

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

const (
	// pageSize is about how much of a stream read's reply is in memory at a time.
	pageSize = 64 << 10

	// maxStreams bounds the prefixes of one XREAD, each of which has its own walk through the log.
	maxStreams = 16
)

var (
	errStreamID  = errors.New("ERR Invalid stream ID specified as stream command argument")
	errNotStream = errors.New("ERR no such stream: applications' own streams are left out of Perch, and the only one is " + StreamKey)
	errStreams   = fmt.Errorf("ERR one XREAD takes either %s by itself, or up to %d of its prefixes", StreamKey, maxStreams)

	errTimeout         = errors.New("ERR timeout is not an integer or out of range")
	errNegativeTimeout = blocking.ErrNegativeTimeout
	errUnbalanced      = errors.New("ERR Unbalanced XREAD list of streams: for each stream key an ID or '$' must be specified.") //nolint:staticcheck // Redis's text
)

// A Query is a StreamRead command. Its reply may be as large as the stream, so
// it is read from disk a page at a time, away from the protocol's loop:
//
//  1. Submit the encoded command, which is a barrier, and pass its reply to Bound.
//  2. If it HasTimes, wait until the slot that Bound returned is saved, and call Seek.
//  3. If it Blocks, call Follow until there are entries or the time is up. While it HasTimes, step 2 and SeekOn follow each call.
//  4. Wait until the slot that Bound or Follow last returned is saved.
//  5. Call Page until it reports the end.
//
// One that Sifts calls Sift in place of Follow, and after step 4.
type Query struct {
	// UserName, if set, gives the entries' field "user".
	UserName func(machine.User) string

	form    queryForm
	blocks  bool
	timeout time.Duration

	// One for each stream. Page drops those that it has finished.
	cursors  []*cursor
	prefixes [][]byte

	names *namesQuery // of XINFO NAMES

	bounds  Bounds
	started bool // a part of the reply has been sent
}

type queryForm uint8

const (
	asRange queryForm = iota
	asLength
	asRead
	asInfo
	asEnd // XINFO END, which is the position that "$" stands for
)

// A cursor is a query's place in one stream.
type cursor struct {
	sieve

	oldest bool // the start is "-"
	newest bool // the start is "$"
	latest bool // the start is "+", which wants only the last entry

	// Unless zero, these times stand for next and last: see seek.go.
	since, until int64

	// What remains to be sent is the positions from next to last, and at most
	// count of them.
	next, last, count uint64

	started bool // its array's length has been sent
}

// ParseQuery reads a StreamRead command that has passed Check.
func ParseQuery(args [][]byte) (q *Query, err error) {
	q = new(Query)
	switch {
	case resp.Is(args[0], "XREAD"):
		q.form, err = asRead, q.parseRead(args[1:])
	case resp.Is(args[0], "XINFO"):
		q.form = asInfo
		err = q.parseInfo(args[1:])
	case bytes.HasPrefix(args[1], []byte(prefixStream)):
		err = errPrefixRead
	case resp.Is(args[0], "XLEN"):
		q.form, err = asLength, q.parseRange(args[1], []byte("-"), []byte("+"), nil)
	default:
		err = q.parseRange(args[1], args[2], args[3], args[4:])
	}
	if err != nil {
		return nil, err
	}
	return q, nil
}

// StreamPrefix returns what all keys begin with that a stream can show. That is nil for the whole log.
func StreamPrefix(name []byte) ([]byte, error) {
	if prefix, found := bytes.CutPrefix(name, []byte(prefixStream)); found {
		return prefix, checkClientKeys(prefix)
	}
	if !isStreamKey(name) {
		return nil, errNotStream
	}
	return nil, nil
}

func (q *Query) addCursor(name []byte) (*cursor, error) {
	prefix, err := StreamPrefix(name)
	c := &cursor{sieve: sieve{prefix: bytes.Clone(prefix)}, last: math.MaxUint64, count: math.MaxUint64}
	q.cursors, q.prefixes = append(q.cursors, c), append(q.prefixes, c.prefix)
	return c, err
}

// Prefixes returns the StreamPrefix of each stream that the query names.
func (q *Query) Prefixes() [][]byte { return q.prefixes }

func (q *Query) parseInfo(args [][]byte) error {
	if resp.Is(args[0], "NAMES") {
		return q.parseNames(args[1:])
	}
	if resp.Is(args[0], "END") && len(args) == 2 {
		q.form = asEnd
	} else if !resp.Is(args[0], "GROUPS") {
		return fmt.Errorf("ERR unknown subcommand '%.128s': Perch has only XINFO GROUPS", args[0])
	}
	if len(args) != 2 {
		return WrongArity("xinfo|groups")
	}
	_, err := q.addCursor(args[1])
	return err
}

func (q *Query) parseRead(args [][]byte) error {
	for limit := uint64(math.MaxUint64); len(args) >= 2; args = args[2:] {
		n, ok := resp.ParseInt(args[1])
		switch count, block := resp.Is(args[0], "COUNT"), resp.Is(args[0], "BLOCK"); {
		case resp.Is(args[0], "STREAMS"):
			return q.parseStreams(args[1:], limit)
		case count && !ok:
			return errNotInteger
		case count && n > 0:
			limit = uint64(n)
		case count:
			limit = math.MaxUint64
		case !block:
			return ErrSyntax
		case !ok:
			return errTimeout
		case n < 0:
			return errNegativeTimeout
		default:
			q.blocks, q.timeout = true, time.Duration(min(n, math.MaxInt64/int64(time.Millisecond)))*time.Millisecond
		}
	}
	return ErrSyntax
}

func (q *Query) parseStreams(args [][]byte, count uint64) error {
	streams := len(args) / 2
	if len(args)%2 != 0 {
		return errUnbalanced
	}
	if streams > maxStreams {
		return errStreams
	}
	for i, name := range args[:streams] {
		c, err := q.addCursor(name)
		if err != nil {
			return err
		}
		if c.prefix == nil && streams > 1 {
			return errStreams
		}
		c.count = count
		c.room = maxFoundSize / uint64(streams)
		if err := c.parseAfter(args[streams+i]); err != nil {
			return err
		}
	}
	return nil
}

// parseAfter reads an id of XREAD's.
func (c *cursor) parseAfter(arg []byte) error {
	switch after, ok := parseID(arg, 0); {
	case string(arg) == "$":
		c.newest = true
	case string(arg) == "+":
		c.latest, c.count = true, 1
	case string(arg) == "-":
		c.oldest = true
	case !ok || after.open:
		return errStreamID
	default:
		c.next, c.since = after.position+1, after.time
	}
	return nil
}

func (q *Query) parseRange(name, startArg, endArg []byte, options [][]byte) error {
	c, err := q.addCursor(name)
	if err != nil {
		return err
	}
	start, ok1 := parseID(startArg, 0)
	end, ok2 := parseID(endArg, math.MaxUint64)
	if !ok1 || !ok2 {
		return errStreamID
	}
	c.oldest, c.next, c.last = string(startArg) == "-", start.position, end.position
	c.since, c.until = start.time, end.time
	if start.sequence > 0 || start.open {
		c.next++
	}
	if end.sequence == 0 && end.open && c.last > 0 {
		c.last--
	}
	c.next = max(c.next, 1)
	for ; len(options) > 0; options = options[2:] {
		if len(options) < 2 || !resp.Is(options[0], "COUNT") {
			return ErrSyntax
		}
		count, ok := resp.ParseInt(options[1])
		if !ok {
			return errNotInteger
		}
		c.count = uint64(max(count, 0))
	}
	return nil
}

// An id is one end of a range. Every entry's own has a sequence of 0.
type id struct {
	position, sequence uint64
	open               bool
	time               int64 // unless zero, it is "@" and this, in milliseconds
}

func parseID(arg []byte, sequence uint64) (_ id, ok bool) {
	switch string(arg) {
	case "-":
		return id{}, true
	case "+":
		return id{position: math.MaxInt64}, true
	}
	if digits, isTime := bytes.CutPrefix(arg, []byte("@")); isTime {
		time, ok := resp.ParseInt(digits)
		return id{position: math.MaxInt64, time: min(max(time, 1), math.MaxInt64-1)}, ok && time >= 0
	}
	arg, open := bytes.CutPrefix(arg, []byte("("))
	before, after, found := bytes.Cut(arg, []byte("-"))
	position, err := strconv.ParseUint(string(before), 10, 64)
	if err == nil && found {
		sequence, err = strconv.ParseUint(string(after), 10, 64)
	}
	return id{position: min(position, math.MaxInt64), sequence: sequence, open: open}, err == nil
}

// Bound confines the query to what the stream held at its barrier. It returns
// the slot that must be saved before Page is called.
func (q *Query) Bound(reply []byte) (_ wire.Slot, err error) {
	if q.bounds, err = ParseBounds(reply); err != nil {
		return 0, err
	}
	if q.form == asEnd {
		return 0, nil
	}
	if q.form == asInfo {
		return q.bounds.Slot, nil
	}
	for _, c := range q.cursors {
		if err := c.bound(q.bounds); err != nil {
			return 0, err
		}
	}
	if q.form == asLength {
		return 0, nil
	}
	return q.bounds.Slot, nil
}

func (c *cursor) bound(bounds Bounds) error {
	switch {
	case c.oldest:
		c.next = bounds.First
	case c.newest:
		c.next = bounds.Last + 1
	case c.latest:
		c.next = max(bounds.Last, bounds.First)
	case c.next < bounds.First && c.prefix == nil: // A prefix may be known to have had no entry there.
		return c.trimmed()
	case looksLikeTime(c.next, bounds):
		return errIDIsNoTime
	}
	c.last = min(c.last, bounds.Last)
	c.beginSifting(bounds)
	return nil
}

// IsLength reports whether the query is an XLEN, whose reply follows from its barrier alone.
func (q *Query) IsLength() bool { return q.form == asLength }

// MayBlock reports whether the query has asked to wait for entries.
func (q *Query) MayBlock() bool { return q.blocks }

// Blocks reports whether the query wants to wait for entries, and for how long. Zero
// means for ever.
func (q *Query) Blocks() (timeout time.Duration, blocks bool) {
	return q.timeout, q.blocks && !slices.ContainsFunc(q.cursors, (*cursor).hasMore)
}

// Follow extends a query that Blocks to all that a machine has settled. That needs no
// new barrier: it is all released. Follow returns the slot that must be saved, and a
// channel that is closed when there is more.
func (q *Query) Follow(m *Machine) (slot wire.Slot, grown <-chan struct{}) {
	q.cursors[0].last, slot, grown = m.Tip()
	return slot, grown
}

// Tip returns the stream's last position, the slot that must be saved for the disk to have
// it, and a channel that is closed when there is more.
func (m *Machine) Tip() (position uint64, slot wire.Slot, grown <-chan struct{}) {
	grown = m.tip.next()
	position = m.tip.position.Load()
	return position, wire.Slot(m.tip.slot.Load()), grown
}

// LastWriteSlot returns the slot of Tip. That is zero until this process has applied a write.
func (m *Machine) LastWriteSlot() wire.Slot { return wire.Slot(m.tip.slot.Load()) }

func (c *cursor) trimmed() error {
	if c.prefix != nil {
		return fmt.Errorf("ERR position %d has been trimmed from %s: start again from a new export, or at - for the oldest entry kept", c.next, c.name())
	}
	return fmt.Errorf("ERR position %d has been trimmed from %s: start at - for the oldest entry kept", c.next, c.name())
}

func (c *cursor) name() string {
	if c.prefix != nil {
		return prefixStream + string(c.prefix)
	}
	return StreamKey
}

// advance goes on to the next entry to be sent.
func (c *cursor) advance() {
	c.next++
	c.count--
	if c.prefix != nil {
		c.found.pop()
		c.next = c.found.first
	}
}

// remaining is the number of entries still to be sent.
func (c *cursor) remaining() uint64 {
	if c.prefix != nil {
		return c.found.count
	}
	if c.next > c.last {
		return 0
	}
	return min(c.last-c.next+1, c.count)
}

func (c *cursor) hasMore() bool { return c.remaining() > 0 }
func (c *cursor) isDone() bool  { return !c.hasMore() }

// Page appends the next part of the reply, and reports whether there is more. If
// trimming overtakes a reply that has begun, its other elements are errors.
func (q *Query) Page(dst []byte, version resp.Version, state machine.State) (_ []byte, more bool) {
	switch first := q.cursors[0]; {
	case q.form == asLength:
		return resp.AppendInt(dst, int64(first.remaining())), false
	case q.form == asEnd:
		return resp.AppendInt(dst, int64(q.bounds.Last)), false
	case q.names != nil:
		return q.names.appendReply(dst, state, q.bounds), false
	case q.form == asInfo:
		return appendGroups(dst, version, state, first.name(), q.bounds), false
	case q.form == asRange && first.isDone() && first.count > 0:
		return resp.AppendArray(dst, 0), false
	}
	if q.cursors = slices.DeleteFunc(q.cursors, (*cursor).isDone); len(q.cursors) == 0 {
		return version.AppendNullArray(dst), false
	}
	c := q.cursors[0]
	full, before := len(dst)+pageSize, c.next
	writer := entryWriter{userName: q.UserName}
	if q.started {
		dst = q.begin(dst, version, c)
	}
	if c.next == 0 { // A prefix's bookmark in an empty log.
		dst = c.appendPart(q.begin(dst, version, c), &writer, new(savedEntry))
		c.advance()
		return dst, len(q.cursors) > 1
	}
	scanEntries(state, c.next, func(e *savedEntry) bool {
		if !c.started && c.oldest && c.prefix == nil && e.position <= c.last {
			c.next = e.position
		}
		if e.position != c.next {
			return e.position < c.next && c.next-e.position < worthSeeking
		}
		if dst = q.begin(dst, version, c); c.prefix != nil {
			dst = c.appendPart(dst, &writer, e)
		} else {
			dst = writer.append(dst, e)
		}
		c.advance()
		return c.hasMore() && len(dst) < full
	})
	if !q.started {
		return resp.AppendError(dst, c.trimmed().Error()), false
	}
	for lost := c.next == before; lost && c.hasMore() && len(dst) < full; c.advance() {
		dst = resp.AppendError(dst, c.trimmed().Error())
	}
	return dst, c.hasMore() || len(q.cursors) > 1
}

// begin appends what must come before a cursor's entries, unless that has been sent.
func (q *Query) begin(dst []byte, version resp.Version, c *cursor) []byte {
	if c.started {
		return dst
	}
	switch isFirst := !q.started; {
	case q.form != asRead:
	case version == resp.V2 && isFirst:
		dst = resp.AppendArray(dst, len(q.cursors))
		fallthrough
	case version == resp.V2:
		dst = resp.AppendBulk(resp.AppendArray(dst, 2), c.name())
	case isFirst:
		dst = version.AppendMap(dst, len(q.cursors))
		fallthrough
	default:
		dst = resp.AppendBulk(dst, c.name())
	}
	q.started, c.started = true, true
	return resp.AppendArray(dst, int(c.remaining()))
}
