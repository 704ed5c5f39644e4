package kv

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/script"
	"github.com/perchdb/perch/internal/protocol/roster"
	"github.com/perchdb/perch/internal/sys/access"
)

// This file is EVAL and its kin (R23). A script is one command: it is released once, and runs whole.
//
//	eval.go         finds the script, and runs it on the command's account
//	evalhost.go     the commands that it calls, and the keys that they may touch
//	evalorigin.go   what its origin checks, estimates, and writes into its entry
//	clock.go        the TIME that it sees
//	scriptcache.go  the sources that every node keeps, and SCRIPT
//	scriptsteps.go  when a command changes those

const (
	// workPerScriptStep lets a script take about a million steps.
	workPerScriptStep = 64

	// maxCompileWork is for the different scripts of one transaction. Any one script is less.
	maxCompileWork = 2 * maxWork
)

// scriptState is what the scripts of one call have in common.
type scriptState struct {
	ranScript  bool
	scriptTime int64 // unless zero, what a script's command takes for now
	localTime  int64 // see toldTime
	compiling  int   // the work that this node has done to compile them

	jobWork int // see allowForJob

	effects []byte // the commands that have changed keys, as a client would send them

	// See mayCompile.
	firstSource  string
	otherSources map[string]bool
	sourcesWork  int
}

// scriptRoom is what a call keeps from one script to the next.
type scriptRoom struct {
	scripts *scripts
	user    *access.User // of a local read; nil may do anything

	host        *scriptHost
	scriptReply []byte
	pinned      map[string]change // see pinOnlyKey
	pinnedRoom  []byte
}

// opScripts is the part of an op that is for its scripts.
type opScripts struct {
	scripting scripting

	cacheResults     []cacheResult // set by Order, for each EVAL and SCRIPT in turn
	cacheResultsUsed int
	toldTime         int64 // set by Order: see logClock
	compiling        int   // work that is not in its account

	undeclared [][]byte // the keys that are not in its footprint
}

// Valkey's own texts.
var (
	errNoScript     = errors.New("NOSCRIPT No matching script.") //nolint:staticcheck
	errNegativeKeys = errors.New("ERR Number of keys can't be negative")
	errExcessKeys   = errors.New("ERR Number of keys can't be greater than number of args")
	errMayWrite     = errors.New("ERR Can not execute a script with write flag using *_ro command.") //nolint:staticcheck
)

var (
	errScriptTooLong = fmt.Errorf("ERR the script is too much work, and had no effect: it may take about %d steps, "+
		"less what its commands cost", maxWork/workPerScriptStep)
	errScriptOutgrown = errors.New("ERR the script was more work than this node had set aside for it, and had no effect: send it again")
)

// IsEval reports whether the command is EVAL, EVALSHA or the read-only form of either.
func (c *Command) IsEval() bool { return c.Keys == countedKeys }

// IsScript reports whether the command is SCRIPT.
func (c *Command) IsScript() bool { return c.Keys == cacheKeys }

// IsEvalOrScript reports whether the command uses the cache of scripts.
func (c *Command) IsEvalOrScript() bool { return c.IsEval() || c.IsScript() }

func (c *Command) takesSHA() bool { return strings.HasPrefix(c.Name, "EVALSHA") }

// RunsScript reports whether the command is an EVAL of any form, or a transaction that has one.
func (c *Command) RunsScript(args [][]byte) bool {
	if !c.IsTransaction() {
		return c.IsEval()
	}
	for command := range steps(args) {
		if command.IsEval() {
			return true
		}
	}
	return false
}

// splitEval takes apart "EVAL script numkeys key… arg…".
func splitEval(args [][]byte) (keys, rest [][]byte, err error) {
	count, ok := resp.ParseInt(args[2])
	operands := args[3:]
	switch {
	case !ok:
		return nil, nil, errNotInteger
	case count < 0:
		return nil, nil, errNegativeKeys
	case count > int64(len(operands)):
		return nil, nil, errExcessKeys
	}
	return operands[:count:count], operands[count:], nil
}

// DeclaredKeys returns the keys that an EVAL of any form names.
func DeclaredKeys(args [][]byte) [][]byte {
	keys, _, _ := splitEval(args)
	return keys
}

// keysOfEval returns the declared keys, and after them the one that stands for each of their groups.
func keysOfEval(args [][]byte) [][]byte {
	declared := DeclaredKeys(args)
	keys := declared
	for _, key := range declared {
		if group := roster.GroupOf(key); group != nil && !hasKey(keys[len(declared):], group) {
			keys = append(keys, group)
		}
	}
	return keys
}

func hasKey(keys [][]byte, key []byte) bool { return indexOfKey(keys, key) >= 0 }

func indexOfKey(keys [][]byte, key []byte) int {
	return slices.IndexFunc(keys, func(other []byte) bool { return string(other) == string(key) })
}

// findScripts completes the parsing of an op.
func (o *op) findScripts(forScripts scripting) {
	if o.command.Keys.Step != 0 { // as for most commands
		return
	}
	for command, args := range o.steps() {
		if !command.IsEvalOrScript() {
			continue
		}
		if o.opScripts == nil {
			o.opScripts = &opScripts{scripting: forScripts}
		}
		o.runsScripts = o.runsScripts || command.IsEval()
		o.flushesScripts = o.flushesScripts || command.FlushesScripts(args)
	}
}

// steps visits those of a transaction, or else the command itself.
func (o *op) steps() iter.Seq2[*Command, [][]byte] {
	return func(yield func(*Command, [][]byte) bool) { // One function, so that it is inlined and allocates nothing.
		if o.command.IsTransaction() {
			steps(o.args)(yield)
		} else {
			yield(o.command, o.args)
		}
	}
}

// evalRow makes a row of the table.
func evalRow(name string, kind Kind) Command {
	row := &Command{Name: name, Kind: kind, Arity: -3, Keys: countedKeys}
	row.run = func(c *call) error {
		err := c.eval(row)
		if err != nil && c.op != nil && c.op.command.IsEval() {
			c.op.entry = nil // The script did not run, or has been undone.
		}
		return err
	}
	return *row
}

func (c *call) eval(command *Command) error {
	c.ranScript = true
	source, found := c.findScript(command)
	keys, args, err := splitEval(c.args)
	switch {
	case command.takesSHA() && len(c.args[1]) != len(scriptName{}):
		return errNoScript
	case err != nil:
		return err
	case !found && c.isLogged():
		return errNoScript
	case !found:
		// Only the log says NOSCRIPT, since this node may lag. And only the log can add a source to the cache.
		c.cramped = true
		return errNoScript
	}
	shebang, _, err := script.CutShebang(source)
	if err != nil {
		return err
	}
	if command.Kind == Read && shebang.Present && !shebang.NoWrites {
		return errMayWrite
	}
	compiled, err := c.compile(source)
	if err != nil {
		return err
	}
	if c.host == nil {
		c.host = new(scriptHost)
	}
	host := c.host
	*host = scriptHost{call: c, declared: c.keys, groups: c.keys[len(keys):], readOnly: command.Kind == Read || shebang.NoWrites}
	request := script.Request{Keys: keys, Args: args, Seed: c.seed(), Host: host, Mended: c.isMended(), Revised: c.isRevised()}
	name := c.args[1]
	before := c.spent()
	err = c.stage(func(*call) error { return host.run(compiled, request) })
	c.noteScriptWork(name, c.spent()-before)
	*host = scriptHost{}
	return err
}

// isLogged reports whether the command has a slot. Otherwise it is a read, at its own node or a responder.
func (c *call) isLogged() bool { return c.op != nil && c.op.number != 0 }

// findScript returns the source of an EVAL of any form.
func (c *call) findScript(command *Command) (source string, found bool) {
	if c.isLogged() {
		result := c.op.nextCacheResult()
		return result.source, result.found
	}
	if command.takesSHA() {
		return c.scripts.cache.sourceOf(c.args[1])
	}
	c.work += len(c.args[1])
	name := script.SHA(c.args[1])
	source, found = c.scripts.cache.sourceOf(name[:])
	if found && source != string(c.args[1]) { // two sources with one SHA
		source = string(c.args[1])
	}
	return source, found
}

// compile returns a source's code. Nodes differ in what they have compiled, so that work counts toward
// the user's turns on the loop, but not against the allowance.
func (c *call) compile(source string) (*script.Script, error) {
	work := compileWork(len(source))
	if !c.afford(workPerLookup+len(source)/8) || !c.mayCompile(source, work) {
		return nil, undone{errScriptTooLong}
	}
	if compiled := c.scripts.compiled.Find(source); compiled != nil {
		return compiled, nil
	}
	if c.room > 0 && !c.afford(work) { // A confined read can be tried again elsewhere.
		return nil, undone{errScriptTooLong}
	}
	c.compiling += work
	compiled, err := c.scripts.compiled.Compile(source)
	if err != nil { // Its origin should have refused it. A transaction must not try it again and again.
		return nil, undone{err}
	}
	return compiled, nil
}

// mayCompile bounds the scripts of a transaction by what they cost a node that has compiled none of them.
func (c *call) mayCompile(source string, work int) bool {
	switch {
	case c.sourcesWork == 0: // the usual case, which needs no map
		c.firstSource = source
	case c.firstSource == source, c.otherSources[source]:
		return true
	case c.otherSources == nil:
		c.otherSources = map[string]bool{source: true}
	default:
		c.otherSources[source] = true
	}
	c.sourcesWork += work
	return c.sourcesWork <= maxCompileWork
}

func compileWork(size int) int { return workPerScriptStep * script.CompileSteps(size) }

// seed is for math.random. It differs between the scripts of one transaction too.
func (c *call) seed() uint64 {
	if !c.isLogged() {
		return c.scripts.localRuns.Add(1) << 32
	}
	return uint64(c.op.time)<<22 ^ uint64(c.op.number) ^ uint64(c.op.cacheResultsUsed)<<48
}

// finishScripts follows a run of an op that has scripts.
func (o *op) finishScripts() {
	c := &o.desk.call
	o.compiling = max(o.compiling, c.compiling)
	if o.entry != nil {
		o.entry = entryWithEffects(o.entry, c.effects)
	}
	c.effects = nil
	o.undeclared = nil
}

// runNoting runs a command that is part of another, and notes it if it changes a key.
func (c *call) runNoting(command *Command) error {
	stores := c.stores
	err := c.step(command)
	if c.stores > stores {
		c.noteEffect(c.args) // which SPOP has replaced
	}
	return err
}

// noteEffect records a command that has changed a key, for the stream.
func (c *call) noteEffect(args [][]byte) {
	if c.effects == nil {
		c.effects = c.buffer(512)
	}
	size := len(c.effects)
	c.effects = resp.AppendCommand(c.effects, args...)
	c.work += workPerStoredByte * (len(c.effects) - size)
}

// entryWithEffects returns the stream's entry for a command that has run scripts or SPOP. Two fields come before
// its name: an empty one, which no name is, and the writes that it made. See cutEffects.
func entryWithEffects(entry, effects []byte) []byte {
	timeAndToken, rest := cutTimeAndToken(entry)
	longer := make([]byte, 0, len(entry)+len(effects)+16)
	longer = appendField(append(longer, timeAndToken...), "")
	return append(appendField(longer, effects), rest...)
}

// cutEffects takes the effects off the words of an entry of the stream.
func cutEffects(args [][]byte) (effects []byte, command [][]byte, found bool) {
	if len(args[0]) > 0 {
		return nil, args, false
	}
	return args[1], args[2:], true
}
