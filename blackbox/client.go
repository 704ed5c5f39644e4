package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// A client plays one role, mostly at its home node.
type client struct {
	*load
	ctx      context.Context
	home     target
	rng      *rand.Rand
	conns    map[string]*conn
	position int // of the last entry that it has consumed
	resp3    bool
	tokens   []*Op // acknowledged writes that it will repeat
	ticked   []*Op // the same, with stated ticks
}

func (c *client) run(r role) {
	defer c.hangUp()
	for sleep(c.ctx, time.Duration(c.rng.Int64N(int64(2*r.rest)))) {
		r.play(c)
	}
}

func (c *client) hangUp() {
	for name, conn := range c.conns {
		conn.Close()
		delete(c.conns, name)
	}
}

// connect returns nil if the node is down.
func (c *client) connect(t target) *conn {
	if c.conns[t.Name] == nil {
		conn, err := t.dial()
		if err != nil {
			time.Sleep(20 * time.Millisecond)
			return nil
		}
		if c.resp3 && conn.ask("HELLO", "3").failed {
			conn.Close()
			return nil
		}
		c.conns[t.Name] = conn
	}
	return c.conns[t.Name]
}

// do sends the ops as one untagged pipeline, and reports whether all were answered without an error.
func (c *client) do(t target, ops ...*Op) bool {
	conn := c.connect(t)
	if conn == nil {
		return false
	}
	var commands [][]string
	pipeline := c.serial.Add(1)
	for _, op := range ops {
		commands = append(commands, op.commands()...)
		op.Pipeline, op.Idle = pipeline, time.Since(conn.heard)
	}
	packet := encode(commands...)
	for _, op := range ops {
		op.Together = len(packet) <= onePacket
	}
	c.begin(t.Name, ops...)
	conn.write(packet)
	all := true
	for _, op := range ops {
		var last reply
		for range op.commands() {
			last = conn.receive()
		}
		c.end(op, last)
		all = all && op.answered()
	}
	if ops[len(ops)-1].failedWith(broken) {
		delete(c.conns, t.Name)
	}
	return all
}

// commands returns what is sent for the op. The reply to the last is the op's.
func (o *Op) commands() (commands [][]string) {
	last := o.Args
	if o.Args[0] == "EXEC" {
		commands, last = append([][]string{{"MULTI"}}, steps(o.Args)...), o.Args[:1]
	}
	if o.Tick != "" {
		last = append([]string{"TICK", o.Tick}, last...)
	}
	if o.Token != "" {
		last = append([]string{"ONCE", o.Token}, last...)
	}
	return append(slices.Concat(o.padding, commands), last)
}
