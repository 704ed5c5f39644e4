package bulk

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/perchdb/perch/internal/data/kv"
)

// maxLine allows for the largest key and value with every byte escaped.
const maxLine = 4*(kv.MaxKeySize+kv.MaxValueSize) + len("\t\r\n")

var (
	errNoTab   = errors.New("it has no tab between key and value")
	errTwoTabs = errors.New(`it has more than one tab: write a tab within a key or value as \t`)
	errEscape  = errors.New(`a backslash must begin \\, \t, \n, \r or \x with two hex digits`)
	errNoEnd   = errors.New("it does not end with a newline, so the input may have been cut short")
	errStream  = errors.New(kv.StreamKey + " is the log, and cannot be set")
)

// parseLine reads "key<tab>value<newline>". It decodes in place.
func parseLine(line []byte) (key, value []byte, err error) {
	line, ended := bytes.CutSuffix(line, []byte("\n"))
	key, value, found := bytes.Cut(bytes.TrimSuffix(line, []byte("\r")), []byte("\t"))
	switch {
	case !ended:
		return nil, nil, errNoEnd
	case !found:
		return nil, nil, errNoTab
	case bytes.IndexByte(value, '\t') >= 0:
		return nil, nil, errTwoTabs
	}
	key, keyOK := unescape(key)
	value, valueOK := unescape(value)
	switch {
	case !keyOK || !valueOK:
		err = errEscape
	case len(key) > kv.MaxKeySize || len(value) > kv.MaxValueSize:
		err = fmt.Errorf("a key may have %d bytes and a value %d, and these have %d and %d", kv.MaxKeySize, kv.MaxValueSize, len(key), len(value))
	case string(key) == kv.StreamKey:
		err = errStream
	}
	return key, value, err
}

var escapes = [256]byte{'\\': '\\', 't': '\t', 'n': '\n', 'r': '\r'}

func unescape(field []byte) (_ []byte, ok bool) {
	out := field[:0]
	for {
		plain, rest, found := bytes.Cut(field, []byte(`\`))
		out = append(out, plain...)
		switch {
		case !found:
			return out, true
		case len(rest) >= 1 && escapes[rest[0]] != 0:
			out, field = append(out, escapes[rest[0]]), rest[1:]
		case len(rest) >= 3 && rest[0] == 'x':
			var err error
			if out, err = hex.AppendDecode(out, rest[1:3]); err != nil {
				return nil, false
			}
			field = rest[3:]
		default:
			return nil, false
		}
	}
}
