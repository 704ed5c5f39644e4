package export

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/machine"
)

const writeSize = 128 << 10

// A Writer makes an export of the state that it visits. It implements store.Visitor.
type Writer struct {
	Header Header // Begin sets its position, history and closed time

	out      io.Writer
	text     []byte // not yet written
	unpacker kv.Unpacker
	tally    tally
}

// NewWriter writes nothing yet.
func NewWriter(out io.Writer, h Header) *Writer { return &Writer{Header: h, out: out} }

// Begin implements store.Visitor.
func (w *Writer) Begin(common machine.Scanner) error {
	h := &w.Header
	h.Position, _ = kv.Head(common)
	h.History = kv.History(common)
	h.Closed = kv.SavedClosedTime(common)
	w.unpacker = kv.Unpacker{Pages: common, Visit: w.add}
	w.tally.addHeader(*h)
	w.text = appendWord(fmt.Appendf(w.text, `{"perch_export":%d,"cluster":`, format), []byte(h.Cluster))
	if h.LogID != "" {
		w.text = appendWord(append(w.text, `,"logid":`...), []byte(h.LogID))
	}
	if h.History != "" {
		w.text = appendWord(append(w.text, `,"history":`...), []byte(h.History))
	}
	w.text = appendWord(append(w.text, `,"prefix":`...), []byte(h.Prefix))
	if h.Closed != 0 {
		w.text = fmt.Appendf(w.text, `,"closed":%d`, h.Closed)
	}
	w.text = fmt.Appendf(w.text, `,"position":%d}`+"\n", h.Position)
	return nil
}

// Visit implements store.Visitor. It skips the keys that lack the prefix.
func (w *Writer) Visit(key, record []byte) error {
	if prefix := w.Header.Prefix; len(key) < len(prefix) || string(key[:len(prefix)]) != prefix {
		return nil
	}
	return w.unpacker.Unpack(key, record)
}

func (w *Writer) add(p *kv.Part) error {
	w.tally.add(p)
	line := appendWord(append(w.text, `{"key":`...), p.Key)
	line = append(append(append(line, `,"type":"`...), p.Type...), '"')
	if p.Deadline != 0 {
		line = strconv.AppendInt(append(line, `,"expires_at_ms":`...), p.Deadline, 10)
	}
	if p.More {
		line = append(line, `,"more":true`...)
	}
	w.text = append(appendValue(append(line, `,"value":`...), p), "}\n"...)
	if len(w.text) < writeSize {
		return nil
	}
	return w.flush()
}

func (w *Writer) flush() error {
	_, err := w.out.Write(w.text)
	w.text = w.text[:0]
	return err
}

// Finish writes the last line, without which the file is refused. Call it only after a visit that has succeeded.
func (w *Writer) Finish() (Summary, error) {
	w.text = fmt.Appendf(w.text, `{"end":true,"keys":%d,"checksum":%q}`+"\n", w.tally.keys, w.tally.checksum())
	return Summary{w.Header, w.tally.keys}, w.flush()
}

func appendValue(dst []byte, p *kv.Part) []byte {
	if p.Type == "string" {
		return appendWord(dst, p.Words[0])
	}
	dst = append(dst, '[')
	width := Width(p.Type)
	for i := 0; i < len(p.Words); i += width {
		if i > 0 {
			dst = append(dst, ',')
		}
		if width == 1 {
			dst = appendWord(dst, p.Words[i])
			continue
		}
		dst = append(appendWord(append(dst, '['), p.Words[i]), ',')
		dst = append(appendWord(dst, p.Words[i+1]), ']')
	}
	return append(dst, ']')
}

func appendWord(dst, word []byte) []byte {
	if !utf8.Valid(word) {
		return append(base64.StdEncoding.AppendEncode(append(dst, `{"base64":"`...), word), `"}`...)
	}
	dst, _ = jsontext.AppendQuote(dst, word) // It fails only for what is not UTF-8.
	return dst
}

// A Summary describes a whole export.
type Summary struct {
	Header
	Keys int64
}

// Copy passes on the text of a Writer, and fails unless it has come to its last line. It reads only that and the first.
func Copy(out io.Writer, in io.Reader) (s Summary, err error) {
	r, err := NewReader(io.TeeReader(in, out))
	if err != nil {
		return s, err
	}
	var last []byte
	for r.lines.Scan() {
		line := r.lines.Bytes()
		if last = last[:0]; bytes.HasPrefix(line, []byte(`{"end"`)) {
			last = append(last, line...)
		}
	}
	if err := r.lines.Err(); err != nil {
		return s, err
	}
	s.Header = r.Header
	if json.Unmarshal(last, &s) != nil {
		return s, errors.New("the export lacks its last line")
	}
	return s, nil
}
