package script

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
)

// jsonOptions last for one run. In Redis they outlast it, and so change the results of other scripts.
type jsonOptions struct {
	digits int

	// An array is sparse if its length is over both sparseSafe, and sparseRatio times its number of values.
	sparseAsObject bool
	sparseRatio    int // zero allows any
	sparseSafe     int
}

var defaultJSON = jsonOptions{digits: luaDigits, sparseRatio: 2, sparseSafe: 10}

// The characters that have a short escape, and those escapes.
const (
	jsonEscaped = "\"\\/\b\f\n\r\t"
	jsonEscapes = `"\/bfnrt`
)

func jsonMembers() members {
	return members{
		"null":                    null{},
		"encode":                  jsonEncode,
		"decode":                  jsonDecode,
		"encode_number_precision": jsonPrecision,
		"encode_sparse_array":     jsonSparse,
	}
}

func jsonPrecision(a arguments) value {
	digits := a.integerOr(0, a.json.digits)
	a.check(digits >= 1 && digits <= luaDigits, 0, "expected integer between 1 and 14")
	a.json.digits = digits
	return float64(digits)
}

func jsonSparse(a arguments) []value {
	options := &a.json
	if a.at(0) != nil {
		options.sparseAsObject = a.at(0) == true || a.at(0) == "on"
	}
	options.sparseRatio = max(a.integerOr(1, options.sparseRatio), 0)
	options.sparseSafe = max(a.integerOr(2, options.sparseSafe), 0)
	return []value{options.sparseAsObject, float64(options.sparseRatio), float64(options.sparseSafe)}
}

func jsonEncode(a arguments) value {
	a.check(len(a.values) == 1, 0, "expected 1 argument")
	out := buffer{m: a.machine}
	out.json(a.at(0), 0)
	return out.String()
}

func (b *buffer) json(v value, depth int) {
	switch v := v.(type) {
	case nil, null:
		b.add("null")
	case bool:
		b.add(strconv.FormatBool(v))
	case float64:
		if !finite(v) {
			b.m.fail("Cannot serialise number: must not be NaN or Inf")
		}
		b.m.step(4)
		b.add(formatNumber(v, b.m.json.digits))
	case string:
		b.jsonString(v)
	case *table:
		b.jsonTable(v, depth+1)
	default:
		b.m.fail("Cannot serialise function: type not supported")
	}
}

func (b *buffer) jsonString(s string) {
	b.m.step(len(s) / 8)
	b.add(`"`)
	copied := 0
	for i, c := range []byte(s) {
		if !needsEscape(c) {
			continue
		}
		b.m.step(4)
		b.add(s[copied:i])
		copied = i + 1
		if j := strings.IndexByte(jsonEscaped, c); j >= 0 {
			b.add(`\` + jsonEscapes[j:j+1])
		} else {
			b.add(fmt.Sprintf(`\u%04x`, c))
		}
	}
	b.add(s[copied:])
	b.add(`"`)
}

func needsEscape(c byte) bool {
	switch c {
	case '"', '\\', '/', 127:
		return true
	}
	return c < ' '
}

func (b *buffer) jsonTable(t *table, depth int) {
	m := b.m
	if depth > maxNesting {
		m.exceed("Cannot serialise, excessive nesting (%d)", depth)
	}
	count, length := m.shape(t)
	sparse := m.json.sparseRatio > 0 && length > max(m.json.sparseSafe, m.json.sparseRatio*count)
	switch {
	case sparse && !m.json.sparseAsObject:
		m.fail("Cannot serialise table: excessively sparse array")
	case sparse, length <= 0:
		b.jsonObject(t, depth)
	default:
		before := "["
		for i := range length {
			b.add(before)
			b.json(m.rawGet(t, box(float64(i+1))), depth)
			before = ","
		}
		b.add("]")
	}
}

func (b *buffer) jsonObject(t *table, depth int) {
	b.add("{")
	before := ""
	for key, v := range b.m.all(t) {
		name, ok := b.m.toString(key)
		if !ok {
			b.m.fail("Cannot serialise %s: table key must be a number or string", typeName(key))
		}
		b.add(before)
		b.jsonString(name)
		b.add(":")
		b.json(v, depth)
		before = ","
	}
	b.add("}")
}

type jsonReader struct {
	*machine
	size int
	rest string
}

func jsonDecode(a arguments) value {
	a.check(len(a.values) == 1, 0, "expected 1 argument")
	text := a.text(0)
	a.step(len(text) / 4)
	r := jsonReader{a.machine, len(text), text}
	v := r.value(0)
	r.skipSpace()
	r.expect(r.rest == "", "the end")
	return v
}

func (r *jsonReader) expect(ok bool, wanted string) {
	if !ok {
		r.fail("Expected %s but found %s at character %d", wanted, r.tokenName(), r.size-len(r.rest)+1)
	}
}

// tokenName says what comes next, in cjson's words.
func (r *jsonReader) tokenName() string {
	if r.rest == "" {
		return "T_END"
	}
	tokens := [...]struct{ starts, name string }{
		{"{", "T_OBJ_BEGIN"}, {"}", "T_OBJ_END"}, {"[", "T_ARR_BEGIN"}, {"]", "T_ARR_END"},
		{",", "T_COMMA"}, {":", "T_COLON"}, {`"`, "T_STRING"}, {"-0123456789", "T_NUMBER"},
	}
	for _, token := range tokens {
		if strings.Contains(token.starts, r.rest[:1]) {
			return token.name
		}
	}
	return "invalid token"
}

func (r *jsonReader) skipSpace() {
	if r.rest != "" && r.rest[0] <= ' ' {
		r.rest = strings.TrimLeft(r.rest, " \t\r\n")
	}
}

// skip skips white space, and the token if it comes next.
func (r *jsonReader) skip(token string) (found bool) {
	r.skipSpace()
	r.rest, found = strings.CutPrefix(r.rest, token)
	return found
}

func (r *jsonReader) value(depth int) value {
	r.step(4)
	if depth >= maxNesting {
		r.exceed("Found too many nested data structures (%d) at character %d", depth+1, r.size-len(r.rest)+1)
	}
	switch {
	case r.skip(`"`):
		return r.text()
	case r.skip("{"):
		return r.object(depth + 1)
	case r.skip("["):
		return r.array(depth + 1)
	case r.skip("true"):
		return true
	case r.skip("false"):
		return false
	case r.skip("null"):
		return null{}
	}
	after := strings.TrimLeft(r.rest, "+-.0123456789eEIinftyNa") // As cjson does, it takes what Python writes for those.
	f, ok := r.parseNumber(r.rest[:len(r.rest)-len(after)])
	r.expect(ok, "value")
	r.rest = after
	return box(f)
}

func (r *jsonReader) object(depth int) *table {
	t := r.newTable()
	for more := !r.skip("}"); more; more = !r.skip("}") {
		if len(t.entries) > 0 {
			r.expect(r.skip(","), "comma or object end")
		}
		r.expect(r.skip(`"`), "object key string")
		name := r.text()
		r.expect(r.skip(":"), "colon")
		r.rawSet(t, name, r.value(depth))
	}
	return t
}

func (r *jsonReader) array(depth int) *table {
	t := r.newTable()
	for !r.skip("]") {
		if len(t.array) > 0 {
			r.expect(r.skip(","), "comma or array end")
		}
		r.alloc(valueBytes)
		t.array = append(t.array, r.value(depth))
	}
	return t
}

// text reads a string whose opening quote has been skipped.
func (r *jsonReader) text() string {
	out := buffer{m: r.machine}
	for {
		end := 0
		for end < len(r.rest) && r.rest[end] != '"' && r.rest[end] != '\\' {
			end++
		}
		plain := r.rest[:end]
		r.rest = r.rest[end:]
		r.expect(r.rest != "", "the end of a string")
		closed := r.rest[0] == '"'
		r.rest = r.rest[1:]
		if closed && out.bytes == nil {
			return plain
		}
		out.add(plain)
		if closed {
			return out.String()
		}
		out.add(r.escape())
	}
}

// escape reads what follows a backslash.
func (r *jsonReader) escape() string {
	r.expect(r.rest != "", "an escape code")
	if i := strings.IndexByte(jsonEscapes, r.rest[0]); i >= 0 {
		r.rest = r.rest[1:]
		return jsonEscaped[i : i+1]
	}
	c := r.codeUnit("u")
	if utf16.IsSurrogate(c) {
		c = utf16.DecodeRune(c, r.codeUnit(`\u`))
		r.expect(c > 0xffff, "a surrogate pair")
	}
	return string(c)
}

// codeUnit reads a prefix and four hexadecimal digits.
func (r *jsonReader) codeUnit(prefix string) rune {
	const digits = 4
	rest, found := strings.CutPrefix(r.rest, prefix)
	r.expect(found && len(rest) >= digits, "an escape code")
	unit, err := strconv.ParseUint(rest[:digits], 16, 16)
	r.expect(err == nil, "an escape code")
	r.rest = rest[digits:]
	return rune(unit)
}
