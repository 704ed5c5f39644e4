package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/notice"
)

// A collection is a hash or a set. It is one record, whose payload is its items in
// order of name, each part after its length.
//
// So a read of any of its items is a read of one key, with no more to validate than a
// GET, and nothing but the key has to be marked, released or expired. In return each
// command takes time in proportion to the whole, which MaxValueSize bounds.
//
// Commands work on the payload as it is. A slice of its items would be twelve times the
// size of a set of short members. Each walk over the items is a method of call, and charges.
type collection struct {
	key     int // its index in the call
	kind    byte
	old     value
	payload []byte // no name is there twice
}

// An item is a field of a hash, or a member of a set, which has no value.
type item struct{ name, value []byte }

// collection loads the i-th key. It is valid until the next load.
func (c *call) collection(i int, kind byte) (collection, error) {
	old, err := c.loadAs(i, kind)
	return collection{i, kind, old, old.payload}, err
}

func cutItem(payload []byte, kind byte) (it item, rest []byte) {
	it.name, rest = cutPart(payload)
	if kind == typeHash {
		it.value, rest = cutPart(rest)
	}
	return it, rest
}

// cutPart is cutField, and quicker for a short part.
func cutPart(b []byte) (part, rest []byte) {
	if len(b) > 0 && b[0] < 0x80 && int(b[0]) < len(b) {
		end := 1 + int(b[0])
		return b[1:end:end], b[end:]
	}
	part, rest, _ = cutField(b)
	return part, rest
}

// skipBefore returns the items from the first whose name is not below the given one.
func (c *call) skipBefore(payload []byte, kind byte, name []byte) []byte {
	for len(payload) > 0 {
		c.work += workPerComparison
		first, rest := cutPart(payload)
		if bytes.Compare(first, name) >= 0 {
			break
		}
		if kind == typeHash {
			_, rest = cutPart(rest)
		}
		payload = rest
	}
	return payload
}

// count returns the number of items.
func (c *call) count(s collection) (n int) {
	for rest := s.payload; len(rest) > 0; n++ {
		_, rest = cutItem(rest, s.kind)
	}
	c.work += workPerItemCounted * n
	return n
}

// find looks for one item.
func (c *call) find(s collection, name []byte) (value []byte, found bool) {
	rest := c.skipBefore(s.payload, s.kind, name)
	if it, _ := cutItem(rest, s.kind); len(rest) > 0 && bytes.Equal(it.name, name) {
		return it.value, true
	}
	return nil, false
}

// replyFound looks for each of the items that the command names, and replies with an array.
func (c *call) replyFound(s collection, reply func(value []byte, found bool) error) error {
	c.starts = slices.Grow(c.starts[:0], c.count(s))
	for rest := s.payload; len(rest) > 0; _, rest = cutItem(rest, s.kind) {
		c.starts = append(c.starts, uint32(len(s.payload)-len(rest)))
	}
	c.work += workPerItemCounted * len(c.starts)
	return c.replyEach(len(c.args)-2, func(i int) error {
		c.work += workPerComparison * bits.Len(uint(len(c.starts)))
		at, found := slices.BinarySearchFunc(c.starts, c.args[2+i], func(start uint32, name []byte) int {
			it, _ := cutItem(s.payload[start:], s.kind)
			return bytes.Compare(it.name, name)
		})
		if !found {
			return reply(nil, false)
		}
		it, _ := cutItem(s.payload[c.starts[at]:], s.kind)
		return reply(it.value, true)
	})
}

// collect makes a collection that belongs to no key, out of members or else of fields and
// their values in turn. Of two items with one name, the later counts.
func (c *call) collect(kind byte, words [][]byte) collection {
	s, width, size := collection{kind: kind}, 1, 0
	if kind == typeHash {
		width = 2
	}
	for _, word := range words {
		size += 3 + len(word)
	}
	if !c.afford(sortWork(len(words)/width, size)) {
		return s
	}
	// Most comparisons need only the first bytes of a name, which saves a cache miss.
	type place struct {
		prefix uint64
		index  int
	}
	places := make([]place, 0, len(words)/width)
	for i := 0; i < len(words); i += width {
		var prefix [8]byte
		copy(prefix[:], words[i])
		places = append(places, place{binary.BigEndian.Uint64(prefix[:]), i})
	}
	slices.SortFunc(places, func(a, b place) int {
		if a.prefix != b.prefix {
			return cmp.Compare(a.prefix, b.prefix)
		}
		return cmp.Or(bytes.Compare(words[a.index], words[b.index]), a.index-b.index)
	})
	s.payload = make([]byte, 0, size)
	for i, p := range places {
		if i+1 < len(places) && bytes.Equal(words[p.index], words[places[i+1].index]) {
			continue
		}
		for _, word := range words[p.index : p.index+width] {
			s.payload = appendField(s.payload, word)
		}
	}
	return s
}

func sortWork(items, size int) int { return workPerComparison*items*bits.Len(uint(items)) + size }

// A mergeRule says which items of two collections go into the result.
type mergeRule struct{ onlyFirst, shared, onlySecond bool }

var (
	union        = mergeRule{onlyFirst: true, shared: true, onlySecond: true}
	intersection = mergeRule{shared: true}
	difference   = mergeRule{onlyFirst: true}
)

// merge changes s by another collection, and returns how many names the two share. A shared
// item takes the other's value. The old payload stays as it is.
func (c *call) merge(s *collection, other collection, rule mergeRule) (shared int) {
	first, second := s.payload, other.payload
	if len(second) == 0 && rule.onlyFirst {
		return 0
	}
	if !c.afford(len(first) + len(second)) {
		return 0
	}
	merged := make([]byte, 0, len(first)+len(second))
	for len(first) > 0 && len(second) > 0 {
		c.work += workPerComparison
		b, afterB := cutItem(second, other.kind)
		rest := c.skipBefore(first, s.kind, b.name)
		if rule.onlyFirst {
			merged = append(merged, first[:len(first)-len(rest)]...)
		}
		first = rest
		keep := rule.onlySecond
		if a, afterA := cutItem(first, s.kind); len(first) > 0 && bytes.Equal(a.name, b.name) {
			first = afterA
			keep = rule.shared
			shared++
		}
		if keep {
			merged = append(merged, second[:len(second)-len(afterB)]...)
		}
		second = afterB
	}
	if rule.onlyFirst {
		merged = append(merged, first...)
	}
	if rule.onlySecond {
		merged = append(merged, second...)
	}
	s.payload = merged
	return shared
}

// put adds or replaces items, and returns how many names are new.
func (c *call) put(s *collection, items collection) (added int) {
	return c.count(items) - c.merge(s, items, union)
}

// save stores a collection that has changed. An empty one is an absent key.
func (c *call) save(s collection) error {
	if len(s.payload) == 0 {
		c.remove(s.key, s.old)
		return nil
	}
	return c.update(s.key, s.old, s.kind, s.payload)
}

func onHash(run func(*call, collection) error) func(*call) error { return on(typeHash, run) }
func onSet(run func(*call, collection) error) func(*call) error  { return on(typeSet, run) }

// on makes a command out of a function of its key's collection.
func on(kind byte, run func(*call, collection) error) func(*call) error {
	return func(c *call) error {
		s, err := c.collection(0, kind)
		if err != nil {
			return err
		}
		return run(c, s)
	}
}

// onItem makes a command out of a function of the one item that it names.
func onItem(kind byte, run func(c *call, value []byte, found bool) error) func(*call) error {
	return func(c *call) error {
		s, err := c.collection(0, kind)
		if err != nil {
			return err
		}
		value, found := c.find(s, c.args[2])
		return run(c, value, found)
	}
}

func hasItem(c *call, _ []byte, found bool) error { return c.replyBool(found) }
func countItems(c *call, s collection) error      { return c.replyCount(c.count(s)) }

func removeItems(c *call, s collection) error {
	removed := c.merge(&s, c.collect(typeSet, c.args[2:]), difference)
	if s.kind == typeHash {
		return c.saveCounted(s, removed, eventHdel)
	}
	return c.saveCounted(s, removed, eventSrem)
}

// saveCounted replies with the number of items that came or went.
func (c *call) saveCounted(s collection, changed int, event *notice.Event) error {
	if changed > 0 {
		if err := c.saveRaising(s, event); err != nil {
			return err
		}
	}
	return c.replyCount(changed)
}

// replyItems appends each item's name and, in a hash, its value.
func (c *call) replyItems(s collection) error {
	for rest := s.payload; len(rest) > 0 && !c.overdrawn(); {
		var it item
		it, rest = cutItem(rest, s.kind)
		c.beginElement()
		c.out = resp.AppendBulk(c.out, it.name)
		if s.kind == typeHash {
			c.out = resp.AppendBulk(c.out, it.value)
		}
	}
	return nil
}

// scanItems gives the whole collection in one step, as Redis does for a small one.
func scanItems(kind byte) func(*call) error {
	return func(c *call) error {
		if _, err := parseCursor(c.args[2]); err != nil {
			return err
		}
		s, err := c.collection(0, kind)
		if err != nil {
			return err
		}
		options, err := parseScanOptions(c.args[3:], false)
		if err != nil && s.old.exists() {
			return err
		}
		elements := c.keepMatches(&s, options.pattern)
		if err := c.withinLimits(); err != nil {
			return err
		}
		if kind == typeHash {
			elements *= 2
		}
		c.out = resp.AppendArray(resp.AppendBulk(resp.AppendArray(c.out, 2), "0"), elements)
		return c.replyItems(s)
	}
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
