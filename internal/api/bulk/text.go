package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/perchdb/perch/internal/data/kv"
)

// maxRecord allows for the largest key and value with every byte escaped, in any format.
const maxRecord = len(`\u0000`)*(kv.MaxKeySize+kv.MaxValueSize) + 1024

var (
	errTooLong    = fmt.Errorf("it is over %d bytes long; perhaps its line ends are not \\n, or a quote or bracket is never closed", maxRecord)
	errLoneReturn = errors.New(`its lines seem to end with \r alone: save the file with \n or \r\n`)
	errStream     = errors.New(kv.StreamKey + " is the log, and cannot be set")
)

// A Format says how keys and values are written. docs/import.md describes each.
type Format string

// The zero Format is read as Tabs.
const (
	Tabs      Format = "tsv"
	CSV       Format = "csv"
	JSONLines Format = "jsonl"
)

// FormatOf goes by a file's name.
func FormatOf(name string) Format {
	switch format := Format(strings.ToLower(strings.TrimPrefix(filepath.Ext(name), "."))); format {
	case CSV, JSONLines:
		return format
	default:
		return Tabs
	}
}

// A Layout says how to read an input.
type Layout struct {
	Format Format
	Header bool // the first row names the columns
}

// Validate checks a layout that a user has given.
func (l Layout) Validate() error {
	switch {
	case l.Format != Tabs && l.Format != CSV && l.Format != JSONLines:
		return fmt.Errorf("--format is %q: give tsv, csv or jsonl", l.Format)
	case l.Format == JSONLines && l.Header:
		return errors.New("JSON Lines has no header: leave out --header")
	}
	return nil
}

// A record is a key and its value. Its slices last until the next is read.
type record struct {
	key, value []byte
	line       int64

	// These are the fields as they were written. They are nil if the format's own quotes were around them.
	bareKey, bareValue []byte
}

// clone returns a record that lasts, without its bare fields.
func (r *record) clone() record {
	return record{key: bytes.Clone(r.key), value: bytes.Clone(r.value), line: r.line}
}

// A decoder reads one format. It skips blank lines, and ends with io.EOF.
type decoder interface{ decode(*record) error }

// records reads an input in three layers: bytes into text, text into lines, and lines into records.
type records struct {
	lines   *lines
	decoder decoder
	header  bool   // is still to be skipped
	skipped record // a copy of the header
}

// Text decodes UTF-8 or UTF-16 by its byte order mark. Without one, the bytes pass unchanged.
func Text(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

func (l Layout) open(input io.Reader) *records {
	source := &original{}
	r := &records{lines: &lines{text: bufio.NewReaderSize(Text(io.TeeReader(input, source)), maxRecord), source: source}, header: l.Header}
	switch l.Format {
	case CSV:
		r.decoder = newCSVDecoder(r.lines)
	case JSONLines:
		r.decoder = newJSONDecoder(r.lines)
	default:
		r.decoder = &tabDecoder{lines: r.lines}
	}
	return r
}

// next returns io.EOF, or an error that names the line.
func (r *records) next(rec *record) error {
	*rec = record{}
	r.lines.recordStart = r.lines.bytes
	err := r.decoder.decode(rec)
	if rec.line == 0 {
		rec.line = r.lines.number
	}
	switch {
	case err == io.EOF:
		return err
	case err != nil:
	case r.header:
		r.header = false
		r.skipped = rec.clone()
		if err = checkColumnOrder(rec); err == nil {
			return r.next(rec)
		}
	case len(rec.key) > kv.MaxKeySize || len(rec.value) > kv.MaxValueSize:
		err = fmt.Errorf("a key may have %d bytes and a value %d, and these have %d and %d", kv.MaxKeySize, kv.MaxValueSize, len(rec.key), len(rec.value))
	case string(rec.key) == kv.StreamKey:
		err = errStream
	case kv.IsPageKey(rec.key):
		err = fmt.Errorf("keys that begin with %q are reserved", kv.PagePrefix)
	}
	return atLine(rec.line, err)
}

func atLine(line int64, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("line %d: %w", line, err)
}

// lines cuts text into lines, and counts them.
type lines struct {
	text   *bufio.Reader
	source *original

	// vet, if set, may refuse a line before a decoder sees it.
	vet func(line []byte) error

	last        []byte // with its end, if it has one
	unread      []byte // of last, by Read
	number      int64  // of last
	bytes       int64  // through last
	recordStart int64
}

// next returns a line without its end.
func (l *lines) next() ([]byte, error) {
	line, err := l.text.ReadSlice('\n')
	if err == io.EOF && len(line) == 0 {
		return nil, err
	}
	l.number++
	l.bytes += int64(len(line))
	l.last = line
	switch {
	case errors.Is(err, bufio.ErrBufferFull), l.bytes-l.recordStart > int64(maxRecord):
		return nil, errTooLong
	case err != nil && err != io.EOF:
		return nil, err
	case !l.source.goesOnWith(line):
		return nil, errHalfCharacter
	case l.vet != nil:
		if err := l.vet(line); err != nil {
			return nil, err
		}
	}
	return bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r")), nil
}

// Read stops at the end of each line. So a library's decoder cannot read ahead, and number stays true.
func (l *lines) Read(b []byte) (int, error) {
	if len(l.unread) == 0 {
		if _, err := l.next(); err != nil {
			return 0, err
		}
		l.unread = l.last
	}
	n := copy(b, l.unread)
	l.unread = l.unread[n:]
	return n, nil
}

func isText(line []byte) bool { return utf8.Valid(line) && bytes.IndexByte(line, 0) < 0 }

func isBlank(field []byte) bool { return len(bytes.TrimSpace(field)) == 0 }

func hasLoneReturn(line []byte) bool {
	return bytes.IndexByte(bytes.TrimRight(line, "\r\n"), '\r') >= 0
}

// explainColumns says what is likely to be wrong with a line that does not have two columns.
func explainColumns(line []byte, columns int, format Format) error {
	line = bytes.TrimRight(line, "\r\n")
	has := func(part string) bool { return bytes.Contains(line, []byte(part)) }
	var cause string
	switch {
	case hasLoneReturn(line):
		return errLoneReturn
	case columns > 2 && format == CSV:
		cause = "remove the other columns, or put quotes around a field that has a comma"
	case columns > 2:
		cause = `remove the other columns, or write a tab within a key or value as \t`
	case bytes.HasPrefix(line, []byte("{")):
		cause = "if the file is JSON Lines, pass --format jsonl"
	case has("\t"):
		cause = "if the file is tab-separated, pass --format tsv"
	case has(";"):
		cause = "if semicolons separate the columns, save the file as CSV with commas"
	case has(",") && format != CSV:
		cause = "if the file is CSV, pass --format csv"
	case format == CSV:
		cause = "it has no comma: add the value, or remove the line if it is a title or a comment"
	default:
		cause = "it has no tab: add the value, or remove the line if it is a title or a comment"
	}
	return fmt.Errorf("%.60q should have 2 columns, a key and a value, and has %d; %s", line, columns, cause)
}
