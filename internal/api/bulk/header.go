package bulk

import (
	"bytes"
	"regexp"
	"strconv"
	"unicode"
)

var (
	// columnLabel matches a few words with the marks that names of columns have, and perhaps a small number.
	columnLabel = regexp.MustCompile(`^[#_$@]?\pL[\pL\pM]*\d{0,3}([ _./(\['&-]+[\pL\pM]+\d{0,3}){0,4}([ _.-]\d{1,2})?[ .:?*#%()\]]*$|^Unnamed: \d$`)

	// usualLabel matches the names that columns usually have, such as player_id and banReason.
	usualLabel = regexp.MustCompile(`(?i)^((account|amount|balance|ban|category|code|column|comment|content|count|customer|data|date|description|e-?mail|field|` +
		`id|identifier|item|key|label|level|login|member|message|name|nick|note|number|player|point|price|product|rank|reason|role|score|session|` +
		`setting|sku|state|status|text|time|title|token|type|uid|url|user|uuid|val|value)s?[ _.-]?)+$`)
)

// A firstRow gathers the evidence on whether an input begins with a header. It could, if both fields
// could name columns, and either they are the usual names or the row is unlike all those below it.
type firstRow struct {
	record
	couldBeLabels bool // and no row below has shown otherwise
	shape         []byte

	rowsBelow   int
	secondKey   []byte
	likeSecond  int // keys below that differ from the second only in their digits
	numbers     int // values below
	shapeRecurs bool
	valueRecurs bool
	scratch     []byte
}

func newFirstRow(rec *record) firstRow {
	f := firstRow{record: rec.clone(), shape: appendShape(nil, rec.key)}
	f.couldBeLabels = f.numbersColumns() || columnLabel.Match(bytes.TrimSpace(f.key)) && columnLabel.Match(bytes.TrimSpace(f.value))
	return f
}

// numbersColumns reports whether the row is like Column1,Column2 or 0,1.
func (f *firstRow) numbersColumns() bool {
	for _, digits := range []string{"01", "12"} {
		stem, found := bytes.CutSuffix(f.key, []byte(digits[:1]))
		if found && string(f.value) == string(stem)+digits[1:] {
			return len(stem) == 0 || columnLabel.Match(f.key)
		}
	}
	return false
}

func (f *firstRow) compare(below *record) {
	const enoughRows = 10_000
	if !f.couldBeLabels || f.rowsBelow == enoughRows {
		return
	}
	if bytes.Equal(f.key, below.key) && bytes.Equal(f.value, below.value) {
		return // Joined files repeat their header.
	}
	f.couldBeLabels = !bytes.Equal(f.key, below.key) && !differOnlyInDigits(f.key, below.key)
	if f.rowsBelow++; f.rowsBelow == 1 {
		f.secondKey = bytes.Clone(below.key)
	}
	if differOnlyInDigits(f.secondKey, below.key) {
		f.likeSecond++
	}
	if _, err := strconv.ParseFloat(string(below.value), 64); err == nil {
		f.numbers++
	}
	f.scratch = appendShape(f.scratch[:0], below.key)
	f.shapeRecurs = f.shapeRecurs || bytes.Equal(f.scratch, f.shape)
	f.valueRecurs = f.valueRecurs || bytes.Equal(below.value, f.value)
}

func (f *firstRow) hasUsualLabels() bool {
	return f.couldBeLabels && f.isSpeltLikeAHeader()
}

func (r *record) isSpeltLikeAHeader() bool {
	return usualLabel.Match(r.key) && usualLabel.Match(r.value)
}

func (f *firstRow) couldBeHeader() bool {
	switch {
	case !f.couldBeLabels, f.rowsBelow == 0:
		return false
	case f.numbersColumns(), f.hasUsualLabels():
		return true
	case f.valueRecurs:
		return false
	case isWord(f.key, "key", "keys", "value", "values"), isWord(f.value, "key", "keys", "value", "values"):
		return true
	case f.rowsBelow == 1:
		return !f.shapeRecurs && usualLabel.Match(f.key)
	}
	return !f.shapeRecurs || f.likeSecond == f.rowsBelow || f.numbers == f.rowsBelow
}

// appendShape appends a key's pattern: "Aa:0" for both Ban:7 and Player:42.
func appendShape(shape, key []byte) []byte {
	for _, r := range string(key) {
		class := byte(r)
		switch {
		case unicode.IsUpper(r):
			class = 'A'
		case unicode.IsLower(r):
			class = 'a'
		case unicode.IsDigit(r):
			class = '0'
		case r > unicode.MaxASCII:
			class = 'x'
		}
		if len(shape) == 0 || shape[len(shape)-1] != class {
			shape = append(shape, class)
		}
	}
	return shape
}
