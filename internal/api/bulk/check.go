package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode"
	"unicode/utf8"
)

const (
	orLiteral = ", or pass --literal to load it as it stands"

	// headerRows is how far down a header may be, below a title.
	headerRows = 5
)

var (
	errNotText = errors.New("it is not UTF-8 text: unpack the file if it is compressed, or save it from its program as CSV or text in UTF-8")
	errNoEnd   = errors.New("it does not end with a newline, so the pipe may have been cut short: end it with one, or import a file")

	byteOrderMark = []byte("\uFEFF")
)

// A Check reads a whole input before any of it is written.
//
// An import cannot be taken back, and a key that was misread is simply absent later. So an input that
// could mean two things is refused, and never guessed at. Check changes nothing about how an input is read.
type Check struct {
	Layout

	// Open returns the input from its start, each time that it is called.
	Open func() io.Reader

	// Piped says that the input's writer may have died within a line.
	Piped bool

	// Literal says that the input means what it says. It is then only checked against its format.
	Literal bool
}

// Run returns the size of the input, as Import.Progress counts it.
func (c *Check) Run() (size int64, err error) {
	input := c.open(c.Open())
	input.lines.vet = c.vetLine
	doubts := doubts{format: c.Format, headerIsGone: c.Header, header: &input.skipped}
	repeats := newRepeats()
	// In tab-separated text, a key's last line is defined to win.
	findsRepeats := !c.Literal && (c.Format == CSV || c.Format == JSONLines)
	err = input.each(func(rec *record) error {
		if findsRepeats {
			repeats.add(rec)
		}
		if c.Literal {
			return nil
		}
		return atLine(rec.line, doubts.add(rec))
	})
	if err == nil {
		err = doubts.ofWhole()
	}
	if err == nil && input.lines.bytes == 0 && !c.Literal && (c.Piped || c.Format == JSONLines) {
		err = errors.New("the input is empty, as after an export or another command that has failed: if that is meant, pass --literal")
	}
	if err == nil && findsRepeats {
		err = repeats.find(func() *records { return c.open(c.Open()) })
	}
	return input.lines.bytes, err
}

func (r *records) each(visit func(*record) error) error {
	var rec record
	for {
		if err := r.next(&rec); err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(&rec); err != nil {
			return err
		}
	}
}

func (c *Check) vetLine(line []byte) error {
	switch {
	case c.Piped && c.Format != JSONLines && line[len(line)-1] != '\n' && isText(line):
		return errNoEnd
	case isText(line):
		return nil
	case c.Format == CSV, c.Format == JSONLines:
		return errNotText
	case c.Literal:
		return nil
	}
	return fmt.Errorf(`%w; if these bytes are meant, write each as \xHH%s`, errNotText, orLiteral)
}

// doubts finds the marks that editors and spreadsheets leave, where those could also be data.
type doubts struct {
	format       Format
	headerIsGone bool
	header       *record // what was skipped as the header

	count int
	first firstRow

	// Each of these is innocent in some rows, and telling if it is in all.
	numberedKeys              int // after the first row, until two have no digit
	splitKeys                 int // they have another format's separator
	spacedValues, tightValues int // of those without quotes
}

// add returns what is doubtful about one record by itself.
func (d *doubts) add(rec *record) error {
	d.count++
	if d.count == 1 {
		d.first = newFirstRow(rec)
	} else {
		d.first.compare(rec)
		if d.numberedKeys >= d.count-3 && bytes.ContainsAny(rec.key, "0123456789") {
			d.numberedKeys++
		}
	}
	switch {
	case d.format == JSONLines:
		return doubtReplacement(rec)
	case d.count <= headerRows && namesColumns(rec, d.count == 1):
		return doubtHeader(rec, d.count == 1 && !d.headerIsGone)
	case d.headerIsGone && bytes.Equal(rec.key, d.header.key) && bytes.Equal(rec.value, d.header.value):
		return errors.New("it repeats the header, as when files are joined: remove it" + orLiteral)
	case d.headerIsGone && d.count == 1 && differOnlyInDigits(d.header.key, rec.key):
		return fmt.Errorf("the key %.60q is like %.60q in the row that --header skips, so that row may be data: "+
			"leave out --header, or add --literal to skip the row all the same", rec.key, d.header.key)
	case bytes.HasPrefix(rec.bareKey, byteOrderMark):
		return errors.New("it begins with a byte order mark, as when files are joined: import them one by one" + orLiteral)
	case bytes.HasSuffix(rec.bareValue, []byte("\r")):
		return errors.New(`it ends with \r twice: save the file with \n or \r\n` + orLiteral)
	case d.format == CSV:
		return d.addCSV(rec)
	case len(rec.key)+len(rec.value) == 0:
		return errors.New("it has only a tab, which may be an empty row or the empty key: remove it" + orLiteral)
	}
	for _, field := range [][]byte{rec.bareKey, rec.bareValue} {
		if isQuoted(field) {
			return fmt.Errorf("the quotes of %.60s may be data, or a spreadsheet's: save the file as CSV%s", field, orLiteral)
		}
	}
	return nil
}

func (d *doubts) addCSV(rec *record) error {
	if bytes.ContainsAny(rec.bareKey, ";\t") {
		d.splitKeys++
	}
	if bytes.HasPrefix(rec.bareValue, []byte(" ")) {
		d.spacedValues++
	} else if len(rec.bareValue) > 0 {
		d.tightValues++
	}
	switch {
	case len(rec.key) == 0:
		return errors.New("it has a value and no key: add the key" + orLiteral)
	case len(bytes.TrimSpace(rec.bareKey)) < len(rec.bareKey):
		return fmt.Errorf("the key %.60q begins or ends with a space: remove that, or put quotes around the key", rec.key)
	case bytes.HasPrefix(rec.bareKey, []byte("# ")), string(rec.bareKey) == "sep=":
		return fmt.Errorf("%.60q may be a key, or a note about the file: remove the line, or put quotes around the key", rec.key)
	}
	return doubtReplacement(rec)
}

// ofWhole returns what is doubtful about all the records together.
func (d *doubts) ofWhole() error {
	first := &d.first.record
	var err error
	switch {
	case d.count == 0, d.format == JSONLines:
	case d.splitKeys == d.count:
		err = fmt.Errorf("every key has a semicolon or a tab, as %.60q does, so those may separate the columns: save the file with commas, or pass --format tsv for tabs%s", first.key, orLiteral)
	case d.spacedValues > 0 && d.tightValues == 0:
		err = errors.New("from here on, every value without quotes begins with a space: remove the spaces after the commas" + orLiteral)
	case d.headerIsGone && (isBlank(d.header.value) || d.first.hasUsualLabels() && !d.header.isSpeltLikeAHeader()):
		return atLine(d.header.line, fmt.Errorf("--header skips %.60q, which may be a title above the header: remove that line, or add --literal if it is the header", d.header.key))
	case d.headerIsGone:
	case d.first.couldBeHeader():
		err = doubtHeader(first, true)
	case d.numberedKeys < 2, !isLabel(first.key), !isLabel(first.value):
	case len(first.value) == 0 && d.numberedKeys >= d.count-2: // A header may follow it.
		err = fmt.Errorf("%.60q may be a key, or a title: remove the line%s", first.key, orLiteral)
	case d.numberedKeys == d.count-1:
		err = doubtHeader(first, true)
	}
	return atLine(first.line, err)
}

func doubtHeader(rec *record, isFirstRow bool) error {
	fix := "pass --header to skip it"
	if !isFirstRow {
		fix = "remove it and any title above it"
	}
	return fmt.Errorf("%.60q and %.60q may be data, or a header: %s%s", rec.key, rec.value, fix, orLiteral)
}

// doubtReplacement finds the character that decoders put in place of what they cannot read.
func doubtReplacement(rec *record) error {
	const replacement = string(utf8.RuneError)
	if bytes.Contains(rec.key, []byte(replacement)) || bytes.Contains(rec.value, []byte(replacement)) {
		return errors.New("it has a broken character (U+FFFD): export the file again in UTF-8" + orLiteral)
	}
	return nil
}

func namesColumns(rec *record, isFirstRow bool) bool {
	if isFirstRow && isWord(rec.key, "key", "keys") {
		return len(rec.value) > 0 && isLabel(rec.value)
	}
	return isWord(rec.key, "key", "keys", "id", "name", "value") && isWord(rec.value, "value", "values", "key")
}

func isWord(field []byte, words ...string) bool {
	return slices.ContainsFunc(words, func(word string) bool { return bytes.EqualFold(bytes.TrimSpace(field), []byte(word)) })
}

// differOnlyInDigits reports whether two keys both have digits, and are the same without them.
func differOnlyInDigits(a, b []byte) bool {
	stem := func(key []byte) []byte { return bytes.Join(bytes.FieldsFunc(key, unicode.IsDigit), nil) }
	return bytes.ContainsFunc(a, unicode.IsDigit) && bytes.ContainsFunc(b, unicode.IsDigit) && bytes.Equal(stem(a), stem(b))
}

// isLabel reports whether a field could name a column, or be the empty cell beside a title.
func isLabel(field []byte) bool {
	const maxWords = 3
	isOther := func(r rune) bool { return !unicode.IsLetter(r) && r != ' ' && r != '_' }
	return !bytes.ContainsFunc(field, isOther) && len(bytes.Fields(field)) <= maxWords
}

// isQuoted reports whether a field is one that CSV's rules would read otherwise: in quotes, with those within doubled.
func isQuoted(field []byte) bool {
	if len(field) < 2 || field[0] != '"' || field[len(field)-1] != '"' {
		return false
	}
	inner := field[1 : len(field)-1]
	return bytes.Count(inner, []byte(`"`)) == 2*bytes.Count(inner, []byte(`""`))
}
