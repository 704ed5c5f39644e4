package client

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
)

// Do runs any command and waits for its reply. An error reply is returned as a
// ServerError.
func (c *Client) Do(ctx context.Context, name string, args ...string) (Reply, error) {
	return c.Run(ctx, newCommand(name, args...))
}

// Run is Do for a command that is already built.
func (c *Client) Run(ctx context.Context, cmd *Command) (Reply, error) {
	if err := ctx.Err(); err != nil {
		return Reply{}, err
	}
	done := make(waiter, 1)
	c.Send(ctx, cmd, done)
	ended := ctx.Done()
	if cmd.mayTakeElements() {
		ended = nil // It ends by itself, once no element can be lost.
	}
	select {
	case o := <-done:
		return o.reply, o.err
	case <-ended:
		if cmd.effect == reads {
			return Reply{}, ctx.Err()
		}
		return Reply{}, fmt.Errorf("%w: %w", ErrUnknown, ctx.Err())
	}
}

type handled struct {
	reply Reply
	err   error
}

type waiter chan handled

func (w waiter) Handle(reply Reply, err error) { w <- handled{reply.Clone(), err} }

// runStep is Run for one of the commands that a caller's command is made of. The reply keeps its Raw, for that caller's Handler.
func (c *Client) runStep(ctx context.Context, cmd *Command) (Reply, error) {
	done := make(stepWaiter, 1)
	c.Send(ctx, cmd, done)
	o := <-done
	return o.reply, o.err
}

type stepWaiter chan handled

func (w stepWaiter) Handle(reply Reply, err error) {
	kept := reply.Clone()
	kept.Raw = bytes.Clone(reply.Raw)
	w <- handled{kept, err}
}

// Get returns the value of key, and whether the key exists.
func (c *Client) Get(ctx context.Context, key string) (value []byte, found bool, err error) {
	shared, err := c.getShared(ctx, key)
	if shared == nil {
		return nil, false, err
	}
	value = make([]byte, len(shared))
	copy(value, shared)
	return value, true, nil
}

// AppendGet is Get, but appends the value to dst. If the cache has the key, it allocates nothing.
func (c *Client) AppendGet(ctx context.Context, dst []byte, key string) (_ []byte, found bool, err error) {
	shared, err := c.getShared(ctx, key)
	return append(dst, shared...), shared != nil, err
}

// getShared returns bytes that may be the cache's, or nil for a key that is absent.
func (c *Client) getShared(ctx context.Context, key string) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if value, isHit := c.getCached(key); isHit {
		return value, nil
	}
	reply, err := c.Do(ctx, "GET", key)
	return reply.Bytes, err
}

// MGet returns the values that keys had at one instant, with nil for those that
// did not exist.
func (c *Client) MGet(ctx context.Context, keys ...string) ([][]byte, error) {
	reply, err := c.Do(ctx, "MGET", keys...)
	if err != nil {
		return nil, err
	}
	values := make([][]byte, len(reply.Elems))
	for i, e := range reply.Elems {
		values[i] = e.Bytes
	}
	return values, nil
}

// Set gives key a value. Once it returns, every read in every region sees it.
func (c *Client) Set(ctx context.Context, key string, value []byte) error {
	_, err := c.Run(ctx, newCommand("SET", key).Add(value))
	return err
}

// SetIfEq gives key a value if it now has the value old, and reports whether it did.
func (c *Client) SetIfEq(ctx context.Context, key string, value, old []byte) (bool, error) {
	reply, err := c.Run(ctx, newCommand("SET", key).Add(value).AddString("IFEQ").Add(old))
	return reply.Kind != Null, err
}

// SetIfAbsent gives key a value if it has none, and reports whether it did.
func (c *Client) SetIfAbsent(ctx context.Context, key string, value []byte) (bool, error) {
	reply, err := c.Run(ctx, newCommand("SET", key).Add(value).AddString("NX"))
	return reply.Kind != Null, err
}

// IncrBy adds delta to the integer at key, and returns the sum.
func (c *Client) IncrBy(ctx context.Context, key string, delta int64) (int64, error) {
	reply, err := c.Do(ctx, "INCRBY", key, strconv.FormatInt(delta, 10))
	return reply.Int, err
}

// Del deletes keys, and returns how many of them existed.
func (c *Client) Del(ctx context.Context, keys ...string) (int, error) {
	reply, err := c.Do(ctx, "DEL", keys...)
	return int(reply.Int), err
}

// Info returns the fields of INFO from one of the client's nodes. Naming sections makes it cheaper.
func (c *Client) Info(ctx context.Context, sections ...string) (map[string]string, error) {
	reply, err := c.Do(ctx, "INFO", sections...)
	return parseInfo(reply.Bytes), err
}
