package script

import (
	"strconv"
	"strings"
)

// The iterators that pairs and ipairs return.
var (
	nextPair    = &function{id: -1, native: &native{name: "next", several: baseNext}}
	nextElement = &function{id: -2, native: &native{name: "ipairs", several: baseNextElement}}
)

func baseMembers() members {
	return members{
		"_VERSION":     "Lua 5.1",
		"assert":       baseAssert,
		"error":        baseError,
		"pcall":        basePcall,
		"xpcall":       baseXpcall,
		"select":       baseSelect,
		"unpack":       baseUnpack,
		"tonumber":     baseToNumber,
		"loadstring":   baseLoadString,
		"getmetatable": getMetatable,
		"setmetatable": setMetatable,
		"rawset":       baseRawSet,
		"next":         nextPair,

		"pairs":    func(a arguments) []value { return []value{nextPair, a.table(0), nil} },
		"ipairs":   func(a arguments) []value { return []value{nextElement, a.table(0), 0.0} },
		"type":     func(a arguments) value { return typeName(a.any(0)) },
		"tostring": func(a arguments) value { return a.describe(a.any(0)) },
		"rawequal": func(a arguments) value { return a.rawEqual(a.any(0), a.any(1)) },
		"rawget":   func(a arguments) value { return a.rawGet(a.table(0), a.any(1)) },

		"collectgarbage": func(arguments) value { return 0.0 },
		"gcinfo":         func(arguments) value { return 0.0 },
	}
}

func baseNext(a arguments) []value {
	key, v := a.next(a.table(0), a.at(1))
	if key == nil {
		return []value{nil}
	}
	return []value{key, v}
}

func baseNextElement(a arguments) []value {
	i := box(a.number(1) + 1)
	if v := a.rawGet(a.table(0), i); v != nil {
		return []value{i, v}
	}
	return nil
}

func baseRawSet(a arguments) value {
	a.rawSet(a.table(0), a.any(1), a.any(2))
	return a.at(0)
}

func baseAssert(a arguments) []value {
	switch {
	case truthy(a.any(0)):
	case a.at(1) == nil:
		a.fail("assertion failed!")
	default:
		a.failAt(a.line, a.text(1))
	}
	return a.values
}

func baseError(a arguments) value {
	level := a.integerOr(1, 1)
	text, isText := a.toString(a.at(0))
	switch {
	case !isText, level <= 0:
		a.throw(a.at(0))
	case level == 1:
		a.failAt(a.line, text)
	case level == 2:
		a.failAt(a.callerLine, text)
	}
	a.throw(text)
	return nil
}

func basePcall(a arguments) []value {
	results, ok := a.protect(a.any(0), a.values[1:])
	if t, isTable := first(results).(*table); isTable && !ok {
		if text, isText := t.field("err").(string); isText {
			results[0] = text // as Redis does
		}
	}
	a.list(len(results))
	return append([]value{ok}, results...)
}

func baseXpcall(a arguments) []value {
	handler := a.any(1)
	results, ok := a.protect(a.at(0), nil)
	if !ok {
		results, _ = a.protect(handler, results)
		results = []value{first(results)}
	}
	a.list(len(results))
	return append([]value{ok}, results...)
}

func baseSelect(a arguments) []value {
	if a.at(0) == "#" {
		return []value{box(float64(len(a.values) - 1))}
	}
	i := a.integer(0)
	if i < 0 {
		i += len(a.values)
	}
	a.check(i > 0, 0, "index out of range")
	return a.values[min(i, len(a.values)):]
}

func baseUnpack(a arguments) []value {
	t := a.table(0)
	from := a.integerOr(1, 1)
	count := max(0, a.integerOr(2, len(t.array))-from+1)
	a.list(count)
	values := make([]value, count)
	for i := range values {
		values[i] = a.element(t, from+i)
	}
	return values
}

func baseToNumber(a arguments) value {
	base := a.integerOr(1, 10)
	if base == 10 {
		if f, ok := a.toNumber(a.any(0)); ok {
			return box(f)
		}
		return nil
	}
	text := a.text(0)
	a.check(base >= 2 && base <= 36, 1, "base out of range")
	a.step(len(text))
	if a.mended {
		if n, ok := parseUnsigned(text, base); ok {
			return float64(n)
		}
		return nil
	}
	digits := strings.Trim(text, spaces)
	if base == 16 {
		digits = strings.TrimPrefix(strings.ToLower(digits), "0x")
	}
	n, err := strconv.ParseUint(digits, base, 64)
	if err != nil {
		return nil
	}
	return float64(n)
}

func baseLoadString(a arguments) []value {
	source := a.text(0)
	a.step(CompileSteps(len(source)) + slowParseSteps*min(len(source)/len("1e-100"), maxSlowNumbers))
	a.alloc(len(source) * nodeBytes)
	compiled, err := compileCode(source)
	if _, isLimit := err.(LimitError); isLimit && a.mended {
		a.exceed("%v", err)
	}
	if err != nil {
		return []value{nil, err.Error()}
	}
	return []value{&function{id: a.serial(), proto: compiled.main.proto}}
}

func getMetatable(a arguments) value {
	if _, isString := a.any(0).(string); isString {
		return stringMetatable
	}
	t, ok := a.at(0).(*table)
	if !ok || t.meta == nil {
		return nil
	}
	if disguise := t.meta.field("__metatable"); disguise != nil {
		return disguise
	}
	return t.meta
}

func setMetatable(a arguments) value {
	t := a.table(0)
	meta, isTable := a.at(1).(*table)
	a.check(isTable || a.any(1) == nil, 1, "nil or table expected")
	if t.meta.field("__metatable") != nil {
		a.fail("cannot change a protected metatable")
	}
	a.writable(t)
	t.meta = meta
	return t
}
