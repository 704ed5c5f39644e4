package kv

import (
	"bytes"
	"errors"
	"math"

	"github.com/perchdb/perch/internal/api/resp"
)

// Valkey's own texts.
var (
	errZaddNXAndXX = errors.New("ERR XX and NX options at the same time are not compatible")
	errZaddBounds  = errors.New("ERR GT, LT, and/or NX options at the same time are not compatible")
	errZaddIncr    = errors.New("ERR INCR option supports a single increment-element pair")
	errScoreNaN    = errors.New("ERR resulting score is not a number (NaN)")
)

func onSortedSet(run func(*call, collection) error) func(*call) error { return on(typeSortedSet, run) }

// keyOfScored returns a key of Order, which is valid until the next call.
func (f *forest) keyOfScored(score float64, name []byte) []byte {
	f.orderKey = append(appendScore(f.orderKey[:0], score), name...)
	return f.orderKey
}

// findUnindexed is find for a sorted set that has no Names.
func findUnindexed(z collection, name []byte) (score []byte, found bool) {
	z.trees.Afford(len(z.trees.Order.Root()))
	for rest := z.trees.Order.Root(); len(rest) > 0; {
		var key []byte
		key, rest = cutPart(rest)
		if score, member := split(key, scoreSize); bytes.Equal(member, name) {
			return score, true
		}
	}
	return nil, false
}

func (c *call) score(z collection, name []byte) (score float64, found bool) {
	kept, found := c.find(z, name)
	return scoreOf(kept), found
}

// addScored is for a member that is not in Order.
func (c *call) addScored(z *collection, name []byte, score float64) {
	f := z.trees
	c.work += len(name)
	key := f.keyOfScored(score, name)
	f.Order.Put(key, nil)
	if f.Names.Len() > 0 {
		f.Names.Put(f.keyOfName(name), key[:scoreSize])
	}
	c.indexIfLarge(z)
}

// removeRanks removes a span of members.
func (c *call) removeRanks(z *collection, ranks span) {
	f := z.trees
	if n := f.Order.Len(); ranks.len() > max(n/4, minRebuilt) { // Each member that goes changes a page of Names.
		c.keepOnly(z, span{0, ranks.from}, span{ranks.to, n})
		c.noteWhole(z.key, *z)
		return
	}
	remove := func(it item) bool {
		c.noteRemoved(z, it.name)
		return f.Names.Len() == 0 || f.Names.Delete(f.keyOfName(it.name))
	}
	if f.Names.Len() > 0 {
		z.walk(ranks, front, remove)
	} else {
		c.withoutCharge(func() { z.walk(ranks, front, remove) })
	}
	f.Order.Cut(ranks.from, ranks.to)
}

type zaddOptions struct{ nx, xx, gt, lt, ch, incr bool }

// cut takes the options off the scores and members.
func (o *zaddOptions) cut(args [][]byte) (pairs [][]byte) {
	for ; len(args) > 0; args = args[1:] {
		switch arg := args[0]; {
		case resp.Is(arg, "NX"):
			o.nx = true
		case resp.Is(arg, "XX"):
			o.xx = true
		case resp.Is(arg, "GT"):
			o.gt = true
		case resp.Is(arg, "LT"):
			o.lt = true
		case resp.Is(arg, "CH"):
			o.ch = true
		case resp.Is(arg, "INCR"):
			o.incr = true
		default:
			return args
		}
	}
	return nil
}

func (o zaddOptions) check(pairs [][]byte) error {
	switch {
	case len(pairs) == 0, len(pairs)%2 != 0:
		return ErrSyntax
	case o.nx && o.xx:
		return errZaddNXAndXX
	case o.nx && o.gt, o.nx && o.lt, o.gt && o.lt:
		return errZaddBounds
	case o.incr && len(pairs) > 2:
		return errZaddIncr
	}
	return nil
}

func (o zaddOptions) allow(found bool, old, score float64) bool {
	switch {
	case !found:
		return !o.xx
	case o.gt:
		return score > old
	case o.lt:
		return score < old
	}
	return !o.nx
}

// zadd makes ZADD, and ZINCRBY.
func zadd(implied zaddOptions) func(*call) error {
	return func(c *call) error {
		options := implied
		pairs := options.cut(c.args[2:])
		if err := options.check(pairs); err != nil {
			return err
		}
		scores := make([]float64, 0, 4)
		for i := 0; i < len(pairs); i += 2 {
			score, ok := c.parseScore(pairs[i])
			if !ok {
				return errNotFloat
			}
			scores = append(scores, score)
		}
		z, err := c.collection(0, typeSortedSet)
		if err != nil {
			return err
		}
		if options.incr {
			return c.addToScore(z, pairs[1], scores[0], options)
		}
		return c.setScores(z, pairs, scores, options)
	}
}

// rescore gives a member a score, and reports whether that is a change.
func (c *call) rescore(z *collection, name []byte, found bool, old, score float64) (changed bool) {
	if found && score == old {
		return false
	}
	if found {
		z.trees.Order.Delete(z.trees.keyOfScored(old, name))
	}
	c.noteScore(z, name, score, !found)
	c.addScored(z, name, score)
	return true
}

func (c *call) setScores(z collection, pairs [][]byte, scores []float64, options zaddOptions) error {
	before, changed := c.count(z), 0
	for i, score := range scores {
		name := pairs[2*i+1]
		old, found := c.score(z, name)
		if options.allow(found, old, score) && c.rescore(&z, name, found, old, score) {
			changed++
		}
		if z.trees.Broken() {
			break
		}
	}
	if options.ch || changed == 0 {
		return c.saveCounted(z, changed, eventZadd)
	}
	c.out = resp.AppendInt(c.out, int64(c.count(z)-before))
	return c.saveRaising(z, eventZadd)
}

func (c *call) addToScore(z collection, name []byte, score float64, options zaddOptions) error {
	old, found := c.score(z, name)
	if found {
		score += old
	}
	if math.IsNaN(score) && !options.nx {
		return errScoreNaN
	}
	if !options.allow(found, old, score) {
		return c.replyNull()
	}
	if c.rescore(&z, name, found, old, score) {
		if err := c.saveRaising(z, eventZincr); err != nil {
			return err
		}
	}
	return c.replyScore(score)
}

func zrem(c *call, z collection) error {
	f, before := z.trees, c.count(z)
	for _, name := range c.args[2:] {
		if score, found := c.score(z, name); found {
			f.Order.Delete(f.keyOfScored(score, name))
			f.Names.Delete(f.keyOfName(name))
			c.noteRemoved(&z, name)
		}
		if f.Broken() {
			break
		}
	}
	return c.saveCounted(z, before-c.count(z), eventZrem)
}

func zscore(c *call, score []byte, found bool) error {
	if !found {
		return c.replyNull()
	}
	return c.replyScore(scoreOf(score))
}

func zmscore(c *call, z collection) error {
	return c.replyFound(z, func(score []byte, found bool) error { return zscore(c, score, found) })
}

// zrank makes ZRANK and ZREVRANK.
func zrank(from end) func(*call) error {
	return func(c *call) error {
		withScore := len(c.args) == 4
		if len(c.args) > 4 {
			return WrongArity(string(c.args[0]))
		}
		if withScore && !resp.Is(c.args[3], "WITHSCORE") {
			return ErrSyntax
		}
		z, err := c.collection(0, typeSortedSet)
		if err != nil {
			return err
		}
		score, found := c.score(z, c.args[2])
		switch {
		case !found && withScore:
			return c.replyNullArray()
		case !found:
			return c.replyNull()
		}
		rank := z.trees.Order.Rank(z.trees.keyOfScored(score, c.args[2]))
		if from == back {
			rank = c.count(z) - 1 - rank
		}
		if !withScore {
			return c.replyCount(rank)
		}
		c.out = resp.AppendInt(resp.AppendArray(c.out, 2), int64(rank))
		return c.replyScore(score)
	}
}

// zpop makes ZPOPMIN and ZPOPMAX.
func zpop(at end) func(*call) error {
	return func(c *call) error {
		count, counted, err := c.optionalCount()
		if err != nil {
			return err
		}
		z, err := c.collection(0, typeSortedSet)
		if err != nil {
			return err
		}
		taken, form := at.span(count, c.count(z)), withValues
		if counted {
			form = c.formOf(true)
		}
		c.out = resp.AppendArray(c.out, form.elements(taken.len()))
		return c.pop(z, taken, at, form)
	}
}
