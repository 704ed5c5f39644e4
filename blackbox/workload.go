package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Keys are the run's prefix, a family and a name. The family decides the type.
//
//	hot   6 strings that everyone writes and reads      hash, set   4 of each, which stay small
//	cold  300 strings, seldom in flight                 n           4 counters
//	REGION  20 strings that hardly another region reads, so that the planner drops responders
//	acct  6 accounts      ttl  written once, with a lifetime      roll  written once, and scanned
//	text  4 strings that grow      vault, import  written once, and read much later      late, watch  one use each
func (c *client) key(family string, of int) string {
	return fmt.Sprint(c.Prefix, family, ":", c.rng.IntN(of))
}

func (h *History) family(key string) string {
	family, _, _ := strings.Cut(strings.TrimPrefix(key, h.Prefix), ":")
	return family
}

func (h *History) owns(e Entry) bool {
	return strings.HasPrefix(e.Token, h.Prefix) || slices.ContainsFunc(e.Args, func(word string) bool { return strings.HasPrefix(word, h.Prefix) })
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

// A role is played again and again, by one client for each node.
type role struct {
	play func(*client)
	rest time.Duration // the mean between plays
}

var commonRoles = []role{
	{(*client).flood, 20 * time.Millisecond},
	{func(c *client) { c.do(c.home, c.anyRead()) }, 3 * time.Millisecond},
	{(*client).readBack, 20 * time.Millisecond},
	{(*client).pipeline, 100 * time.Millisecond},
	{(*client).retry, 100 * time.Millisecond},
	{(*client).transfer, 300 * time.Millisecond},
	{(*client).consume, 300 * time.Millisecond},
	{(*client).deposit, 100 * time.Millisecond},
	{(*client).audit, 100 * time.Millisecond},
	{(*client).reread, 300 * time.Millisecond},
}

// These expect their keys to last.
var lastingRoles = []role{
	{(*client).expire, 100 * time.Millisecond},
	{(*client).scan, time.Second},
	{(*client).repeatLate, time.Second},
	{(*client).watchLong, 100 * time.Millisecond},
}

// flood sends tagged commands without waiting for replies, so they queue up at a paused node.
func (c *client) flood() {
	conn, err := c.home.dial()
	if err != nil {
		return
	}
	defer conn.Close()
	sent := make(chan *Op, 1<<16)
	dead := make(chan struct{})
	go func() {
		defer close(dead)
		c.collect(conn, sent)
	}()
	tick := time.NewTicker(time.Second / time.Duration(*rate))
	defer tick.Stop()
	for tag, open := 0, true; open && c.ctx.Err() == nil; tag++ {
		select {
		case <-dead:
			open = false
		case <-tick.C:
			op := c.anyRead()
			if c.rng.IntN(c.mix.writeEvery) == 0 {
				op = c.anyWrite()
			}
			op.Err = broken // until it is answered
			c.begin(c.home.Name, op)
			sent <- op
			conn.send(append([]string{"TAGGED", strconv.Itoa(tag)}, op.commands()[0]...))
		}
	}
	close(sent)
	<-dead
	for op := range sent {
		op.Return = c.now()
	}
}

// collect matches tagged replies to ops, whose tags count from 0, until all are answered or the connection fails.
func (c *client) collect(conn *conn, sent <-chan *Op) {
	waiting, next := map[int]*Op{}, 0
	take := func() bool {
		op, ok := <-sent
		if ok {
			waiting[next] = op
			next++
		}
		return ok
	}
	for len(waiting) > 0 || take() {
		r := conn.receive()
		if len(r.items) != 2 {
			if !strings.HasPrefix(r.text, broken) {
				c.upset("%s answered a tagged command with %v", conn.node, r)
			}
			break
		}
		tag, _ := strconv.Atoi(r.items[0].text)
		for next <= tag && take() {
		}
		op := waiting[tag]
		if op == nil {
			c.upset("%s answered tag %d, which was not waiting", conn.node, tag)
			break
		}
		delete(waiting, tag)
		op.Err = ""
		c.end(op, r.items[1])
	}
	for _, op := range waiting {
		op.Return = c.now()
	}
}

// readBack does a compare-and-set, and reads the key at another node the moment that is acknowledged.
func (c *client) readBack() {
	key, other := c.stringKey(), c.anyNode()
	if c.family(key) == c.home.Region && c.rng.IntN(10) > 0 {
		other = c.home
	}
	old := c.readOf(key)
	if c.connect(other) == nil || !c.do(c.home, old) {
		return
	}
	op := writeOf("SET", key, c.unique(), "IFEQ", old.Reply)
	if old.Reply == null {
		op = writeOf("SET", key, c.unique(), "NX")
	} else if c.rng.IntN(5) == 0 {
		op = c.once(writeOf("DELIFEQ", key, old.Reply))
	}
	if c.do(c.home, op) {
		c.do(other, c.readOf(key))
	}
}

func (c *client) pipeline() {
	key := c.stringKey()
	ops := []*Op{c.readOf(key), writeOf("SET", key, c.unique()), c.readOf(key), writeOf("SET", key, c.unique(), "GET")}
	for range c.rng.IntN(8) {
		makers := []func() *Op{c.anyRead, c.anyRead, c.anyWrite, c.anyTransaction}
		ops = slices.Insert(ops, c.rng.IntN(len(ops)+1), pick(c.rng, makers)())
	}
	c.do(c.home, ops...)
}

// retry sends one write under ONCE to several nodes: two at the same time, and then others until two have answered.
func (c *client) retry() {
	op := writeOf("INCRBY", c.key("n", 4), "1")
	if c.rng.IntN(3) == 0 {
		op = transaction(write, op, writeOf("SET", c.stringKey(), c.unique(), "GET"))
	}
	c.once(op)
	attempt := func() *Op { return &Op{Kind: write, Args: op.Args, Token: op.Token} }
	rival, at := c.helper(), c.anyNode()
	c.clients.Go(func() {
		defer rival.hangUp()
		rival.do(at, attempt())
	})
	// Tokens are kept for 2 minutes, so no attempt may start near that.
	for answers, start := 0, time.Now(); answers < 2 && time.Since(start) < time.Minute; {
		if c.do(c.anyNode(), attempt()) {
			answers++
		} else if !sleep(c.ctx, 50*time.Millisecond) {
			return
		}
	}
}

// transfer moves money under WATCH. A balance ends in a serial number, so that no value repeats.
func (c *client) transfer() {
	from, to := c.key("acct", 6), c.key("acct", 6)
	balances := mget(from, to)
	if from == to {
		return
	}
	defer c.hangUp() // which ends the watch
	if conn := c.connect(c.home); conn == nil || conn.ask("WATCH", from, to).failed || !c.do(c.home, balances) {
		return
	}
	add := func(i, amount int) *Op {
		text, _, _ := strings.Cut(balances.Values[i], "/")
		balance, _ := strconv.Atoi(text)
		return writeOf("SET", balances.Keys[i], fmt.Sprint(balance+amount, "/", c.unique()))
	}
	op := transaction(write, add(0, -7), add(1, 7))
	op.Keys, op.Values = balances.Keys, balances.Values
	c.do(c.home, op)
}

// expire gives a new key a lifetime, and watches it from all over until three reads have missed it.
func (c *client) expire() {
	key := c.Prefix + "ttl:" + c.unique()
	if !c.do(c.home, writeOf("SET", key, "alive", "PX", strconv.Itoa(300+c.rng.IntN(1500)))) {
		return
	}
	for misses := 0; misses < 3 && sleep(c.ctx, 15*time.Millisecond); {
		if op := c.readOf(key); c.do(c.anyNode(), op) && op.Reply == null {
			misses++
		}
	}
}

// scan adds a key to the roll, and then lists the roll at another node.
func (c *client) scan() {
	roll, at := c.Prefix+"roll:", c.anyNode()
	conn := c.connect(at)
	if conn == nil || !c.do(c.home, writeOf("SET", roll+c.unique(), "here")) {
		c.hangUp()
		return
	}
	op := &Op{Kind: scan, Args: []string{"SCAN", roll}}
	c.begin(at.Name, op)
	for cursor := "0"; ; {
		r := conn.ask("SCAN", cursor, "MATCH", roll+"*", "COUNT", "50")
		if len(r.items) != 2 {
			c.end(op, reply{text: r.String(), failed: true})
			c.hangUp()
			return
		}
		op.Keys = append(op.Keys, r.items[1].strings()...)
		if cursor = r.items[0].text; cursor == "0" {
			c.end(op, reply{})
			return
		}
	}
}

func xread(from, count int) *Op {
	return &Op{Kind: follow, From: from, Count: count, Args: []string{
		"XREAD", "COUNT", strconv.Itoa(count), "BLOCK", "500", "STREAMS", "perch:log", fmt.Sprint(from, "-0")}}
}

// consume follows the log, at another node each time.
func (c *client) consume() {
	if op := xread(c.position, batchSize); c.do(c.anyNode(), op) && len(op.Entries) > 0 {
		c.position = op.Entries[len(op.Entries)-1].Position
		c.consumed.Store(int64(c.position))
	}
}
