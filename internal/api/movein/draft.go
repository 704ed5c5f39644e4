package movein

import (
	"cmp"
	"context"
	"fmt"
	"sync"
)

// A draft is a collection that is too large for one write. It is built in a spare key, which
// then takes the real key's place in one step. Until then, the real key has its old value.
type draft struct {
	*copier
	item  *item
	spare string

	parts sync.WaitGroup
	turn  chan struct{} // closed when the next part may be sent

	mu      sync.Mutex
	added   int // members that the spare did not have
	refusal error
}

func (d *draft) hasBegun() bool { return d.spare != "" }

func (d *draft) takeSpare(ctx context.Context) error {
	select {
	case d.spare = <-d.spares:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// writeInParts is for a key that has turned out to be too much work for one write. It returns once that is done.
func (c *copier) writeInParts(ctx context.Context, w whole) error {
	d := &draft{copier: c, item: w.item}
	if err := d.takeSpare(ctx); err != nil {
		return err
	}
	d.writePart(ctx, []string{"DEL", d.spare}, w.words)
	return d.conclude(ctx)
}

// add writes a part in the background. A list's parts go in turn, and others wait only for the first.
func (d *draft) add(ctx context.Context, words []string) error {
	isFirst := !d.hasBegun()
	if isFirst {
		if err := d.takeSpare(ctx); err != nil {
			return err
		}
	}
	turn, done := d.turn, make(chan struct{})
	if isFirst || d.item.kind == "list" {
		d.turn = done
	}
	opening := d.goOn()
	if isFirst {
		opening = []string{"DEL", d.spare}
	}
	size := keyOverhead + sizeOf(words)
	if d.item.kind != "list" {
		size += sortingOverhead * len(words)
	}
	d.parts.Add(1)
	return d.start(ctx, size, func() error {
		defer d.parts.Done()
		defer close(done)
		if !isFirst {
			<-turn
		}
		d.writePart(ctx, opening, words)
		return nil
	})
}

// goOn opens each part but the first. It fails if the earlier parts are gone, as after a FLUSHALL.
func (d *draft) goOn() []string { return []string{"RENAME", d.spare, d.spare} }

// writePart halves a part that is too much work, which depends on the size of the collection.
func (d *draft) writePart(ctx context.Context, opening, words []string) {
	d.mu.Lock()
	hasFailed := d.refusal != nil
	d.mu.Unlock()
	if hasFailed {
		return
	}
	kind := kinds[d.item.kind]
	last, err := d.run.Write(ctx, opening, append([]string{kind.write, d.spare}, words...))
	if half := len(words) / kind.width / 2 * kind.width; isTooMuchWork(err) && half > 0 {
		d.writePart(ctx, opening, words[:half])
		d.writePart(ctx, d.goOn(), words[half:])
		return
	}
	if err != nil && !isRefusal(err) {
		d.fail(fmt.Errorf("write %.100q: %w", d.item.key, err)) // before commit can wake
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.refusal = cmp.Or(d.refusal, err)
	if kind.write == "RPUSH" { // It replies with the length.
		d.added = 0
	}
	d.added += int(last)
}

// finish takes the last words of an item that has been read to its end, or as far as it could be.
func (d *draft) finish(ctx context.Context, words []string) error {
	if d.item.isReadable() {
		if err := d.add(ctx, words); err != nil {
			return err
		}
	}
	return d.start(ctx, keyOverhead, func() error { return d.conclude(ctx) })
}

func (d *draft) conclude(ctx context.Context) error {
	d.parts.Wait()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	err := d.commit(ctx)
	if err == nil { // Otherwise a write to it may still be on its way.
		d.spares <- d.spare
	}
	return err
}

// commit leaves the spare key absent, whether or not the real key is replaced.
func (d *draft) commit(ctx context.Context) (err error) {
	it := d.item
	reason := cmp.Or(it.err, d.refusal)
	switch {
	case reason != nil, it.kind == absent:
	case d.added != it.length:
		reason = errChanged
	default:
		deadline, err := it.deadline()
		if err != nil {
			return err
		}
		if reason, err = d.replace(ctx, it.appendExpiry([][]string{{"RENAME", d.spare, it.key}}, deadline), it.key); err != nil {
			return err
		}
	}
	if it.kind != absent {
		d.report.note(it.key, reason)
	}
	if reason != nil || it.kind == absent {
		_, err = d.run.Write(ctx, []string{"DEL", d.spare})
	}
	return err
}
