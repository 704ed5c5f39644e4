package blocking

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
)

// A Read is a blocking XREAD, for a sender that may take it from one node to another.
//
// The next node must wait only for the rest of the time. And it must not get "$", which it would take for its own
// end of the log, and so skip what was written meanwhile. So "$" first becomes a position, in two stages at one node:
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
}

type stage uint8

const (
	catchingUp stage = iota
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
	r.streamsAt = at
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
		r.stage = catchingUp
		return resp.AppendCommand(nil, r.args[0], r.args[r.streamsAt], r.args[r.streamsAt+1], []byte("$"))
	}
	r.stage = blocked
	if r.deadline.IsZero() {
		r.deadline = now.Add(r.timeout)
	}
	if r.timeout > 0 {
		left := r.deadline.Sub(now) + time.Millisecond - 1
		r.args[r.timeoutAt] = strconv.AppendInt(nil, max(left.Milliseconds(), 1), 10) // Zero would wait for ever.
	}
	return resp.AppendCommand(nil, r.args...)
}

// Hurry ends the read's time. The next node that gets it answers at once.
func (r *Read) Hurry() {
	r.timeout = time.Millisecond
	r.deadline = time.Time{}
}

// Next takes a reply, and returns the next command for the same node, or nil if that reply is the read's own.
func (r *Read) Next(reply []byte, now time.Time) []byte {
	switch {
	case r.stage == blocked, reply[0] == '-':
		return nil
	case r.stage == catchingUp:
		r.stage = askingPosition
		return resp.AppendCommand(nil, "INFO", "perch")
	}
	_, rest, _ := bytes.Cut(reply, []byte("\nperch_position:"))
	position, _, _ := bytes.Cut(rest, []byte("\r"))
	for i, id := range r.ids() {
		if isEnd(id) {
			r.ids()[i] = bytes.Clone(position)
		}
	}
	return r.First(now)
}
