package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A mix is a kind of traffic.
type mix struct {
	roles      []role
	writeEvery int  // one in so many of the open loop's commands is a write
	large      bool // values are up to 1 MB
	varied     bool // more commands, wider ones, and RESP3
}

var mixes = map[string]mix{
	"reads": {roles: slices.Concat(commonRoles, lastingRoles), writeEvery: 12},
	// Enough is written that logs are trimmed and files compacted, and laggards need snapshots.
	"bulky": {roles: slices.Concat(commonRoles, lastingRoles), writeEvery: 4, large: true, varied: true},
	// FLUSHALL deletes everyone's keys, so this needs a cluster of its own.
	"flushes": {roles: append(slices.Clone(commonRoles), role{(*client).flush, 20 * time.Second}), writeEvery: 3, varied: true},
}

// value returns one that no other write has.
func (c *client) value() string {
	if !c.mix.large {
		return c.unique()
	}
	limit := 600
	switch n := c.rng.IntN(5000); {
	case n == 0:
		limit = 1_000_000
	case n < 50:
		limit = 40_000
	}
	return fmt.Sprint(c.unique(), "~", 32+c.rng.IntN(limit))
}

// inflate turns "7~500" into the 500 bytes that it stands for, and leaves other words alone. So the record stays small,
// and every byte is still compared.
func inflate(word string) string {
	name, length, ok := strings.Cut(word, "~")
	if !ok {
		return word
	}
	id, notID := strconv.ParseUint(name, 10, 64)
	size, notSize := strconv.Atoi(length)
	if notID != nil || notSize != nil {
		return word
	}
	text := append(make([]byte, 0, size), word+"~"...)
	for rng := rand.NewPCG(id, 0); len(text) < size; {
		text = strconv.AppendUint(text, rng.Uint64(), 36)
	}
	return string(text[:size])
}

// deflate undoes inflate, unless a byte has changed.
func deflate(text string) string {
	if parts := strings.SplitN(text[:min(len(text), 32)], "~", 3); len(parts) == 3 && parts[1] == strconv.Itoa(len(text)) {
		if word := parts[0] + "~" + parts[1]; inflate(word) == text {
			return word
		}
	}
	return text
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

func (c *client) flush() { c.do(c.home, c.once(writeOf("FLUSHALL"))) }

// deposit writes keys that are never written again. A hole in a disk hides behind keys that are.
func (c *client) deposit() {
	var ops []*Op
	for range 5 {
		ops = append(ops, writeOf("SET", fmt.Sprint(c.Prefix, "vault:", c.deposits.Add(1)), c.value()))
	}
	c.do(c.home, ops...)
}

// audit reads deposits of every age, so that a node is found out before its next repair.
func (c *client) audit() {
	var keys []string
	for range 30 {
		keys = append(keys, c.key("vault", int(c.deposits.Load())+1))
	}
	c.do(c.home, mget(keys...))
}

// reread does the same for the log.
func (c *client) reread() {
	c.do(c.home, xread(c.first+c.rng.IntN(int(c.consumed.Load())-c.first+1), 100))
}

// repeatLate uses a token again, for another command, shortly before its 2 minutes are over.
func (c *client) repeatLate() {
	if first := c.once(writeOf("INCRBY", c.key("n", 4), "1")); c.do(c.home, first) {
		c.tokens = append(c.tokens, first)
	}
	for len(c.tokens) > 0 && c.now()-c.tokens[0].Call > 110*time.Second {
		first, op := c.tokens[0], writeOf("SET", c.Prefix+"late:"+c.unique(), "1")
		op.Token, op.Since, op.Due, c.tokens = first.Token, first.Call, first.Reply, c.tokens[1:]
		c.do(c.anyNode(), op)
	}
}

// watchLong watches a key of its own for up to 110 s. Half the time, the key is meanwhile made and deleted at any node.
func (c *client) watchLong() {
	defer c.hangUp()
	key := c.Prefix + "watch:" + c.unique()
	op := transaction(write, writeOf("SET", key, "1"))
	op.Since, op.Due = c.now(), "[OK]"
	if conn := c.connect(c.home); conn == nil || conn.ask("WATCH", key).failed {
		return
	}
	if c.rng.IntN(2) == 0 {
		other := c.helper()
		defer other.hangUp()
		op.Due = null
		if !other.do(c.anyNode(), writeOf("SET", key, "2"), writeOf("DEL", key)) {
			return
		}
	}
	if sleep(c.ctx, time.Duration(c.rng.Float64()*c.rng.Float64()*c.rng.Float64()*110)*time.Second) {
		c.do(c.home, op)
	}
}
