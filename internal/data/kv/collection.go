package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/data/tree"
)

// A collection is a hash, a set, a sorted set or a list, as one step of a call sees it.
//
// A small one is one record. Its payload is its items, each part after its length: in order of name for a
// hash or a set, and of rank for the others. A large one has its items in pages: see large.go.
//
// Commands work on a small hash or set as it is, at the prices of the releases that had nothing else, and
// whose records may be of up to MaxValueSize. Each walk over its items is a method of call, and charges.
// Every other collection is used through its trees. The payload of a small one is the root of its Order.
type collection struct {
	key      int // its index in the call
	kind     byte
	old      value
	deadline int64 // that it is to be saved with

	payload []byte  // no name is there twice
	trees   *forest // in place of the payload

	isGiven bool // its items are a command's words, so to merge it into a key is an edit
}

// An item is a field of a hash with its value, a member of a sorted set with its score, or else only a name.
type item struct{ name, value []byte }

// collection loads the i-th key. A small hash or set is valid until the next load.
func (c *call) collection(i int, kind byte) (collection, error) {
	return c.open(i, c.load(i), kind)
}

// open takes the i-th key's value.
func (c *call) open(i int, old value, kind byte) (collection, error) {
	s := collection{key: i, kind: kind, old: old, deadline: old.deadline}
	if c.op != nil && !old.exists() {
		s.deadline = c.op.restoredDeadline
	}
	switch {
	case old.kind == kind|flagLarge:
		s.trees = c.openForest(kind, old.summary().generation)
	case old.kind != kind && old.exists():
		return collection{key: i, kind: kind}, errWrongType
	case isOrdered(kind):
		c.fillOrder(&s, old.payload)
	default:
		s.payload = old.payload
	}
	return s, nil
}

// keptCollection loads one that outlives later loads.
func (c *call) keptCollection(i int, kind byte) (collection, error) {
	s, err := c.collection(i, kind)
	c.scratch = nil
	return s, err
}

func (s collection) isEmpty() bool {
	if s.trees != nil {
		return s.ranked().Len() == 0
	}
	return len(s.payload) == 0
}

// each visits all items, until visit returns false.
func (c *call) each(s collection, visit func(item) bool) {
	if s.trees != nil {
		s.walk(span{0, c.count(s)}, front, visit)
		return
	}
	for rest, more := s.payload, true; len(rest) > 0 && more; {
		var it item
		it, rest = cutItem(rest, s.kind)
		c.work += workPerItemCounted
		more = visit(it)
	}
}

func cutItem(payload []byte, kind byte) (it item, rest []byte) {
	it.name, rest = cutPart(payload)
	if kind == typeHash {
		it.value, rest = cutPart(rest)
	}
	return it, rest
}

func cutPart(b []byte) (part, rest []byte) { return tree.CutPart(b) }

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
	if s.trees != nil {
		return s.ranked().Len()
	}
	for rest := s.payload; len(rest) > 0; n++ {
		_, rest = cutItem(rest, s.kind)
	}
	c.work += workPerItemCounted * n
	return n
}

// find looks for one item.
func (c *call) find(s collection, name []byte) (value []byte, found bool) {
	if f := s.trees; f != nil && f.Names.Len() > 0 {
		return f.Names.Find(f.keyOfName(name))
	} else if f != nil {
		return findUnindexed(s, name)
	}
	rest := c.skipBefore(s.payload, s.kind, name)
	if it, _ := cutItem(rest, s.kind); len(rest) > 0 && bytes.Equal(it.name, name) {
		return it.value, true
	}
	return nil, false
}

// indexItems notes in starts where each item of a payload begins.
func (c *call) indexItems(s collection) {
	c.starts = slices.Grow(c.starts[:0], c.count(s))
	for rest := s.payload; len(rest) > 0; _, rest = cutItem(rest, s.kind) {
		c.starts = append(c.starts, uint32(len(s.payload)-len(rest)))
	}
	c.work += workPerItemCounted * len(c.starts)
}

// replyFound looks for each of the items that the command names, and replies with an array.
func (c *call) replyFound(s collection, reply func(value []byte, found bool) error) error {
	if s.trees != nil {
		return c.replyEach(len(c.args)-2, func(i int) error { return reply(c.find(s, c.args[2+i])) })
	}
	c.indexItems(s)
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
	s, width, size := collection{kind: kind, isGiven: true}, 1, 0
	if kind == typeHash {
		width = 2
	}
	for _, word := range words {
		size += 3 + len(word)
	}
	if !c.attempt(sortWork(len(words)/width, size)) {
		return s
	}
	// Most comparisons need only the first bytes of a name, which saves a cache miss.
	type place struct {
		prefix uint64
		index  int
	}
	places := slices.Grow(make([]place, 0, 16), len(words)/width)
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
	s.payload = c.buffer(size)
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

// buffer returns an empty one for items, which lasts until the call's next run. An op's first few make no garbage.
func (c *call) buffer(size int) []byte {
	const reused = 4 * tree.SmallSize
	start := len(c.buffers)
	if c.op == nil || start+size > reused {
		return make([]byte, 0, size)
	}
	c.buffers = slices.Grow(c.buffers, reused-start)[:start+size]
	return c.buffers[start : start : start+size]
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
	isNoted := c.takesNotes && other.isGiven
	first, second := s.payload, other.payload
	if len(second) == 0 && rule.onlyFirst {
		return 0
	}
	if !c.afford(len(first) + len(second)) {
		return 0
	}
	merged := c.buffer(len(first) + len(second))
	for len(first) > 0 && len(second) > 0 {
		c.work += workPerComparison
		b, afterB := cutItem(second, other.kind)
		rest := c.skipBefore(first, s.kind, b.name)
		if rule.onlyFirst {
			merged = append(merged, first[:len(first)-len(rest)]...)
		}
		first = rest
		keep, sharedBefore := rule.onlySecond, shared
		if a, afterA := cutItem(first, s.kind); len(first) > 0 && bytes.Equal(a.name, b.name) {
			first = afterA
			keep = rule.shared
			shared++
		}
		if isNoted {
			c.noteMerged(s, b, rule, shared > sharedBefore)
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
	for isNoted && len(second) > 0 {
		var b item
		b, second = cutItem(second, other.kind)
		c.noteMerged(s, b, rule, false)
	}
	s.payload = merged
	return shared
}

// put adds members to a set, or fields and their values in turn to a hash. It returns how many names are new.
func (c *call) put(s *collection, words [][]byte) (added int) {
	f := s.trees
	if f == nil {
		return c.putAll(s, c.collect(s.kind, words))
	}
	before := f.Names.Len()
	for len(words) > 0 && !f.Broken() {
		it := item{name: words[0]}
		if words = words[1:]; s.kind == typeHash {
			it.value, words = words[0], words[1:]
		}
		c.work += len(it.name) + len(it.value)
		c.notePut(s, it.name, it.value, f.Names.Put(f.keyOfName(it.name), it.value))
	}
	return f.Names.Len() - before
}

// putAll is put for two small collections.
func (c *call) putAll(s *collection, items collection) (added int) {
	return c.count(items) - c.merge(s, items, union)
}

// take removes names from a hash or a set, and returns how many were there.
func (c *call) take(s *collection, names [][]byte) (removed int) {
	f := s.trees
	if f == nil {
		return c.merge(s, c.collect(typeSet, names), difference)
	}
	before := f.Names.Len()
	for i := 0; i < len(names) && !f.Broken(); i++ {
		if f.Names.Delete(f.keyOfName(names[i])) {
			c.noteRemoved(s, names[i])
		}
	}
	return before - f.Names.Len()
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
	removed := c.take(&s, c.args[2:])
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
