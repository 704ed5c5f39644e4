package kv

import (
	"errors"
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
)

// This file says what a refused WATCH, MULTI or EXEC means for its transaction, at a node and at an edge.

// ErrMultiRefused is the reply to each step behind a MULTI whose ONCE prefix was refused. Its client may have
// sent them already, and they must not run one by one. QUEUED would mislead one that has heeded the refusal.
var ErrMultiRefused = errors.New("ERR the command had no effect, because the MULTI before it was refused: send DISCARD")

// Spells reports whether some words are meant as a command, even behind a ONCE prefix that is too wrong to be cut off.
func Spells(words [][]byte, name string) bool {
	for _, part := range [...]string{"ONCE", "TICK", "SEQ", "FLOOR"} {
		switch {
		case len(words) > 1 && resp.Is(words[0], part):
			words = words[min(2, len(words)-1):] // Its value may be missing.
		case part == "ONCE":
			return len(words) > 0 && resp.Is(words[0], name)
		}
	}
	return resp.Is(words[0], name)
}

// SpellsOnceMulti reports whether some words are meant as a MULTI with a token.
func SpellsOnceMulti(words [][]byte) bool { return Spells(words, "MULTI") && resp.Is(words[0], "ONCE") }

// ExecRefusal returns the reply to an EXEC that is refused, and so ends its transaction. An error with a code of its own keeps that.
func ExecRefusal(err error) error {
	if cause, isPlain := strings.CutPrefix(err.Error(), "ERR "); isPlain {
		return errors.New("EXECABORT Transaction discarded because of: " + cause)
	}
	return err
}
