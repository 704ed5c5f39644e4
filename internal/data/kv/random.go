package kv

import (
	"bytes"
	"errors"
	"math"
	"math/bits"
	"math/rand/v2"

	"github.com/perchdb/perch/internal/api/resp"
)

var errOutOfRange = errors.New("ERR value is out of range")

const workPerDraw = 128

// IsRandom reports whether a read may give different replies for the same data, so that none may be cached.
func (c *Command) IsRandom() bool {
	return c.Name == "SRANDMEMBER" || c.Name == "HRANDFIELD" || c.Name == "ZRANDMEMBER"
}

// A lottery draws the items of a collection, each with the same chance.
type lottery struct {
	call *call
	from collection
	dice rand.PCG
	size int

	// Without repeats it shuffles the ranks. moved has those that are no longer in their own places.
	repeats bool
	drawn   int
	moved   map[int]int
}

// lottery is seeded by the command's place in the log and its work so far, which are the same on every node.
func (c *call) lottery(s collection, repeats bool) lottery {
	l := lottery{call: c, from: s, repeats: repeats}
	if c.isLogged() || c.paging.isRehearsal { // A rehearsal needs no luck, and so its estimate can be repeated.
		l.dice.Seed(uint64(c.op.number), uint64(c.op.time)<<26^uint64(c.spent()))
	} else {
		l.dice.Seed(rand.Uint64(), rand.Uint64())
	}
	if s.trees == nil {
		c.indexItems(s)
		l.size = len(c.starts)
	} else {
		l.size = c.count(s)
	}
	return l
}

// below does not use package rand's own method, which a later Go may change.
func (l *lottery) below(n int) int {
	high, _ := bits.Mul64(l.dice.Uint64(), uint64(n))
	return int(high)
}

func (l *lottery) rankIn(place int) int {
	if rank, ok := l.moved[place]; ok {
		return rank
	}
	return place
}

// draw needs an item to be left.
func (l *lottery) draw() item {
	l.call.work += workPerDraw
	place := l.drawn + l.below(l.size-l.drawn)
	rank := l.rankIn(place)
	if !l.repeats {
		if l.moved == nil {
			l.moved = map[int]int{}
		}
		l.moved[place] = l.rankIn(l.drawn)
		l.drawn++
	}
	if s := l.from; s.trees != nil {
		key, value := s.ranked().At(rank)
		return itemOf(s.kind, key, value)
	}
	it, _ := cutItem(l.from.payload[l.call.starts[rank]:], l.from.kind)
	return it
}

// randomItems makes SRANDMEMBER, and HRANDFIELD and ZRANDMEMBER with their option.
func randomItems(kind byte, option string) func(*call) error {
	return func(c *call) error {
		count, values, err := parseRandomOptions(c.args[2:], option)
		if err != nil {
			return err
		}
		s, err := c.collection(0, kind)
		if err != nil {
			return err
		}
		l := c.lottery(s, count <= 1)
		n := int(min(count, int64(l.size)))
		switch {
		case len(c.args) == 2 && l.size == 0:
			return c.replyNull()
		case len(c.args) == 2:
			return c.replyBulk(l.draw().name)
		case l.size == 0:
			n = 0
		case count < 0:
			n = int(-count)
		}
		form := c.formOf(values)
		err = checkAtOnce(n)
		c.out = resp.AppendArray(c.out, form.elements(n))
		for ; n > 0 && err == nil; n-- {
			c.appendItem(kind, l.draw(), form)
			err = c.withinLimits()
		}
		return err
	}
}

func parseRandomOptions(args [][]byte, option string) (count int64, values bool, err error) {
	if len(args) == 0 {
		return 1, false, nil
	}
	if option == "" && len(args) > 1 {
		return 0, false, ErrSyntax
	}
	count, err = parseSigned(args[0])
	switch {
	case err != nil, len(args) == 1:
		return count, false, err
	case len(args) > 2, !resp.Is(args[1], option):
		return 0, false, ErrSyntax
	case max(count, -count) > math.MaxInt64/2:
		return 0, false, errOutOfRange
	}
	return count, true, nil
}

func spop(c *call) error {
	count, counted, err := c.optionalCount()
	if err != nil {
		return err
	}
	s, err := c.collection(0, typeSet)
	if err != nil {
		return err
	}
	l := c.lottery(s, count == 1)
	n := int(min(count, int64(l.size)))
	if counted {
		c.out = c.version.AppendSet(c.out, n)
	} else if n == 0 {
		return c.replyNull()
	}
	var names [][]byte
	for err = checkAtOnce(n); len(names) < n && err == nil; err = c.withinLimits() {
		it := l.draw()
		c.appendItem(typeSet, it, namesOnly)
		names = append(names, bytes.Clone(it.name))
	}
	if err != nil || n == 0 {
		return err
	}
	c.take(&s, names)
	c.op.hasPopped = true

	// A consumer of the log cannot repeat the draw, so the entry has its effect.
	c.args = append([][]byte{[]byte("SREM"), c.args[1]}, names...)
	if c.op.command.Name == "SPOP" {
		c.noteEffect(c.args)
	}
	return c.saveRaising(s, eventSpop)
}
