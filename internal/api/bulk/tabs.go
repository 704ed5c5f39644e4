package bulk

import (
	"bytes"
	"encoding/hex"
	"errors"
)

var errEscape = errors.New(`a backslash must begin \\, \t, \n, \r or \x with two hex digits; in a CSV file it stands for itself`)

// A tabDecoder reads "key<tab>value" lines, with escapes.
type tabDecoder struct {
	lines      *lines
	key, value []byte // scratch
}

func (d *tabDecoder) decode(rec *record) error {
	for {
		line, err := d.lines.next()
		if err != nil {
			return err
		}
		key, value, found := bytes.Cut(line, []byte("\t"))
		if !found && isBlank(line) {
			continue
		}
		if !found || bytes.IndexByte(value, '\t') >= 0 {
			return explainColumns(line, 1+bytes.Count(line, []byte("\t")), Tabs)
		}
		if d.key, err = unescape(d.key[:0], key); err != nil {
			return err
		}
		if d.value, err = unescape(d.value[:0], value); err != nil {
			return err
		}
		*rec = record{key: d.key, value: d.value, bareKey: key, bareValue: value}
		return nil
	}
}

var escapes = [256]byte{'\\': '\\', 't': '\t', 'n': '\n', 'r': '\r'}

func unescape(out, field []byte) ([]byte, error) {
	for {
		plain, rest, found := bytes.Cut(field, []byte(`\`))
		out = append(out, plain...)
		switch {
		case !found:
			return out, nil
		case len(rest) >= 1 && escapes[rest[0]] != 0:
			out = append(out, escapes[rest[0]])
			field = rest[1:]
		case len(rest) >= 3 && rest[0] == 'x':
			var err error
			if out, err = hex.AppendDecode(out, rest[1:3]); err != nil {
				return nil, errEscape
			}
			field = rest[3:]
		default:
			return nil, errEscape
		}
	}
}
