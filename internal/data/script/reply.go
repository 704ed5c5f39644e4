package script

import (
	"bytes"
	"strings"

	"github.com/perchdb/perch/internal/api/resp"
)

// A replyReader turns the reply of a command into a value. The host writes only whole, valid replies.
type replyReader struct {
	*machine
	rest []byte
}

func (r *replyReader) value() value {
	end := bytes.IndexByte(r.rest, '\r')
	kind, line := r.rest[0], r.rest[1:end]
	r.rest = r.rest[end+len("\r\n"):]
	r.step(1)
	switch kind {
	case '+':
		return r.single("ok", r.copyOf(line))
	case '-':
		return r.single("err", r.copyOf(line))
	case ',':
		f, _ := r.parseNumber(string(line))
		return r.single("double", f)
	case '_':
		return nil
	}
	n, _ := resp.ParseInt(line)
	switch {
	case kind == ':':
		return box(float64(n))
	case n < 0: // RESP2's null
		return false
	case kind == '$':
		text := r.copyOf(r.rest[:n])
		r.rest = r.rest[int(n)+len("\r\n"):]
		return text
	case kind == '%':
		return r.single("map", r.pairs(int(n), r.value))
	case kind == '~':
		return r.single("set", r.pairs(int(n), func() value { return true }))
	}
	return r.array(int(n))
}

func (r *replyReader) array(n int) *table {
	t := r.newTable()
	r.alloc(n * valueBytes)
	t.array = make([]value, n)
	for i := range t.array {
		t.array[i] = r.value()
	}
	t.trim()
	return t
}

func (r *replyReader) pairs(n int, second func() value) *table {
	t := r.newTable()
	for range n {
		key := r.value()
		r.rawSet(t, key, second())
	}
	return t
}

func (m *machine) copyOf(text []byte) string {
	m.alloc(len(text))
	return string(text)
}

// single returns a table with one field.
func (m *machine) single(name, v value) *table {
	t := m.newTable()
	m.rawSet(t, name, v)
	return t
}

// appendReply writes a script's result in RESP3. It pays for each copy of a shared string or table,
// since the client is sent them all.
func (m *machine) appendReply(dst []byte, v value, depth int) []byte {
	m.alloc(valueBytes)
	switch v := v.(type) {
	case bool:
		if m.version == resp.V3 {
			return resp.V3.AppendBool(dst, v)
		}
		if v {
			return resp.AppendInt(dst, 1)
		}
	case float64:
		return resp.AppendInt(dst, toInt(v))
	case string:
		m.alloc(len(v))
		return resp.AppendBulk(grow(dst, valueBytes+len(v)), v)
	case *table:
		if depth > maxNesting {
			if m.mended {
				m.exceed("reached lua stack limit")
			}
			return resp.AppendError(dst, "ERR reached lua stack limit")
		}
		return m.appendTable(dst, v, depth+1)
	}
	return resp.V3.AppendNull(dst)
}

// appendTable looks for the fields that give a table a type of its own, in the order that Redis does.
func (m *machine) appendTable(dst []byte, t *table, depth int) []byte {
	if len(t.entries) == 0 {
		return m.appendArray(dst, t, depth)
	}
	m.step(8)
	if text, ok := t.field("err").(string); ok {
		m.payForLine(text)
		return resp.AppendError(dst, strings.TrimRight(text, "\r\n"))
	}
	if text, ok := t.field("ok").(string); ok {
		return resp.AppendStatus(dst, m.oneLine(text))
	}
	if f, ok := t.field("double").(float64); ok {
		return resp.V3.AppendDouble(dst, resp.AppendFloat(nil, f))
	}
	if digits, ok := t.field("big_number").(string); ok {
		return resp.V3.AppendBigNumber(dst, []byte(m.oneLine(digits)))
	}
	if verbatim, ok := t.field("verbatim_string").(*table); ok {
		format, hasFormat := verbatim.field("format").(string)
		text, hasText := verbatim.field("string").(string)
		if hasFormat && hasText {
			m.alloc(len(text))
			return resp.V3.AppendVerbatim(dst, format, []byte(text))
		}
	}
	if pairs, ok := t.field("map").(*table); ok {
		count, _ := m.shape(pairs)
		dst = resp.V3.AppendMap(dst, count)
		for key, v := range m.all(pairs) {
			dst = m.appendReply(dst, key, depth)
			dst = m.appendReply(dst, v, depth)
		}
		return dst
	}
	if members, ok := t.field("set").(*table); ok {
		count, _ := m.shape(members)
		dst = resp.V3.AppendSet(dst, count)
		for key := range m.all(members) {
			dst = m.appendReply(dst, key, depth)
		}
		return dst
	}
	return m.appendArray(dst, t, depth)
}

// appendArray stops at the first nil.
func (m *machine) appendArray(dst []byte, t *table, depth int) []byte {
	count := 0
	for nth(t.array, count) != nil {
		count++
	}
	m.scan(count * valueBytes)
	dst = resp.AppendArray(dst, count)
	for _, v := range t.array[:count] {
		dst = m.appendReply(dst, v, depth)
	}
	return dst
}

var lineBreaks = strings.NewReplacer("\r", " ", "\n", " ")

// oneLine keeps a script from ending its reply early, and forging the next.
func (m *machine) oneLine(text string) string {
	m.payForLine(text)
	return lineBreaks.Replace(text)
}

// payForLine is for text that is checked a byte at a time.
func (m *machine) payForLine(text string) {
	m.alloc(len(text))
	m.step(len(text) / 4)
}
