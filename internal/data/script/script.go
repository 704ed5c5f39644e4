// Package script runs Redis's dialect of Lua 5.1 so that every node gets the same result.
//
// A run depends only on the script and its Request. It never reads a clock, an address or the
// order of a Go map, and it pays for work and memory before it uses them. Every price and limit
// here can change a script's result, as can the version of the parser. So all of them are part
// of the log's format, and TestLanguage pins them.
//
// Only the parser comes from a library. journal/scripts.md says why.
//
//	script.go, shebang.go, cache.go          what the rest of Perch sees
//	compile.go, statement.go, expression.go  from the syntax tree to Go closures
//	machine.go, frame.go                     the state of a run: its budget, errors, variables and calls
//	value.go, operator.go, table.go          what values do
//	number.go, wide.go                       arithmetic that is the same on every processor
//	redis.go, reply.go                       commands, and replies in both directions
//	library.go                               the other libraries, with a file for each
package script

import (
	"crypto/sha1"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"

	"github.com/perchdb/perch/internal/api/resp"
)

// MaxMemory is what one run may allocate. Bytes are never given back, so the count does not
// depend on the garbage collector.
const MaxMemory = 16 << 20

// These end a run. No script can catch them.
var (
	ErrSteps  = errors.New("ERR the script ran out of steps")
	ErrMemory = fmt.Errorf("ERR the script allocated over %d bytes, and had no effect: "+
		"do less in one script, and build long strings with table.concat", MaxMemory)
	ErrFault = errors.New("ERR the script met a bug in Perch's Lua, and had no effect: please report it")
)

// A LimitError refuses a source that Redis would have compiled.
type LimitError struct{ error }

// A Script is compiled code. It never changes, so goroutines may share it.
type Script struct {
	main *function
	size int // about the bytes that it takes
}

// A Request is all that a run can see.
type Request struct {
	Keys, Args [][]byte
	Seed       uint64 // for math.random
	Steps      int    // the budget; a step takes 10 to 40 ns
	Host       Host

	// Mended makes the limits on recursion, nesting and lists end the run, as those on steps
	// and memory do. Otherwise they raise Lua's own errors, as they do in older logs.
	// It also gives Lua's order of evaluation (see latest), and the rules in clib.go.
	Mended bool

	// Revised lets math.random take bounds beyond 32 bits, which older logs clamp.
	Revised bool
}

// A Host runs the commands of a script.
type Host interface {
	// Call runs a command at the expense of the steps that are left, and returns those that are
	// left then. The words and the reply are valid until the next call. An error ends the run.
	Call(words [][]byte, version resp.Version, steps int) (reply []byte, left int, err error)
}

// SHA returns the name by which EVALSHA knows a source.
func SHA(source []byte) (name [2 * sha1.Size]byte) {
	sum := sha1.Sum(source)
	hex.Encode(name[:], sum[:])
	return name
}

// Run appends the script's reply in RESP3, and returns the steps that are left.
//
// An error that the script raises is a reply like any other. If Run itself returns an error, there
// is no reply, and the caller must undo the script's commands.
func (s *Script) Run(dst []byte, request Request) (reply []byte, left int, err error) {
	m := newMachine(request)
	defer func() {
		if cause := recover(); cause != nil {
			reply, err = m.failure(dst, cause)
		}
		left = m.steps
		m.release()
	}()
	m.keys = m.stringTable(request.Keys)
	m.args = m.stringTable(request.Args)
	return m.appendReply(dst, m.callForOne(s.main), 0), 0, nil
}

// failure returns the outcome of a run that a panic has ended.
func (m *machine) failure(dst []byte, cause any) ([]byte, error) {
	if m.inHost {
		panic(cause) // It may be this node's disk. To reply would fork the data.
	}
	switch cause := cause.(type) {
	case thrown:
		where := " script: on @user_script:" + strconv.Itoa(m.line) + "."
		return resp.AppendError(dst, errorText(cause.value)+where), nil
	case halted:
		return dst, cause.err
	}
	// Every node meets the same bug at the same step, and would again on each restart.
	return dst, ErrFault
}

// errorText words an error that no pcall has caught.
func errorText(v value) string {
	switch v := v.(type) {
	case nil:
		return "ERR nil"
	case bool:
		return "ERR " + strconv.FormatBool(v)
	case float64:
		return "ERR " + formatNumber(v, luaDigits)
	case string:
		return "ERR " + v
	case *table:
		if text, ok := v.field("err").(string); ok {
			return text
		}
	}
	return "ERR unknown error"
}
