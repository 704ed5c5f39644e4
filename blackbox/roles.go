package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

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
	{(*client).resendPipeline, 300 * time.Millisecond},
	{(*client).readPipeline, 200 * time.Millisecond},
	{(*client).failOver, 300 * time.Millisecond},
	{(*client).settle, 500 * time.Millisecond},
	{(*client).resendWatched, 300 * time.Millisecond},
	{(*client).list, 300 * time.Millisecond},
}

// These expect their keys to last.
var lastingRoles = []role{
	{(*client).expire, 100 * time.Millisecond},
	{(*client).scan, time.Second},
	{(*client).repeatLate, time.Second},
	{(*client).repeatWithTick, time.Second},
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

// chase reads a key at one node after another while a write to it is in flight, and then at every node. A node whose
// receipt was wrongly vouched for still has the old value when another has shown the new.
func (c *client) chase() {
	key, writer, done := c.key("cold", 300), c.helper(), make(chan struct{})
	op := writeOf("SET", key, c.unique())
	go func() {
		defer close(done)
		defer writer.hangUp()
		writer.do(c.home, op)
	}()
	for inFlight := true; inFlight; {
		select {
		case <-done:
			inFlight = false
		case <-time.After(10 * time.Millisecond):
			c.do(c.anyNode(), c.readOf(key))
		}
	}
	for _, i := range c.rng.Perm(len(c.targets)) {
		c.do(c.targets[i], c.readOf(key))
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
	op := &Op{Kind: scan, Args: []string{"SCAN", roll}, Idle: time.Since(conn.heard)}
	c.begin(at.Name, op)
	for cursor := "0"; ; {
		r := conn.ask("SCAN", cursor, "MATCH", roll+"*", "COUNT", "50")
		if len(r.items) != 2 {
			c.end(op, reply{text: r.String(), failed: true})
			c.hangUp()
			return
		}
		op.Count++
		op.Idle = 0 // The connection has answered, so its age excuses no later step.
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
		// A watched EXEC that is refused replies null too. The write behind it tells the two apart: it shares a refusal.
		c.do(c.home, op, writeOf("INCRBY", c.key("n", 4), c.unique()))
	}
}
