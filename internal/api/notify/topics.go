package notify

import (
	"slices"

	"github.com/perchdb/perch/internal/data/kv"
	"github.com/perchdb/perch/internal/data/notice"
	"github.com/perchdb/perch/internal/sys/access"
)

// matchBudget is how many bytes of a user's patterns the hub reads for one message, in about 0.2 ms. One match may take a
// million. So the sessions do what is left, each on its own time, and a hostile pattern slows only its owner.
const matchBudget = 64 << 10

// countBudget is the same for the reply to PUBLISH, on its publisher's time. Patterns beyond it are not counted.
const countBudget = 16 * matchBudget

// patternOverhead is what it costs to try a pattern, however soon that fails.
const patternOverhead = 16

type audience map[*Listener]struct{}

// audiences has no empty audience.
type audiences map[string]audience

func (a audiences) with(name string, l *Listener) audiences {
	if a == nil {
		a = audiences{}
	}
	if a[name] == nil {
		a[name] = audience{}
	}
	a[name][l] = struct{}{}
	return a
}

func (a audiences) remove(name string, l *Listener) {
	delete(a[name], l)
	if len(a[name]) == 0 {
		delete(a, name)
	}
}

// topics says which listeners want a channel or a key. The zero value is empty.
type topics struct {
	channels, shards audiences
	prefixes         prefixIndex

	// patterns are kept by user, so that a message costs one step for a user who may not hear it.
	patterns map[*access.User]*prefixIndex
}

func (t *topics) add(kind Kind, name string, l *Listener) {
	switch kind {
	case Channel:
		t.channels = t.channels.with(name, l)
	case Shard:
		t.shards = t.shards.with(name, l)
	case Pattern:
		t.addPattern(name, l)
	default:
		t.prefixes.add(name, name, l)
	}
}

func (t *topics) remove(kind Kind, name string, l *Listener) {
	switch kind {
	case Channel:
		t.channels.remove(name, l)
	case Shard:
		t.shards.remove(name, l)
	case Pattern:
		t.removePattern(name, l)
	default:
		t.prefixes.remove(name, name, l)
	}
}

func (t *topics) addPattern(pattern string, l *Listener) {
	if t.patterns == nil {
		t.patterns = map[*access.User]*prefixIndex{}
	}
	if t.patterns[l.user] == nil {
		t.patterns[l.user] = new(prefixIndex)
	}
	t.patterns[l.user].add(literalStart(pattern), pattern, l)
}

func (t *topics) removePattern(pattern string, l *Listener) {
	index := t.patterns[l.user]
	if index == nil { // cutExcess has been here.
		return
	}
	index.remove(literalStart(pattern), pattern, l)
	if len(index.lengths) == 0 {
		delete(t.patterns, l.user)
	}
}

func literalStart(pattern string) string {
	prefix, _ := kv.PatternPrefix([]byte(pattern)) // checkInterest has passed it.
	return string(prefix)
}

// match visits the audiences of a message, with the start of the push that each gets. It tries the patterns of the users that it wants.
func (t *topics) match(message notice.Message, budget int, wants func(*access.User, notice.Message) bool, visit func(audience, Push)) {
	if message.Sharded {
		visit(t.shards[string(message.Channel)], Push{Kind: Shard})
		return
	}
	visit(t.channels[string(message.Channel)], Push{Kind: Channel})
	for user, patterns := range t.patterns {
		if wants(user, message) {
			matchPatterns(patterns, message.Channel, budget, visit)
		}
	}
}

func matchPatterns(patterns *prefixIndex, channel []byte, budget int, visit func(audience, Push)) {
	patterns.visit(channel, func(pattern string, listeners audience) {
		budget -= patternOverhead
		matches := kv.MatchesWithin([]byte(pattern), channel, &budget)
		if matches || budget < 0 {
			visit(listeners, Push{Kind: Pattern, Pattern: pattern, unsure: budget < 0})
		}
	})
}

func (t *topics) route(message notice.Message, visit func(*Listener, Push)) {
	t.match(message, matchBudget, mayHear, func(listeners audience, push Push) {
		for l := range listeners {
			visit(l, push)
		}
	})
}

func (t *topics) count(message notice.Message) (count int) {
	anyone := func(*access.User, notice.Message) bool { return true }
	t.match(message, countBudget, anyone, func(listeners audience, push Push) {
		if !push.unsure {
			count += len(listeners)
		}
	})
	return count
}

// A prefixIndex files names under prefixes. A search costs one lookup for each length that some prefix has.
type prefixIndex struct {
	byPrefix map[string]audiences
	lengths  []int             // sorted
	ofLength map[int]int       // how many prefixes have each
	sieves   map[string]*sieve // for the prefixes that have had a crowd of patterns
}

func (x *prefixIndex) add(prefix, name string, l *Listener) {
	if x.byPrefix == nil {
		x.byPrefix = map[string]audiences{}
		x.ofLength = map[int]int{}
		x.sieves = map[string]*sieve{}
	}
	if x.byPrefix[prefix] == nil {
		x.ofLength[len(prefix)]++
	}
	if at, found := slices.BinarySearch(x.lengths, len(prefix)); !found {
		x.lengths = slices.Insert(x.lengths, at, len(prefix))
	}
	x.byPrefix[prefix] = x.byPrefix[prefix].with(name, l)
	if s := x.sieves[prefix]; s != nil {
		s.add(name)
	} else if len(x.byPrefix[prefix]) > crowd {
		x.sieves[prefix] = &sieve{places: map[string]int{}}
		for pattern := range x.byPrefix[prefix] {
			x.sieves[prefix].add(pattern)
		}
	}
}

func (x *prefixIndex) remove(prefix, name string, l *Listener) {
	if x.byPrefix[prefix] == nil { // cutExcess has been here.
		return
	}
	x.byPrefix[prefix].remove(name, l)
	if s := x.sieves[prefix]; s != nil && x.byPrefix[prefix][name] == nil {
		s.remove(name)
	}
	if len(x.byPrefix[prefix]) > 0 {
		return
	}
	delete(x.sieves, prefix)
	delete(x.byPrefix, prefix)
	x.ofLength[len(prefix)]--
	x.lengths = slices.DeleteFunc(x.lengths, func(length int) bool { return x.ofLength[length] == 0 })
}

// visit goes through the names that are filed under any start of a text, but for patterns that a sieve rules out.
func (x *prefixIndex) visit(text []byte, visit func(name string, listeners audience)) {
	maySift := maxSifted
	for _, length := range x.lengths {
		if length > len(text) {
			return
		}
		names := x.byPrefix[string(text[:length])]
		if s := x.sieves[string(text[:length])]; s != nil {
			s.sift(text, maySift, func(pattern string) { visit(pattern, names[pattern]) })
			maySift -= len(names)
			continue
		}
		for name, listeners := range names {
			visit(name, listeners)
		}
	}
}
