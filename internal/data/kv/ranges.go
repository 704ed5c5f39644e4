package kv

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sort"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/notice"
)

// This file has the commands on a range of a sorted set. Each kind of range is first turned into a span of ranks.

// Valkey's own texts.
var (
	errScoreRange  = errors.New("ERR min or max is not a float")
	errNameRange   = errors.New("ERR min or max not valid string range item")
	errRankLimit   = errors.New("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	errNamesScored = errors.New("ERR syntax error, WITHSCORES not supported in combination with BYLEX")
)

var errNamesUnordered = limitErrorf("ERR the members' names do not rise with their scores, so the command had no effect: use ZREM, or give them all one score")

// A measure is what the limits of a range are in.
type measure uint8

const (
	byOption measure = iota // as ZRANGE's options say
	byRank
	byScore
	byName // among members whose names rise with their ranks
)

// A limit is one end of a range.
type limit struct {
	index int64
	score float64
	name  []byte // with its first byte, which is one of "[(-+"
	open  bool
}

type itemRange struct {
	by        measure
	low, high limit
}

func (c *call) parseRange(by measure, low, high []byte) (r itemRange, err error) {
	r.by = by
	if r.low, err = c.parseLimit(by, low); err == nil {
		r.high, err = c.parseLimit(by, high)
	}
	return r, err
}

func (c *call) parseLimit(by measure, arg []byte) (l limit, _ error) {
	l.open = len(arg) > 0 && arg[0] == '('
	var ok bool
	switch by {
	case byScore:
		if l.open {
			arg = arg[1:]
		}
		if l.score, ok = c.parseScore(arg); !ok && len(arg) > 0 {
			return l, errScoreRange
		}
	case byName:
		l.name = arg
		closed := len(arg) > 0 && arg[0] == '['
		endless := string(arg) == "-" || string(arg) == "+"
		if !l.open && !closed && !endless {
			return l, errNameRange
		}
	default:
		if l.index, ok = resp.ParseInt(arg); !ok {
			return l, errNotInteger
		}
	}
	return l, nil
}

// in returns the ranks that the range covers.
func (r itemRange) in(s collection) span {
	if r.by == byRank {
		return spanOf(r.low.index, r.high.index, s.trees.Order.Len())
	}
	from := s.trees.countBelow(r.by, r.low, r.low.open)
	return span{from, max(from, s.trees.countBelow(r.by, r.high, !r.high.open))}
}

// countBelow counts the members below a limit, and perhaps those at it.
func (f *forest) countBelow(by measure, l limit, andAt bool) int {
	if by == byScore {
		bits := sortable(l.score)
		if andAt {
			bits++
		}
		f.orderKey = binary.BigEndian.AppendUint64(f.orderKey[:0], bits)
		return f.Order.Rank(f.orderKey)
	}
	switch {
	case l.name[0] == '-', f.Order.Len() == 0:
		return 0
	case l.name[0] == '+':
		return f.Order.Len()
	}
	first, _ := f.Order.At(0)
	score, _ := split(first, scoreSize)
	if f.call.isMended() && !f.hasOneScore() {
		return f.searchNames(l.name[1:], andAt)
	}
	key := f.keyOfScored(scoreOf(score), l.name[1:])
	if andAt {
		key = append(key, 0)
	}
	return f.Order.Rank(key)
}

func (f *forest) memberAt(rank int) item {
	key, _ := f.Order.At(rank)
	return itemOf(typeSortedSet, key, nil)
}

// hasOneScore is for a sorted set that is not empty.
func (f *forest) hasOneScore() bool {
	return bytes.Equal(f.memberAt(0).value, f.memberAt(f.Order.Len()-1).value)
}

// searchNames is countBelow for a name, whatever the scores.
func (f *forest) searchNames(name []byte, andAt bool) int {
	return sort.Search(f.Order.Len(), func(rank int) bool {
		order := bytes.Compare(f.memberAt(rank).name, name)
		return order > 0 || order == 0 && !andAt
	})
}

// admits reports whether a name is on the inner side of a limit. side is 1 for the low limit, and -1 for the high one.
func (l limit) admits(name []byte, side int) bool {
	switch l.name[0] {
	case '-':
		return side > 0
	case '+':
		return side < 0
	}
	order := bytes.Compare(name, l.name[1:])
	return order == side || order == 0 && !l.open
}

// covers reports whether all members of some ranks are in the range. They may not be if names do not rise with scores.
func (r itemRange) covers(z collection, ranks span) bool {
	if r.by != byName || ranks.len() == 0 || z.trees.hasOneScore() {
		return true
	}
	covered := true
	z.walk(ranks, front, func(it item) bool {
		covered = r.low.admits(it.name, 1) && r.high.admits(it.name, -1)
		return covered
	})
	return covered
}

// onRange makes a command out of a function of the members between its two limits.
func onRange(by measure, run func(*call, collection, span) error) func(*call) error {
	return onSpan(typeSortedSet, by, run)
}

func onSpan(kind byte, by measure, run func(*call, collection, span) error) func(*call) error {
	return onLimits(kind, by, func(c *call, s collection, r itemRange) error { return run(c, s, r.in(s)) })
}

func onLimits(kind byte, by measure, run func(*call, collection, itemRange) error) func(*call) error {
	return func(c *call) error {
		r, err := c.parseRange(by, c.args[2], c.args[3])
		if err != nil {
			return err
		}
		s, err := c.collection(0, kind)
		if err != nil {
			return err
		}
		return run(c, s, r)
	}
}

func zcount(c *call, _ collection, ranks span) error { return c.replyCount(ranks.len()) }

func zremRange(by measure, event *notice.Event) func(*call) error {
	return onLimits(typeSortedSet, by, func(c *call, z collection, r itemRange) error {
		ranks := r.in(z)
		if c.isMended() && !r.covers(z, ranks) {
			return errNamesUnordered
		}
		c.noteRemovedAll(by)
		c.removeRanks(&z, ranks)
		return c.saveCounted(z, ranks.len(), event)
	})
}

// A rangeQuery is ZRANGE, or one of the older commands that each imply some of its options.
type rangeQuery struct {
	by            measure
	start         end
	stores        bool
	withScores    bool
	offset, count int64 // a negative count is no limit
}

func (q *rangeQuery) parseOptions(args [][]byte) error {
	free := q.by == byOption
	for q.count = -1; len(args) > 0; args = args[1:] {
		switch arg := args[0]; {
		case resp.Is(arg, "WITHSCORES") && !q.stores:
			q.withScores = true
		case resp.Is(arg, "LIMIT") && len(args) > 2:
			var ok1, ok2 bool
			q.offset, ok1 = resp.ParseInt(args[1])
			q.count, ok2 = resp.ParseInt(args[2])
			if args = args[2:]; !ok1 || !ok2 {
				return errNotInteger
			}
		case resp.Is(arg, "REV") && free && q.start == front:
			q.start = back
		case resp.Is(arg, "BYSCORE") && q.by == byOption:
			q.by = byScore
		case resp.Is(arg, "BYLEX") && q.by == byOption:
			q.by = byName
		default:
			return ErrSyntax
		}
	}
	q.by = max(q.by, byRank)
	return q.check()
}

func (q *rangeQuery) check() error {
	switch {
	case q.by == byRank && q.count != -1:
		return errRankLimit
	case q.by == byName && q.withScores:
		return errNamesScored
	}
	return nil
}

// find reads "min max option…", and looks for that range in the i-th key.
func (q *rangeQuery) find(c *call, i int, args [][]byte) (z collection, ranks span, err error) {
	if err := q.parseOptions(args[2:]); err != nil {
		return z, ranks, err
	}
	low, high := args[0], args[1]
	if q.start == back && q.by != byRank {
		low, high = high, low
	}
	r, err := c.parseRange(q.by, low, high)
	if err != nil {
		return z, ranks, err
	}
	if z, err = c.collection(i, typeSortedSet); err != nil {
		return z, ranks, err
	}
	ranks = r.in(z)
	if q.by != byRank {
		return z, q.limited(ranks), nil
	}
	if q.start == back {
		ranks = ranks.mirrored(c.count(z))
	}
	return z, ranks, nil
}

// limited applies LIMIT.
func (q *rangeQuery) limited(ranks span) span {
	n := int64(ranks.len())
	if q.offset < 0 || q.offset >= n {
		return span{}
	}
	part := span{int(q.offset), int(n)}
	if q.count >= 0 {
		part.to = int(q.offset + min(q.count, n-q.offset))
	}
	if q.start == back {
		part = part.mirrored(int(n))
	}
	return span{ranks.from + part.from, ranks.from + part.to}
}

func zrange(by measure, start end) func(*call) error {
	return func(c *call) error {
		q := rangeQuery{by: by, start: start}
		z, ranks, err := q.find(c, 0, c.args[2:])
		if err != nil {
			return err
		}
		return c.replySpan(z, ranks, q.start, c.formOf(q.withScores))
	}
}

func zrangeStore(c *call) error {
	q := rangeQuery{stores: true}
	z, ranks, err := q.find(c, 1, c.args[3:])
	if err != nil {
		return err
	}
	if err := checkAtOnce(ranks.len()); err != nil {
		return err
	}
	c.keepOnly(&z, ranks)
	return c.storeResult(z, eventZrangeStore, c.keys[1:])
}
