package kv

import "github.com/perchdb/perch/internal/api/resp"

// An itemForm is a way to show an item in a reply.
type itemForm uint8

const (
	namesOnly itemForm = iota
	valuesOnly
	withValues // two elements
	inPairs    // an array of the two
)

// formOf returns the form for a command that may have been given WITHSCORES or WITHVALUES.
func (c *call) formOf(values bool) itemForm {
	switch {
	case !values:
		return namesOnly
	case c.version == resp.V2:
		return withValues
	}
	return inPairs
}

// elements returns the length of an array of so many items.
func (f itemForm) elements(items int) int {
	if f == withValues {
		return 2 * items
	}
	return items
}

func (c *call) replyNullArray() error { return c.reply(c.version.AppendNullArray(c.out)) }

func (c *call) appendItem(kind byte, it item, form itemForm) {
	c.beginElement()
	if form == inPairs {
		c.out = resp.AppendArray(c.out, 2)
	}
	if form != valuesOnly {
		c.out = resp.AppendBulk(c.out, it.name)
	}
	switch {
	case form == namesOnly:
	case kind == typeSortedSet:
		_ = c.replyScore(scoreOf(it.value))
	default:
		c.out = resp.AppendBulk(c.out, it.value)
	}
}

// appendSpan appends some items of a collection that has trees, within the call's limits.
func (c *call) appendSpan(s collection, ranks span, start end, form itemForm) error {
	err := checkAtOnce(ranks.len())
	if err == nil {
		s.walk(ranks, start, func(it item) bool {
			c.appendItem(s.kind, it, form)
			err = c.withinLimits()
			return err == nil
		})
	}
	return err
}

func (c *call) replySpan(s collection, ranks span, start end, form itemForm) error {
	c.out = resp.AppendArray(c.out, form.elements(ranks.len()))
	return c.appendSpan(s, ranks, start, form)
}

// appendAll appends every item.
func (c *call) appendAll(s collection, form itemForm) error {
	if s.trees != nil {
		return c.appendSpan(s, span{0, c.count(s)}, front, form)
	}
	for rest := s.payload; len(rest) > 0 && !c.overdrawn(); {
		var it item
		it, rest = cutItem(rest, s.kind)
		c.appendItem(s.kind, it, form)
	}
	return nil
}
