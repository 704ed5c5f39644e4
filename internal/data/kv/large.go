package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/data/tree"
)

// A collection whose items take more than tree.SmallSize is large (R31). They are then in the pages of two trees:
//
//	            Names                       Order
//	hash        spread:32 | field -> value
//	set         spread:32 | member
//	sorted set  spread:32 | member -> score  score:64 | member
//	list                                     element, by rank
//
// A name's spread is its hash. It is the cursor of HSCAN and its kin, which therefore works on any node, and after any change.
const spreadSize = 4

const (
	// workPerSpread is the price of hashing and sorting an item, when its collection becomes large.
	workPerSpread = 128

	// maxItemsAtOnce is more than the limits on work and replies allow. It refuses the rest without trying.
	maxItemsAtOnce = 1 << 20
)

var errTooManyMembers = fmt.Errorf("ERR a collection holds at most %d members: spread them over several keys", tree.MaxItems)

// checkAtOnce comes before a command handles n items.
func checkAtOnce(n int) error {
	if n > maxItemsAtOnce {
		return limitErrorf("ERR the command is too much work, and had no effect: take the %d members in parts, by range or with HSCAN, SSCAN or ZSCAN", n)
	}
	return nil
}

// A summary is the payload of a large collection's own record. Only the generation bears on results. The rest is for estimates, and for waiters.
//
//	generation:64 | size of the widest item:32 | size of the head:16 | height of Names:8 | height of Order:8 | its items:32
type summary struct {
	generation               uint64
	widest, headSize         int
	namesHeight, orderHeight int
	orderLen                 int
}

const summarySize = 20

func (f *forest) appendSummary(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint64(dst, f.generation)
	dst = binary.BigEndian.AppendUint32(dst, uint32(f.Widest()))
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(f.head)))
	dst = append(dst, byte(f.Names.Height()), byte(f.Order.Height()))
	return binary.BigEndian.AppendUint32(dst, uint32(f.Order.Len()))
}

// summary returns the zero value unless v is a large collection.
func (v value) summary() summary {
	p := v.payload
	if !v.isLarge() || len(p) != summarySize {
		return summary{}
	}
	return summary{
		generation:  binary.BigEndian.Uint64(p),
		widest:      int(binary.BigEndian.Uint32(p[8:])),
		headSize:    int(binary.BigEndian.Uint16(p[12:])),
		namesHeight: int(p[14]),
		orderHeight: int(p[15]),
		orderLen:    int(binary.BigEndian.Uint32(p[16:])),
	}
}

func spreadOf(name []byte) uint32 { return uint32(xxh3.Hash(name) >> 32) }

// keyOfName returns a key of Names, which is valid until the next call.
func (f *forest) keyOfName(name []byte) []byte {
	f.nameKey = append(binary.BigEndian.AppendUint32(f.nameKey[:0], spreadOf(name)), name...)
	return f.nameKey
}

// split cuts a key in two. It may be too short if it comes from a read that does not count.
func split(key []byte, at int) (start, rest []byte) {
	at = min(at, len(key))
	return key[:at], key[at:]
}

// ranked returns the tree in which a collection's items have their ranks. There must be trees.
func (s collection) ranked() *tree.Tree {
	if isOrdered(s.kind) {
		return &s.trees.Order
	}
	return &s.trees.Names
}

// itemOf takes apart an item of the ranked tree. In a sorted set, its value is its score.
func itemOf(kind byte, key, value []byte) item {
	switch kind {
	case typeList:
	case typeSortedSet:
		value, key = split(key, scoreSize)
	default:
		_, key = split(key, spreadSize)
	}
	return item{key, value}
}

// fillNames builds Names for a collection that is becoming large.
func (c *call) fillNames(s *collection) {
	count := c.count(*s)
	if !c.attempt(workPerSpread * count) {
		return
	}
	items := make([]item, 0, count)
	order := make([]uint64, 0, count) // spread:32 | index:32
	size := 0
	c.each(*s, func(it item) bool {
		order = append(order, uint64(spreadOf(it.name))<<32|uint64(len(items)))
		items = append(items, it)
		size += spreadSize + len(it.name) + len(it.value) + 6
		return true
	})
	slices.SortFunc(order, func(a, b uint64) int {
		if a>>32 != b>>32 {
			return cmp.Compare(a, b)
		}
		return bytes.Compare(items[uint32(a)].name, items[uint32(b)].name)
	})
	if s.trees == nil {
		s.trees = c.newForest(s.kind)
	}
	c.work += size
	leaf := make([]byte, 0, size)
	for _, place := range order {
		it := items[uint32(place)]
		leaf = appendField(leaf, s.trees.keyOfName(it.name))
		if s.kind != typeSet {
			leaf = appendField(leaf, it.value)
		}
	}
	s.trees.Names.Fill(leaf, tree.ByKey)
	s.payload = nil
}

// save stores a collection that has changed, in the form that suits its size. An empty one is an absent key.
func (c *call) save(s collection) error {
	if s.trees == nil && len(s.payload) > tree.SmallSize && !c.isOfEarlierRelease() {
		c.fillNames(&s)
	}
	if s.trees != nil && s.ranked().Height() > 0 {
		return c.saveLarge(s)
	}
	if s.trees != nil {
		s.payload = c.smallPayload(s)
		s.trees.Names.Cut(0, s.trees.Names.Len())
	}
	if err := c.checkForests(); err != nil {
		return err
	}
	if s.trees != nil && s.trees.generation != 0 {
		s.trees.writeChanges()
		c.endGeneration(s.trees.generation)
		s.old.kind = s.kind // so that store sees no pages to be freed
	}
	if len(s.payload) == 0 {
		c.remove(s.key, s.old)
		return nil
	}
	if len(s.payload) > MaxValueSize {
		return errValueSize
	}
	c.store(s.key, s.old, value{s.kind, s.deadline, s.payload})
	return nil
}

// smallPayload is for a collection whose ranked tree has no pages.
func (c *call) smallPayload(s collection) []byte {
	if isOrdered(s.kind) {
		return s.trees.Order.Root()
	}
	var words [][]byte
	c.each(s, func(it item) bool {
		if words = append(words, it.name); s.kind == typeHash {
			words = append(words, it.value)
		}
		return true
	})
	return c.collect(s.kind, words).payload
}

func (c *call) saveLarge(s collection) error {
	if err := c.checkForests(); err != nil {
		return err
	}
	if s.ranked().Len() > tree.MaxItems {
		c.op.changes = nil // SMOVE has saved its source.
		return undone{errTooManyMembers}
	}
	f := s.trees
	if f.generation == 0 {
		f.generation = c.beginGeneration(s.kind, c.keys[s.key])
	} else {
		s.old.kind = s.kind // as in save
	}
	f.writeChanges()
	f.writeHead()
	f.nameKey = f.appendSummary(f.nameKey[:0])
	c.store(s.key, s.old, value{s.kind | flagLarge, s.deadline, f.nameKey})
	return nil
}

// keepOnly removes the items outside some spans from a list or a sorted set, in time that follows those that stay.
// The collection gets new pages, and a chore frees the old ones.
func (c *call) keepOnly(s *collection, spans ...span) {
	var items []byte
	for _, kept := range spans {
		items = s.trees.Order.AppendItems(items, kept.from, kept.to)
	}
	c.fillOrder(s, items)
}

// fillOrder gives a list or a sorted set new trees.
func (c *call) fillOrder(s *collection, items []byte) {
	s.trees = c.newForest(s.kind)
	s.trees.Order.Fill(items, s.kind == typeSortedSet)
	c.indexIfLarge(s)
}

// indexIfLarge follows each addition to Order. A small sorted set does without Names.
func (c *call) indexIfLarge(s *collection) {
	if s.kind == typeSortedSet && s.trees.Order.Height() > 0 && s.trees.Names.Len() == 0 {
		c.fillNames(s)
	}
}

// A span is the ranks in [from, to).
type span struct{ from, to int }

func (s span) len() int { return s.to - s.from }

// spanOf takes the first and last of n items as Redis does, where a negative index counts from the end.
func spanOf(first, last int64, n int) span {
	if first < 0 {
		first = max(first+int64(n), 0)
	}
	if last < 0 {
		last += int64(n)
	}
	last = min(last, int64(n)-1)
	if first > last {
		return span{}
	}
	return span{int(first), int(last) + 1}
}

// mirrored returns the span that has the same place among n items, counted from the other end.
func (s span) mirrored(n int) span { return span{n - s.to, n - s.from} }

// An end is one of those of a list or a sorted set.
type end bool

const (
	front end = false // the left, or the lowest scores
	back  end = true
)

// span returns at most count of n items, at this end.
func (e end) span(count int64, n int) span {
	taken := span{0, int(min(count, int64(n)))}
	if e == back {
		return taken.mirrored(n)
	}
	return taken
}

// walk visits some items of a collection that has trees, starting at one end of their span.
func (s collection) walk(ranks span, start end, visit func(item) bool) {
	each := func(key, value []byte) bool { return visit(itemOf(s.kind, key, value)) }
	if start == back {
		s.ranked().Descend(ranks.from, ranks.to, each)
	} else {
		s.ranked().Ascend(ranks.from, ranks.to, each)
	}
}
