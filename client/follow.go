package client

import (
	"context"
	"errors"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/blocking"
)

// lingering is how long a node keeps a read after its caller's deadline.
const lingering = time.Second

// blockingRead returns nil unless a command is a blocking XREAD.
func blockingRead(cmd *Command) *blocking.Read {
	if cmd.isFollowed || !cmd.waits() {
		return nil
	}
	if name, _ := cutWord(cmd.body); !resp.Is(name, "XREAD") {
		return nil
	}
	return blocking.ParseRead(cmd.cloneWords())
}

// follow turns "$" into a position before the read blocks, so that a retry at another node skips nothing.
// The connection outlasts the call, so the node is asked to wait little longer than the caller will.
func (c *Client) follow(ctx context.Context, read *blocking.Read, h Handler) {
	ctx, cancel := context.WithTimeout(ctx, c.opts.Timeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	read.Limit(deadline.Add(lingering))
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
	for tries := 2; ; tries++ {
		step := Spelled(read.First(time.Now()), true)
		step.isFollowed = true
		reply, err = c.runStep(ctx, &step)
		if isEarly := err == nil && reply.Kind == Null && read.IsLimited(); !isEarly { // as when its node stops
			h.Handle(reply, err)
			return
		}
		time.Sleep(backoff(tries))
	}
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
	var raw []byte
	done := make(stepWaiter, 1)
	for wire := read.First(time.Now()); wire != nil && read.NeedsPosition(); wire = read.Next(raw, time.Now()) {
		cmd := Spelled(wire, true)
		k := c.newCall(ctx, &cmd, done)
		k.home = cn
		k.isStage = true
		k.spell(&cmd)
		k.dispatch(cn)
		cn.flush()
		o = <-done
		if refusal, fromNode := errors.AsType[ServerError](o.err); fromNode {
			raw = resp.AppendError(nil, string(refusal))
		} else if raw = o.reply.Raw; o.err != nil {
			break
		}
	}
	return o.reply, o.err
}
