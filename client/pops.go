package client

import (
	"context"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/data/blocking"
)

// startPop runs BLPOP or one of its kin as a series of attempts, each with a ONCE number of its own: see package blocking.
// The command's timeout bounds the series, and Options.Timeout only an attempt that no node has taken.
// An attempt that is in doubt goes on until ctx has ended and its time is up, since its reply may be the only copy of an element.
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
	attempt.isStillWanted = func() bool { return ctx.Err() == nil }
	waiter := &Waiter{client: c, pop: pop}
	defer waiter.Close()
	if waiter.FindsLine(ctx) {
		if _, err := waiter.Await(ctx, deadline); err != nil {
			return Reply{}, err
		}
	}
	if err := ctx.Err(); err != nil {
		return Reply{}, err
	}
	for {
		// To abandon an attempt might lose its element.
		reply, err := c.runStep(context.WithoutCancel(ctx), &attempt)
		if err != nil && ctx.Err() != nil {
			err = fmt.Errorf("%w; the last attempt: %w", ctx.Err(), err)
		}
		if err != nil || reply.Kind != Null {
			return reply, err
		}
		called, err := waiter.Await(ctx, deadline)
		if err != nil {
			return Reply{}, err
		}
		if !called {
			return reply, nil
		}
	}
}
