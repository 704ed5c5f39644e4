package script

import (
	"fmt"
	"slices"
	"sync"

	"github.com/perchdb/perch/internal/api/resp"
)

const (
	maxNesting = 200    // of syntax, patterns, replies, JSON and MessagePack
	maxValues  = 8000   // in one list of arguments or results
	maxDepth   = 20_000 // of nested Go closures, which bounds Go's stack

	bytesPerStep = 64  // for copying, hashing and comparing
	valueBytes   = 32  // a slot, and the box that it may point to
	objectBytes  = 128 // a table, a function or a hashed entry
	throwSteps   = 50
	nativeWeight = 8 // the depth and the steps of a call to a library

	// keptBytes is the largest buffer that a machine keeps for its next run.
	keptBytes = 16 << 10
)

// A machine is the state of one run.
//
// Two kinds of panic end a script. A thrown is Lua's own error, which pcall can catch. A halted is
// the end of a budget or the host's refusal, which nothing catches.
type machine struct {
	budget  int // the steps that the run began with
	steps   int // that are left
	memory  int // that is left
	objects int // how many tables and functions have been made
	random  uint64

	mended       bool
	revised      bool
	drawsAsRedis bool // see draw

	frame
	result    operand // see flow
	results   []value
	catchable bool // a thrown is unwinding the stack

	keys, args *table
	json       jsonOptions

	host    Host
	inHost  bool
	version resp.Version // of the replies that the script sees

	room
}

// room is what a machine keeps from one run to the next.
type room struct {
	stack stack[operand] // the slots of all calls
	lists stack[value]   // the arguments of libraries

	// The command that is being called.
	spelling []byte
	words    [][]byte
}

type (
	thrown struct{ value value }
	halted struct{ err error }
)

var machines = sync.Pool{New: func() any { return new(machine) }}

func newMachine(request Request) *machine {
	m := machines.Get().(*machine)
	m.budget = request.Steps
	m.steps = request.Steps
	m.memory = MaxMemory
	m.random = request.Seed
	m.mended = request.Mended
	m.revised = request.Revised
	m.json = defaultJSON
	m.host = request.Host
	m.version = resp.V2
	return m
}

// release keeps nothing for the next run but room.
func (m *machine) release() {
	m.stack.reset()
	m.lists.reset()
	*m = machine{room: m.room}
	if cap(m.spelling) <= keptBytes && cap(m.words) <= keptBytes/valueBytes {
		machines.Put(m)
	}
}

func (m *machine) step(n int) {
	m.steps -= n
	if m.steps < 0 {
		panic(outOfSteps)
	}
}

var outOfSteps any = halted{ErrSteps}

// scan pays for reading n bytes at the speed of a copy.
func (m *machine) scan(n int) { m.step(1 + n/bytesPerStep) }

// alloc pays for n bytes. Call it before allocating them.
func (m *machine) alloc(n int) {
	m.memory -= n
	if m.memory < 0 {
		panic(halted{ErrMemory})
	}
	m.scan(n)
}

// list pays for a list of n arguments or results. Short ones die young, and cost only steps.
func (m *machine) list(n int) {
	const short = 16
	if n > maxValues {
		m.fail("too many results to unpack") // Redis has this limit too.
	}
	m.step(n)
	if n > short {
		m.alloc(n * valueBytes)
	}
}

// serial numbers a new table or function. It stands in for an address.
func (m *machine) serial() int {
	m.objects++
	return m.objects
}

func (m *machine) throw(v value) {
	m.step(throwSteps)
	m.catchable = true
	panic(thrown{v})
}

// fail throws a message that says where the script is.
func (m *machine) fail(format string, args ...any) { m.failAt(m.line, fmt.Sprintf(format, args...)) }

// exceed is fail for a limit.
func (m *machine) exceed(format string, args ...any) {
	if m.mended {
		panic(halted{fmt.Errorf("ERR the script passed a limit, and had no effect: user_script:%d: %s", m.line, fmt.Sprintf(format, args...))})
	}
	m.fail(format, args...)
}

func (m *machine) failAt(line int, text string) {
	if line > 0 {
		text = fmt.Sprintf("user_script:%d: %s", line, text)
	}
	m.alloc(len(text))
	m.throw(text)
}

// A buffer builds a string, and pays as it grows.
type buffer struct {
	m     *machine
	bytes []byte
}

func (b *buffer) add(s string) {
	b.m.alloc(len(s))
	b.bytes = append(grow(b.bytes, len(s)), s...)
}

// grow doubles a long buffer, where append would add a quarter, and so copy it five times over.
func grow(buffer []byte, more int) []byte {
	if cap(buffer)-len(buffer) >= more {
		return buffer
	}
	return slices.Grow(buffer, max(more, len(buffer), 64))
}

func (b *buffer) String() string { return string(b.bytes) }
