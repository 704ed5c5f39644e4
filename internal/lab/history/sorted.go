package history

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
)

// This file models sorted sets, and the commands that combine or copy collections. A Store keeps
// a sorted set as a hash of its members' scores.

func (s Store) fields(key string) (f fields) {
	s.edit(key, func(found fields) string {
		f = found
		return ""
	})
	return f
}

func (s Store) setFields(key string, f fields) (size string) {
	s[key] = absent
	return s.edit(key, func(empty fields) string {
		maps.Copy(empty, f)
		return count(len(f))
	})
}

// score is one for a member of a plain set.
func (f fields) score(name string) int { return whole(cmp.Or(unbulk(f[name]), "1")) }

func (f fields) ranked(reversed bool) []string {
	return reversedIf(reversed, slices.SortedFunc(maps.Keys(f), func(a, b string) int {
		return cmp.Or(f.score(a)-f.score(b), cmp.Compare(a, b))
	}))
}

func (f fields) withScores(names []string) (words []string) {
	for _, name := range names {
		words = append(words, name, strconv.Itoa(f.score(name)))
	}
	return words
}

// A selector picks the members between two limits, in order.
type selector func(f fields, low, high string) []string

func byRank(f fields, low, high string) []string { return between(f.ranked(false), low, high) }

func byScore(f fields, low, high string) []string {
	return slices.DeleteFunc(f.ranked(false), func(name string) bool { return f.score(name) < whole(low) || f.score(name) > whole(high) })
}

// byName takes limits that begin with "[".
func byName(f fields, low, high string) []string {
	return slices.DeleteFunc(f.ranked(false), func(name string) bool { return "["+name < low || "["+name > high })
}

// popScored returns members and their scores in turn.
func (s Store) popScored(key, side string, n int) (popped []string) {
	s.edit(key, func(f fields) string {
		names := f.ranked(side == "MAX")[:min(n, len(f))]
		popped = f.withScores(names)
		return f.remove(names)
	})
	return popped
}

// onFields defines a command on one key.
func onFields(name string, verb verb, pattern string, run func(f fields, args []string) string) {
	define(name, verb, "K "+pattern, func(s Store, a []string) string {
		return s.edit(a[0], func(f fields) string { return run(f, a[1:]) })
	})
}

func defineRanges(by, limits, counter string, pick selector) {
	onFields("ZRANGEBY"+by, verbLook, limits, func(f fields, a []string) string { return bulks(pick(f, a[0], a[1])...) })
	onFields("ZREVRANGEBY"+by, verbLook, limits, func(f fields, a []string) string { return bulks(reversedIf(true, pick(f, a[1], a[0]))...) })
	onFields("ZREMRANGEBY"+by, verbChange, limits, func(f fields, a []string) string { return f.remove(pick(f, a[0], a[1])) })
	onFields(counter, verbLook, limits, func(f fields, a []string) string { return count(len(pick(f, a[0], a[1]))) })
}

func defineSortedEnd(side, rev string) {
	isMax := side == "MAX"
	onFields("Z"+rev+"RANK", verbLook, "W", func(f fields, a []string) string { return placeOrAbsent(slices.Index(f.ranked(isMax), a[0])) })
	onFields("Z"+rev+"RANGE", verbLook, "N N WITHSCORES", func(f fields, a []string) string {
		return bulks(f.withScores(between(f.ranked(isMax), a[0], a[1]))...)
	})
	define("ZPOP"+side, verbChange, "K N", func(s Store, a []string) string { return bulks(s.popScored(a[0], side, whole(a[1]))...) })
	define("BZPOP"+side, verbChange, "K K W", func(s Store, a []string) string {
		return s.popFirst(a[:2], func(key string) string { return bulks(append([]string{key}, s.popScored(key, side, 1)...)...) })
	})
}

// A combination says whether a member is in the result, by which of two collections have it.
type combination func(inFirst, inSecond bool) bool

// of returns a sorted set if scored is set, and otherwise a set.
func (keeps combination) of(s Store, keys []string, scored bool) fields {
	first, second, result := s.fields(keys[0]), s.fields(keys[1]), fields{}
	for _, operand := range []fields{first, second} {
		for name := range operand {
			switch {
			case !keeps(first[name] != "", second[name] != ""):
			case scored:
				result.increment(name, int64(operand.score(name)))
			default:
				result[name] = bulk("")
			}
		}
	}
	return result
}

func defineCombination(name string, c combination) {
	define("S"+name+"STORE", verbChange, "K K K", func(s Store, a []string) string { return s.setFields(a[0], c.of(s, a[1:], false)) })
	define("Z"+name+"STORE", verbChange, "K 2 K K", func(s Store, a []string) string { return s.setFields(a[0], c.of(s, a[2:], true)) })
	define("Z"+name, verbLook, "2 K K WITHSCORES", func(s Store, a []string) string {
		result := c.of(s, a[1:], true)
		return bulks(result.withScores(result.ranked(false))...)
	})
}

func init() {
	defineSortedEnd("MIN", "")
	defineSortedEnd("MAX", "REV")
	defineRanges("SCORE", "N N", "ZCOUNT", byScore)
	defineRanges("LEX", "W W", "ZLEXCOUNT", byName)
	defineMultiPop("ZMPOP", "MIN|MAX", func(s Store, key, side string, n int) string {
		var pairs []string
		for pair := range slices.Chunk(s.popScored(key, side, n), 2) {
			pairs = append(pairs, bulks(pair...))
		}
		return array(pairs)
	})
	onFields("ZREMRANGEBYRANK", verbChange, "N N", func(f fields, a []string) string { return f.remove(byRank(f, a[0], a[1])) })
	onFields("ZREM", verbChange, "+ W", fields.remove)
	onFields("ZADD", verbChange, "+ N W", func(f fields, a []string) string {
		before := len(f)
		for pair := range slices.Chunk(a, 2) {
			f[pair[1]] = bulk(pair[0])
		}
		return count(len(f) - before)
	})
	onFields("ZINCRBY", verbChange, "N W", func(f fields, a []string) string {
		f.increment(a[1], int64(whole(a[0])))
		return f[a[1]]
	})
	onFields("ZSCORE", verbLook, "W", func(f fields, a []string) string { return cmp.Or(f[a[0]], absent) })
	define("ZRANGESTORE", verbChange, "K K N N", func(s Store, a []string) string {
		source, part := s.fields(a[1]), fields{}
		part.add(source.withScores(byRank(source, a[2], a[3])), 2)
		return s.setFields(a[0], part)
	})
}

func init() {
	var intersection combination = func(a, b bool) bool { return a && b }
	defineCombination("INTER", intersection)
	defineCombination("UNION", func(a, b bool) bool { return a || b })
	defineCombination("DIFF", func(a, b bool) bool { return a && !b })
	for _, name := range []string{"SINTERCARD", "ZINTERCARD"} {
		define(name, verbLook, "2 K K", func(s Store, a []string) string { return count(len(intersection.of(s, a[1:], false))) })
	}
	for _, name := range []string{"HLEN", "SCARD", "ZCARD"} {
		onFields(name, verbLook, "", func(f fields, _ []string) string { return count(len(f)) })
	}
	for _, name := range []string{"HMGET", "ZMSCORE"} {
		onFields(name, verbLook, "+ W", func(f fields, names []string) string { return array(Store(f).values(names)) })
	}
	define("COPY", verbChange, "K K REPLACE", func(s Store, a []string) string {
		if s[a[0]] != absent {
			s[a[1]] = s[a[0]]
		}
		return countPresent([]string{s[a[0]]})
	})
	define("SET", verbChange, "K W IFNE W", func(s Store, a []string) string {
		if s[a[0]] == bulk(a[3]) {
			return absent
		}
		s[a[0]] = bulk(a[1])
		return replyOK
	})
	define("DELEX", verbChange, "K IFEQ|IFNE W", func(s Store, a []string) string {
		if s[a[0]] == absent || (s[a[0]] == bulk(a[2])) != (a[1] == "IFEQ") {
			return count(0)
		}
		s[a[0]] = absent
		return count(1)
	})
}
