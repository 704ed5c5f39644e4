package bulk

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A csvDecoder reads RFC 4180. It skips the empty rows and columns that spreadsheets leave.
type csvDecoder struct {
	lines      *lines
	rows       *csv.Reader
	key, value []byte // scratch

	crlfLines []int // those read for this row that end with CRLF, which the library turns into LF even within quotes
}

func newCSVDecoder(l *lines) *csvDecoder {
	d := &csvDecoder{lines: l}
	d.rows = csv.NewReader(d)
	d.rows.FieldsPerRecord = -1
	d.rows.ReuseRecord = true
	return d
}

// Read is for the library.
func (d *csvDecoder) Read(b []byte) (int, error) {
	before := d.lines.number
	n, err := d.lines.Read(b)
	if d.lines.number > before && bytes.HasSuffix(d.lines.last, []byte("\r\n")) {
		d.crlfLines = append(d.crlfLines, int(d.lines.number))
	}
	return n, err
}

// appendField appends a field of the last row, with its line ends as they were written.
func (d *csvDecoder) appendField(dst []byte, row []string, index int) []byte {
	rest := row[index]
	for line, _ := d.rows.FieldPos(index); ; line++ {
		part, after, hasEnd := strings.Cut(rest, "\n")
		if dst = append(dst, part...); !hasEnd {
			return dst
		}
		if _, isCRLF := slices.BinarySearch(d.crlfLines, line); isCRLF {
			dst = append(dst, '\r')
		}
		dst, rest = append(dst, '\n'), after
	}
}

func (d *csvDecoder) decode(rec *record) error {
	for {
		d.crlfLines = d.crlfLines[:0]
		row, err := d.rows.Read()
		if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			rec.line = int64(bad.StartLine)
			if hasLoneReturn(d.lines.last) {
				return errLoneReturn
			}
			return fmt.Errorf("%w: separate the columns by a comma alone, not a semicolon or a space; put quotes around a field that has any, and double those within", bad.Err)
		} else if err != nil {
			return err
		}
		columns := len(row)
		for columns > 0 && isBlank([]byte(row[columns-1])) {
			columns--
		}
		if columns == 0 {
			continue
		}
		line, _ := d.rows.FieldPos(0)
		rec.line = int64(line)
		if len(row) == 1 || columns > 2 {
			return explainColumns(d.lines.last, columns, CSV)
		}
		d.key = d.appendField(d.key[:0], row, 0)
		d.value = d.appendField(d.value[:0], row, 1)
		rec.key = d.key
		rec.value = d.value
		rec.bareKey = d.ifBare(0, d.key)
		rec.bareValue = d.ifBare(1, d.value)
		return nil
	}
}

// ifBare returns nil for a field that has quotes around it, or that comes before the last line of its row.
func (d *csvDecoder) ifBare(index int, field []byte) []byte {
	line, column := d.rows.FieldPos(index)
	if int64(line) != d.lines.number || bytes.HasPrefix(d.lines.last[column-1:], []byte(`"`)) {
		return nil
	}
	return field
}
