package bulk

import (
	"encoding/binary"
	"errors"
	"io"
)

var errHalfCharacter = errors.New("it has a broken character, half of a UTF-16 pair, as when text is cut within an emoji: mend or remove it")

// A pairWatch passes bytes on unchanged. If they are UTF-16, it notes the first line that has half
// a character. The decoder turns any such half into U+FFFD without an error, so two keys would become one.
type pairWatch struct {
	input      io.Reader
	brokenLine int64 // or zero

	isDone    bool
	order     binary.ByteOrder // nil until the byte order mark has come
	unit      []byte           // so far
	lineEnds  int64
	awaitsLow bool
}

func (w *pairWatch) Read(b []byte) (int, error) {
	n, err := w.input.Read(b)
	for i := 0; i < n && !w.isDone; i++ {
		if w.unit = append(w.unit, b[i]); len(w.unit) == 2 {
			w.takeUnit()
			w.unit = w.unit[:0]
		}
	}
	endsWithin := w.awaitsLow || len(w.unit) > 0
	if err == io.EOF && w.order != nil && endsWithin {
		w.noteBroken()
	}
	return n, err
}

func (w *pairWatch) takeUnit() {
	const surrogateBits, high, low = 0xfc00, 0xd800, 0xdc00
	if w.order == nil {
		w.order = map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian}[string(w.unit)]
		w.isDone = w.order == nil
		return
	}
	unit := w.order.Uint16(w.unit)
	if isLow := unit&surrogateBits == low; isLow != w.awaitsLow {
		w.noteBroken()
	} else if unit == '\n' {
		w.lineEnds++
	}
	w.awaitsLow = unit&surrogateBits == high
}

func (w *pairWatch) noteBroken() {
	w.brokenLine = w.lineEnds + 1
	w.isDone = true
}
