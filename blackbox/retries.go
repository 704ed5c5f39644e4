package main

import (
	"context"
	"strconv"
	"strings"
	"time"
)

// failOver sends a write under ONCE to its home node. If that is not acknowledged within a second, it repeats the write
// at other nodes. The first copy then lies in a socket of a frozen node, or in the queue of one that is cut off, for as
// long as the fault lasts.
//
// The first copy to meet a fault travels on an old connection, and later ones on connections that a frozen node has yet
// to accept. Half of those are closed after the usual 15 s. The others wait for their answer, however long it takes.
func (c *client) failOver() {
	op := writeOf("INCRBY", c.key("n", 4), "1")
	switch c.rng.IntN(3) {
	case 0:
		op = writeOf("SET", c.stringKey(), c.unique())
	case 1:
		op = transaction(write, op, writeOf("SET", c.stringKey(), c.unique(), "GET"))
	}
	c.once(op)
	first := c.helper()
	first.conns = c.conns
	conn := first.connect(c.home)
	if conn == nil {
		return
	}
	conn.patient = c.rng.IntN(2) == 0
	done, ended := c.waitBriefly(func() {
		defer context.AfterFunc(c.ctx, conn.closeSoon)()
		first.do(c.home, op)
	})
	if !ended {
		c.conns = c.helper().conns
		c.clients.Go(func() {
			<-done
			first.hangUp()
		})
	} else if op.answered() {
		return
	}
	// Three attempts begin within a few seconds, far inside the 2 minutes that ONCE allows.
	for range 3 {
		other := c.helper()
		at := c.anyNode()
		attempt := copyOf(op)
		_, ended := c.waitBriefly(func() {
			defer other.hangUp()
			other.do(at, attempt)
		})
		if ended && attempt.answered() {
			return
		}
	}
}

// repeatWithTick states a tick with its token, and so may repeat the write at any time. It repeats one of its writes
// after each new one, so their ages range from seconds to the whole run.
func (c *client) repeatWithTick() {
	tick, err := c.home.ask("LASTTICK")
	if err != nil {
		return
	}
	op := c.once(writeOf("INCRBY", c.key("n", 4), "1"))
	op.Tick = tick.text
	c.do(c.home, op)
	c.ticked = append(c.ticked, op)
	first := pick(c.rng, c.ticked)
	repeat := copyOf(first)
	repeat.Since = first.Call
	repeat.FirstRan = first.answered()
	c.do(c.anyNode(), repeat)
}

// outlivedItsTick reports whether a repeat was turned down for its age, as it may be in a healthy cluster.
// The log's tick, which is the error's last word, must then be 30 beyond the stated one.
// And the token of a first copy that was answered must be recognised for 2 minutes.
func (o *Op) outlivedItsTick() bool {
	const tickLifetime = 30
	if o.Tick == "" || o.Since == 0 || !strings.HasPrefix(o.Err, "UNKNOWN too old") {
		return false
	}
	stated, _ := strconv.Atoi(o.Tick)
	reached, _ := strconv.Atoi(o.Err[strings.LastIndex(o.Err, " ")+1:])
	recent := o.FirstRan && o.Return-o.Since < memory
	return reached-stated >= tickLifetime && !recent
}

func (c *conn) closeSoon() { time.AfterFunc(replyTimeout, func() { c.Close() }) }

// resendWatched thinks for a while between WATCH and EXEC, so that faults come in between. It is careless in two ways
// that must do no harm: it goes on after a refused WATCH, and it sends a refused transaction again without a new WATCH.
func (c *client) resendWatched() {
	defer c.hangUp()
	conn := c.connect(c.home)
	if conn == nil {
		return
	}
	key := c.key("cas", 2)
	watch := conn.ask("WATCH", key)
	op := transaction(write, writeOf("SET", key, c.unique()))
	op.Unwatched = watch.failed
	if !watch.failed {
		old := mget(key)
		if !c.do(c.home, old) {
			return
		}
		op.Keys = old.Keys
		op.Values = old.Values
	}
	// A new connection would have no watch, so this ends as soon as the old one breaks.
	for range 10 {
		if !sleep(c.ctx, time.Duration(c.rng.IntN(2000))*time.Millisecond) {
			return
		}
		attempt := copyOf(op)
		c.do(c.home, attempt)
		if !attempt.refused() {
			return
		}
	}
}

// watchedToken must begin the token of a watched transaction.
const watchedToken = "w:"

// settle gives up on a watched transaction, sometimes at once, and learns its fate as docs/commands.md says: with a
// write that changes nothing, under the same token, at any node.
func (c *client) settle() {
	sender := c.helper()
	conn := sender.connect(c.home)
	old := mget(c.key("cas", 2))
	if conn == nil || conn.ask("WATCH", old.Keys[0]).failed || !sender.do(c.home, old) {
		sender.hangUp()
		return
	}
	op := c.once(transaction(write, writeOf("SET", old.Keys[0], c.unique())))
	op.Token = watchedToken + op.Token
	op.Keys = old.Keys
	op.Values = old.Values
	c.clients.Go(func() {
		defer sender.hangUp()
		sender.do(c.home, op)
	})
	time.Sleep(time.Duration(c.rng.IntN(100)) * time.Millisecond)
	absentKey := c.Prefix + "never:" + c.unique()
	for start := time.Now(); time.Since(start) < time.Minute; {
		probe := writeOf("DEL", absentKey)
		probe.Token = op.Token
		probe.Settles = op.Args
		if c.do(c.anyNode(), probe) || !sleep(c.ctx, 200*time.Millisecond) {
			return
		}
	}
}

// gotAnothersReply reports whether a probe was answered for the transaction that it settles, and so did not run itself.
func (o *Op) gotAnothersReply() bool { return o.Settles != nil && o.answered() && o.Reply != "0" }

// checkSettled demands that a probe gets an array exactly if its transaction is in the log.
func (t *trial) checkSettled(probe *Op) {
	w := t.writes[identity(probe.Token, probe.Settles)]
	ran := w != nil && w.position != 0
	t.expect(settled, ran == strings.HasPrefix(probe.Reply, "["), "%v, and its transaction ran: %t", probe, ran)
}
