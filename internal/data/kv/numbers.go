package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/perchdb/perch/internal/api/resp"
)

// This file reads the counts and the scores that commands on collections take.

// Valkey's own texts.
var (
	errNotPositive = errors.New("ERR value is out of range, must be positive")
	errNoOpposite  = errors.New("ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807")
	errNoKeys      = errors.New("ERR numkeys should be greater than 0")
)

// parseAtLeast has one error for a number that is too low, and for what is no number.
func parseAtLeast(arg []byte, least int64, otherwise error) (int64, error) {
	n, ok := resp.ParseInt(arg)
	if !ok || n < least {
		return 0, otherwise
	}
	return n, nil
}

// parseSigned reads a number that can be negated.
func parseSigned(arg []byte) (int64, error) {
	n, ok := resp.ParseInt(arg)
	switch {
	case !ok:
		return 0, errNotInteger
	case n == math.MinInt64:
		return 0, errNoOpposite
	}
	return n, nil
}

// optionalCount reads the count that may follow a pop's key.
func (c *call) optionalCount() (count int64, given bool, err error) {
	switch len(c.args) {
	case 2:
		return 1, false, nil
	case 3:
		count, err = parseAtLeast(c.args[2], 0, errNotPositive)
		return count, true, err
	}
	return 0, false, ErrSyntax
}

// scoreWork is the price of resp.ParseFloat. A number that lies between two doubles takes time with its digits and its exponent.
func scoreWork(text []byte) int {
	const plain, long, extreme = 64, 4 << 10, 48 << 10
	exponent := max(bytes.IndexByte(text, 'e'), bytes.IndexByte(text, 'E'))
	switch {
	case len(text) > 100, exponent >= 0 && len(bytes.TrimLeft(text[exponent+1:], "+-")) > 2:
		return extreme
	case len(text) > 24, exponent >= 0:
		return long
	}
	return plain
}

func (c *call) parseScore(text []byte) (_ float64, ok bool) {
	if !c.afford(scoreWork(text)) {
		return 0, false
	}
	return resp.ParseFloat(text)
}

// A score is kept as eight bytes that sort as the numbers do.
const (
	scoreSize = 8
	signBit   = 1 << 63

	workPerPrintedScore = 128
)

// sortable returns a score's bytes as a number. Minus zero becomes zero.
func sortable(score float64) uint64 {
	if score < 0 {
		return ^math.Float64bits(score)
	}
	return math.Float64bits(score) | signBit
}

func appendScore(dst []byte, score float64) []byte {
	return binary.BigEndian.AppendUint64(dst, sortable(score))
}

// scoreOf undoes appendScore. A member of a plain set has no bytes for a score, and counts as one.
func scoreOf(kept []byte) float64 {
	if len(kept) != scoreSize {
		return 1
	}
	bits := binary.BigEndian.Uint64(kept)
	if bits&signBit == 0 {
		return math.Float64frombits(^bits)
	}
	return math.Float64frombits(bits &^ signBit)
}

func (c *call) replyScore(score float64) error {
	var digits [32]byte
	c.work += workPerPrintedScore
	return c.reply(c.version.AppendDouble(c.out, resp.AppendFloat(digits[:0], score)))
}
