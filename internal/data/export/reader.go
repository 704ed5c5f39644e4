package export

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/kv"
)

// maxLine allows for a part whose last field and value are the largest, with every byte escaped.
const maxLine = 16 << 20

var (
	// ErrNotAnExport is for text that does not begin with an export's first line.
	ErrNotAnExport = errors.New(`it does not begin with {"perch_export":, as a file of perch export does`)

	// ErrEdited comes in place of io.EOF, when all else is in order.
	ErrEdited = errors.New("the export does not match the checksum in its last line, so it has been edited or damaged")

	errCutShort = errors.New("the export is cut short, since it lacks its last line: export or copy it again")
)

// A Reader checks an export as it reads. It is whole only once Next has returned io.EOF.
type Reader struct {
	Header Header

	lines  *bufio.Scanner
	number int64 // of the last line
	line   line
	last   kv.Part // without its words
	tally  tally
	end    error // what Next returns from now on
}

// NewReader reads the first line of a text in UTF-8.
func NewReader(text io.Reader) (*Reader, error) {
	r := &Reader{lines: bufio.NewScanner(text)}
	r.lines.Buffer(make([]byte, writeSize), maxLine)
	if !r.scan() {
		if err := r.lines.Err(); !errors.Is(err, bufio.ErrTooLong) {
			return nil, cmp.Or(err, ErrNotAnExport)
		}
		return nil, ErrNotAnExport
	}
	first := &r.line
	err := first.parse(r.lines.Bytes())
	switch {
	case !first.isFirst:
		return nil, ErrNotAnExport
	case first.format > format:
		return nil, fmt.Errorf("the export has format %d, and this perch reads %d: run a newer perch", first.format, format)
	case err != nil:
		return nil, r.atLine(err)
	case !first.hasPrefix:
		return nil, r.atLine(errors.New(`it lacks "prefix"`))
	}
	r.Header = first.header
	r.tally.addHeader(r.Header)
	return r, nil
}

// scan skips blank lines.
func (r *Reader) scan() bool {
	for r.lines.Scan() {
		r.number++
		if len(bytes.TrimSpace(r.lines.Bytes())) > 0 {
			return true
		}
	}
	return false
}

func (r *Reader) atLine(err error) error { return fmt.Errorf("line %d: %w", r.number, err) }

// Next returns a part that is valid until the next call.
func (r *Reader) Next() (*kv.Part, error) {
	if r.end == nil {
		r.end = r.next()
	}
	if r.end != nil {
		return nil, r.end
	}
	return &r.line.part, nil
}

func (r *Reader) next() error {
	if !r.scan() {
		return cmp.Or(r.scanFailure(), errCutShort)
	}
	err := r.line.parse(r.lines.Bytes())
	switch {
	case errors.Is(err, io.ErrUnexpectedEOF) && !r.lines.Scan():
		return cmp.Or(r.scanFailure(), errCutShort)
	case err != nil:
		return r.atLine(err)
	case r.line.isEnd:
		return r.checkEnd()
	}
	p := &r.line.part
	if err := cmp.Or(r.checkPlace(p), checkContents(p)); err != nil {
		return r.atLine(err)
	}
	r.last = kv.Part{Key: append(r.last.Key[:0], p.Key...), Type: p.Type, Deadline: p.Deadline, More: p.More}
	r.tally.add(p)
	return nil
}

func (r *Reader) scanFailure() error {
	if errors.Is(r.lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf(`line %d: it is over %d bytes long; perhaps its line ends are not \n`, r.number+1, maxLine)
	}
	return r.lines.Err()
}

func (r *Reader) checkEnd() error {
	switch {
	case r.last.More:
		return r.atLine(r.lacksRest())
	case r.scan():
		return r.atLine(errors.New("it follows the export's last line, as when files are joined: import them one by one"))
	case r.scanFailure() != nil:
		return r.scanFailure()
	case r.line.keys != r.tally.keys || r.line.checksum != r.tally.checksum():
		return ErrEdited
	}
	return io.EOF
}

func (r *Reader) lacksRest() error {
	return fmt.Errorf(`the line before it says "more", and the rest of %.100q is missing`, r.last.Key)
}

func (r *Reader) checkPlace(p *kv.Part) error {
	last, isFirst := &r.last, r.last.Type == ""
	switch order := bytes.Compare(last.Key, p.Key); {
	case r.line.isFirst:
		return errors.New("another export begins here, before the last line of the first")
	case !r.line.hasKey:
		return errors.New(`it lacks "key"`)
	case last.More && (order != 0 || p.Type != last.Type || p.Deadline != last.Deadline):
		return r.lacksRest()
	case !last.More && !isFirst && order >= 0:
		return fmt.Errorf("the key %.100q follows %.100q, but an export has each key once, in the order of their bytes", p.Key, last.Key)
	case !bytes.HasPrefix(p.Key, []byte(r.Header.Prefix)):
		return fmt.Errorf("the key %.100q lacks the export's prefix %q", p.Key, r.Header.Prefix)
	}
	return nil
}

// checkContents refuses what no cluster could have held, so that an import does not stop halfway.
func checkContents(p *kv.Part) error {
	if err := kv.CheckImported(p.Key); err != nil {
		return fmt.Errorf("%.100q: %w", p.Key, err)
	}
	if p.Type == "string" && p.More {
		return errors.New(`a string has no "more"`)
	}
	for i, word := range p.Words {
		if len(word) > kv.MaxValueSize {
			return fmt.Errorf("a value has %d bytes, and the limit is %d", len(word), kv.MaxValueSize)
		}
		if p.Type != "zset" || i%2 == 0 {
			continue
		}
		if _, isScore := resp.ParseFloat(word); !isScore {
			return fmt.Errorf("%.60q is not a score", word)
		}
	}
	return nil
}
