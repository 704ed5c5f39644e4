package kv

import (
	"bytes"
	"errors"
	"math"
	"math/big"
	"strconv"

	"github.com/perchdb/perch/internal/api/resp"
)

var (
	errOverflow          = errors.New("ERR increment or decrement would overflow")
	errDecrementOverflow = errors.New("ERR decrement would overflow")
	errNotFloat          = errors.New("ERR value is not a valid float")
	errNotFinite         = errors.New("ERR increment would produce NaN or Infinity")
)

func incr(c *call) error { return c.add(1) }
func decr(c *call) error { return c.add(-1) }

func incrBy(c *call) error {
	step, ok := resp.ParseInt(c.args[2])
	if !ok {
		return errNotInteger
	}
	return c.add(step)
}

func decrBy(c *call) error {
	switch step, ok := resp.ParseInt(c.args[2]); {
	case !ok:
		return errNotInteger
	case step == math.MinInt64:
		return errDecrementOverflow
	default:
		return c.add(-step)
	}
}

func (c *call) add(step int64) error {
	old, err := c.loadAs(0, typeString)
	if err != nil {
		return err
	}
	n, ok := resp.ParseInt(old.payload)
	if old.exists() && !ok {
		return errNotInteger
	}
	if overflows(n, step) {
		return errOverflow
	}
	var digits [20]byte
	c.store(0, old, value{typeString, old.deadline, strconv.AppendInt(digits[:0], n+step, 10)})
	c.raise(0, eventIncrBy)
	return c.replyInt(n + step)
}

func overflows(n, step int64) bool { return (n+step < n) != (step < 0) }

func incrByFloat(c *call, old value) error {
	n, ok1 := c.parseFloat(old.payload)
	step, ok2 := c.parseFloat(c.args[2])
	if old.exists() && !ok1 || !ok2 {
		return errNotFloat
	}
	sum, err := addFloats(n, step)
	if err != nil {
		return err
	}
	c.store(0, old, value{typeString, old.deadline, sum})
	c.raise(0, eventIncrByFloat)
	return c.replyBulk(sum)
}

// Redis counts in x86's long double, and prints 17 decimals. Package big gives the
// same digits, on every processor.
const (
	floatPrecision = 64
	floatDecimals  = 17
	maxFloatSize   = 5 << 10
	maxExponent    = 1074 // binary, in either direction
)

// parseFloat returns zero for text that is not a number. It takes only the range of
// a float64, because a huge exponent would cost a huge number of digits.
func (c *call) parseFloat(text []byte) (_ *big.Float, ok bool) {
	zero := new(big.Float).SetPrec(floatPrecision)
	if len(text) > maxFloatSize {
		return zero, false
	}
	rough, err := strconv.ParseFloat(string(text), 64)
	_, exponent := math.Frexp(rough) // printing the sum takes a digit for each
	c.work += workPerFloat + workPerFloatDigit*(len(text)+max(exponent, -exponent))
	switch {
	case err != nil || math.IsNaN(rough):
		return zero, false
	case rough == 0 || math.IsInf(rough, 0):
		return zero.SetFloat64(rough), true
	}
	if n, _, err := big.ParseFloat(string(text), 10, floatPrecision, big.ToNearestEven); err == nil {
		return n, true
	}
	return zero, false
}

func addFloats(n, step *big.Float) ([]byte, error) {
	if n.IsInf() || step.IsInf() {
		return nil, errNotFinite
	}
	if rough, _ := n.Add(n, step).Float64(); math.IsInf(rough, 0) {
		return nil, errNotFinite
	}
	sum := bytes.TrimSuffix(bytes.TrimRight(n.Append(nil, 'f', floatDecimals), "0"), []byte("."))
	if string(sum) == "-0" {
		return sum[1:], nil
	}
	return sum, nil
}
