package history

import (
	"slices"
	"strings"
)

// This file models lists, and what they share with sorted sets. It knows one usual spelling of each
// command, with whole numbers for scores. A blocking pop is one attempt, or a whole call that found something.

const noArray = "*-1\r\n"

// A form is a command's model. Its pattern has a letter for each operand: K for a key, N for a whole number and
// W for any word. Any other word stands for itself, or for one of several between bars. What follows + may repeat.
type form struct {
	verb    verb
	pattern string
	run     func(s Store, args []string) string
}

// forms has the commands of this file, and those of sorted.go.
var forms = map[string][]form{}

func define(name string, verb verb, pattern string, run func(s Store, args []string) string) {
	forms[name] = append(forms[name], form{verb, pattern, run})
}

// alone gives a command the reply that it has outside a transaction.
func alone(name string, c *command) *command {
	if name != "BLMOVE" && name != "BRPOPLPUSH" {
		return c
	}
	return composite(c.verb, c.keys, func(s Store) string {
		if reply := c.evaluate(s); reply != absent {
			return reply
		}
		return noArray
	})
}

func parseForm(name string, operands []string) *command {
	for _, f := range forms[name] {
		if keys, ok := f.match(operands); ok {
			return composite(f.verb, keys, func(s Store) string { return f.run(s, operands) })
		}
	}
	return nil
}

func (f form) match(operands []string) (keys []string, ok bool) {
	fixed, repeated, _ := strings.Cut(f.pattern, "+")
	pattern := strings.Fields(fixed + repeated)
	for repeated != "" && len(pattern) < len(operands) {
		pattern = append(pattern, strings.Fields(repeated)...)
	}
	ok = slices.EqualFunc(pattern, operands, func(letter, operand string) bool {
		switch letter {
		case "K":
			keys = append(keys, operand)
			return true
		case "N":
			_, isNumber := parseInteger(operand)
			return isNumber
		}
		return letter == "W" || slices.Contains(strings.Split(letter, "|"), operand)
	})
	return keys, ok
}

func whole(text string) int {
	n, _ := parseInteger(text)
	return int(n)
}

func count(n int) string { return integer(int64(n)) }

func bulks(texts ...string) string {
	elements := make([]string, len(texts))
	for i, text := range texts {
		elements[i] = bulk(text)
	}
	return array(elements)
}

// textsIn undoes bulks.
func textsIn(array string) (texts []string) {
	for _, rest, _ := strings.Cut(array, "\r\n"); rest != ""; {
		var element string
		element, rest, _ = cutBulk(rest)
		texts = append(texts, unbulk(element))
	}
	return texts
}

// between returns the items from one index through another. A negative one counts from the end.
func between[T any](items []T, first, last string) []T {
	place := func(index string) int {
		if whole(index) < 0 {
			return whole(index) + len(items)
		}
		return whole(index)
	}
	from, to := max(place(first), 0), min(place(last)+1, len(items))
	if from >= to {
		return nil
	}
	return items[from:to]
}

func reversedIf[T any](reverses bool, items []T) []T {
	items = slices.Clone(items)
	if reverses {
		slices.Reverse(items)
	}
	return items
}

// A Store keeps a list as what LRANGE would reply.
func (s Store) list(key string) []string { return textsIn(s[key]) }

func (s Store) setList(key string, elements []string) (length string) {
	if s[key] = bulks(elements...); len(elements) == 0 {
		s[key] = absent
	}
	return count(len(elements))
}

func (s Store) push(key, side string, elements ...string) (length string) {
	left := side == "LEFT"
	return s.setList(key, reversedIf(left, append(reversedIf(left, s.list(key)), elements...)))
}

func (s Store) pop(key, side string, n int) (popped []string) {
	elements := reversedIf(side == "RIGHT", s.list(key))
	n = min(n, len(elements))
	s.setList(key, reversedIf(side == "RIGHT", elements[n:]))
	return elements[:n]
}

func (s Store) move(from, to, fromSide, toSide string) string {
	popped := s.pop(from, fromSide, 1)
	s.push(to, toSide, popped...)
	return firstOf(popped)
}

func firstOf(texts []string) string {
	if len(texts) == 0 {
		return absent
	}
	return bulk(texts[0])
}

// popFirst pops from the first of some keys that exists.
func (s Store) popFirst(keys []string, pop func(key string) string) string {
	for _, key := range keys {
		if s[key] != absent {
			return pop(key)
		}
	}
	return noArray
}

// defineMultiPop defines LMPOP or ZMPOP, and its blocking form.
func defineMultiPop(name, sides string, pop func(s Store, key, side string, n int) string) {
	run := func(s Store, a []string) string {
		return s.popFirst(a[1:3], func(key string) string { return array([]string{bulk(key), pop(s, key, a[3], whole(a[5]))}) })
	}
	define(name, verbChange, "2 K K "+sides+" COUNT N", run)
	define("B"+name, verbChange, "W 2 K K "+sides+" COUNT N", func(s Store, a []string) string { return run(s, a[1:]) })
}

func defineListEnd(side string) {
	letter := side[:1]
	define(letter+"PUSH", verbChange, "K + W", func(s Store, a []string) string { return s.push(a[0], side, a[1:]...) })
	define(letter+"PUSHX", verbChange, "K + W", func(s Store, a []string) string {
		if s[a[0]] == absent {
			return count(0)
		}
		return s.push(a[0], side, a[1:]...)
	})
	define(letter+"POP", verbChange, "K", func(s Store, a []string) string { return firstOf(s.pop(a[0], side, 1)) })
	define(letter+"POP", verbChange, "K N", func(s Store, a []string) string {
		return s.popFirst(a[:1], func(key string) string { return bulks(s.pop(key, side, whole(a[1]))...) })
	})
	define("B"+letter+"POP", verbChange, "K K W", func(s Store, a []string) string {
		return s.popFirst(a[:2], func(key string) string { return bulks(key, s.pop(key, side, 1)[0]) })
	})
}

func init() {
	const sides = "LEFT|RIGHT"
	defineListEnd("LEFT")
	defineListEnd("RIGHT")
	defineMultiPop("LMPOP", sides, func(s Store, key, side string, n int) string { return bulks(s.pop(key, side, n)...) })
	for prefix, timeout := range map[string]string{"": "", "B": " W"} {
		define(prefix+"LMOVE", verbChange, "K K "+sides+" "+sides+timeout, func(s Store, a []string) string { return s.move(a[0], a[1], a[2], a[3]) })
		define(prefix+"RPOPLPUSH", verbChange, "K K"+timeout, func(s Store, a []string) string { return s.move(a[0], a[1], "RIGHT", "LEFT") })
	}
	define("LLEN", verbLook, "K", func(s Store, a []string) string { return count(len(s.list(a[0]))) })
	define("LINDEX", verbLook, "K N", func(s Store, a []string) string { return firstOf(between(s.list(a[0]), a[1], a[1])) })
	define("LRANGE", verbLook, "K N N", func(s Store, a []string) string { return bulks(between(s.list(a[0]), a[1], a[2])...) })
	define("LPOS", verbLook, "K W", func(s Store, a []string) string { return placeOrAbsent(slices.Index(s.list(a[0]), a[1])) })
	define("LTRIM", verbChange, "K N N", func(s Store, a []string) string {
		s.setList(a[0], between(s.list(a[0]), a[1], a[2]))
		return replyOK
	})
	define("LSET", verbChange, "K N W", Store.lset)
	define("LINSERT", verbChange, "K BEFORE W W", Store.linsert)
	define("LREM", verbChange, "K N W", Store.lrem)
}

func placeOrAbsent(index int) string {
	if index < 0 {
		return absent
	}
	return count(index)
}

func (s Store) lset(a []string) string {
	elements := s.list(a[0])
	if copy(between(elements, a[1], a[1]), a[2:]) == 0 {
		return replyErr
	}
	s.setList(a[0], elements)
	return replyOK
}

func (s Store) linsert(a []string) string {
	elements := s.list(a[0])
	at := slices.Index(elements, a[2])
	if at < 0 {
		return count(-min(len(elements), 1))
	}
	return s.setList(a[0], slices.Insert(elements, at, a[3]))
}

func (s Store) lrem(a []string) string {
	limit, removed := whole(a[1]), 0
	kept := slices.DeleteFunc(reversedIf(limit < 0, s.list(a[0])), func(element string) bool {
		goes := element == a[2] && (limit == 0 || removed < max(limit, -limit))
		if goes {
			removed++
		}
		return goes
	})
	s.setList(a[0], reversedIf(limit < 0, kept))
	return count(removed)
}
