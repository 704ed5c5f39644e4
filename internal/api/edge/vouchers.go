package edge

import (
	"context"
	"errors"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/api/voucher"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/outcome"
	"github.com/perchdb/perch/internal/sys/clock"
)

// A tokenScope is one login in one log.
type tokenScope struct {
	upstream   *upstream
	logChanges uint64
}

func (c *conn) tokenScope() tokenScope { return tokenScope{c.upstream, c.upstream.LogChanges()} }

// renewVouchers is for the receiver, before a wait. If that is behind a pop, it keeps the inbox's tokens young until the result is called.
func (c *conn) renewVouchers() (stop func()) {
	if c.blockedBy == nil || c.blockedBy.pop == nil {
		return func() {}
	}
	backlog := voucher.Backlog{Tokens: voucher.Tokens(c.in.unused()), Assumed: c.assumedTick(), Key: c.blockedBy.pop.keys[0]}
	scope, u := c.tokenScope(), c.upstream
	waiting, stop := context.WithCancel(c.alive)
	go func() {
		for len(backlog.Tokens) > 0 && clock.Sleep(waiting, voucher.Interval) {
			backlog.Now = u.knownTick()
			c.vouchers.Renew(once.Standard, scope, backlog, func(words [][]byte, done func([]byte)) {
				go func() { done(u.lookUp(waiting, words)) }()
			})
		}
	}()
	return stop
}

// lookUp returns nil if no node has given the log's reply.
func (u *upstream) lookUp(ctx context.Context, words [][]byte) []byte {
	reply, err := u.Run(ctx, new(client.Spelled(resp.AppendCommand(nil, words...), false)))
	if text, _ := errors.AsType[client.ServerError](err); outcome.OfText(text).IsTooOld() {
		return resp.AppendError(nil, string(text))
	}
	return reply.Raw
}
