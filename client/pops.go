package client

import (
	"context"
	"fmt"
	"time"

	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/protocol/redisconn"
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
	attempt.isStillWanted = func() bool { return ctx.Err() == nil }
	waiter := &Waiter{client: c, pop: pop}
	defer waiter.Close()
	series := redisconn.Pop{Deadline: time.Now().Add(pop.Timeout)}
	var reply Reply
	for next := series.Begin(waiter.FindsLine(ctx)); next != redisconn.End; {
		err := ctx.Err()
		switch {
		case err != nil:
		case next == redisconn.Wait:
			var isCalled bool
			if isCalled, err = waiter.Await(ctx, series.Deadline); err == nil { // It has been called, or its time is up.
				next = series.Woken(time.Now(), isCalled, true)
			}
		default: // To abandon an attempt would delay its element.
			if reply, err = c.runStep(context.WithoutCancel(ctx), &attempt); err != nil && ctx.Err() != nil {
				err = fmt.Errorf("%w; the last attempt: %w", ctx.Err(), err)
			}
			next = series.Attempted(time.Now(), err == nil && reply.Kind == Null)
		}
		if err != nil {
			return Reply{}, err
		}
	}
	return reply, nil
}
