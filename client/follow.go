package client

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/perchdb/perch/internal/data/blocking"
)

// readFromEnd returns nil unless a command is a blocking XREAD from "$".
func readFromEnd(cmd *Command) *blocking.Read {
	if cmd.effect != reads || !bytes.Contains(cmd.body, []byte("$1\r\n$\r\n")) {
		return nil
	}
	if read := blocking.ParseRead(cmd.cloneWords()); read != nil && read.NeedsPosition() {
		return read
	}
	return nil
}

// follow turns "$" into a position before the read blocks, so that a retry at another node skips nothing.
func (c *Client) follow(ctx context.Context, read *blocking.Read, h Handler) {
	ctx, cancel := context.WithTimeout(ctx, c.opts.Timeout)
	defer cancel()
	var reply Reply
	var err error
	var asked *conn
	for failures := 0; read.NeedsPosition(); failures++ {
		if failures > 0 {
			time.Sleep(backoff(failures))
		}
		asked = c.pick(false, asked)
		reply, err = c.findPosition(ctx, read, asked)
		if read.NeedsPosition() && !c.isWorthAnotherNode(ctx, err) {
			h.Handle(reply, err)
			return
		}
	}
	h.Handle(c.runStep(ctx, new(Spelled(read.First(time.Now()), true))))
}

func (c *Client) isWorthAnotherNode(ctx context.Context, err error) bool {
	if err == nil || ctx.Err() != nil || c.closed.Load() || c.opts.DisableRetries {
		return false
	}
	reply, fromNode := errors.AsType[ServerError](err)
	return !fromNode || reply.verdict() == refused
}

// findPosition takes a read through its first stages at one node. That may be nil.
func (c *Client) findPosition(ctx context.Context, read *blocking.Read, cn *conn) (Reply, error) {
	var o handled
	done := make(stepWaiter, 1)
	for wire := read.First(time.Now()); wire != nil && read.NeedsPosition(); wire = read.Next(o.reply.Raw, time.Now()) {
		cmd := Spelled(wire, true)
		k := c.newCall(ctx, &cmd, done)
		k.home = cn
		k.isStage = true
		k.spell(&cmd)
		k.dispatch(cn)
		cn.flush()
		if o = <-done; o.err != nil {
			break
		}
	}
	return o.reply, o.err
}
