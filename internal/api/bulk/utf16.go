package bulk

import (
	"bytes"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
)

var utf16Encodings = map[string]encoding.Encoding{
	"\xff\xfe": unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM),
	"\xfe\xff": unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM),
}

// An original keeps the bytes of a text in UTF-16 until their lines are read. The decoder turns
// half of a character into U+FFFD without an error, so two keys would become one.
type original struct {
	unread   bytes.Buffer
	hasBegun bool
	encoding encoding.Encoding // nil for any other text
}

func (o *original) Write(b []byte) (int, error) {
	if !o.hasBegun || o.encoding != nil {
		o.unread.Write(b)
	}
	if !o.hasBegun && o.unread.Len() >= 2 {
		o.hasBegun, o.encoding = true, utf16Encodings[string(o.unread.Next(2))]
	}
	return len(b), nil
}

// goesOnWith reports whether a decoded line gives the next bytes again.
func (o *original) goesOnWith(line []byte) bool {
	if o.encoding == nil {
		return true
	}
	encoded, err := o.encoding.NewEncoder().Bytes(line)
	return err == nil && bytes.Equal(encoded, o.unread.Next(len(encoded)))
}
