package kv

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/notice"
)

// Valkey's own texts.
var (
	errIndex          = errors.New("ERR index out of range")
	errNegativeCount  = errors.New("ERR COUNT can't be negative")
	errNegativeMaxLen = errors.New("ERR MAXLEN can't be negative")
	errRankZero       = errors.New("ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list")
)

// A command that removes more than minRebuilt items, and most of its collection, copies those that stay instead.
const minRebuilt = 1000

func onList(run func(*call, collection) error) func(*call) error { return on(typeList, run) }

// pick returns the event for this end.
func (e end) pick(atFront, atBack *notice.Event) *notice.Event {
	if e == back {
		return atBack
	}
	return atFront
}

func (s collection) push(at end, element []byte) {
	s.trees.Order.Insert(at.span(0, s.trees.Order.Len()).from, element)
}

// push makes LPUSH and RPUSH, and with ifPresent their X forms.
func push(at end, when condition) func(*call) error {
	return onList(func(c *call, l collection) error {
		if when == ifPresent && !l.old.exists() {
			return c.replyCount(0)
		}
		for _, element := range c.args[2:] {
			c.work += len(element)
			c.notePush(l, at, element)
			l.push(at, element)
		}
		return c.saveCounted(l, c.count(l), at.pick(eventLpush, eventRpush))
	})
}

// listPop makes LPOP and RPOP.
func listPop(at end) func(*call) error {
	return func(c *call) error {
		if len(c.args) > 3 {
			return WrongArity(string(c.args[0]))
		}
		count, counted, err := c.optionalCount()
		if err != nil {
			return err
		}
		l, err := c.collection(0, typeList)
		switch {
		case err != nil:
			return err
		case !l.old.exists() && counted:
			return c.replyNullArray()
		case !l.old.exists():
			return c.replyNull()
		}
		taken := at.span(count, c.count(l))
		if counted {
			c.out = resp.AppendArray(c.out, taken.len())
		}
		return c.pop(l, taken, at, namesOnly)
	}
}

// parseEnd reads LEFT or RIGHT for a list, and MIN or MAX for a sorted set.
func parseEnd(kind byte, arg []byte) (end, error) {
	first, last := "LEFT", "RIGHT"
	if kind == typeSortedSet {
		first, last = "MIN", "MAX"
	}
	if !resp.Is(arg, first) && !resp.Is(arg, last) {
		return front, ErrSyntax
	}
	return end(resp.Is(arg, last)), nil
}

// lmove is also BLMOVE, whose timeout comes last.
func lmove(c *call) error {
	from, err1 := parseEnd(typeList, c.args[3])
	to, err2 := parseEnd(typeList, c.args[4])
	if err1 != nil || err2 != nil {
		return ErrSyntax
	}
	return c.moveElement(from, to, c.args[5:])
}

// rpopLpush is also BRPOPLPUSH.
func rpopLpush(c *call) error { return c.moveElement(back, front, c.args[3:]) }

func (c *call) moveElement(from, to end, timeout [][]byte) error {
	if err := c.checkTimeout(timeout...); err != nil {
		return err
	}
	source, err := c.collection(0, typeList)
	if err != nil {
		return err
	}
	if !source.old.exists() {
		return c.replyNull()
	}
	target, rotates := source, bytes.Equal(c.keys[0], c.keys[1])
	if !rotates {
		if target, err = c.collection(1, typeList); err != nil {
			return err
		}
	}
	taken := from.span(1, c.count(source))
	element, _ := source.trees.Order.At(taken.from)
	element = bytes.Clone(element)
	c.noteMovedElement(source, target, from, to, element)
	source.trees.Order.Cut(taken.from, taken.to)
	target.push(to, element)
	if err := c.saveRaising(target, to.pick(eventLpush, eventRpush)); err != nil {
		return err
	}
	c.out = resp.AppendBulk(c.out, element)
	if rotates {
		c.raise(0, from.pick(eventLpop, eventRpop))
		return nil
	}
	return c.saveRaising(source, from.pick(eventLpop, eventRpop))
}

// rankAt reads an index into a list.
func (c *call) rankAt(l collection, arg []byte) (rank int, inRange bool, err error) {
	index, ok := resp.ParseInt(arg)
	if !ok {
		return 0, false, errNotInteger
	}
	n := int64(c.count(l))
	if index < 0 {
		index += n
	}
	return int(index), index >= 0 && index < n, nil
}

func lindex(c *call, l collection) error {
	if !l.old.exists() {
		return c.replyNull()
	}
	rank, inRange, err := c.rankAt(l, c.args[2])
	if err != nil {
		return err
	}
	if !inRange {
		return c.replyNull()
	}
	element, _ := l.trees.Order.At(rank)
	return c.replyBulk(element)
}

func lset(c *call, l collection) error {
	if !l.old.exists() {
		return errNoSuchKey
	}
	rank, inRange, err := c.rankAt(l, c.args[2])
	if err != nil {
		return err
	}
	if !inRange {
		return errIndex
	}
	if c.takesNotes {
		c.notes.Replace(c.keys[0], c.count(l), rank, c.args[3])
	}
	l.trees.Order.Replace(rank, c.args[3])
	c.out = resp.AppendStatus(c.out, "OK")
	return c.saveRaising(l, eventLset)
}

func lrange(c *call, l collection, ranks span) error { return c.replySpan(l, ranks, front, namesOnly) }

func ltrim(c *call, l collection, kept span) error {
	c.noteTrimmedAway()
	c.out = resp.AppendStatus(c.out, "OK")
	if !l.old.exists() {
		return nil
	}
	c.noteKept(l, c.count(l), kept)
	// To drop a leaf costs a quarter of what it does to copy one.
	if n := c.count(l); n-kept.len() > max(4*kept.len(), minRebuilt) {
		c.keepOnly(&l, kept)
	} else {
		l.trees.Order.Cut(kept.to, n)
		l.trees.Order.Cut(0, kept.from)
	}
	return c.saveRaising(l, eventLtrim)
}

// ranksOf finds an element at most count times, among so many elements from one end.
func (c *call) ranksOf(l collection, element []byte, start end, among, count int64) (ranks []int) {
	searched := start.span(among, c.count(l))
	rank, step := searched.from, 1
	if start == back {
		rank, step = searched.to-1, -1
	}
	l.walk(searched, start, func(it item) bool {
		if bytes.Equal(it.name, element) {
			c.work += workPerElement
			ranks = append(ranks, rank)
		}
		rank += step
		return int64(len(ranks)) < count
	})
	return ranks
}

// orAll turns a limit of zero into none.
func orAll(limit int64) int64 {
	if limit <= 0 {
		return math.MaxInt64
	}
	return limit
}

func lrem(c *call) error {
	count, err := parseSigned(c.args[2])
	if err != nil {
		return err
	}
	l, err := c.collection(0, typeList)
	if err != nil {
		return err
	}
	ranks := c.ranksOf(l, c.args[3], count < 0, math.MaxInt64, orAll(max(count, -count)))
	if count >= 0 {
		slices.Reverse(ranks)
	}
	if c.takesNotes && len(ranks) > 0 {
		c.notes.Take(c.keys[0], c.count(l), count < 0, c.args[3], ranks)
	}
	for _, rank := range ranks {
		l.trees.Order.Cut(rank, rank+1)
	}
	return c.saveCounted(l, len(ranks), eventLrem)
}

func linsert(c *call) error {
	after := resp.Is(c.args[2], "AFTER")
	if !after && !resp.Is(c.args[2], "BEFORE") {
		return ErrSyntax
	}
	l, err := c.collection(0, typeList)
	if err != nil {
		return err
	}
	if !l.old.exists() {
		return c.replyCount(0)
	}
	ranks := c.ranksOf(l, c.args[3], front, math.MaxInt64, 1)
	if len(ranks) == 0 {
		return c.replyCount(-1)
	}
	if c.takesNotes {
		c.notes.Insert(c.keys[0], c.count(l), ranks[0], after, c.args[3], c.args[4])
	}
	if after {
		ranks[0]++
	}
	l.trees.Order.Insert(ranks[0], c.args[4])
	return c.saveCounted(l, c.count(l), eventLinsert)
}

type lposOptions struct {
	rank, count, maxLen int64
	counted             bool
}

func parseLposOptions(args [][]byte) (o lposOptions, err error) {
	for o = (lposOptions{rank: 1, count: 1}); len(args) > 0 && err == nil; args = args[2:] {
		switch {
		case len(args) < 2:
			return o, ErrSyntax
		case resp.Is(args[0], "RANK"):
			if o.rank, err = parseSigned(args[1]); err == nil && o.rank == 0 {
				err = errRankZero
			}
		case resp.Is(args[0], "COUNT"):
			o.counted = true
			o.count, err = parseAtLeast(args[1], 0, errNegativeCount)
		case resp.Is(args[0], "MAXLEN"):
			o.maxLen, err = parseAtLeast(args[1], 0, errNegativeMaxLen)
		default:
			return o, ErrSyntax
		}
	}
	return o, err
}

func lpos(c *call) error {
	o, err := parseLposOptions(c.args[3:])
	if err != nil {
		return err
	}
	l, err := c.collection(0, typeList)
	if err != nil {
		return err
	}
	n := int64(c.count(l))
	skipped := min(max(o.rank, -o.rank)-1, n)
	ranks := c.ranksOf(l, c.args[2], o.rank < 0, orAll(o.maxLen), skipped+min(orAll(o.count), n))
	ranks = ranks[min(int(skipped), len(ranks)):]
	switch {
	case o.counted:
		return c.replyEach(len(ranks), func(i int) error { return c.replyCount(ranks[i]) })
	case len(ranks) == 0:
		return c.replyNull()
	}
	return c.replyCount(ranks[0])
}
