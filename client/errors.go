package client

import (
	"errors"
	"strings"
)

// Test for these with errors.Is.
var (
	// ErrUnknown marks a failed write that may have taken effect, or may yet.
	// A write that fails without it certainly had no effect.
	ErrUnknown = errors.New("perch: the write may or may not take effect")
	// ErrUnavailable means that no node could be reached.
	ErrUnavailable = errors.New("perch: no node can be reached")
	// ErrOverloaded means that too much is already waiting for an answer.
	ErrOverloaded = errors.New("perch: too many commands in flight: send fewer at once, or raise ConnsPerNode")
	// ErrClosed means that the client was closed.
	ErrClosed = errors.New("perch: the client is closed")
)

// A ServerError is an error reply from a node.
type ServerError string

func (e ServerError) Error() string { return string(e) }

// Code returns the first word of the reply, such as NOLEASE or ERR.
func (e ServerError) Code() string {
	code, _, _ := strings.Cut(string(e), " ")
	return code
}

// A verdict is what the end of one attempt says about its command.
type verdict uint8

const (
	answered   verdict = iota // the command ran, or was rejected for good
	refused                   // the attempt had no effect, and another may succeed
	lost                      // the attempt may have an effect
	unknowable                // the command may have run, and no other attempt would tell more
)

func (e ServerError) verdict() verdict {
	switch e.Code() {
	case "NOLEASE", "TRYAGAIN", "LOADING", "OOM":
		return refused
	case "UNKNOWN":
		return lost
	case "REPLYLOST":
		return unknowable
	}
	return answered
}
