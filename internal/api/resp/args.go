package resp

import "math"

// Is reports whether arg is word in any case. The word is upper-case ASCII.
func Is(arg []byte, word string) bool {
	if len(arg) != len(word) {
		return false
	}
	for i, b := range arg {
		if Upper(b) != word[i] {
			return false
		}
	}
	return true
}

// Upper folds ASCII only, as Redis does.
func Upper(b byte) byte {
	if 'a' <= b && b <= 'z' {
		return b - 'a' + 'A'
	}
	return b
}

// MaxName is room for the name of any command.
const MaxName = 24

// AppendUpper appends a word in upper case.
func AppendUpper(dst, word []byte) []byte {
	for _, b := range word {
		dst = append(dst, Upper(b))
	}
	return dst
}

// ParseInt reads an integer as strictly as Redis does: only the text that
// printing the number would give.
func ParseInt(text []byte) (int64, bool) {
	digits, limit := text, uint64(math.MaxInt64)
	negative := len(text) > 0 && text[0] == '-'
	if negative {
		digits, limit = text[1:], limit+1
	}
	if len(digits) == 0 || len(digits) > 19 || digits[0] == '0' && len(text) > 1 {
		return 0, false
	}
	var n uint64
	for _, b := range digits {
		if b-'0' > 9 {
			return 0, false
		}
		n = 10*n + uint64(b-'0')
	}
	if n > limit {
		return 0, false
	}
	if negative {
		n = -n
	}
	return int64(n), true
}
