package history

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// This file models the commands whose replies give too little away to guide a search:
// those on hashes and sets, transactions, and a few more. Each is just a function on a
// Store. One that writes counts as writing all its keys, whatever it finds.
//
// The model has no errors of type, so a record must keep to one type for each key.

// An evaluator changes a Store that has only the command's keys, and returns the reply.
type evaluator func(s Store) string

func composite(verb verb, keys []string, evaluate evaluator) *command {
	return &command{verb: verb, keys: slices.Compact(slices.Sorted(slices.Values(keys))), evaluate: evaluate}
}

func (c *command) applyComposite(old []string) (reply string, updated []string) {
	s := make(Store, len(old))
	for i, key := range c.keys {
		s[key] = old[i]
	}
	reply = c.evaluate(s)
	if c.writes() {
		updated = s.values(c.keys)
	}
	return reply, updated
}

func parseComposite(name string, operands []string) *command {
	key, rest := operands[0], operands[1:]
	write := func(keys int, evaluate evaluator) *command { return composite(verbChange, operands[:keys], evaluate) }
	switch n := len(rest); {
	case name == "EXEC":
		return parseTransaction(operands)
	case isEval(name):
		return parseEval(name, operands)
	case name == "PUBLISH" && n == 1, name == "SPUBLISH" && n == 1: // at a node without subscribers
		return write(1, func(Store) string { return integer(0) })
	case name == "APPEND" && n == 1:
		return write(1, func(s Store) string {
			text := unbulk(s[key]) + rest[0]
			s[key] = bulk(text)
			return integer(int64(len(text)))
		})
	case name == "RENAME" && n == 1:
		return write(2, func(s Store) string { return s.rename(key, rest[0]) })
	case name == "PEXPIRE" && n == 1: // deadlines are the Consumer's affair
		return write(1, func(s Store) string { return countPresent([]string{s[key]}) })
	case name == "GETEX" && n == 1 && rest[0] == "PERSIST":
		return write(1, func(s Store) string { return s[key] })
	case name == "SMOVE" && n == 2:
		return write(2, func(s Store) string {
			moved := s.edit(key, func(f fields) string { return f.remove(rest[1:]) })
			if moved == integer(1) {
				s.edit(rest[0], func(f fields) string { return f.add(rest[1:], 1) })
			}
			return moved
		})
	}
	if verb, run := parseOnFields(name, rest); run != nil {
		return composite(verb, operands[:1], func(s Store) string { return s.edit(key, run) })
	}
	return nil
}

func (s Store) rename(from, to string) string {
	value := s[from]
	if value == absent {
		return replyErr
	}
	s[from] = absent
	s[to] = value
	return replyOK
}

// stepsOf splits a transaction, in which each step follows the number of its words.
func stepsOf(operands []string) (steps [][]string, ok bool) {
	for len(operands) > 0 {
		n, err := strconv.Atoi(operands[0])
		if err != nil || n < 1 || n >= len(operands) {
			return nil, false
		}
		steps, operands = append(steps, operands[1:1+n]), operands[1+n:]
	}
	return steps, true
}

func parseTransaction(operands []string) *command {
	words, ok := stepsOf(operands)
	if !ok {
		return nil
	}
	verb := verbLook
	var steps []*command
	var keys []string
	for _, args := range words {
		step, err := parseStep(args)
		if err != nil {
			return nil
		}
		steps, keys = append(steps, step), append(keys, step.keys...)
		if step.writes() {
			verb = verbChange
		}
	}
	c := composite(verb, keys, func(s Store) string {
		replies := make([]string, len(steps))
		for i, step := range steps {
			replies[i] = s.run(step)
		}
		return array(replies)
	})
	c.steps = steps
	return c
}

// fields is a hash, or a set, whose members have no values. A Store keeps it as what
// HGETALL would reply, in order of name.
type fields map[string]string

func parseOnFields(name string, args []string) (verb, func(fields) string) {
	switch n := len(args); {
	case name == "HGET" && n == 1:
		return verbLook, func(f fields) string { return cmp.Or(f[args[0]], absent) }
	case name == "HGETALL" && n == 0:
		return verbLook, func(f fields) string { return f.list(2) }
	case name == "SMEMBERS" && n == 0:
		return verbLook, func(f fields) string { return f.list(1) }
	case name == "SISMEMBER" && n == 1:
		return verbLook, func(f fields) string { return countPresent([]string{cmp.Or(f[args[0]], absent)}) }
	case name == "HSET" && n > 0 && n%2 == 0:
		return verbChange, func(f fields) string { return f.add(args, 2) }
	case name == "SADD" && n > 0:
		return verbChange, func(f fields) string { return f.add(args, 1) }
	case (name == "HDEL" || name == "SREM") && n > 0:
		return verbChange, func(f fields) string { return f.remove(args) }
	case name == "HINCRBY" && n == 2:
		if delta, ok := parseInteger(args[1]); ok {
			return verbChange, func(f fields) string { return f.increment(args[0], delta) }
		}
	}
	return 0, nil
}

func (s Store) edit(key string, run func(fields) string) string {
	f := fields{}
	for _, rest, _ := strings.Cut(s[key], "\r\n"); rest != ""; {
		var name string
		name, rest, _ = cutBulk(rest)
		f[unbulk(name)], rest, _ = cutBulk(rest)
	}
	reply := run(f)
	s[key] = f.list(2)
	if len(f) == 0 {
		s[key] = absent
	}
	return reply
}

// add takes names alone if width is 1, and each with a value if it is 2.
func (f fields) add(args []string, width int) string {
	before := len(f)
	for item := range slices.Chunk(args, width) {
		f[item[0]] = bulk(strings.Join(item[1:], ""))
	}
	return integer(int64(len(f) - before))
}

func (f fields) remove(names []string) string {
	before := len(f)
	for _, name := range names {
		delete(f, name)
	}
	return integer(int64(before - len(f)))
}

func (f fields) increment(name string, delta int64) string {
	reply, updated := increment(cmp.Or(f[name], absent), delta)
	if updated != nil {
		f[name] = updated[0]
	}
	return reply
}

func (f fields) list(width int) string {
	var elements []string
	for _, name := range slices.Sorted(maps.Keys(f)) {
		elements = append(elements, []string{bulk(name), f[name]}[:width]...)
	}
	return array(elements)
}
