// Package blocking is the waiting in BLPOP and its kin (R31).
//
// Nothing waits in the log. A blocking pop is a series of attempts, each of which is an ordinary write, with a ONCE
// number of its own if it has any. The next attempt starts, or the timeout is reported, only after the last one has
// certainly found nothing. So no copy of an attempt can take an element after its client has been told that there was none.
//
// Between attempts the client waits in a node's Room. That only says when another attempt is worth making.
package blocking

import (
	"errors"
	"math"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
)

// Valkey's own texts.
var (
	errNotTimeout      = errors.New("ERR timeout is not a float or out of range")
	errTimeoutRange    = errors.New("ERR timeout is out of range")
	ErrNegativeTimeout = errors.New("ERR timeout is negative")
)

// Forever is the timeout that is spelled 0.
const Forever = 100 * 365 * 24 * time.Hour

// A Pop is what a blocking command waits for.
type Pop struct {
	Keys      [][]byte // part of its arguments
	Timeout   time.Duration
	TimeoutAt int // which argument that is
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
	return p, err == nil
}

// ParseTimeout reads seconds, and rounds them up to milliseconds.
func ParseTimeout(arg []byte) (time.Duration, error) {
	seconds, ok := resp.ParseFloat(arg)
	millis := math.Ceil(seconds * 1000)
	switch {
	case !ok:
		return 0, errNotTimeout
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
