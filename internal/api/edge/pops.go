package edge

import (
	"bytes"
	"time"

	"github.com/perchdb/perch/internal/api/resp"
	"github.com/perchdb/perch/internal/data/blocking"
	"github.com/perchdb/perch/internal/protocol/once"
	"github.com/perchdb/perch/internal/protocol/relay"
	"github.com/perchdb/perch/internal/sys/clock"
	"github.com/perchdb/perch/internal/sys/poll"
)

// This file makes the attempts of a blocking pop, and waits between them: see package blocking.
// Each attempt is under ONCE, so its node answers at once. One under the application's own token is the only one.

const (
	// A waiting pop looks so often at whether its client is still there.
	popCheck = time.Second

	// It fails once no node has let it wait for this long.
	popPatience = 2 * relay.Timeout
)

var replyCannotWait = resp.AppendError(nil, "TRYAGAIN the command had no effect: no node would tell the edge of new elements")

// A blockedPop is the part of a request that may take several attempts.
type blockedPop struct {
	words    words // as the nodes get them, but for ONCE
	keys     [][]byte
	deadline time.Time
}

func cloneWords(args [][]byte) (clones [][]byte) {
	for _, word := range args {
		clones = append(clones, bytes.Clone(word))
	}
	return clones
}

// notePop is for each new write. While an untagged pop lasts, its connection takes no more commands.
func (c *conn) notePop(r *request, w *words) {
	pop, blocks := blocking.Parse(w.args)
	if !blocks || r.hasToken {
		return
	}
	r.pop = &blockedPop{
		words:    words{args: cloneWords(c.listening.marked(w).args)},
		keys:     cloneWords(pop.Keys),
		deadline: time.Now().Add(pop.Timeout),
	}
	r.relayed.AwaitedUntil = r.pop.deadline.Add(once.PopGrace)
	if w.tag == nil {
		c.blockedBy = r
	}
}

// continuePop takes an attempt's reply, and reports whether the pop goes on.
func (r *request) continuePop(reply []byte) bool {
	if !blocking.FoundNothing(reply) || !time.Now().Before(r.pop.deadline) {
		return false
	}
	nothing := bytes.Clone(reply)
	go func() {
		called, err := r.awaitElements()
		r.conn.visit(func() {
			if called && r.conn.isPresent() {
				r.attemptAgain()
				return
			}
			r.pop = nil
			if err != nil {
				r.Done(replyCannotWait, true)
			} else {
				r.Done(nothing, false)
			}
		})
	}()
	return true
}

// isPresent is false if an element might be lost on the client, or if the pop would hold up a stop.
func (c *conn) isPresent() bool {
	return c.isTaking() && !c.parting.isStopping && !poll.HasHungUp(c.lender)
}

// awaitElements runs without the lock.
func (r *request) awaitElements() (called bool, err error) {
	c := r.conn
	for heardAt := time.Now(); time.Since(heardAt) < popPatience; {
		present := false
		c.visit(func() { present = c.isPresent() })
		left := time.Until(r.pop.deadline)
		if !present || left <= 0 {
			return false, nil
		}
		called, err = r.upstream.AwaitKeys(c.alive, r.pop.keys, time.Now().Add(min(left, popCheck)))
		switch {
		case called:
			return true, nil
		case err == nil:
			heardAt = time.Now()
		default:
			clock.Sleep(c.alive, popCheck/10)
		}
	}
	return false, err
}

func (r *request) attemptAgain() {
	r.relayed = relay.Command{Kind: relay.Write, Taggable: true, Caller: r, AwaitedUntil: r.relayed.AwaitedUntil}
	r.wasInDoubt = false
	r.relayed.Wire, r.relayed.Number = r.conn.spell(nil, &r.pop.words, true)
	if r.lane != nil {
		r.lane.add(&r.relayed)
	} else {
		r.conn.queue(r)
	}
}
