package resp

import (
	"bytes"
	"math"
	"strconv"
)

// AppendFloat writes the fewest digits that read back as f, laid out as Valkey does.
func AppendFloat(dst []byte, f float64) []byte {
	switch {
	case math.IsNaN(f):
		return append(dst, "nan"...)
	case math.IsInf(f, 1):
		return append(dst, "inf"...)
	case math.IsInf(f, -1):
		return append(dst, "-inf"...)
	case f == math.Floor(f) && math.Abs(f) <= 1<<62:
		return strconv.AppendInt(dst, int64(f), 10)
	}
	var room [32]byte
	mantissa, power, _ := bytes.Cut(strconv.AppendFloat(room[:0], f, 'e', -1, 64), []byte("e"))
	exponent, _ := strconv.Atoi(string(power))
	_, fraction, _ := bytes.Cut(mantissa, []byte("."))
	zeros := exponent - len(fraction) // after the digits; if negative, places after the point
	plainWhole := zeros >= 0 && zeros <= 7
	plainFraction := zeros < 0 && (zeros > -7 || max(exponent, -exponent) < 4)
	if plainWhole || plainFraction {
		return strconv.AppendFloat(dst, f, 'f', -1, 64)
	}
	dst = append(append(dst, mantissa...), 'e', power[0])
	return append(dst, bytes.TrimLeft(power[1:], "0")...)
}

// maxFloatSize bounds the time that one number takes.
const maxFloatSize = 5 << 10

// ParseFloat takes what C's strtod does, but for NaN and for what is out of range.
func ParseFloat(text []byte) (_ float64, ok bool) {
	if n, isWhole := ParseInt(text); isWhole {
		return float64(n), true
	}
	if len(text) > maxFloatSize || bytes.IndexByte(text, '_') >= 0 {
		return 0, false
	}
	digits, exponent := string(text), "eE"
	if bytes.ContainsAny(text, "xX") {
		if exponent = "pP"; !bytes.ContainsAny(text, exponent) {
			digits += "p0"
		}
	}
	f, err := strconv.ParseFloat(digits, 64)
	if end := bytes.IndexAny(text, exponent); end >= 0 {
		text = text[:end]
	}
	underflows := f == 0 && len(bytes.Trim(text, "+-0.xX")) > 0
	return f, err == nil && !math.IsNaN(f) && !underflows
}
