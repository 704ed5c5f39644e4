package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/notice"
)

// This file has the unions, intersections and differences of sets and sorted sets of any size.
// An intersection's cost follows its smallest operand, and a difference's its first.

// Valkey's own texts.
var (
	errWeight        = errors.New("ERR weight value is not a float")
	errNegativeLimit = errors.New("ERR LIMIT can't be negative")
)

// workPerOperandItem is the price of keeping an item in a map or a result.
const workPerOperandItem = 128

// An outcome is what a command does with its result.
type outcome uint8

const (
	replied outcome = iota
	stored
	counted
)

// An operand is one of the collections that are combined.
type operand struct {
	collection
	size   int
	weight float64
	index  map[string][]byte // of a small one that is searched often
}

// A scored is a member of a result.
type scored struct {
	name  []byte
	score float64
}

// An algebra is one command that combines collections.
type algebra struct {
	kind    byte // of the result
	rule    mergeRule
	outcome outcome

	operands   []operand
	aggregate  func(a, b float64) float64
	withScores bool
	limit      int64
}

// contributors takes the operands' keys, and returns those whose members may be in the result.
func (a *algebra) contributors(keys [][]byte) [][]byte {
	if a.rule == difference {
		return keys[:1]
	}
	return keys
}

// combining makes such a command.
func combining(kind byte, rule mergeRule, outcome outcome, event *notice.Event) func(*call) error {
	return func(c *call) error {
		a := algebra{kind: kind, rule: rule, outcome: outcome, aggregate: sumScores, limit: math.MaxInt64}
		if err := a.parse(c); err != nil {
			return err
		}
		members, err := a.compute(c)
		if err != nil {
			return err
		}
		if outcome == counted {
			return c.replyCount(len(members))
		}
		result := c.collectScored(kind, members)
		switch {
		case outcome == stored:
			return c.storeResult(result, event, a.contributors(c.keys[1:]))
		case kind == typeSet:
			return cmp.Or(smembers(c, result), c.withinLimits())
		}
		return c.replySpan(result, span{0, c.count(result)}, front, c.formOf(a.withScores))
	}
}

func (a *algebra) parse(c *call) error {
	first := 0
	if a.outcome == stored {
		first = 1
	}
	var options [][]byte
	if a.kind == typeSortedSet || a.outcome == counted {
		if err := a.checkKeyCount(c.args[0], c.args[1+first:]); err != nil {
			return err
		}
		options = c.args[2+len(c.keys):]
	}
	if a.kind == typeSet { // Valkey looks at its options before its keys.
		return cmp.Or(a.parseOptions(c, options), a.load(c, first))
	}
	if err := a.load(c, first); err != nil {
		return err
	}
	return a.parseOptions(c, options)
}

// load takes the call's keys from one on as the operands.
func (a *algebra) load(c *call, first int) error {
	a.operands = make([]operand, 0, len(c.keys)-first)
	for i := first; i < len(c.keys); i++ {
		kind := a.kind
		if kind == typeSortedSet && c.head(i).kind&^flagLarge == typeSet {
			kind = typeSet
		}
		s, err := c.keptCollection(i, kind)
		if err = cmp.Or(err, c.withinLimits()); err != nil {
			return err
		}
		a.operands = append(a.operands, operand{collection: s, size: c.count(s), weight: 1})
	}
	return nil
}

// checkKeyCount is given the arguments from the number of keys on.
func (a *algebra) checkKeyCount(name []byte, args [][]byte) error {
	n, ok := resp.ParseInt(args[0])
	switch {
	case a.kind == typeSet && (!ok || n < 1):
		return errNoKeys
	case a.kind == typeSet && n >= int64(len(args)):
		return errExcessKeys
	case !ok:
		return errNotInteger
	case n < 1:
		return fmt.Errorf("ERR at least 1 input key is needed for '%s' command", bytes.ToLower(name))
	case n >= int64(len(args)):
		return ErrSyntax
	}
	return nil
}

func (a *algebra) parseOptions(c *call, args [][]byte) (err error) {
	weighs := a.rule != difference && a.outcome != counted
	for len(args) > 0 && err == nil {
		taken := 2
		switch arg := args[0]; {
		case resp.Is(arg, "WITHSCORES") && a.outcome == replied:
			a.withScores = true
			taken = 1
		case len(args) < 2:
			return ErrSyntax
		case resp.Is(arg, "WEIGHTS") && weighs && len(args) > len(a.operands):
			err = a.parseWeights(c, args[1:])
			taken = 1 + len(a.operands)
		case resp.Is(arg, "AGGREGATE") && weighs:
			a.aggregate, err = parseAggregate(args[1])
		case resp.Is(arg, "LIMIT") && a.outcome == counted:
			a.limit, err = parseAtLeast(args[1], 0, errNegativeLimit)
			a.limit = orAll(a.limit)
		default:
			return ErrSyntax
		}
		args = args[taken:]
	}
	return err
}

func (a *algebra) parseWeights(c *call, args [][]byte) error {
	for i := range a.operands {
		var ok bool
		if a.operands[i].weight, ok = c.parseScore(args[i]); !ok {
			return errWeight
		}
	}
	return nil
}

// parseAggregate returns a function whose second argument may be NaN.
func parseAggregate(arg []byte) (func(a, b float64) float64, error) {
	switch {
	case resp.Is(arg, "SUM"):
		return sumScores, nil
	case resp.Is(arg, "MIN"):
		return lowerScore, nil
	case resp.Is(arg, "MAX"):
		return func(a, b float64) float64 { return -lowerScore(-a, -b) }, nil
	}
	return nil, ErrSyntax
}

func sumScores(a, b float64) float64 { return orZero(a + b) }

func lowerScore(a, b float64) float64 {
	if b < a {
		return b
	}
	return a
}

func orZero(score float64) float64 {
	if math.IsNaN(score) {
		return 0
	}
	return score
}

// weigh rounds the product. Some processors would otherwise fuse it with a sum, and get another result.
func (o *operand) weigh(score []byte) float64 { return float64(o.weight * scoreOf(score)) }

func (a *algebra) compute(c *call) (members []scored, err error) {
	if a.rule != difference {
		slices.SortStableFunc(a.operands, func(x, y operand) int { return x.size - y.size })
	}
	if a.rule == union {
		if err = checkAtOnce(a.operands[len(a.operands)-1].size); err == nil {
			members = a.unite(c)
		}
	} else if err = checkAtOnce(int(min(int64(a.operands[0].size), a.limit))); err == nil {
		members = a.filter(c)
	}
	return members, cmp.Or(err, c.withinLimits())
}

func (a *algebra) unite(c *call) (members []scored) {
	places := map[string]int{}
	for _, o := range a.operands {
		c.each(o.collection, func(it item) bool {
			score := orZero(o.weigh(it.value))
			if i, found := places[string(it.name)]; found {
				members[i].score = a.aggregate(members[i].score, score)
			} else {
				places[string(it.name)] = len(members)
				members = append(members, scored{it.name, score})
			}
			return c.afford(workPerOperandItem + len(it.name))
		})
	}
	return members
}

// filter returns those members of the first operand that are in all the others, or for a difference in none.
func (a *algebra) filter(c *call) (members []scored) {
	first, others := &a.operands[0], a.operands[1:]
	c.each(first.collection, func(it item) bool {
		score := orZero(first.weigh(it.value))
		for i := range others {
			value, found := others[i].find(c, it.name, first.size)
			if found != a.rule.shared || c.overdrawn() {
				return !c.overdrawn()
			}
			if found {
				score = a.aggregate(score, others[i].weigh(value))
			}
		}
		members = append(members, scored{it.name, score})
		return c.afford(workPerOperandItem) && int64(len(members)) < a.limit
	})
	return members
}

// find is one of so many searches.
func (o *operand) find(c *call, name []byte, searches int) (value []byte, found bool) {
	const worthAnIndex = 24
	c.work += workPerComparison + len(name)
	if o.old.isLarge() || searches < worthAnIndex {
		return c.find(o.collection, name)
	}
	if o.index == nil {
		o.index = map[string][]byte{}
		c.each(o.collection, func(it item) bool {
			o.index[string(it.name)] = it.value
			return c.afford(workPerOperandItem + len(it.name))
		})
	}
	value, found = o.index[string(name)]
	return value, found
}

// collectScored makes a set or a sorted set that belongs to no key.
func (c *call) collectScored(kind byte, members []scored) collection {
	names, size := make([][]byte, len(members)), 0
	for i, m := range members {
		names[i] = m.name
		size += 3 + scoreSize + len(m.name)
	}
	if kind == typeSet {
		return c.collect(kind, names)
	}
	var items []byte
	if c.attempt(sortWork(len(members), size)) {
		slices.SortFunc(members, func(a, b scored) int {
			if a.score != b.score {
				return cmp.Compare(a.score, b.score)
			}
			return bytes.Compare(a.name, b.name)
		})
		items = make([]byte, 0, size)
		for _, m := range members {
			items = binary.AppendUvarint(items, uint64(scoreSize+len(m.name)))
			items = append(appendScore(items, m.score), m.name...)
		}
	}
	z := collection{kind: kind}
	c.fillOrder(&z, items)
	return z
}

// replace gives the i-th key a collection that has no pages in the state, whatever it held, and a deadline.
func (c *call) replace(i int, old value, s collection, deadline int64) error {
	s.key = i
	s.old = old
	s.deadline = deadline
	c.noteWhole(i, s)
	return c.save(s)
}

// storeResult gives the first key a new collection, and replies with its size. If it is one of the keys whose members those are, it is only changed.
func (c *call) storeResult(s collection, event *notice.Event, from [][]byte) error {
	old, n := c.head(0), c.count(s)
	isKept := slices.ContainsFunc(from, func(key []byte) bool { return bytes.Equal(key, c.keys[0]) })
	c.noteWrittenWhole(0, !isKept)
	if n == 0 {
		event = eventDel
	}
	if n > 0 || old.exists() {
		if err := c.replace(0, old, s, 0); err != nil {
			return err
		}
		c.raise(0, event)
	}
	return c.replyCount(n)
}
