// Package bulk puts many keys into a running cluster, through the log like any
// other writes.
package bulk

import (
	"cmp"
	"context"
	"hash/maphash"
	"time"

	"github.com/perchdb/perch/client"
)

// batchBytes is about the size of one command. A node carries a command out in one
// piece, so this keeps it from holding up other work for more than a millisecond.
const batchBytes = 32 << 10

// A Loader gathers writes into commands, and keeps as many of those in flight as
// the cluster can take without falling behind (see window).
//
// Commands in flight together have no order. So one that shares a key with an
// earlier one waits for that, and the last write to a key wins.
//
// After an error a Loader is of no more use. It is not safe for concurrent use.
type Loader struct {
	link   Link
	fence  *fence // for every Set; may be nil
	size   int    // of a command
	window window
	brake  brake

	next     *batch   // being filled
	inFlight []*batch // oldest first; the first is unanswered

	// Each value in arrivals stands for one in answers.
	answers  chan *batch
	arrivals chan struct{}

	seed   maphash.Seed
	newest map[uint64]*batch // for each key in next or inFlight, by hash

	done int64
}

type batch struct {
	command client.Command
	deletes bool
	hashes  []uint64
	behind  []*batch // earlier ones with which it shares a key

	loader         *Loader
	sent, answered time.Time
	err            error
	collected      bool // the Loader has seen its answer
}

// Handle implements client.Handler.
func (b *batch) Handle(_ client.Reply, err error) {
	b.answered = b.loader.link.Now()
	b.err = explainFenced(err)
	b.loader.answers <- b
	b.loader.arrivals <- struct{}{}
}

// maxInFlight bounds the commands, as maxWindow does their bytes.
const maxInFlight = 1024

// NewLoader returns a Loader that writes through c, and keeps writes from queueing for
// longer than queue. Zero means DefaultQueue.
func NewLoader(c *client.Client, queue time.Duration) *Loader {
	return newLoader(Over(c), queue, batchBytes)
}

func newLoader(link Link, queue time.Duration, size int) *Loader {
	return &Loader{
		link: link, size: size, window: window{size: firstWindow, queue: cmp.Or(queue, DefaultQueue)},
		answers: make(chan *batch, maxInFlight), arrivals: make(chan struct{}, maxInFlight),
		seed: maphash.MakeSeed(), newest: map[uint64]*batch{},
	}
}

// Set adds a write, and may wait for earlier ones. It copies its arguments.
func (l *Loader) Set(ctx context.Context, key, value []byte) error {
	err := l.add(ctx, false, key)
	if err == nil {
		l.next.command.Add(value)
	}
	return err
}

// Delete is like Set. Each change between the two ends a command.
func (l *Loader) Delete(ctx context.Context, key []byte) error { return l.add(ctx, true, key) }

// Done returns how many writes, from the first on, have all been acknowledged.
func (l *Loader) Done() int64 { return l.done }

// Flush waits until every write is acknowledged.
func (l *Loader) Flush(ctx context.Context) error {
	if err := l.send(ctx); err != nil {
		return err
	}
	return l.collectWhile(ctx, l.busy)
}

func (l *Loader) busy() bool { return len(l.inFlight) > 0 }

func (l *Loader) add(ctx context.Context, deletes bool, key []byte) error {
	if b := l.next; b != nil && (b.deletes != deletes || b.command.Size() >= l.size) {
		if err := l.send(ctx); err != nil {
			return err
		}
	}
	if l.next == nil {
		l.next = &batch{deletes: deletes, loader: l}
		switch {
		case deletes:
			l.next.command.Reset("DEL")
		case l.fence != nil:
			l.fence.begin(&l.next.command)
		default:
			l.next.command.Reset("MSET")
		}
	}
	b, hash := l.next, maphash.Bytes(l.seed, key)
	if earlier := l.newest[hash]; earlier != nil && earlier != b {
		b.behind = append(b.behind, earlier)
	}
	l.newest[hash], b.hashes = b, append(b.hashes, hash)
	b.command.Add(key)
	return nil
}

func (l *Loader) send(ctx context.Context) error {
	b := l.next
	if b == nil {
		return nil
	}
	err := l.collectWhile(ctx, func() bool {
		for len(b.behind) > 0 && b.behind[0].collected {
			b.behind = b.behind[1:]
		}
		return len(b.behind) > 0 || len(l.arrivals) > 0 || len(l.inFlight) == maxInFlight || l.window.full()
	})
	if err != nil {
		return err
	}
	if l.brake.holds(ctx, l.link) {
		l.window.holdBack()
		l.link.Sleep(brakeInterval)
	}
	l.link.Sleep(l.window.take(l.link.Now(), b.command.Size()))
	b.sent, b.behind = l.link.Now(), nil
	l.next, l.inFlight = nil, append(l.inFlight, b)
	l.link.Send(ctx, &b.command, b)
	return nil
}

func (l *Loader) collectWhile(ctx context.Context, wait func() bool) error {
	for wait() {
		if err := l.link.Wait(ctx, l.arrivals); err != nil {
			return err
		}
		b := <-l.answers
		if b.err != nil {
			return b.err
		}
		l.collect(b)
	}
	return nil
}

func (l *Loader) collect(b *batch) {
	b.collected = true
	l.window.give(b.sent, b.answered, b.command.Size())
	for _, hash := range b.hashes {
		if l.newest[hash] == b {
			delete(l.newest, hash)
		}
	}
	for l.busy() && l.inFlight[0].collected {
		l.done += int64(len(l.inFlight[0].hashes))
		l.inFlight[0], l.inFlight = nil, l.inFlight[1:]
	}
}
