package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
)

// A model is the store as Redis's documents describe it, for the commands that the clients send. An absent
// key may have an empty value.
type model map[string]*value

type value struct {
	text    string            // a string's, or empty
	members map[string]string // a hash's fields, or a set's members with empty values
}

// String returns the reply of GET, HGETALL or SMEMBERS, with null for an empty array.
func (v *value) String() string {
	if len(v.members) == 0 {
		return cmp.Or(v.text, null)
	}
	var words []string
	for _, name := range slices.Sorted(maps.Keys(v.members)) {
		words = append(words, name)
		if v.members[name] != "" {
			words = append(words, v.members[name])
		}
	}
	return bracket(words)
}

func (v *value) put(name, text string) string {
	_, had := v.members[name]
	v.members[name] = text
	return count(!had)
}

func (v *value) remove(names ...string) string {
	before := len(v.members)
	for _, name := range names {
		delete(v.members, name)
	}
	return strconv.Itoa(before - len(v.members))
}

func count(one bool) string {
	if one {
		return "1"
	}
	return "0"
}

func sum(a, b string) string {
	x, _ := strconv.Atoi(a)
	y, _ := strconv.Atoi(b)
	return strconv.Itoa(x + y)
}

func (m model) at(key string) *value {
	if m[key] == nil {
		m[key] = &value{members: map[string]string{}}
	}
	return m[key]
}

// steps splits a transaction as the log shows it, where each step follows the number of its words.
func steps(args []string) (all [][]string) {
	for rest := args[1:]; len(rest) > 0; {
		n, _ := strconv.Atoi(rest[0])
		all, rest = append(all, rest[1:1+n]), rest[1+n:]
	}
	return all
}

// keysOf returns the keys that a write names.
func keysOf(args []string) (keys []string) {
	switch args[0] {
	case "EXEC":
		for _, step := range steps(args) {
			keys = append(keys, keysOf(step)...)
		}
	case "MSET", "MSETNX":
		for pair := range slices.Chunk(args[1:], 2) {
			keys = append(keys, pair[0])
		}
	case "DEL", "UNLINK", "EXPIRED", "RENAME":
		keys = slices.Clone(args[1:])
	case "SMOVE":
		keys = slices.Clone(args[1:3])
	case "XADD", "FLUSHALL":
	default:
		keys = []string{args[1]}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// apply carries out the entry at a position of the log, and returns the reply that it is due.
func (m model) apply(args []string, position int) string {
	switch args[0] {
	case "EXEC":
		var replies []string
		for _, step := range steps(args) {
			replies = append(replies, m.apply(step, position))
		}
		return bracket(replies)
	case "XADD":
		return fmt.Sprint(position, "-0")
	case "MSET":
		for pair := range slices.Chunk(args[1:], 2) {
			m.at(pair[0]).text = pair[1]
		}
		return "OK"
	case "MSETNX":
		if slices.ContainsFunc(keysOf(args), func(key string) bool { return m.at(key).text != "" }) {
			return "0"
		}
		m.apply(append([]string{"MSET"}, args[1:]...), position)
		return "1"
	case "RENAME":
		moved := m.at(args[1])
		delete(m, args[1])
		m[args[2]] = moved
		return "OK"
	case "FLUSHALL":
		clear(m)
		return "OK"
	case "DEL", "UNLINK", "EXPIRED":
		deleted := 0
		for _, key := range args[1:] {
			if v := m[key]; v != nil && v.text != "" {
				v.text = ""
				deleted++
			}
		}
		return strconv.Itoa(deleted)
	case "SMOVE":
		moved := m.at(args[1]).remove(args[3])
		if moved == "1" {
			m.at(args[2]).put(args[3], "")
		}
		return moved
	}
	return m.at(args[1]).apply(args[0], args[2:])
}

func (v *value) apply(command string, args []string) string {
	switch command {
	case "GET":
		return v.String()
	case "SET":
		return v.set(args[0], args[1:])
	case "GETSET":
		return v.set(args[0], []string{"GET"})
	case "GETDEL":
		return v.set("", []string{"GET"})
	case "SETNX":
		return count(v.set(args[0], []string{"NX"}) != null)
	case "APPEND":
		v.text += args[0]
		return strconv.Itoa(len(v.text))
	case "DELIFEQ":
		equal := v.text == args[0]
		if equal {
			v.text = ""
		}
		return count(equal)
	case "INCRBY":
		v.text = sum(v.text, args[0])
		return v.text
	case "DECRBY":
		return v.apply("INCRBY", []string{"-" + args[0]})
	case "HINCRBY":
		v.members[args[0]] = sum(v.members[args[0]], args[1])
		return v.members[args[0]]
	case "HSET":
		return v.put(args[0], args[1])
	case "SADD":
		return v.put(args[0], "")
	case "HDEL", "SREM":
		return v.remove(args...)
	}
	return "a command that no client sends"
}

func (v *value) set(text string, options []string) string {
	reply := "OK"
	switch option := append(slices.Clone(options), "")[0]; {
	case option == "NX" && v.text != "", option == "XX" && v.text == "", option == "IFEQ" && v.text != options[1]:
		return null
	case option == "GET":
		reply = v.String()
	}
	v.text = text
	return reply
}
