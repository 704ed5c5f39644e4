package script

import (
	"errors"
	"math"
	"strconv"
	"strings"
)

// Lua leaves some work to C's library, whose rules differ from Go's. This file has C's.

// parseUnsigned is strtoul for a whole text. It takes a sign, and gives the largest number for any beyond.
func parseUnsigned(text string, base int) (n uint64, ok bool) {
	digits, isNegative := strings.CutPrefix(strings.Trim(beforeZeroByte(text), spaces), "-")
	if !isNegative {
		digits = strings.TrimPrefix(digits, "+")
	}
	if base == 16 && len(digits) > 2 && strings.EqualFold(digits[:2], "0x") {
		digits = digits[2:]
	}
	n, err := strconv.ParseUint(digits, base, 64)
	if errors.Is(err, strconv.ErrRange) { // It has not looked at the rest.
		const all = "0123456789abcdefghijklmnopqrstuvwxyz"
		return n, strings.Trim(digits, all[:base]+strings.ToUpper(all[:base])) == ""
	}
	if isNegative {
		n = -n
	}
	return n, err == nil
}

func beforeZeroByte(text string) string {
	text, _, _ = strings.Cut(text, "\x00")
	return text
}

// A conversion is one of printf's. Its precision is negative if none is given.
type conversion struct {
	flags            string
	width, precision int
	verb             string
}

func (c conversion) has(flag string) bool { return strings.Contains(c.flags, flag) }

// unpadded returns what C prints for an argument, before any spaces that fill the width. It reports false where Go prints the same.
func (c conversion) unpadded(a arguments, i int) (text string, ok bool) {
	switch c.verb {
	case "c":
		return string([]byte{byte(a.integer(i))}), true
	case "s":
		const passedWhole = 100 // Lua does not hand so long a string to C.
		if text = a.text(i); c.precision >= 0 || len(text) < passedWhole {
			return beforeZeroByte(substring(text, 1, c.precision)), true
		}
	case "d", "i":
		n := toInt(a.number(i))
		return c.integer(c.sign(n < 0), strings.TrimPrefix(strconv.FormatInt(n, 10), "-")), true
	case "o", "u", "x", "X":
		return c.inItsCase(c.unsigned(toUint(a.number(i)))), true
	case "e", "E", "f", "g", "G":
		if f := a.number(i); !finite(f) {
			return c.inItsCase(c.sign(f < 0) + formatNumber(math.Abs(f), 0)), true
		}
	}
	return "", false
}

func (c conversion) inItsCase(text string) string {
	if strings.ContainsAny(c.verb, "XEG") {
		return strings.ToUpper(text)
	}
	return text
}

func (c conversion) sign(isNegative bool) string {
	switch {
	case isNegative:
		return "-"
	case c.has("+"):
		return "+"
	case c.has(" "):
		return " "
	}
	return ""
}

func (c conversion) unsigned(n uint64) string {
	switch {
	case c.verb == "u":
		return c.integer("", strconv.FormatUint(n, 10))
	case c.verb == "o":
		return c.integer("", strconv.FormatUint(n, 8))
	case c.has("#") && n != 0:
		return c.integer("0x", strconv.FormatUint(n, 16))
	}
	return c.integer("", strconv.FormatUint(n, 16))
}

func (c conversion) integer(prefix, digits string) string {
	least := c.precision
	if least < 0 && c.has("0") && !c.has("-") {
		least = c.width - len(prefix)
	}
	if c.precision == 0 && digits == "0" {
		digits = ""
	}
	digits = strings.Repeat("0", max(least-len(digits), 0)) + digits
	if c.verb == "o" && c.has("#") && !strings.HasPrefix(digits, "0") {
		prefix = "0"
	}
	return prefix + digits
}

// seed48 and next48 are srand48 and lrand48, as POSIX defines them.
func seed48(seed uint32) (state uint64) { return uint64(seed)<<16 | 0x330e }

func next48(state *uint64) uint64 {
	*state = (*state*0x5deece66d + 0xb) % (1 << 48)
	return *state >> 17
}
