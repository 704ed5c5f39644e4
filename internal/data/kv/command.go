package kv

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
)

// The limits on what a client may send and ask for.
const (
	MaxKeySize     = 4 << 10
	MaxValueSize   = 1 << 20
	MaxTokenSize   = 64
	MaxCommandSize = 4 << 20 // all arguments together
	MaxArgs        = 128 << 10
	MaxReplySize   = 16 << 20
)

// ErrTooLarge is the reply to a command that is too large to be read.
var ErrTooLarge = fmt.Errorf("ERR command is too large: send at most %d bytes at a time, with keys of at most %d and values of at most %d",
	MaxCommandSize, MaxKeySize, MaxValueSize)

// StreamKey is the name under which clients read the log.
const StreamKey = "perch:log"

// Kind says how a command is served.
type Kind uint8

const (
	// Read commands look at their keys and nothing else.
	Read Kind = iota

	// Write commands go through the log and appear in the stream.
	Write

	// StreamRead commands read the stream: see Query.
	StreamRead

	// KeyspaceRead commands list or count all keys, or all channels: see Scan.
	KeyspaceRead

	// Watch commands go through the log, but change no key: see watchTable.
	Watch

	// Await commands wait at their node, and no answer rests on theirs: see package blocking.
	Await
)

// A Command is a row of the command table.
type Command struct {
	Name string
	Kind Kind

	// Arity counts the name too. As in Redis, -n means at least n.
	Arity int

	Keys KeySpec

	// run appends the reply to the call, or returns the error that takes its place
	// and changes nothing. Check has passed.
	run func(*call) error
}

// TouchesEverything reports whether the command reveals or changes keys that it
// does not name. Its Kind says which of the two.
func (c *Command) TouchesEverything() bool { return c.Keys == everything || c.Kind == StreamRead }

func isStreamKey(key []byte) bool { return string(key) == StreamKey }

// KeySpec says which arguments are keys, as Redis's COMMAND does. A negative index
// counts from the end.
type KeySpec struct{ First, Last, Step int }

var (
	oneKey        = KeySpec{1, 1, 1}
	twoKeys       = KeySpec{1, 2, 1}
	allKeys       = KeySpec{1, -1, 1}
	keyPairs      = KeySpec{1, -1, 2}
	fencedPairs   = KeySpec{3, -1, 2}
	keyBeforeLast = KeySpec{-2, -2, 1}
	allButLast    = KeySpec{1, -2, 1}

	everything = KeySpec{}          // it names no key, and concerns all
	noKeys     = KeySpec{-1, -1, 0} // it names no key, and concerns none
	stepKeys   = KeySpec{1, -1, 0}  // those of a transaction's steps

	countedKeys = KeySpec{-2, -1, 0} // a script's, which follow their number
	cacheKeys   = KeySpec{-3, -1, 0} // it names no key, and concerns the cache of scripts

	// These follow their number too.
	numberedKeys   = KeySpec{-10, -1, 0}
	timeoutAndKeys = KeySpec{-11, -1, 0}
	targetAndKeys  = KeySpec{-12, -1, 0} // One more key comes before the number.
)

func (k KeySpec) isNumbered() bool {
	return k == numberedKeys || k == timeoutAndKeys || k == targetAndKeys
}

// numberAt returns which argument is the number of keys.
func (k KeySpec) numberAt() int {
	if k == numberedKeys {
		return 1
	}
	return 2
}

// numbered goes by the nearest number that makes sense. The command refuses any other.
func (k KeySpec) numbered(args [][]byte) [][]byte {
	count, _ := resp.ParseInt(args[k.numberAt()])
	keys := args[k.numberAt()+1:]
	keys = slices.Clip(keys[:min(max(count, 1), int64(len(keys)))])
	if k == targetAndKeys {
		return slices.Concat(args[1:2], keys)
	}
	return keys
}

// Redis's own error texts, which clients match on.
var (
	ErrSyntax     = errors.New("ERR syntax error")
	errNotInteger = errors.New("ERR value is not an integer or out of range")
	errWrongType  = errors.New("WRONGTYPE Operation against a key holding the wrong kind of value")
)

// Lookup finds a command by its name in any case, or returns nil.
func Lookup(name []byte) *Command {
	if len(name) == 0 {
		return nil
	}
	for _, command := range commandsByName[nameBucket(name)] {
		if string(name) == command.Name || resp.Is(name, command.Name) { // The log has names in capitals.
			return command
		}
	}
	return nil
}

// commandsByName spares Lookup a walk along the table. A write is looked up five times on its way.
var commandsByName [256][]*Command

func init() {
	for i := range Commands {
		bucket := &commandsByName[nameBucket([]byte(Commands[i].Name))]
		*bucket = append(*bucket, &Commands[i])
	}
}

// nameBucket ignores the case of letters.
func nameBucket(name []byte) uint8 {
	const letter = 0x1f
	return 7*(name[0]&letter) + 29*(name[len(name)-1]&letter) + uint8(len(name))
}

// leftOut has the commands for what Perch lacks on purpose.
var leftOut = map[string][]string{
	"numbered databases":        {"MOVE", "SWAPDB"},
	"applications' own streams": {"XACK", "XAUTOCLAIM", "XCLAIM", "XDEL", "XPENDING", "XREADGROUP", "XSETID", "XTRIM"},
}

// UnknownCommand is Redis's error for a command that it does not have.
func UnknownCommand(args [][]byte) error {
	for what, names := range leftOut {
		if slices.ContainsFunc(names, func(name string) bool { return resp.Is(args[0], name) }) {
			return fmt.Errorf("ERR unknown command '%s': %s are left out of Perch", args[0], what)
		}
	}
	var quoted []byte
	for _, arg := range args[1:] {
		if room := 128 - len(quoted); room > 0 {
			arg, _, _ = bytes.Cut(arg, []byte{0}) // as C would
			quoted = fmt.Appendf(quoted, "'%.*s' ", room, arg)
		}
	}
	return fmt.Errorf("ERR unknown command '%.128s', with args beginning with: %s", args[0], quoted)
}

// CheckArity returns Redis's error unless so many arguments suit the arity.
func CheckArity(name string, arity, args int) error {
	if args == arity || arity < 0 && args >= -arity {
		return nil
	}
	return WrongArity(name)
}

// WrongArity is Redis's error for too many or too few arguments.
func WrongArity(name string) error {
	return fmt.Errorf("ERR wrong number of arguments for '%s' command", strings.ToLower(name))
}

// Check makes sure that the arguments have the right number and sizes. It leaves
// their meaning to the command.
func (c *Command) Check(args [][]byte) error {
	if c.Kind == Read && c.Arity == 2 && len(args) == 2 && isClientKey(args[1]) {
		return nil // a GET, or as simple
	}
	if err := CheckArity(c.Name, c.Arity, len(args)); err != nil {
		return err
	}
	if c.Keys.Step == 2 && len(args)%2 == 0 {
		return WrongArity(c.Name)
	}
	if c.Name == "XADD" {
		return cmp.Or(checkXadd(args), checkSizes(args))
	}
	if c.Keys == oneKey && isClientKey(args[1]) && !isStreamKey(args[1]) {
		return checkSizes(args) // as for most writes
	}
	if c.IsGroupChange() {
		return checkXgroup(args)
	}
	if c.IsFenceWatch() {
		return checkFenceWatch(args)
	}
	if c.IsExecFenced() {
		return checkFencedSteps(args)
	}
	if c.IsScript() {
		return cmp.Or(checkScript(args), checkSizes(args))
	}
	if c.IsEval() {
		return cmp.Or(checkClientKeys(DeclaredKeys(args)...), checkSizes(args))
	}
	for i, last := index(c.Keys.First, args), index(c.Keys.Last, args); i <= last && c.Keys.Step > 0; i += c.Keys.Step {
		if !isClientKey(args[i]) || isStreamKey(args[i]) && c.Kind == Write {
			return c.checkKeys(args[i : i+1])
		}
	}
	if c.Keys.isNumbered() {
		return cmp.Or(c.checkKeys(c.Keys.Of(args)), checkSizes(args))
	}
	return checkSizes(args)
}

func isClientKey(key []byte) bool { return len(key) <= MaxKeySize && !IsPageKey(key) }

func (c *Command) checkKeys(keys [][]byte) error {
	if c.Kind == Write && slices.ContainsFunc(keys, isStreamKey) {
		return errWrongType
	}
	return checkClientKeys(keys...)
}

func checkClientKeys(keys ...[]byte) error {
	for _, key := range keys {
		if IsPageKey(key) {
			return errPageKey
		}
		if len(key) > MaxKeySize {
			return limitErrorf("ERR key of %d bytes is too large: use a key of at most %d bytes", len(key), MaxKeySize)
		}
	}
	return nil
}

func checkSizes(args [][]byte) error {
	total := 0
	for _, arg := range args {
		if len(arg) > MaxValueSize {
			return limitErrorf("ERR value of %d bytes is too large: split it into values of at most %d bytes", len(arg), MaxValueSize)
		}
		total += len(arg)
	}
	return checkTotals(len(args), total)
}

func checkTotals(args, total int) error {
	if args > MaxArgs {
		return limitErrorf("ERR command of %d arguments is too large: split it into commands of at most %d", args, MaxArgs)
	}
	if total > MaxCommandSize {
		return limitErrorf("ERR command of %d bytes is too large: split it into commands of at most %d bytes", total, MaxCommandSize)
	}
	return nil
}

func index(i int, args [][]byte) int {
	if i < 0 {
		return len(args) + i
	}
	return i
}

// Of returns the keys among arguments that have passed Check. The result may be
// part of args.
func (k KeySpec) Of(args [][]byte) [][]byte {
	if k.Last == 1 { // small enough to be inlined
		return args[1:2:2]
	}
	return k.several(args)
}

func (k KeySpec) several(args [][]byte) [][]byte {
	if k.Step == 0 {
		switch k {
		case stepKeys:
			return keysOfSteps(args)
		case countedKeys:
			return keysOfEval(args)
		case numberedKeys, timeoutAndKeys, targetAndKeys:
			return k.numbered(args)
		}
		return nil
	}
	span := args[index(k.First, args) : index(k.Last, args)+1]
	if k.Step == 1 {
		return slices.Clip(span)
	}
	keys := make([][]byte, 0, len(span)/k.Step)
	for i := 0; i < len(span); i += k.Step {
		keys = append(keys, span[i])
	}
	return keys
}

// Resolve finds and checks the command that args, which are not empty, spell. It may
// be a whole transaction.
func Resolve(args [][]byte) (*Command, error) {
	command := Lookup(args[0])
	if command == nil && resp.Is(args[0], writeTransaction.Name) {
		return resolveTransaction(args)
	}
	if command == nil && IsConfigSet(args) {
		command = &SetEvents
	}
	if command == nil && resp.Is(args[0], forfeitName) {
		command = &Forfeit
	}
	if command == nil && resp.Is(args[0], SettlePops.Name) {
		command = &SettlePops
	}
	if command == nil {
		return nil, UnknownCommand(args)
	}
	return command, command.Check(args)
}
