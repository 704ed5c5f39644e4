package kv

import (
	"encoding/binary"
	"math"

	"github.com/perchdb/perch/internal/api/resp"
)

const (
	defaultScanned  = 10
	maxItemsScanned = 10_000
)

// scanItems makes HSCAN, SSCAN and ZSCAN. They give a small collection in one step, as Redis does.
func scanItems(kind byte) func(*call) error {
	return func(c *call) error {
		cursor, err := parseCursor(c.args[2])
		if err != nil {
			return err
		}
		s, err := c.collection(0, kind)
		if err != nil {
			return err
		}
		options, err := parseScanOptions(c.args[3:], kind)
		if options.namesOnly && c.isOfEarlierRelease() {
			err = ErrSyntax
		}
		if err != nil && s.old.exists() {
			return err
		}
		var next uint32
		if s.trees != nil {
			s, next = c.scanStep(s, cursor, int(min(max(options.count, defaultScanned), maxItemsScanned)))
		}
		count := c.keepMatches(&s, options.pattern)
		if err := c.withinLimits(); err != nil {
			return err
		}
		form := withValues
		if kind == typeSet || options.namesOnly {
			form = namesOnly
		}
		c.out = resp.AppendArray(appendCursor(c.out, uint64(next)), form.elements(count))
		return c.appendAll(s, form)
	}
}

// scanStep returns about count items as the payload of a hash, in which scores are printed, and the next cursor.
func (c *call) scanStep(s collection, cursor uint64, count int) (part collection, next uint32) {
	part.kind = typeHash
	add := func(it item) bool {
		if s.kind == typeSortedSet {
			c.work += workPerPrintedScore
			it.value = resp.AppendFloat(s.trees.orderKey[:0], scoreOf(it.value))
			s.trees.orderKey = it.value
		}
		c.work += len(it.name) + len(it.value)
		part.payload = appendField(appendField(part.payload, it.name), it.value)
		return true
	}
	names := &s.trees.Names
	if names.Len() == 0 {
		c.each(s, add)
		return part, 0
	}
	if cursor > math.MaxUint32 {
		return part, 0
	}
	var last uint32
	s.trees.nameKey = binary.BigEndian.AppendUint32(s.trees.nameKey[:0], uint32(cursor))
	names.Ascend(names.Rank(s.trees.nameKey), names.Len(), func(key, value []byte) bool {
		it := itemOf(typeHash, key, value)
		spread := spreadOf(it.name)
		isFull := count <= 0 || len(part.payload) > scanBytes
		if isFull && spread != last { // No cursor lies between two names with one spread.
			next = spread
			return false
		}
		last = spread
		count--
		return add(it)
	})
	return part, next
}

// keepMatches drops the items whose names do not match, and returns how many are left. It
// stops matching at the call's limits.
func (c *call) keepMatches(s *collection, pattern glob) (count int) {
	budget := (c.allowance - c.spent()) / workPerPatternByte
	if c.allowance == unmetered {
		budget = legacyLimit - c.handled
	}
	left := budget
	kept := s.payload[:0] // in the call's own buffer, unless the transaction has staged it
	if c.staged != nil {
		kept = make([]byte, 0, len(s.payload))
	}
	for rest := s.payload; len(rest) > 0; {
		it, after := cutItem(rest, s.kind)
		if pattern.matches(it.name, &left) {
			kept = append(kept, rest[:len(rest)-len(after)]...)
			count++
		}
		rest = after
	}
	c.work += len(s.payload) + workPerPatternByte*(budget-left)
	if c.allowance == unmetered {
		c.handled += budget - left
	}
	s.payload = kept
	return count
}
