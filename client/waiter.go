package client

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/perchdb/perch/internal/data/blocking"
)

// maxWait is how long one node is asked to wait for elements. After that the client asks again, and perhaps another node.
const maxWait = time.Second

// A Waiter keeps a blocking pop's place in a node's line, from one attempt to the next.
// It is for a program that passes on the commands of others. One that sends BLPOP and its kin has no need of it.
type Waiter struct {
	client *Client
	pop    blocking.Pop

	isUntried bool // until its first round is over

	// These are set by the first Await.
	name    string
	unwatch func() bool
}

// awaitedKeys counts a client's waiters by key.
type awaitedKeys struct {
	mu     sync.Mutex
	counts map[string]int
}

func (a *awaitedKeys) add(keys [][]byte, change int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.counts == nil {
		a.counts = map[string]int{}
	}
	for _, key := range keys {
		a.counts[string(key)] += change
		if a.counts[string(key)] == 0 {
			delete(a.counts, string(key))
		}
	}
}

func (a *awaitedKeys) hasAny(keys [][]byte) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(keys, func(key []byte) bool { return a.counts[string(key)] > 0 })
}

// NewWaiter takes the words of a blocking pop, and keeps them. Close must follow the pop's last attempt.
func (c *Client) NewWaiter(args [][]byte) *Waiter {
	pop, _ := blocking.Parse(args)
	return &Waiter{client: c, pop: pop}
}

// GoesBehindOthers reports whether a new pop must Await its turn before its first attempt. It must still make one at its deadline.
func (w *Waiter) GoesBehindOthers() bool {
	w.isUntried = w.pop.IsWellFormed && w.client.awaited.hasAny(w.pop.Keys)
	return w.isUntried
}

// GoesLater is for a caller that would have a new pop Await before any attempt. It reports whether the pop can.
func (w *Waiter) GoesLater() bool {
	w.isUntried = w.pop.IsWellFormed
	return w.isUntried
}

// FindsLine is GoesBehindOthers, but also asks a node for the waiters of other clients. If none answers soon, the pop goes ahead.
func (w *Waiter) FindsLine(ctx context.Context) bool {
	if w.GoesBehindOthers() || !w.pop.IsWellFormed {
		return w.isUntried
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	question := blocking.Round{Timeout: time.Millisecond, Kind: w.pop.Kind}
	reply, err := w.client.Run(ctx, awaitCommand(w.pop.Keys, question.String()))
	w.isUntried = err == nil && reply.Int == blocking.LineAhead
	return w.isUntried
}

// Await reports true when an attempt is worth making, and false at the deadline. The place is given up when ctx ends.
func (w *Waiter) Await(ctx context.Context, deadline time.Time) (bool, error) {
	c := w.client
	if w.name == "" && time.Now().Before(deadline) {
		w.name = rand.Text()
		c.awaited.add(w.pop.Keys, 1)
		w.unwatch = context.AfterFunc(ctx, w.leave)
	}
	return c.awaitInRounds(deadline, func(wait time.Duration) (Reply, error) { return w.runRound(ctx, wait) })
}

func (w *Waiter) runRound(ctx context.Context, wait time.Duration) (Reply, error) {
	round := blocking.Round{Timeout: wait, Kind: w.pop.Kind, Name: w.name, IsUntried: w.isUntried}
	reply, err := w.client.Run(ctx, awaitCommand(w.pop.Keys, round.String()))
	w.isUntried = w.isUntried && err != nil
	switch refusal, _ := errors.AsType[ServerError](err); {
	case string(refusal) == blocking.ErrNotTimeout.Error(): // This node is yet to be upgraded.
		return w.client.Run(ctx, awaitCommand(w.pop.Keys, inSeconds(wait)))
	case refusal.Code() == "NOPERM": // The attempt will get the pop's own error.
		return Reply{Int: 1}, nil
	}
	return reply, err
}

// Close passes the turn on. It returns at once.
func (w *Waiter) Close() {
	if w.unwatch != nil && w.unwatch() {
		go w.leave()
	}
}

func (w *Waiter) leave() {
	c := w.client
	c.awaited.add(w.pop.Keys, -1)
	ctx, cancel := context.WithTimeout(c.life, maxWait)
	defer cancel()
	farewell := blocking.Round{Kind: blocking.Missing, Name: w.name}
	_, _ = c.Run(ctx, awaitCommand(w.pop.Keys[:1], farewell.String())) // A node that is not told soon forgets the waiter.
}

// AwaitKeys waits until one of some lists or sorted sets seems to have an element, and reports false at the deadline.
// It takes nothing, and another client may be quicker. A program that sends BLPOP and its kin has no need of it.
func (c *Client) AwaitKeys(ctx context.Context, keys [][]byte, deadline time.Time) (bool, error) {
	return c.awaitInRounds(deadline, func(wait time.Duration) (Reply, error) {
		return c.Run(ctx, awaitCommand(keys, inSeconds(wait)))
	})
}

func (c *Client) awaitInRounds(deadline time.Time, round func(wait time.Duration) (Reply, error)) (bool, error) {
	for left := time.Until(deadline); left > 0; left = time.Until(deadline) {
		reply, err := round(min(left, maxWait, c.opts.Timeout/2))
		if err != nil || reply.Int == 1 {
			return err == nil, err
		}
	}
	return false, nil
}

func awaitCommand(keys [][]byte, round string) *Command {
	cmd := newCommand("AWAITKEYS")
	for _, key := range keys {
		cmd.Add(key)
	}
	return cmd.AddString(round)
}

func inSeconds(d time.Duration) string { return strconv.FormatFloat(d.Seconds(), 'f', -1, 64) }
