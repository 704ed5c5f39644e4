package kv

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/machine"
	"github.com/perchdb/perch/internal/protocol/wire"
)

// pageSize is about how much of a stream read's reply is in memory at a time.
const pageSize = 64 << 10

var (
	errStreamID  = errors.New("ERR Invalid stream ID specified as stream command argument")
	errNotStream = errors.New("ERR no such stream: applications' own streams are left out of Perch, and the only one is " + StreamKey)

	errTimeout         = errors.New("ERR timeout is not an integer or out of range")
	errNegativeTimeout = blocking.ErrNegativeTimeout
	errUnbalanced      = errors.New("ERR Unbalanced XREAD list of streams: for each stream key an ID or '$' must be specified.") //nolint:staticcheck // Redis's text
)

// A Query is a StreamRead command. Its reply may be as large as the stream, so
// it is read from disk a page at a time, away from the protocol's loop:
//
//  1. Submit the encoded command, which is a barrier, and pass its reply to Bound.
//  2. If it Blocks, call Follow until there are entries or the time is up.
//  3. Wait until the slot that the last of those returned is saved.
//  4. Call Page until it reports the end.
//
// One with a Prefix calls Sift in place of Follow, and after step 3.
type Query struct {
	// UserName, if set, gives the entries' field "user".
	UserName func(machine.User) string

	sieve

	length bool // XLEN
	oldest bool // the start is "-"
	newest bool // the start is "$"
	latest bool // the start is "+", which wants only the last entry

	read    bool // XREAD
	blocks  bool
	timeout time.Duration

	// What remains to be sent is the positions from next to last, and at most
	// count of them.
	next, last, count uint64

	started bool // the array's length has been sent
}

// ParseQuery reads a StreamRead command that has passed Check.
func ParseQuery(args [][]byte) (*Query, error) {
	q := &Query{last: math.MaxUint64, count: math.MaxUint64}
	if resp.Is(args[0], "XREAD") {
		return q, q.parseRead(args[1:])
	}
	if bytes.HasPrefix(args[1], []byte(prefixStream)) {
		return nil, errPrefixRead
	}
	if !isStreamKey(args[1]) {
		return nil, errNotStream
	}
	if resp.Is(args[0], "XLEN") {
		q.length, q.oldest = true, true
		return q, nil
	}
	if err := q.parseRange(args[2], args[3]); err != nil {
		return nil, err
	}
	for options := args[4:]; len(options) > 0; options = options[2:] {
		if len(options) < 2 || !resp.Is(options[0], "COUNT") {
			return nil, ErrSyntax
		}
		count, ok := resp.ParseInt(options[1])
		if !ok {
			return nil, errNotInteger
		}
		q.count = uint64(max(count, 0))
	}
	return q, nil
}

func (q *Query) parseRead(args [][]byte) error {
	for q.read = true; len(args) >= 2; args = args[2:] {
		n, ok := resp.ParseInt(args[1])
		switch count, block := resp.Is(args[0], "COUNT"), resp.Is(args[0], "BLOCK"); {
		case resp.Is(args[0], "STREAMS"):
			return q.parseStreams(args[1:])
		case count && !ok:
			return errNotInteger
		case count && n > 0:
			q.count = uint64(n)
		case count:
			q.count = math.MaxUint64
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

func (q *Query) parseStreams(args [][]byte) error {
	if prefix, found := bytes.CutPrefix(args[0], []byte(prefixStream)); found {
		q.prefix = bytes.Clone(prefix)
	}
	switch {
	case len(args)%2 != 0:
		return errUnbalanced
	case len(args) != 2, q.prefix == nil && !isStreamKey(args[0]):
		return errNotStream
	case string(args[1]) == "$":
		q.newest = true
		return nil
	case string(args[1]) == "+":
		q.latest = true
		q.count = 1
		return nil
	}
	after, ok := parseID(args[1], 0)
	if !ok || args[1][0] < '0' {
		return errStreamID
	}
	q.next = after.position + 1
	return nil
}

func (q *Query) parseRange(startArg, endArg []byte) error {
	start, ok1 := parseID(startArg, 0)
	end, ok2 := parseID(endArg, math.MaxUint64)
	if !ok1 || !ok2 {
		return errStreamID
	}
	q.oldest, q.next, q.last = string(startArg) == "-", start.position, end.position
	if start.sequence > 0 || start.open {
		q.next++
	}
	if end.sequence == 0 && end.open && q.last > 0 {
		q.last--
	}
	q.next = max(q.next, 1)
	return nil
}

// An id is one end of a range. Every entry's own has a sequence of 0.
type id struct {
	position, sequence uint64
	open               bool
}

func parseID(arg []byte, sequence uint64) (_ id, ok bool) {
	switch string(arg) {
	case "-":
		return id{}, true
	case "+":
		return id{position: math.MaxInt64}, true
	}
	arg, open := bytes.CutPrefix(arg, []byte("("))
	before, after, found := bytes.Cut(arg, []byte("-"))
	position, err := strconv.ParseUint(string(before), 10, 64)
	if err == nil && found {
		sequence, err = strconv.ParseUint(string(after), 10, 64)
	}
	return id{min(position, math.MaxInt64), sequence, open}, err == nil
}

// Bound confines the query to what the stream held at its barrier. It returns
// the slot that must be saved before Page is called.
func (q *Query) Bound(reply []byte) (wire.Slot, error) {
	bounds, err := ParseBounds(reply)
	switch {
	case err != nil:
		return 0, err
	case q.oldest:
		q.next = bounds.First
	case q.newest:
		q.next = bounds.Last + 1
	case q.latest:
		q.next = max(bounds.Last, bounds.First)
	case q.next < bounds.First && q.prefix == nil: // A prefix may be known to have had no entry there.
		return 0, q.trimmed()
	}
	q.from = q.next
	q.patience = q.patienceFor(bounds)
	q.last = min(q.last, bounds.Last)
	if q.length {
		return 0, nil
	}
	return bounds.Slot, nil
}

func (q *Query) patienceFor(bounds Bounds) uint64 {
	switch {
	case q.latest:
		return 1
	case bounds.First > 1:
		return min(maxPassed, (bounds.Last-bounds.First)/4+1)
	}
	return maxPassed
}

// Blocks reports whether the query wants to wait for entries, and for how long. Zero
// means for ever.
func (q *Query) Blocks() (timeout time.Duration, blocks bool) {
	return q.timeout, q.blocks && q.remaining() == 0
}

// Follow extends a query that Blocks to all that a machine has settled. That needs no
// new barrier: it is all released. Follow returns the slot that must be saved, and a
// channel that is closed when there is more.
func (q *Query) Follow(m *Machine) (slot wire.Slot, grown <-chan struct{}) {
	q.last, slot, grown = m.Tip()
	return slot, grown
}

// Tip returns the stream's last position, the slot that must be saved for the disk to have
// it, and a channel that is closed when there is more.
func (m *Machine) Tip() (position uint64, slot wire.Slot, grown <-chan struct{}) {
	grown = m.tip.next()
	position = m.tip.position.Load()
	return position, wire.Slot(m.tip.slot.Load()), grown
}

func (q *Query) trimmed() error {
	if q.prefix != nil {
		return fmt.Errorf("ERR position %d has been trimmed from %s: start at + and read the keys afresh", q.next, q.name())
	}
	return fmt.Errorf("ERR position %d has been trimmed from %s: start at - for the oldest entry kept", q.next, q.name())
}

func (q *Query) name() string {
	if q.prefix != nil {
		return prefixStream + string(q.prefix)
	}
	return StreamKey
}

// advance goes on to the next entry to be sent.
func (q *Query) advance() {
	q.next++
	q.count--
	if q.prefix == nil {
		return
	}
	q.found = q.found[1:]
	if len(q.found) > 0 {
		q.next = q.found[0]
	}
}

// remaining is the number of entries still to be sent.
func (q *Query) remaining() uint64 {
	if q.prefix != nil {
		return uint64(len(q.found))
	}
	if q.next > q.last {
		return 0
	}
	return min(q.last-q.next+1, q.count)
}

// Page appends the next part of the reply, and reports whether there is more. If
// trimming overtakes a reply that has begun, its other elements are errors.
func (q *Query) Page(dst []byte, version resp.Version, state machine.State) (_ []byte, more bool) {
	switch {
	case q.length:
		return resp.AppendInt(dst, int64(q.remaining())), false
	case q.count == 0, q.read && q.remaining() == 0:
		return version.AppendNullArray(dst), false
	case q.remaining() == 0:
		return resp.AppendArray(dst, 0), false
	}
	full, before := len(dst)+pageSize, q.next
	writer := entryWriter{userName: q.UserName}
	scanEntries(state, q.next, func(e *savedEntry) bool {
		if !q.started && q.oldest && e.position <= q.last {
			q.next = e.position
		}
		if e.position != q.next {
			return e.position < q.next && q.next-e.position < worthSeeking
		}
		if !q.started {
			dst, q.started = q.appendHeader(dst, version), true
		}
		if q.prefix != nil {
			dst = q.appendPart(dst, &writer, e)
		} else {
			dst = writer.append(dst, e)
		}
		q.advance()
		return q.remaining() > 0 && len(dst) < full
	})
	if !q.started {
		return resp.AppendError(dst, q.trimmed().Error()), false
	}
	for lost := q.next == before; lost && q.remaining() > 0 && len(dst) < full; q.advance() {
		dst = resp.AppendError(dst, q.trimmed().Error())
	}
	return dst, q.remaining() > 0
}

func (q *Query) appendHeader(dst []byte, version resp.Version) []byte {
	switch {
	case q.read && version == resp.V2:
		dst = resp.AppendBulk(resp.AppendArray(resp.AppendArray(dst, 1), 2), q.name())
	case q.read:
		dst = resp.AppendBulk(version.AppendMap(dst, 1), q.name())
	}
	return resp.AppendArray(dst, int(q.remaining()))
}
