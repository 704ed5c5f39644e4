// Package blocking is the waiting in BLPOP and its kin (R31).
//
// Nothing waits in the log. A blocking pop is a series of attempts, each of which is an ordinary write, with a ONCE
// number of its own if it has any. The next attempt starts, or the timeout is reported, only after the last one has
// certainly found nothing. So no copy of an attempt can take an element after its client has been told that there was none.
//
// Between attempts the client waits in a node's Room. That only says when another attempt is worth making.
// A pop that finds others waiting goes there first, and makes its first attempt when it is called or its time is up.
package blocking

import (
	"errors"
	"math"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
)

// Valkey's own texts.
var (
	ErrNotTimeout      = errors.New("ERR timeout is not a float or out of range")
	errTimeoutRange    = errors.New("ERR timeout is out of range")
	ErrNegativeTimeout = errors.New("ERR timeout is negative")
)

// Forever is the timeout that is spelled 0.
const Forever = 100 * 365 * 24 * time.Hour

// A Kind is what a key holds, as far as pops care. A Round carries the number.
type Kind uint8

// The kinds.
const (
	Missing Kind = iota
	List
	SortedSet
	Other
)

// A Pop is what a blocking command waits for.
type Pop struct {
	Keys      [][]byte // part of its arguments
	Timeout   time.Duration
	TimeoutAt int // which argument that is
	Kind      Kind

	// IsWellFormed is false if an attempt might get a syntax error, which must not wait for a turn.
	IsWellFormed bool
}

// Parse reports whether some words are a blocking pop whose keys and timeout make sense.
func Parse(args [][]byte) (p Pop, ok bool) {
	name, last := args[0], len(args)-1
	switch {
	case last < 2 || len(name) == 0 || resp.Upper(name[0]) != 'B':
		return p, false
	case resp.Is(name, "BLPOP"), resp.Is(name, "BRPOP"), resp.Is(name, "BZPOPMIN"), resp.Is(name, "BZPOPMAX"):
		p = Pop{Keys: args[1:last], TimeoutAt: last}
	case resp.Is(name, "BLMOVE"), resp.Is(name, "BRPOPLPUSH"):
		p = Pop{Keys: args[1:2], TimeoutAt: last}
	case resp.Is(name, "BLMPOP"), resp.Is(name, "BZMPOP"):
		count, _ := resp.ParseInt(args[2])
		if count < 1 || count > int64(last-2) {
			return p, false
		}
		p = Pop{Keys: args[3 : 3+count], TimeoutAt: 1}
	default:
		return p, false
	}
	timeout, err := ParseTimeout(args[p.TimeoutAt])
	p.Timeout = timeout
	p.Kind = List
	if resp.Upper(name[1]) == 'Z' {
		p.Kind = SortedSet
	}
	p.IsWellFormed = err == nil && p.hasValidOptions(args)
	return p, err == nil
}

func (p Pop) hasValidOptions(args [][]byte) bool {
	switch {
	case resp.Is(args[0], "BRPOPLPUSH"):
		return len(args) == 4
	case resp.Is(args[0], "BLMOVE"):
		return len(args) == 6 && p.isEnd(args[3]) && p.isEnd(args[4])
	case p.TimeoutAt != 1:
		return true
	}
	options := args[3+len(p.Keys):]
	if len(options) == 3 && resp.Is(options[1], "COUNT") {
		count, ok := resp.ParseInt(options[2])
		return ok && count > 0 && p.isEnd(options[0])
	}
	return len(options) == 1 && p.isEnd(options[0])
}

func (p Pop) isEnd(word []byte) bool {
	if p.Kind == SortedSet {
		return resp.Is(word, "MIN") || resp.Is(word, "MAX")
	}
	return resp.Is(word, "LEFT") || resp.Is(word, "RIGHT")
}

// ParseTimeout reads seconds, and rounds them up to milliseconds.
func ParseTimeout(arg []byte) (time.Duration, error) {
	seconds, ok := resp.ParseFloat(arg)
	millis := math.Ceil(seconds * 1000)
	switch {
	case !ok:
		return 0, ErrNotTimeout
	case millis < 0:
		return 0, ErrNegativeTimeout
	case millis >= math.MaxInt64:
		return 0, errTimeoutRange
	case millis == 0, millis > float64(Forever.Milliseconds()):
		return Forever, nil
	}
	return time.Duration(millis) * time.Millisecond, nil
}

// FoundNothing reports whether an attempt's reply, in either version of the protocol, says that its keys were empty.
func FoundNothing(reply []byte) bool {
	text := string(reply)
	return text == "_\r\n" || text == "*-1\r\n" || text == "$-1\r\n"
}
