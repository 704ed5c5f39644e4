package kv

import (
	"errors"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/blocking"
)

// This file has the pops that lists and sorted sets share. In the log no pop waits: BLPOP and its kin make
// one attempt, as they do in a transaction. Whoever serves their client makes the next: see package blocking.

var errPopCount = errors.New("ERR count should be greater than 0")

// pop replies with the items at one end of a list or a sorted set, and removes them.
func (c *call) pop(s collection, taken span, at end, form itemForm) error {
	if err := c.appendSpan(s, taken, at, form); err != nil || taken.len() == 0 {
		return err
	}
	c.op.hasPopped = true
	if s.kind == typeSortedSet {
		c.removeRanks(&s, taken)
		return c.saveRaising(s, at.pick(eventZpopMin, eventZpopMax))
	}
	c.notePopped(s, c.count(s), at, taken.len())
	s.trees.Order.Cut(taken.from, taken.to)
	return c.saveRaising(s, at.pick(eventLpop, eventRpop))
}

// firstFilled returns the first of the call's collections that exists.
func (c *call) firstFilled(kind byte) (s collection, found bool, err error) {
	for i := range c.keys {
		if c.head(i).exists() {
			s, err = c.collection(i, kind)
			return s, true, err
		}
	}
	return s, false, nil
}

// popFirst makes BLPOP, BRPOP, BZPOPMIN and BZPOPMAX.
func popFirst(kind byte, at end) func(*call) error {
	return func(c *call) error {
		if err := c.checkTimeout(c.args[len(c.args)-1]); err != nil {
			return err
		}
		s, found, err := c.firstFilled(kind)
		if err != nil {
			return err
		}
		if !found {
			return c.replyNullArray()
		}
		form, elements := namesOnly, 2
		if kind == typeSortedSet {
			form, elements = withValues, 3
		}
		c.out = resp.AppendBulk(resp.AppendArray(c.out, elements), c.keys[s.key])
		return c.pop(s, at.span(1, c.count(s)), at, form)
	}
}

// popSeveral makes LMPOP, ZMPOP and their blocking forms, which have a timeout before their number of keys.
func popSeveral(kind byte, keys KeySpec) func(*call) error {
	return func(c *call) error {
		at, count, err := parsePopOptions(kind, c.args[keys.numberAt():])
		if err != nil {
			return err
		}
		if err := c.checkTimeout(c.args[1:keys.numberAt()]...); err != nil {
			return err
		}
		s, found, err := c.firstFilled(kind)
		if err != nil {
			return err
		}
		if !found {
			return c.replyNullArray()
		}
		taken := at.span(count, c.count(s))
		c.out = resp.AppendArray(resp.AppendBulk(resp.AppendArray(c.out, 2), c.keys[s.key]), taken.len())
		if kind == typeSortedSet {
			return c.pop(s, taken, at, inPairs)
		}
		return c.pop(s, taken, at, namesOnly)
	}
}

// parsePopOptions reads "numkeys key… end [COUNT count]".
func parsePopOptions(kind byte, args [][]byte) (at end, count int64, err error) {
	keys, err := parseAtLeast(args[0], 1, errNoKeys)
	if err != nil {
		return at, 0, err
	}
	if keys > int64(len(args)-2) {
		return at, 0, ErrSyntax
	}
	args = args[1+keys:]
	if at, err = parseEnd(kind, args[0]); err != nil || len(args) == 1 {
		return at, 1, err
	}
	if len(args) < 3 || !resp.Is(args[1], "COUNT") {
		return at, 0, ErrSyntax
	}
	if count, err = parseAtLeast(args[2], 1, errPopCount); err == nil && len(args) > 3 {
		err = ErrSyntax
	}
	return at, count, err
}

// checkTimeout checks the timeout, if the command has one.
func (c *call) checkTimeout(timeout ...[]byte) (err error) {
	if len(timeout) > 0 && c.afford(scoreWork(timeout[0])) {
		_, err = blocking.ParseTimeout(timeout[0])
	}
	return err
}
