package kv

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
)

// EXECFENCED is a transaction under a fence, with which an import writes keys of any type:
//
//	EXECFENCED lane number 2 DEL tags 3 SADD tags red 3 PEXPIRE tags 60000
//
// Unlike in an EXEC, a step that fails undoes them all. It appears in the stream as an EXEC.
// From version.FenceWatches on, it may instead have an EVAL as its only step.
const (
	execFencedName  = "EXECFENCED"
	execFencedWords = 3 // before its steps
)

var (
	fencedSteps   = []string{"SET", "DEL", "HSET", "SADD", "ZADD", "RPUSH", "PEXPIRE", "PEXPIREAT", "PEXPIRETIME", "RENAME"}
	errFencedStep = errors.New("ERR each step follows the number of its words, and is one of " + strings.Join(fencedSteps, ", "))
)

// IsExecFenced reports whether the command is the one transaction that clients send whole.
func (c *Command) IsExecFenced() bool { return c.Name == execFencedName }

// stepWords returns the part of a transaction that spells its steps.
func stepWords(args [][]byte) [][]byte {
	if resp.Is(args[0], execFencedName) {
		return args[execFencedWords:]
	}
	return args[1:]
}

// FencedScript returns the words of an EXECFENCED's only step if that is an EVAL, and otherwise nil.
func FencedScript(args [][]byte) [][]byte {
	if step, rest, ok := cutStep(args[execFencedWords:]); ok && len(rest) == 0 && resp.Is(step[0], "EVAL") {
		return step
	}
	return nil
}

func checkFencedSteps(args [][]byte) error {
	for rest := args[execFencedWords:]; len(rest) > 0; {
		step, after, ok := cutStep(rest)
		if !ok {
			return errFencedStep
		}
		command := Lookup(step[0])
		if command == nil || !slices.Contains(fencedSteps, command.Name) && FencedScript(args) == nil {
			return errFencedStep
		}
		if err := command.Check(step); err != nil {
			return err
		}
		rest = after
	}
	return checkSizes(args)
}

func execFenced(c *call) error {
	o := c.op
	if c.paging.isRehearsal { // Its machine has no fences.
		return exec(c)
	}
	if _, err := o.passFence(); err != nil {
		o.entry = nil
		return err
	}
	o.entry = renameEntry(o.entry, execFencedWords, writeTransaction.Name)
	return exec(c)
}

// An import builds a large collection in a spare key, and then renames it. Each lane has a few with
// fixed names, so that a run can delete what an earlier one left without searching for it.
// They are ordinary keys, but their user needs no right to name them in an EXECFENCED.
const (
	sparePrefix   = "\x00perch:import:" // No prefix that a user is given is likely to cover it.
	sparesPerLane = 32
)

// SpareKeys returns those of one lane.
func SpareKeys(user string, lane int) []string {
	keys := make([]string, sparesPerLane)
	for i := range keys {
		keys[i] = fmt.Sprintf("%s%d:%d", SparePrefix(user), lane, i)
	}
	return keys
}

// SparePrefix begins all of a user's spare keys, and none of another's.
func SparePrefix(user string) string { return fmt.Sprintf("%s%016x:", sparePrefix, OwnerNamed(user)) }

// IsSpareKey reports whether a key is named like anyone's spare.
func IsSpareKey(key string) bool { return strings.HasPrefix(key, sparePrefix) }

// CheckImported says why an import may not write a key, if that is so.
func CheckImported(key []byte) error {
	switch {
	case string(key) == StreamKey:
		return errors.New("that name is reserved for Perch's log")
	case IsPageKey(key), bytes.HasPrefix(key, []byte(sparePrefix)):
		return errors.New("that name is reserved")
	case len(key) > MaxKeySize:
		return fmt.Errorf("its name has %d bytes, and the limit is %d", len(key), MaxKeySize)
	}
	return nil
}
