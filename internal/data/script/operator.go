package script

import (
	"math"
	"strings"
)

// maxMetaChain bounds a chain of __index or __newindex tables.
const maxMetaChain = 100

func metamethod(v, name value) value {
	if t, ok := v.(*table); ok {
		return t.meta.field(name)
	}
	return nil
}

func (m *machine) binaryMetamethod(name string, a, b value) (result value, found bool) {
	handler := metamethod(a, name)
	if handler == nil {
		handler = metamethod(b, name)
	}
	if handler == nil {
		return nil, false
	}
	return m.callForOne(handler, a, b), true
}

// failOn reports an operand of the wrong type. origin is where it came from, such as "local 'x'", or empty.
func (m *machine) failOn(action string, operand value, origin string) {
	if origin == "" {
		m.fail("attempt to %s a %s value", action, typeName(operand))
	}
	m.fail("attempt to %s %s (a %s value)", action, origin, typeName(operand))
}

func (m *machine) index(object, key value, origin string) value {
	for range maxMetaChain {
		t, isTable := object.(*table)
		if !isTable {
			if _, isString := object.(string); !isString {
				m.failOn("index", object, origin)
			}
			t = stringLibrary
		}
		if v := m.rawGet(t, key); v != nil {
			return v
		}
		object = t.meta.field("__index")
		if object == nil {
			return nil
		}
		m.step(2)
		if _, isFunction := object.(*function); isFunction {
			return m.callForOne(object, t, key)
		}
		origin = ""
	}
	m.fail("loop in gettable")
	return nil
}

func (m *machine) setIndex(object, key, v value, origin string) {
	for range maxMetaChain {
		t, isTable := object.(*table)
		if !isTable {
			m.failOn("index", object, origin)
		}
		object = t.meta.field("__newindex")
		if object == nil || m.rawGet(t, key) != nil {
			m.rawSet(t, key, v)
			return
		}
		m.step(2)
		if _, isFunction := object.(*function); isFunction {
			m.call(object, []value{t, key, v})
			return
		}
		origin = ""
	}
	m.fail("loop in settable")
}

type operator struct {
	event string
	steps int
	apply func(a, b float64) float64
}

// The conversion in % stops the compiler from fusing the product and the difference.
var operators = map[string]*operator{
	"+":   {"__add", 0, func(a, b float64) float64 { return a + b }},
	"-":   {"__sub", 0, func(a, b float64) float64 { return a - b }},
	"*":   {"__mul", 0, func(a, b float64) float64 { return a * b }},
	"/":   {"__div", 0, func(a, b float64) float64 { return a / b }},
	"%":   {"__mod", 0, func(a, b float64) float64 { return a - float64(math.Floor(a/b)*b) }},
	"^":   {"__pow", seriesSteps, pow},
	"neg": {"__unm", 0, func(a, _ float64) float64 { return -a }},
}

// origins are those of two operands: see failOn.
type origins struct{ left, right string }

func (m *machine) arithmetic(op *operator, a, b value, from *origins) value {
	x, okA := m.toNumber(a)
	y, okB := m.toNumber(b)
	if okA && okB {
		return box(op.apply(x, y))
	}
	return m.fallBack(op.event, "perform arithmetic on", a, b, okA, from)
}

func (m *machine) concat(a, b value, from *origins) value {
	x, okA := m.toString(a)
	y, okB := m.toString(b)
	if okA && okB {
		m.alloc(len(x) + len(y))
		return x + y
	}
	return m.fallBack("__concat", "concatenate", a, b, okA, from)
}

// fallBack is for an operator whose operands do not suit it.
func (m *machine) fallBack(event, action string, a, b value, leftSuits bool, from *origins) value {
	v, found := m.binaryMetamethod(event, a, b)
	switch {
	case found:
	case leftSuits:
		m.failOn(action, b, from.right)
	default:
		m.failOn(action, a, from.left)
	}
	return v
}

func (m *machine) rawEqual(a, b value) bool {
	x, _ := a.(string)
	if y, ok := b.(string); ok && len(x) == len(y) {
		m.scan(len(x))
	}
	return a == b
}

func (m *machine) equal(a, b value) bool {
	if m.rawEqual(a, b) {
		return true
	}
	handler := metamethod(a, "__eq")
	if handler == nil || !m.rawEqual(handler, metamethod(b, "__eq")) {
		return false
	}
	return truthy(m.callForOne(handler, a, b))
}

func (m *machine) less(a, b value, orEqual bool) bool {
	switch x := a.(type) {
	case float64:
		if y, ok := b.(float64); ok {
			return x < y || orEqual && x == y
		}
	case string:
		if y, ok := b.(string); ok {
			m.scan(min(len(x), len(y)))
			order := strings.Compare(x, y)
			return order < 0 || orEqual && order == 0
		}
	}
	if typeName(a) != typeName(b) {
		m.fail("attempt to compare %s with %s", typeName(a), typeName(b))
	}
	if orEqual {
		if v, found := m.binaryMetamethod("__le", a, b); found {
			return truthy(v)
		}
		return !m.less(b, a, false)
	}
	v, found := m.binaryMetamethod("__lt", a, b)
	if !found {
		m.fail("attempt to compare two %s values", typeName(a))
	}
	return truthy(v)
}

func (m *machine) length(v value, origin string) int {
	switch v := v.(type) {
	case string:
		return len(v)
	case *table:
		return len(v.array)
	}
	m.failOn("get length of", v, origin)
	return 0
}
