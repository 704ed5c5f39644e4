package client

import (
	"context"

	"github.com/perchdb/perch/internal/data/cache"
)

// This file is for a program that passes on the commands of others, and must keep them in order, as `perch edge` does.

// Recall appends the reply to a command, given by its name and arguments, if the cache has it.
// The read takes effect during the call.
func (c *Client) Recall(dst []byte, words [][]byte) (_ []byte, isHit bool) {
	if c.cache == nil || c.closed.Load() {
		return dst, false
	}
	return c.cache.Answer(dst, c.version(), words)
}

// SkipCache is for a command that Recall has just missed. It goes to a node, whose reply may still fill the cache.
func (c *Command) SkipCache() { c.hasMissed = true }

// A Foresight is what the cache expects of a read whose turn has not come.
// Either Recall or Forgo must follow, so that the read is counted once, as a hit or a miss.
type Foresight struct {
	IsCached    bool // its reply is there now
	IsFetchable bool // it is not, and Fetch would probably bring it

	client *Client
	cmd    Command
}

// Foresee keeps cmd's memory, which must not change.
func (c *Client) Foresee(cmd Command) Foresight {
	f := Foresight{client: c, cmd: cmd}
	var room wordRoom
	words := c.cachedWords(&room, &cmd)
	if words == nil {
		return f
	}
	if f.IsCached = c.cache.Has(words); f.IsCached {
		return f
	}
	// Reads that are not fetched must all go to one node, to stay in order. It would have most of their keys only on its disk, or not at all.
	cn, need := c.pickFor(cmd.place(c.seed()), false, nil), cache.ForLater
	if cn != nil && (cn.overflows.Load() || c.seed() != 0) && c.hasSeveralNodes() {
		need = cache.ForOrder
	}
	f.IsFetchable = c.noteMiss(cn, words, need)
	return f
}

// Fetch is Queue for a read that is fetchable. By the time that h is called, the cache has the reply if it can.
func (f *Foresight) Fetch(ctx context.Context, h Handler) {
	k := f.client.newCall(ctx, &f.cmd, h)
	k.borrows = true
	k.spell(&f.cmd)
	k.dispatch(k.pick(nil))
}

// Recall is the client's, for the read's turn.
func (f *Foresight) Recall(dst []byte) (_ []byte, isHit bool) {
	c := f.client
	var room wordRoom
	words := c.cachedWords(&room, &f.cmd)
	if words == nil {
		return dst, false
	}
	if !f.IsCached {
		return c.cache.Peek(dst, c.version(), words)
	}
	if dst, isHit = c.Recall(dst, words); !isHit {
		f.Forgo()
	}
	return dst, isHit
}

// Forgo says that the caller will get the reply elsewhere.
func (f *Foresight) Forgo() {
	if f.IsCached {
		f.IsCached = false
		var room wordRoom
		f.client.noteMiss(nil, f.client.cachedWords(&room, &f.cmd), cache.ForLater)
	}
}
