package kv

import (
	"bytes"
	"slices"

	"github.com/perchdb/perch/internal/resp"
)

// A collection is a hash or a set. It is one record, whose payload is its items in
// order of name, each part after its length.
//
// So a read of any of its items is a read of one key, with no more to validate than a
// GET, and nothing but the key has to be marked, released or expired. In return each
// command takes time in proportion to the whole, which MaxValueSize bounds.
type collection struct {
	key   int // its index in the call
	kind  byte
	old   value
	items []item // sorted, and no name twice
}

// An item is a field of a hash, or a member of a set, which has no value.
type item struct{ name, value []byte }

func byName(a, b item) int { return bytes.Compare(a.name, b.name) }

// collection loads the i-th key. It is valid until the next load.
func (c *call) collection(i int, kind byte) (collection, error) {
	old, err := c.loadAs(i, kind)
	c.items = c.items[:0]
	for rest := old.payload; len(rest) > 0; {
		var it item
		it.name, it.value, rest = cutItem(rest, kind)
		c.items = append(c.items, it)
	}
	return collection{i, kind, old, c.items}, err
}

func cutItem(payload []byte, kind byte) (name, value, rest []byte) {
	name, rest, _ = cutField(payload)
	if kind == typeHash {
		value, rest, _ = cutField(rest)
	}
	return name, value, rest
}

// onItem makes a command out of a function of the one item that it names. That is the
// usual read, so it does without listing the others.
func onItem(kind byte, run func(c *call, value []byte, found bool) error) func(*call) error {
	return func(c *call) error {
		v, err := c.loadAs(0, kind)
		if err != nil {
			return err
		}
		var name, value []byte
		order := -1
		for rest := v.payload; len(rest) > 0 && order < 0; {
			name, value, rest = cutItem(rest, kind)
			order = bytes.Compare(name, c.args[2])
		}
		if order != 0 {
			return run(c, nil, false)
		}
		return run(c, value, true)
	}
}

// save stores a collection that has changed. An empty one is an absent key.
func (c *call) save(s collection) error {
	if len(s.items) == 0 {
		c.remove(s.key, s.old)
		return nil
	}
	payload := make([]byte, 0, len(s.old.payload))
	for _, it := range s.items {
		payload = appendField(payload, it.name)
		if s.kind == typeHash {
			payload = appendField(payload, it.value)
		}
	}
	return c.update(s.key, s.old, s.kind, payload)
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

func (s collection) find(name []byte) (value []byte, found bool) {
	i, found := slices.BinarySearchFunc(s.items, item{name: name}, byName)
	if !found {
		return nil, false
	}
	return s.items[i].value, true
}

func (s collection) has(name []byte) bool {
	_, found := s.find(name)
	return found
}

// put adds or replaces items, and returns how many names are new. Of two items with
// one name, the later counts.
func (s *collection) put(items ...item) (added int) {
	slices.SortStableFunc(items, byName)
	merged, old := make([]item, 0, len(s.items)+len(items)), s.items
	for i, it := range items {
		if i+1 < len(items) && bytes.Equal(it.name, items[i+1].name) {
			continue
		}
		before, found := slices.BinarySearchFunc(old, it, byName)
		merged, old = append(append(merged, old[:before]...), it), old[before:]
		if found {
			old = old[1:]
		} else {
			added++
		}
	}
	s.items = append(merged, old...)
	return added
}

// filter removes the items that are in another collection, or those that are not,
// and returns how many.
func (s *collection) filter(other collection, keepShared bool) (removed int) {
	before := len(s.items)
	s.items = slices.DeleteFunc(s.items, func(it item) bool { return other.has(it.name) != keepShared })
	return before - len(s.items)
}

// setOf returns a set that belongs to no key.
func setOf(names ...[]byte) (s collection) {
	items := make([]item, len(names))
	for i, name := range names {
		items[i].name = name
	}
	s.put(items...)
	return s
}

func hasItem(c *call, _ []byte, found bool) error { return c.replyBool(found) }
func countItems(c *call, s collection) error      { return c.replyCount(len(s.items)) }

func removeItems(c *call, s collection) error {
	removed := s.filter(setOf(c.args[2:]...), false)
	return c.saveCounted(s, removed)
}

// saveCounted replies with the number of items that came or went.
func (c *call) saveCounted(s collection, changed int) error {
	if changed > 0 {
		if err := c.save(s); err != nil {
			return err
		}
	}
	return c.replyCount(changed)
}

// replyItems follows a header with each item's name and, in a hash, its value.
func (c *call) replyItems(header []byte, s collection) error {
	c.out = header
	for _, it := range s.items {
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
		s.items = slices.DeleteFunc(s.items, func(it item) bool { return !options.pattern.matches(it.name, &c.work) })
		if err := c.withinLimits(); err != nil {
			return err
		}
		elements := len(s.items)
		if kind == typeHash {
			elements *= 2
		}
		return c.replyItems(resp.AppendArray(resp.AppendBulk(resp.AppendArray(c.out, 2), "0"), elements), s)
	}
}
