package client

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/putback"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/sys/clock"
)

// This file returns the elements of a pop whose caller got ErrUnknown: see package putback.

const (
	// So many pops are put back at a time. A slow reader may leave thousands, and each takes a write's time.
	maxPutBacks = 1024

	// So many of them may be in doubt. Their replies must be fetched, and each may have megabytes.
	maxPutBacksInDoubt = 64

	putBackRest = 250 * time.Millisecond

	// putBackPatience is how long Close waits for them.
	putBackPatience = 3 * time.Second
)

type putBacks struct {
	unfinished          atomic.Int64
	turns, turnsInDoubt chan struct{}
}

// PutBack is for the edge, which passes on the commands of others. It returns to their key, in the
// background, the elements that a pop has taken. Nobody else may have got the pop's reply, or ever get it.
//
// The prefix is the pop's "ONCE session TICK t SEQ n FLOOR f". If the reply is nil, the client first finds out
// whether the pop has run, and otherwise keeps it from running. No write of that session may then state a floor above n.
// The client keeps all three arguments.
func (c *Client) PutBack(prefix [][]byte, pop putback.Pop, reply []byte) {
	c.putBacks.unfinished.Add(1)
	go func() {
		defer c.putBacks.unfinished.Add(-1)
		c.putBacks.turns <- struct{}{}
		defer func() { <-c.putBacks.turns }()
		if reply == nil {
			c.putBacks.turnsInDoubt <- struct{}{}
			defer func() { <-c.putBacks.turnsInDoubt }()
			reply = c.insist(prefix, [][]byte{[]byte("FORFEIT")})
		}
		for _, push := range pop.Pushes(once.AppendToken(nil, prefix), reply) {
			tick, _ := c.KnownTick()
			dated := new(Command).AddString("ONCE").AddString(push.Token)
			dated.addTick(tick)
			c.insist(dated.AddString(putback.Word).cloneWords(), push.Args)
		}
	}()
}

// insist sends a write until the log has answered it, however long that takes. It returns nil for an error.
func (c *Client) insist(prefix, args [][]byte) (reply []byte) {
	cmd := Spelled(resp.AppendCommand(nil, append(prefix[:len(prefix):len(prefix)], args...)...), false)
	for {
		answer, err := c.runStep(c.life, &cmd)
		if err == nil {
			return answer.Raw
		}
		if last, fromNode := errors.AsType[ServerError](err); fromNode && last.isLasting() || !clock.Sleep(c.life, putBackRest) {
			return nil
		}
	}
}

// isLasting reports whether a later copy of a write would get this error too.
func (e ServerError) isLasting() bool {
	_, isTooOld := e.tooOld()
	return isTooOld || e.isBelowFloor() || e.verdict() != refused && e.verdict() != lost
}

// AwaitPutBacks reports whether the work of PutBack was over by the deadline.
func (c *Client) AwaitPutBacks(deadline time.Time) bool {
	for c.putBacks.unfinished.Load() > 0 {
		if !time.Now().Before(deadline) {
			return false
		}
		time.Sleep(time.Millisecond)
	}
	return true
}

// FinishPutBacks waits for the work of PutBack, until none of it has ended for so long.
func (c *Client) FinishPutBacks(patience time.Duration) {
	for {
		before := c.putBacks.unfinished.Load()
		if c.AwaitPutBacks(time.Now().Add(patience)) || c.putBacks.unfinished.Load() >= before {
			return
		}
	}
}

// putBackIfInDoubt is for a call that is ending with an error, before its number is released. The caller holds k.mu.
func (k *call) putBackIfInDoubt(err error) {
	if k.prefixSize == 0 || !errors.Is(err, ErrUnknown) {
		return
	}
	if name, _ := cutWord(k.cmd.body[k.prefixSize:]); putback.IsPop(name) {
		k.number.Abandon() // Nodes then keep its reply.
		words := k.cmd.cloneWords()
		pop, _ := putback.Parse(words[once.PrefixWords:])
		k.client.PutBack(words[:once.PrefixWords], pop, nil)
	}
}

// mayTakeElements reports whether a caller must wait for the command to end by itself, lest its reply be dropped.
func (c *Command) mayTakeElements() bool {
	name, _ := cutWord(c.body)
	return c.effect == pops || c.effect == writes && putback.IsPop(name)
}
