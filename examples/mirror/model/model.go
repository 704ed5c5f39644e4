// Package model is a copy of some keys in plain maps, kept by the effects in perch:log:PREFIX.
// It is all that a consumer has to know of Redis's commands.
package model

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A Value is what a key holds.
type Value struct {
	Type     string            `json:"type"` // as TYPE says
	Text     string            `json:"text,omitempty"`
	Items    map[string]string `json:"items,omitempty"` // fields and values, members and scores, or members and ""
	Elements []string          `json:"elements,omitempty"`
	Deadline int64             `json:"deadline,omitempty"` // in ms since 1970
}

// Keys is the copy.
type Keys map[string]*Value

// Get returns nil for a key that is absent by an entry's field "closed".
func (k Keys) Get(key string, closed int64) *Value {
	if v := k[key]; v != nil && (v.Deadline == 0 || v.Deadline > closed) {
		return v
	}
	return nil
}

// ErrReload is for the one effect that lacks its data: a huge collection has been renamed into the prefix.
var ErrReload = errors.New("the feed does not have this key's new value")

var typeMadeBy = map[string]string{"SET": "string", "SETRANGE": "string", "HSET": "hash", "SADD": "set", "ZADD": "zset", "LPUSH": "list", "RPUSH": "list"}

// Apply carries out one effect.
func (k Keys) Apply(effect []string) error {
	if effect[0] == "FLUSHALL" {
		clear(k)
		return nil
	}
	name, key, args := effect[0], effect[1], effect[2:]
	if name == "SET" || name == "DEL" {
		delete(k, key)
	}
	if k[key] == nil && typeMadeBy[name] != "" {
		k[key] = &Value{Type: typeMadeBy[name], Items: map[string]string{}}
	}
	switch {
	case name == "DEL":
		return nil
	case name == "RELOAD":
		return fmt.Errorf("%q: %w", key, ErrReload)
	case k[key] == nil:
		return fmt.Errorf("%s of %q, which the copy lacks", name, key)
	case name == "RENAME":
		k[args[0]] = k[key]
		delete(k, key)
		return nil
	}
	return k[key].change(name, args)
}

func (v *Value) change(name string, args []string) error {
	switch name {
	case "SET":
		if v.Text = args[0]; len(args) > 1 {
			v.Deadline = int64(number(args[2]))
		}
	case "SETRANGE":
		start, end := number(args[0]), number(args[0])+len(args[1])
		padded := v.Text + strings.Repeat("\x00", max(end-len(v.Text), 0))
		v.Text = padded[:start] + args[1] + padded[end:]
	case "PEXPIREAT":
		v.Deadline = int64(number(args[0]))
	case "PERSIST":
		v.Deadline = 0
	case "HSET":
		for pair := range slices.Chunk(args, 2) {
			v.Items[pair[0]] = pair[1]
		}
	case "ZADD":
		for pair := range slices.Chunk(args, 2) {
			v.Items[pair[1]] = pair[0]
		}
	case "SADD":
		for _, member := range args {
			v.Items[member] = ""
		}
	case "HDEL", "SREM", "ZREM":
		for _, name := range args {
			delete(v.Items, name)
		}
	default:
		return v.changeList(name, args)
	}
	return nil
}

func (v *Value) changeList(name string, args []string) error {
	switch name {
	case "LPUSH":
		pushed := slices.Clone(args)
		slices.Reverse(pushed)
		v.Elements = append(pushed, v.Elements...)
	case "RPUSH":
		v.Elements = append(v.Elements, args...)
	case "LTRIM":
		v.Elements = v.Elements[number(args[0]) : number(args[1])+1]
	case "LSET":
		v.Elements[number(args[0])] = args[1]
	case "LINSERT":
		rank := slices.Index(v.Elements, args[1])
		if args[0] == "AFTER" {
			rank++
		}
		v.Elements = slices.Insert(v.Elements, rank, args[2])
	case "LREM":
		count := number(args[0])
		if count < 0 {
			slices.Reverse(v.Elements)
			defer func() { slices.Reverse(v.Elements) }()
		}
		for range max(count, -count) {
			rank := slices.Index(v.Elements, args[1])
			v.Elements = slices.Delete(v.Elements, rank, rank+1)
		}
	default:
		return fmt.Errorf("unknown effect %s", name)
	}
	return nil
}

func number(text string) int {
	n, _ := strconv.Atoi(text) // Perch wrote it.
	return n
}

// Split reads a field such as "effects", which has commands as RESP arrays of bulk strings.
func Split(field string) (commands [][]string) {
	header := func() int {
		line, rest, _ := strings.Cut(field, "\r\n")
		field = rest
		return number(line[1:])
	}
	for field != "" {
		words := make([]string, header())
		for i := range words {
			size := header()
			words[i], field = field[:size], field[size+len("\r\n"):]
		}
		commands = append(commands, words)
	}
	return commands
}
