package client

import (
	"context"
	"strconv"
	"time"

	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/protocol/once"
)

// maxWait is how long one node is asked to wait for elements. After that the client asks again, and perhaps another node.
const maxWait = time.Second

// startPop runs BLPOP or one of its kin as a series of attempts, each with a ONCE number of its own: see package blocking.
// The command's timeout bounds the series, and Options.Timeout only an attempt that no node has taken.
func (c *Client) startPop(ctx context.Context, cmd *Command, h Handler) {
	args := cmd.cloneWords()
	go func() { h.Handle(c.pop(ctx, args)) }()
}

func (c *Client) pop(ctx context.Context, args [][]byte) (Reply, error) {
	pop, blocks := blocking.Parse(args)
	if blocks {
		args[pop.TimeoutAt] = []byte("0.001") // Without ONCE, the node would wait too.
	}
	attempt := Command{effect: writes}
	for _, arg := range args {
		attempt.Add(arg)
	}
	deadline := time.Now().Add(pop.Timeout)
	attempt.isStillWanted = func(now time.Time) bool {
		return ctx.Err() == nil && now.Before(deadline.Add(once.PopGrace))
	}
	for {
		// To abandon an attempt might lose its element.
		reply, err := c.runStep(context.WithoutCancel(ctx), &attempt)
		if err != nil || reply.Kind != Null {
			return reply, err
		}
		called, err := c.AwaitKeys(ctx, pop.Keys, deadline)
		if err != nil {
			return Reply{}, err
		}
		if !called {
			return reply, nil
		}
	}
}

// AwaitKeys waits until one of some lists or sorted sets seems to have an element, and reports false at the deadline.
// It takes nothing, and another client may be quicker. A program that sends BLPOP and its kin has no need of it.
func (c *Client) AwaitKeys(ctx context.Context, keys [][]byte, deadline time.Time) (bool, error) {
	var cmd Command
	for left := time.Until(deadline); left > 0; left = time.Until(deadline) {
		cmd.Reset("AWAITKEYS")
		for _, key := range keys {
			cmd.Add(key)
		}
		wait := min(left, maxWait, c.opts.Timeout/2)
		reply, err := c.Run(ctx, cmd.AddString(strconv.FormatFloat(wait.Seconds(), 'f', -1, 64)))
		if err != nil || reply.Int == 1 {
			return err == nil, err
		}
	}
	return false, nil
}
