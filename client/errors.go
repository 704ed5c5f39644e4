package client

import (
	"errors"
	"strings"

	"github.com/perchdb/perch/internal/protocol/outcome"
)

// Test for these with errors.Is.
var (
	// ErrUnknown marks a failed write that may have taken effect, or may yet.
	// A write that fails without it certainly had no effect, unless it is a script that
	// failed after it had written. That keeps its writes, as in Redis.
	ErrUnknown = errors.New("perch: the write may or may not take effect")
	// ErrUnavailable means that no node could be reached.
	ErrUnavailable = errors.New("perch: no node can be reached")
	// ErrOverloaded means that too much is already waiting for an answer.
	ErrOverloaded = errors.New("perch: too many commands in flight: send fewer at once, or raise ConnsPerNode")
	// ErrClosed means that the client was closed.
	ErrClosed = errors.New("perch: the client is closed")
)

var errSharedConnection = errors.New("perch: all callers share the client's connections, so no command may change or end one: use Options and Close")

// A ServerError is an error reply from a node.
type ServerError string

func (e ServerError) Error() string { return string(e) }

// Code returns the first word of the reply, such as NOLEASE or ERR.
func (e ServerError) Code() string {
	code, _, _ := strings.Cut(string(e), " ")
	return code
}

// An errorReply makes one error of a run of equal replies. An overloaded node refuses writes by the hundred thousand.
type errorReply struct {
	text ServerError
	err  error

	isForWantOfRoom bool
}

func (e *errorReply) of(text []byte) (ServerError, error) {
	if e.err == nil || string(e.text) != string(text) {
		e.text = ServerError(text)
		e.err = e.text
		e.isForWantOfRoom = outcome.IsForWantOfRoom(string(e.text))
	}
	return e.text, e.err
}

// A verdict is what the end of one attempt says about its command.
type verdict uint8

const (
	answered   verdict = iota // the command ran, or was rejected for good
	refused                   // the attempt had no effect, and another may succeed
	crowdedOut                // like refused, by a node that is busy with other writes: see overload.go
	rejected                  // the attempt had no effect and is not repeated, but another may have one
	lost                      // the attempt may have an effect
	unknowable                // the command may have run, and no other attempt would tell more
)

// outgrown begins the error of a command that was admitted for less work than it turned out
// to be. It leaves the token unused.
const outgrown = "ERR the command's values grew"

// These begin the errors of a script that was undone. They too leave the token unused.
const (
	scriptOutgrown = "ERR the script was more work"
	scriptUndated  = "ERR the script had no effect"
)

// verdict is answered only if every copy of a write would get this reply.
func (e ServerError) verdict() verdict {
	if strings.HasPrefix(string(e), outgrown) {
		return refused
	}
	if strings.HasPrefix(string(e), scriptOutgrown) || strings.HasPrefix(string(e), scriptUndated) {
		return rejected
	}
	switch e.Code() {
	case "NOLEASE", "TRYAGAIN", "LOADING", "OOM":
		return refused
	case "NOPERM", "NOAUTH": // each node has its own file of users
		return rejected
	case "UNKNOWN":
		return lost
	case "REPLYLOST":
		return unknowable
	}
	return answered
}
