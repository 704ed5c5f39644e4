package kv

import (
	"bytes"
	"iter"
	"math"
	"strings"
)

// maxPatternSize bounds a match, whose work is the product of the two lengths. That keeps
// any key's far below maxWork, but not any item's.
const maxPatternSize = 256

// A glob is a pattern in Redis's syntax: * and ?, [classes] with ^ and ranges, and \.
type glob []byte

var matchAll = glob("*")

func parseGlob(arg []byte) (glob, error) {
	if len(arg) > maxPatternSize {
		return nil, limitErrorf("ERR pattern of %d bytes is too long: use one of at most %d bytes", len(arg), maxPatternSize)
	}
	return bytes.Clone(arg), nil
}

// parseKeysGlob is for SCAN and KEYS, which may also ask for any prefix of a key. To match that takes only one pass.
func parseKeysGlob(arg []byte) (glob, error) {
	if len(arg) > maxPatternSize && len(arg) <= 2*MaxKeySize+1 && string(arg) == PatternFor(string(glob(arg).prefix())) {
		return bytes.Clone(arg), nil
	}
	return parseGlob(arg)
}

var globEscaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// PatternFor returns the pattern of the keys with a prefix.
func PatternFor(prefix string) string { return globEscaper.Replace(prefix) + "*" }

// prefix is what all matches start with. It has the bytes that are escaped, so that a user
// whose keys begin with "[eu]" can name them.
func (g glob) prefix() []byte {
	var escaped []byte // and all before them
	for {
		i := bytes.IndexAny(g, `*?[\`)
		if i < 0 {
			i = len(g)
		}
		if i+1 < len(g) && g[i] == '\\' {
			escaped, g = append(append(escaped, g[:i]...), g[i+1]), g[i+2:]
		} else if escaped == nil {
			return g[:i]
		} else {
			return append(escaped, g[:i]...)
		}
	}
}

// matches goes back only to the last star, which can absorb whatever an earlier one could.
// It takes the bytes of pattern that it reads from budget, and gives up once that is negative.
func (g glob) matches(name []byte, budget *int) bool {
	var afterStar glob
	var resume []byte
	starred := false
	for len(name) > 0 {
		if *budget < 0 {
			return false
		}
		rest, ok := g.cut(name[0])
		*budget -= max(len(g)-len(rest), 1)
		switch {
		case len(g) > 0 && g[0] == '*':
			if len(rest) == 0 && *budget >= len(name) { // The last star takes the rest.
				*budget -= len(name)
				return true
			}
			g = rest
			afterStar, resume, starred = g, name, true
		case ok:
			g, name = rest, name[1:]
		case starred:
			resume = resume[1:]
			g, name = afterStar, resume
		default:
			return false
		}
	}
	*budget -= len(g)
	return len(bytes.TrimLeft(g, "*")) == 0
}

// cut takes the first element off the pattern, and reports whether that matches b.
func (g glob) cut(b byte) (rest glob, ok bool) {
	switch {
	case len(g) == 0:
		return nil, false
	case g[0] == '[':
		return g[1:].cutClass(b)
	case g[0] == '\\' && len(g) > 1:
		return g[2:], g[1] == b
	}
	return g[1:], g[0] == '?' || g[0] == b
}

func (g glob) cutClass(b byte) (rest glob, ok bool) {
	g, negated := bytes.CutPrefix(g, []byte("^"))
	for len(g) > 0 && g[0] != ']' {
		switch {
		case g[0] == '\\' && len(g) > 1:
			g, ok = g[2:], ok || g[1] == b
		case len(g) > 2 && g[1] == '-':
			g, ok = g[3:], ok || min(g[0], g[2]) <= b && b <= max(g[0], g[2])
		default:
			g, ok = g[1:], ok || g[0] == b
		}
	}
	return g[min(len(g), 1):], ok != negated
}

// Matches reports whether a name matches a pattern. The caller must keep both short.
func Matches(pattern, name []byte) bool {
	budget := math.MaxInt
	return glob(pattern).matches(name, &budget)
}

// PatternPrefix returns what all of a pattern's matches start with, or the reply for a pattern that is too long.
func PatternPrefix(pattern []byte) ([]byte, error) {
	g, err := parseGlob(pattern)
	return g.prefix(), err
}

// PatternLiterals yields runs of bytes that every match of a pattern has.
func PatternLiterals(pattern []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for g := glob(pattern); len(g) > 0; {
			length := bytes.IndexAny(g, `*?[\`)
			if length < 0 {
				length = len(g)
			}
			if !yield(g[:length]) || length == len(g) {
				return
			}
			g, _ = g[length:].cut(0)
		}
	}
}

// MatchesWithin is Matches for names of any length. Its result means nothing if it leaves the budget negative.
func MatchesWithin(pattern, name []byte, budget *int) bool {
	return glob(pattern).matches(name, budget)
}
