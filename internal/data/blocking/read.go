package blocking

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/protocol/outcome"
)

// A Read is a blocking XREAD, for a sender that may take it from one node to another.
//
// The next node must wait only for the rest of the time. And it must not get "$", which it would take for its own
// end of the log, and so skip what was written meanwhile. So "$" first becomes a position, by XINFO END.
// A node of an earlier release lacks that, and takes two stages. An edge may send those to two nodes.
//
//	XREAD STREAMS key $    replies only once the node has all earlier writes; any entries in that reply are not the read's
//	INFO perch             has the node's position
type Read struct {
	args      [][]byte
	timeoutAt int
	streamsAt int
	timeout   time.Duration // zero for ever
	deadline  time.Time     // zero until a node has been asked to block
	stage     stage
	isEndless bool      // as its client has asked
	limit     time.Time // see Limit
}

var replyCutShort = resp.AppendError(nil, "NOLEASE the read cannot wait any longer, since its connection or its node's is ending; send it again")

type stage uint8

const (
	askingEnd stage = iota
	catchingUp
	askingPosition
	blocked
)

// ParseRead returns nil unless a command is an XREAD that blocks. It copies the words.
func ParseRead(args [][]byte) *Read {
	if !resp.Is(args[0], "XREAD") {
		return nil
	}
	r := &Read{}
	at := 1
	for ; at+1 < len(args) && !resp.Is(args[at], "STREAMS"); at += 2 {
		if resp.Is(args[at], "BLOCK") {
			r.timeoutAt = at + 1
		}
	}
	millis, ok := resp.ParseInt(args[r.timeoutAt])
	if !ok || millis < 0 || len(args) < at+3 || (len(args)-at)%2 == 0 {
		return nil
	}
	r.streamsAt, r.isEndless = at, millis == 0
	r.timeout = time.Duration(min(millis, Forever.Milliseconds())) * time.Millisecond
	for _, word := range args {
		r.args = append(r.args, bytes.Clone(word))
	}
	return r
}

// NeedsPosition reports whether the read still starts at "$".
func (r *Read) NeedsPosition() bool { return slices.ContainsFunc(r.ids(), isEnd) }

func (r *Read) ids() [][]byte { return r.args[(r.streamsAt+1+len(r.args))/2:] }

func isEnd(id []byte) bool { return string(id) == "$" }

// First returns the first command for a node, in the Redis protocol.
func (r *Read) First(now time.Time) []byte {
	if r.NeedsPosition() {
		r.stage = askingEnd
		return resp.AppendCommand(nil, []byte("XINFO"), []byte("END"), r.args[r.streamsAt+1])
	}
	r.stage = blocked
	if r.deadline.IsZero() {
		r.deadline = now.Add(r.timeout)
	}
	if end := r.deadline; r.timeout > 0 || !r.limit.IsZero() {
		if r.IsLimited() {
			end = r.limit
		}
		left := end.Sub(now) + time.Millisecond - 1
		r.args[r.timeoutAt] = strconv.AppendInt(nil, max(left.Milliseconds(), 1), 10) // Zero would wait for ever.
	}
	return resp.AppendCommand(nil, r.args...)
}

// Limit is for a sender that will not wait beyond a time, and cannot tell a node so by hanging up.
func (r *Read) Limit(end time.Time) { r.limit = end }

// IsLimited follows First. It reports whether the node was asked to wait for less than the read's own time.
func (r *Read) IsLimited() bool {
	return !r.limit.IsZero() && (r.timeout == 0 || r.limit.Before(r.deadline))
}

// Result takes the last reply, and returns the client's. A read without a time-out never replies null.
func (r *Read) Result(reply []byte) []byte {
	if r.isEndless && FoundNothing(reply) {
		return replyCutShort
	}
	return reply
}

// Hurry ends the read's time. The next node that gets it answers at once.
func (r *Read) Hurry() {
	r.timeout = time.Millisecond
	r.deadline = time.Time{}
}

// Next takes a reply, and returns the next command for the same node, or nil if that reply is the read's own.
func (r *Read) Next(reply []byte, now time.Time) []byte {
	switch {
	case r.stage == askingEnd && reply[0] == ':':
		return r.startAfter(reply[1:], now)
	case r.stage == askingEnd && !isWorthARetry(reply): // If the read is wrong, this also gets its own error.
		r.stage = catchingUp
		return resp.AppendCommand(nil, r.args[0], r.args[r.streamsAt], r.args[r.streamsAt+1], []byte("$"))
	case r.stage == blocked, reply[0] == '-':
		return nil
	case r.stage == catchingUp:
		r.stage = askingPosition
		return resp.AppendCommand(nil, "INFO", "perch")
	}
	_, rest, _ := bytes.Cut(reply, []byte("\nperch_position:"))
	return r.startAfter(rest, now)
}

func isWorthARetry(reply []byte) bool {
	o := outcome.Of(reply)
	return o == outcome.NoLease || o.IsRefusal()
}

// startAfter takes text whose first line is a position.
func (r *Read) startAfter(text []byte, now time.Time) []byte {
	position, _, _ := bytes.Cut(text, []byte("\r"))
	for i, id := range r.ids() {
		if isEnd(id) {
			r.ids()[i] = bytes.Clone(position)
		}
	}
	return r.First(now)
}
