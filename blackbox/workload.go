package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Keys are the run's prefix, a family and a name. The family decides the type.
//
//	hot   6 strings that everyone writes and reads      hash, set   4 of each, which stay small
//	cold  300 strings, seldom in flight                 n           4 counters
//	REGION  20 strings that hardly another region reads, so that the planner drops responders
//	acct  6 accounts      ttl  written once, with a lifetime      roll  written once, and scanned
//	text  4 strings that grow      vault, import  written once, and read much later      late, watch  one use each
//	cas   2 strings, written under WATCH      first, second  1 each, written in that order
func (c *client) key(family string, of int) string {
	return fmt.Sprint(c.Prefix, family, ":", c.rng.IntN(of))
}

func (h *History) family(key string) string {
	family, _, _ := strings.Cut(strings.TrimPrefix(key, h.Prefix), ":")
	return family
}

func (h *History) owns(e Entry) bool {
	return strings.HasPrefix(strings.TrimPrefix(e.Token, watchedToken), h.Prefix) || slices.ContainsFunc(e.Args, func(word string) bool { return strings.HasPrefix(word, h.Prefix) })
}

func (c *client) unique() string { return strconv.FormatInt(c.serial.Add(1), 10) }

func (c *client) anyNode() target { return pick(c.rng, c.targets) }

func (c *client) stringKey() string {
	switch c.rng.IntN(3) {
	case 0:
		return c.key("hot", 6)
	case 1:
		return c.key("cold", 300)
	}
	return c.key(c.home.Region, 20)
}

func writeOf(args ...string) *Op { return &Op{Kind: write, Args: args} }

func (c *client) once(op *Op) *Op {
	op.Token = c.Prefix + c.unique()
	return op
}

func (c *client) readOf(key string) *Op {
	command := "GET"
	switch c.family(key) {
	case "hash":
		command = "HGETALL"
	case "set":
		command = "SMEMBERS"
	}
	return &Op{Kind: read, Args: []string{command, key}, Keys: []string{key}}
}

func mget(keys ...string) *Op {
	return &Op{Kind: read, Args: append([]string{"MGET"}, keys...), Keys: keys}
}

func transaction(k kind, ops ...*Op) *Op {
	t := &Op{Kind: k, Args: []string{"EXEC"}}
	for _, op := range ops {
		t.Args = append(append(t.Args, strconv.Itoa(len(op.Args))), op.Args...)
		if k == read {
			t.Keys = append(t.Keys, op.Keys...)
		}
	}
	return t
}

func (c *client) anyRead() *Op {
	switch c.rng.IntN(10) {
	case 0, 1:
		return mget(c.key("hot", 6), c.key("hot", 6), c.stringKey(), c.stringKey())
	case 2:
		return c.readOf(c.key(pick(c.rng, []string{"hash", "set", "n"}), 4))
	case 3:
		return mget(c.key("acct", 6), c.key("acct", 6), c.key("n", 4), c.key("text", 4))
	}
	return c.readOf(c.stringKey())
}

func (c *client) anyWrite() *Op {
	if c.mix.varied && c.rng.IntN(3) == 0 {
		return c.variedWrite()
	}
	u, small := c.unique(), strconv.Itoa(c.rng.IntN(5))
	switch c.rng.IntN(16) {
	case 0, 1:
		return writeOf("MSET", c.stringKey(), c.value(), c.stringKey(), c.value())
	case 2:
		return writeOf("INCRBY", c.key("n", 4), u)
	case 3:
		return writeOf("DEL", c.stringKey(), c.Prefix+"never:"+u)
	case 4:
		return writeOf("SET", c.stringKey(), u, pick(c.rng, []string{"NX", "XX", "GET"}))
	case 5:
		return writeOf("HSET", c.key("hash", 4), small, u)
	case 6:
		return writeOf("HDEL", c.key("hash", 4), small, "never"+u)
	case 7:
		return c.once(writeOf("SADD", c.key("set", 4), small))
	case 8:
		return c.once(writeOf("SMOVE", c.key("set", 4), c.key("set", 4), small))
	case 9:
		return writeOf("SREM", c.key("set", 4), small, "never"+u)
	case 10:
		return writeOf("XADD", "perch:log", "*", "event", c.Prefix+u)
	case 11:
		return writeOf("SET", c.Prefix+"ttl:"+u, "alive", "PX", "2000")
	}
	return writeOf("SET", c.stringKey(), c.value())
}

func (c *client) anyTransaction() *Op {
	if c.mix.varied && c.rng.IntN(3) == 0 {
		return c.rename()
	}
	if c.rng.IntN(2) == 0 {
		return transaction(read, c.readOf(c.key("hash", 4)), c.readOf(c.key("set", 4)), c.readOf(c.stringKey()))
	}
	return transaction(write, c.readOf(c.stringKey()), c.anyWrite(), writeOf("INCRBY", c.key("n", 4), c.unique()))
}

func (c *client) variedWrite() *Op {
	switch c.rng.IntN(8) {
	case 0:
		return writeOf(pick(c.rng, []string{"GETSET", "SETNX"}), c.stringKey(), c.value())
	case 1:
		return c.once(writeOf("GETDEL", pick(c.rng, []string{c.stringKey(), c.key("text", 4)})))
	case 2:
		return writeOf("APPEND", c.key("text", 4), c.unique()+",")
	case 3:
		return writeOf("MSETNX", c.key("cold", 300), c.value(), c.key("text", 4), c.unique())
	case 4:
		return writeOf("HINCRBY", c.key("hash", 4), "sum", c.unique())
	case 5:
		return writeOf("UNLINK", c.stringKey(), c.key("text", 4), c.Prefix+"never:"+c.unique())
	case 6:
		return writeOf("DECRBY", c.key("n", 4), c.unique())
	}
	op := writeOf("MSET")
	for range 12 {
		op.Args = append(op.Args, c.stringKey(), c.unique())
	}
	return op
}

// rename passes a value between two keys that different regions may respond for.
func (c *client) rename() *Op {
	from := c.stringKey()
	return transaction(write, writeOf("SETNX", from, c.value()), writeOf("RENAME", from, c.stringKey()))
}
