package script

// Compiled code passes operands about, and everything else passes values. The difference is only that an operand can
// hold a number without a box. To box each number made a loop of arithmetic seven times as slow as in Valkey.
type operand struct {
	held   value // or else unboxed, or a *cell in the slot of a captured variable
	number float64
}

// unboxed stands for an operand's number.
type unboxed struct{}

func operandOf(v value) operand { return operand{held: v} }

func numeric(n float64) operand { return operand{unboxed{}, n} }

func (o operand) value() value {
	if _, is := o.held.(unboxed); is {
		return box(o.number)
	}
	return o.held
}

func (o operand) asNumber() (float64, bool) {
	if _, is := o.held.(unboxed); is {
		return o.number, true
	}
	n, is := o.held.(float64)
	return n, is
}

func (o operand) truthy() bool { return truthy(o.held) }

// A cell holds a local variable that a closure has captured.
type cell struct{ operand }

// Code is made of these.
type (
	expression func(*machine) operand
	multiple   func(*machine) []value
	statement  func(*machine) flow
)

// A flow says how a statement or a call has ended.
type flow int

const (
	proceed flow = iota // after a call: without results
	breaking
	returningOne  // machine.result
	returningMany // machine.results
)

// A prototype is the code of a function.
type prototype struct {
	params  []*local
	varargs bool
	slots   int
	nesting int // of closures, at the deepest
	body    statement
}

// A local's slot holds its value or, if any closure captures it, a *cell.
type local struct {
	name     string
	slot     int
	captured bool
	hides    *local // an outer variable of the same name
}

// A frame is the part of a machine that belongs to the call which is running. A caller keeps a copy of its own.
type frame struct {
	slots    []operand
	function *function
	varargs  []value

	depth      int // of Go's closures
	line       int // of the statement that is running; zero if pcall has called a library itself
	callerLine int
	stackTop   int // how much of machine.stack is in use
	listTop    int // and of machine.lists
}

// A stack lends room for the length of a call.
type stack[T any] struct {
	room []T
	used int // the most that was ever lent
}

// lend returns the room from top on. If the stack must grow, earlier loans stay in its old array.
func (s *stack[T]) lend(top, size int) []T {
	end := top + size
	if end > len(s.room) {
		s.room = make([]T, 2*end)
	}
	s.used = max(s.used, end)
	return s.room[top:end:end]
}

// reset keeps a small stack for the next run.
func (s *stack[T]) reset() {
	const kept = 512
	if len(s.room) > kept {
		s.room = nil
	}
	clear(s.room[:min(s.used, len(s.room))])
	s.used = 0
}

func (m *machine) declare(locals []*local, values []value) {
	for i, l := range locals {
		m.define(l, operandOf(nth(values, i)))
	}
}

func (m *machine) define(l *local, o operand) {
	if l.captured {
		m.alloc(valueBytes)
		o = operandOf(&cell{o})
	}
	m.slots[l.slot] = o
}

func (m *machine) assign(l *local, o operand) {
	if l.captured {
		m.slots[l.slot].held.(*cell).operand = o
	} else {
		m.slots[l.slot] = o
	}
}

// deepen pays for a call. The caller restores the depth.
func (m *machine) deepen(weight int) {
	m.depth += weight
	if m.depth > maxDepth {
		m.exceed("stack overflow")
	}
	m.step(weight)
}

// reserve returns the slots for a call of a prototype. The caller restores stackTop.
func (m *machine) reserve(p *prototype) []operand {
	m.step(p.slots / 4)
	if growth := m.stackTop + p.slots - m.stack.used; growth > 0 {
		m.alloc(growth * valueBytes)
	}
	slots := m.stack.lend(m.stackTop, p.slots)
	m.stackTop += p.slots
	return slots
}

// enter runs a function of the script, whose arguments are in its first slots. The caller restores the frame.
func (m *machine) enter(f *function, slots []operand, varargs []value) flow {
	m.deepen(2 + f.proto.nesting)
	m.slots = slots
	m.function = f
	m.varargs = varargs
	m.callerLine = m.line
	for _, l := range f.proto.params {
		if l.captured {
			m.define(l, slots[l.slot])
		}
	}
	return f.proto.body(m)
}

// invoke calls any value, and takes ownership of args. origin is where the callee came from: see failOn.
func (m *machine) invoke(callee value, args []value, origin string) (how flow) {
	f, ok := callee.(*function)
	if !ok {
		f, ok = metamethod(callee, "__call").(*function)
		if !ok {
			m.failOn("call", callee, origin)
		}
		m.list(len(args) + 1)
		args = append([]value{callee}, args...)
	}
	if f.proto == nil {
		return m.invokeNative(f, args)
	}
	caller := m.frame
	slots := m.reserve(f.proto)
	for i := range f.proto.params {
		slots[i] = operandOf(nth(args, i))
	}
	how = m.enter(f, slots, args[min(len(f.proto.params), len(args)):])
	m.frame = caller
	return how
}

func (m *machine) invokeNative(f *function, args []value) (how flow) {
	m.deepen(nativeWeight)
	if f.native.one != nil {
		m.result = operandOf(f.native.one(arguments{m, f.native.name, args}))
		how = returningOne
	} else {
		m.results = f.native.several(arguments{m, f.native.name, args})
		how = returningMany
	}
	m.depth -= nativeWeight
	return how
}

// invokeFixed is invoke for a call whose arguments are one value each. It allocates no list for most callees.
func (m *machine) invokeFixed(callee value, args []expression, origin string) (how flow) {
	m.list(len(args))
	f, _ := callee.(*function)
	switch {
	case f == nil:
	case f.proto != nil && !f.proto.varargs:
		caller := m.frame
		slots := m.reserve(f.proto)
		params := slots[:len(f.proto.params)]
		for i, arg := range args {
			o := arg(m)
			if i < len(params) {
				params[i] = o
			}
		}
		for i := len(args); i < len(params); i++ {
			params[i] = operand{}
		}
		how = m.enter(f, slots, nil)
		m.frame = caller
		return how
	case f.proto == nil && f.native.one != nil: // Its result cannot be part of its list.
		top := m.listTop
		values := m.lists.lend(top, len(args))
		m.listTop += len(args)
		m.evaluate(values, args)
		how = m.invokeNative(f, values)
		m.listTop = top
		return how
	}
	values := make([]value, len(args))
	m.evaluate(values, args)
	return m.invoke(callee, values, origin)
}

func (m *machine) evaluate(into []value, list []expression) {
	for i, e := range list {
		into[i] = e(m).value()
	}
}

// firstResult and allResults take what a call has just returned.
func (m *machine) firstResult(how flow) operand {
	switch how {
	case returningOne:
		return m.result
	case returningMany:
		return operandOf(first(m.results))
	}
	return operand{}
}

func (m *machine) allResults(how flow) []value {
	switch how {
	case returningOne:
		return []value{m.result.value()}
	case returningMany:
		return m.results
	}
	return nil
}

// call and callForOne are for libraries and metamethods.
func (m *machine) call(callee value, args []value) []value {
	return m.allResults(m.invoke(callee, args, ""))
}

func (m *machine) callForOne(callee value, args ...value) value {
	return m.firstResult(m.invoke(callee, args, "")).value()
}

// protect calls f and catches a thrown.
func (m *machine) protect(f value, args []value) (results []value, ok bool) {
	caller := m.frame
	defer func() {
		if m.catchable {
			m.catchable = false
			results = []value{recover().(thrown).value}
			m.frame = caller
		}
	}()
	m.line = 0
	results = m.call(f, args)
	m.frame = caller
	return results, true
}
