package resp

import (
	"encoding/hex"
	"strings"
)

// splitWords appends a line's words to args, following Redis's rules for quotes.
// It removes quotes and escapes in place.
func splitWords(line []byte, args [][]byte) (_ [][]byte, ok bool) {
	for len(line) > 0 {
		if isSpace(line[0]) {
			line = line[1:]
			continue
		}
		n := 0
		for n < len(line) && !isSpace(line[n]) && line[n] != '"' && line[n] != '\'' {
			n++
		}
		word := line[:n]
		if line = line[n:]; len(line) > 0 && !isSpace(line[0]) {
			if word, line, ok = unquote(word, line); !ok {
				return args, false
			}
		}
		args = append(args, word[:len(word):len(word)])
	}
	return args, true
}

// unquote appends the quoted text at the start of line to word.
func unquote(word, line []byte) (_, rest []byte, ok bool) {
	quote := line[0]
	for line = line[1:]; len(line) > 0; {
		if line[0] == quote {
			return word, line[1:], len(line) == 1 || isSpace(line[1])
		}
		b, n := unescape(line, quote)
		word, line = append(word, b), line[n:]
	}
	return nil, nil, false
}

// unescape returns the first byte that text stands for, and the length of its
// spelling.
func unescape(text []byte, quote byte) (byte, int) {
	if text[0] != '\\' || len(text) < 2 || quote == '\'' && text[1] != '\'' {
		return text[0], 1
	}
	if len(text) >= 4 && text[1] == 'x' {
		var b [1]byte
		if _, err := hex.Decode(b[:], text[2:4]); err == nil {
			return b[0], 4
		}
	}
	if i := strings.IndexByte("nrtba", text[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return text[1], 2
}

func isSpace(b byte) bool { return b == ' ' || '\t' <= b && b <= '\r' }
