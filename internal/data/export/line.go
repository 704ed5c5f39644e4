package export

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/perchdb/perch/internal/data/kv"
)

// A line is any line of an export, taken apart. Its fields may come in any order.
type line struct {
	content

	text    bytes.Buffer
	decoder jsontext.Decoder
	words   []byte // that the content points into
	err     error  // the first; from then on nothing is read
}

type content struct {
	isFirst   bool
	format    int64
	header    Header
	hasPrefix bool

	part   kv.Part
	hasKey bool
	width  int // of each member of the value; zero if that is no array

	isEnd    bool
	keys     int64
	checksum string
}

func (l *line) parse(text []byte) error {
	l.content = content{part: kv.Part{Words: l.part.Words[:0]}}
	l.words, l.err = l.words[:0], nil
	l.text = *bytes.NewBuffer(text) // The decoder reads such a buffer in place.
	l.decoder.Reset(&l.text)
	l.expect('{', "an object")
	for l.continues('}') {
		l.parseField(l.word())
	}
	if l.err != nil {
		return l.err
	}
	if rest := text[l.decoder.InputOffset():]; len(bytes.TrimSpace(rest)) > 0 {
		return fmt.Errorf(`%.20q follows its object: save the file with one object on each line, and \n or \r\n between them`, rest)
	}
	return l.checkShape()
}

func (l *line) parseField(name []byte) {
	switch string(name) {
	case "key":
		l.part.Key, l.hasKey = l.word(), true
	case "type":
		l.part.Type = string(l.word())
	case "expires_at_ms":
		l.part.Deadline = l.number(1)
	case "more":
		l.part.More = l.truth()
	case "value":
		l.parseValue()
	case "perch_export":
		l.isFirst, l.format = true, l.number(1)
	case "cluster":
		l.header.Cluster = string(l.word())
	case "logid":
		l.header.LogID = string(l.word())
	case "history":
		l.header.History = string(l.word())
	case "prefix":
		l.header.Prefix, l.hasPrefix = string(l.word()), true
	case "position":
		l.header.Position = uint64(l.number(0))
	case "closed":
		l.header.Closed = l.number(0)
	case "end":
		l.isEnd = l.truth()
	case "keys":
		l.keys = l.number(0)
	case "checksum":
		l.checksum = string(l.word())
	default:
		l.fail(fmt.Errorf("an export has no field %.60q", name))
	}
}

func (l *line) parseValue() {
	words := &l.part.Words
	if l.decoder.PeekKind() != '[' {
		*words = append(*words, l.word())
		return
	}
	l.expect('[', "an array")
	l.width = 1
	if l.decoder.PeekKind() == '[' {
		l.width = 2
	}
	for l.continues(']') {
		if l.width == 1 {
			*words = append(*words, l.word())
			continue
		}
		l.expect('[', "a pair")
		*words = append(*words, l.word(), l.word())
		l.expect(']', "the end of a pair")
	}
}

func (l *line) checkShape() error {
	p := &l.part
	switch {
	case !l.hasKey:
		return nil
	case Width(p.Type) == 0:
		return fmt.Errorf(`its "type" is %.60q, and not string, hash, set, zset or list`, p.Type)
	case len(p.Words) == 0:
		return errors.New(`its "value" is missing or empty`)
	case p.Type == "string" && l.width != 0, p.Type != "string" && l.width != Width(p.Type):
		return fmt.Errorf(`its "value" is not that of a %s`, p.Type)
	}
	return nil
}

func (l *line) fail(err error) {
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if l.err != nil || err == nil {
		return
	}
	l.err = err
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		l.err = fmt.Errorf("byte %d: %w; an export is UTF-8, with one JSON object on each line", syntax.ByteOffset+1, syntax.Err)
	}
}

func (l *line) token() jsontext.Kind {
	token, err := l.decoder.ReadToken()
	l.fail(err)
	return token.Kind()
}

func (l *line) expect(kind jsontext.Kind, name string) {
	if l.token() != kind {
		l.fail(fmt.Errorf("byte %d: %s should be here", l.decoder.InputOffset(), name))
	}
}

// continues reports whether an object or an array has another element, and otherwise passes its end.
func (l *line) continues(end jsontext.Kind) bool {
	if l.err == nil && l.decoder.PeekKind() == end {
		l.token()
		return false
	}
	return l.err == nil
}

func (l *line) truth() bool {
	kind := l.token()
	if kind != 't' && kind != 'f' {
		l.fail(fmt.Errorf("byte %d: true or false should be here", l.decoder.InputOffset()))
	}
	return kind == 't'
}

func (l *line) number(least int64) int64 {
	raw, err := l.decoder.ReadValue()
	l.fail(err)
	n, err := strconv.ParseInt(string(raw), 10, 64)
	if err != nil || n < least {
		l.fail(fmt.Errorf("%.60s is not a whole number of at least %d", raw, least))
		return 0
	}
	return n
}

// word takes a string, or bytes in base64.
func (l *line) word() []byte {
	if l.decoder.PeekKind() != '{' {
		return l.string()
	}
	l.token()
	if name := l.string(); string(name) != "base64" {
		l.fail(fmt.Errorf(`an object with %.60q is neither a string nor {"base64":…}`, name))
	}
	encoded := l.string()
	l.expect('}', `the end of {"base64":…}`)
	return l.endWord(base64.StdEncoding.AppendDecode(l.words, encoded))
}

func (l *line) string() []byte {
	raw, err := l.decoder.ReadValue()
	switch l.fail(err); {
	case raw.Kind() != '"':
		l.fail(fmt.Errorf("%.60s is not a string: put quotes around it", raw))
		return nil
	case bytes.IndexByte(raw, '\\') < 0:
		return l.endWord(append(l.words, raw[1:len(raw)-1]...), nil)
	}
	return l.endWord(jsontext.AppendUnquote(l.words, raw))
}

// endWord takes the words with one more appended.
func (l *line) endWord(longer []byte, err error) []byte {
	l.fail(err)
	word := longer[len(l.words):]
	l.words = longer
	return word
}
