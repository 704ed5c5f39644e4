package schedule

import (
	"fmt"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/perchdb/perch/internal/flat"
	"github.com/perchdb/perch/internal/roster"
)

// maxLead bounds how far a chain's earlier stop times may push a new one, in case the clock was wrong.
const maxLead = 50 * time.Millisecond

// A Chain is the stamped writes that wait for one audience. Every node releases them in log
// order, so their stop times never fall: an earlier one would only hold reads for longer.
type Chain struct {
	Audience *roster.Audience
	Plan     Plan

	id   uint32
	last time.Duration
}

// NewChain returns a chain without a plan. Every leader gives the same responders the same id.
func NewChain(a *roster.Audience) *Chain {
	return &Chain{Audience: a, id: uint32(xxh3.Hash(fmt.Append(nil, a.Responders))) | 1}
}

// A Stamper gives a leader's writes their stop times.
//
// A write to a narrow range may have to follow one to a wide range, because they share a key
// or a tie, such as a client's connection. On its chain it would then make every later write
// to the narrow range wait for the world too. So the Stamper remembers the writes in flight,
// and keeps such a write off its chain until the wide one has been released.
type Stamper struct {
	newest flat.Map[*Write] // in flight, by hash and by tie
}

// A Write is one that is in flight, as far as the Stamper is concerned.
type Write struct {
	Stop  time.Duration // on the leader's wall clock; zero if it has none
	Chain uint32        // zero if it is on none

	stamper      *Stamper // nil once it is released
	hashes, ties []uint64
	audience     *roster.Audience
	due          time.Duration // about when reads should start to wait for it
	blocker      *Write        // an earlier write, of a wider audience, that it must follow
}

// Next returns the stop time and the id for a write that follows none of another audience.
func (c *Chain) Next(now time.Duration) (stop time.Duration, id uint32) {
	stop = now + c.Plan.Delay
	c.last = min(max(c.last, stop), stop+maxLead)
	return c.last, c.id
}

// Add takes the next command that the leader orders. Unless chained is set, it only notes
// what later writes must wait for. The caller must call Release in the end.
func (s *Stamper) Add(now time.Duration, c *Chain, chained bool, hashes, ties []uint64) *Write {
	w := &Write{stamper: s, hashes: hashes, ties: ties, audience: c.Audience, due: now + c.Plan.Delay}
	for _, links := range [...][]uint64{hashes, ties} {
		for _, link := range links {
			if earlier := s.newest.Put(link, w); earlier != nil && earlier != w {
				w.follow(earlier)
				w.follow(earlier.blocker)
			}
		}
	}
	switch {
	case !chained:
	case w.blocker != nil:
		w.Stop = w.due
	default:
		w.Stop, w.Chain = c.Next(now)
	}
	return w
}

func (w *Write) follow(earlier *Write) {
	if earlier == nil || earlier.stamper == nil || w.audience.Covers(earlier.audience) {
		return
	}
	if w.blocker == nil || earlier.due > w.blocker.due {
		w.blocker = earlier
	}
	w.due = max(w.due, earlier.due)
}

// Release forgets a write, which may be nil.
func (w *Write) Release() {
	if w == nil || w.stamper == nil {
		return
	}
	for _, links := range [...][]uint64{w.hashes, w.ties} {
		for _, link := range links {
			w.stamper.newest.Remove(link, w)
		}
	}
	*w = Write{}
}
