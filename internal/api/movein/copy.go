package movein

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/perchdb/perch/client"
	"github.com/perchdb/perch/internal/api/bulk"
	"github.com/perchdb/perch/internal/data/kv"
)

const (
	// So many bytes have been read and not yet written, with keyOverhead more for each key.
	maxInFlight = 8 << 20
	keyOverhead = 512

	// A word that joins a large set, hash or sorted set counts for so many more bytes. It is much work,
	// and a node refuses a user's costly writes if they wait long, so one might never get its turn.
	sortingOverhead = 512

	// A write ends after so many bytes, words of members, or keys. The parts of a list go one
	// at a time and cost little, so only their bytes count.
	writeSize    = 256 << 10
	writeWords   = 2000
	keysPerWrite = 64

	// tidyTime is how long a run that has failed tries to delete its spare keys.
	tidyTime = 2 * time.Second
)

// A Target is where a copy goes.
type Target struct {
	Link bulk.Link
	User string // as whom the link has logged in
	Lane int
}

// A copier is one run. One goroutine reads the source, and starts another for each write.
type copier struct {
	run    *bulk.Run
	report *Report

	room    *semaphore.Weighted
	writers sync.WaitGroup
	fail    context.CancelCauseFunc

	spares    chan string // that are free
	dateSpare string

	// These are small keys that wait to be written together.
	batch                 []whole
	batchSize, batchWords int
}

// A whole is a key with all its contents.
type whole struct {
	*item
	words []string
}

// Copied is a copy that has ended.
type Copied struct{ run *bulk.Run }

// Copy replaces each of the source's keys in the target, each in one step with its lifetime. It goes on
// past a key that the target will never take, and stops at any other failure. It can be run again.
func Copy(ctx context.Context, source *Server, target Target, report *Report) (*Copied, error) {
	return runCopier(ctx, target, report, func(ctx context.Context, c *copier) error {
		return source.eachPage(ctx, "", func(keys []string) error { return c.copyPage(ctx, source, keys) })
	})
}

// runCopier lets read give keys to a copier, and returns once they are written.
func runCopier(ctx context.Context, target Target, report *Report, read func(context.Context, *copier) error) (*Copied, error) {
	spares := kv.SpareKeys(target.User, target.Lane)
	deleteSpares := append([]string{"DEL"}, spares...)
	run, err := bulk.Begin(ctx, target.Link, target.Lane, deleteSpares) // A run that was killed may have left some.
	if err != nil {
		return nil, err
	}
	c := &copier{run: run, report: report, room: semaphore.NewWeighted(maxInFlight), spares: make(chan string, len(spares))}
	c.dateSpare = spares[0]
	for _, spare := range spares[1:] {
		c.spares <- spare
	}
	if err = c.copyAll(ctx, read); err == nil {
		return &Copied{run}, run.Finish(ctx)
	}
	ctx, stop := context.WithTimeout(context.WithoutCancel(ctx), tidyTime)
	defer stop()
	if run.Finish(ctx) == nil { // Otherwise a late write might fill one again.
		_, _ = run.Write(ctx, deleteSpares) // If this fails, the next run does it.
	}
	return nil, err
}

func (c *copier) copyAll(ctx context.Context, read func(context.Context, *copier) error) error {
	ctx, c.fail = context.WithCancelCause(ctx)
	defer c.fail(nil)
	if err := read(ctx, c); err != nil {
		c.fail(err)
	}
	c.writers.Wait()
	return context.Cause(ctx)
}

func (c *copier) copyPage(ctx context.Context, source *Server, keys []string) error {
	items, err := source.describe(ctx, keys)
	if err != nil {
		return err
	}
	c.askDate(ctx, items)
	for from, to := range spans(len(items), source.budget, func(i int) int { return items[i].wholeSize() }) {
		if err := source.readSmall(ctx, items[from:to]); err != nil {
			return err
		}
		for _, it := range items[from:to] {
			if err := c.copyKey(ctx, it, it.eachConfirmedMember); err != nil {
				return err
			}
		}
	}
	return c.flush(ctx)
}

// askDate fetches the cluster's date in the background, if any of a page's keys has a lifetime.
func (c *copier) askDate(ctx context.Context, items []*item) {
	if !slices.ContainsFunc(items, func(it *item) bool { return it.lifetime != nil }) {
		return
	}
	date := sync.OnceValues(func() (d dating, err error) {
		for range lifetimeTries {
			d.asked = time.Now()
			if d.millis, err = c.run.Date(ctx, c.dateSpare); err != nil || time.Since(d.asked) <= slowTrip {
				break
			}
		}
		return d, err
	})
	for _, it := range items {
		it.date = date
	}
	c.writers.Go(func() { _, _ = date() }) // The writes that need it report its error.
}

// members visits the words of each member of a key.
type members func(ctx context.Context, visit func(member []string) error) error

// copyKey adds a key to the batch if it fits in one write, and otherwise builds it in a spare key.
func (c *copier) copyKey(ctx context.Context, it *item, each members) error {
	draft := &draft{copier: c, item: it}
	var words []string
	size := 0
	err := each(ctx, func(member []string) (err error) {
		if size >= writeSize || len(words) >= writeWords && it.kind != "list" {
			err = draft.add(ctx, words)
			words, size = nil, 0
		}
		for _, word := range member {
			if len(word) > kv.MaxValueSize {
				it.err = fmt.Errorf("a member has %d bytes, and the limit is %d", len(word), kv.MaxValueSize)
			}
		}
		words = append(words, member...)
		size += sizeOf(member)
		return err
	})
	switch {
	case err != nil:
		return err
	case draft.hasBegun():
		return draft.finish(ctx, words)
	case it.err != nil:
		c.report.note(it.key, it.err)
	case it.kind != absent:
		return c.addToBatch(ctx, whole{it, words})
	}
	return nil
}

func (c *copier) addToBatch(ctx context.Context, w whole) (err error) {
	size := keyOverhead + len(w.key) + sizeOf(w.words)
	if len(c.batch) == keysPerWrite || c.batchSize+size > writeSize || c.batchWords+len(w.words) > writeWords {
		err = c.flush(ctx)
	}
	c.batch = append(c.batch, w)
	c.batchSize += size
	c.batchWords += len(w.words)
	return err
}

func (c *copier) flush(ctx context.Context) error {
	batch, size := c.batch, c.batchSize
	if len(batch) == 0 {
		return nil
	}
	c.batch, c.batchSize, c.batchWords = nil, 0, 0
	return c.start(ctx, size, func() error { return c.writeBatch(ctx, batch) })
}

// start waits for room, and then writes in the background. An error of the write ends the run.
func (c *copier) start(ctx context.Context, size int, write func() error) error {
	if err := c.room.Acquire(ctx, int64(size)); err != nil {
		return err
	}
	c.writers.Go(func() {
		defer c.room.Release(int64(size))
		if err := write(); err != nil {
			c.fail(err)
		}
	})
	return nil
}

// writeBatch halves a batch that is refused, to find the keys at fault.
func (c *copier) writeBatch(ctx context.Context, batch []whole) error {
	var steps [][]string
	for _, w := range batch {
		deadline, err := w.deadline()
		if err != nil {
			return err
		}
		steps = w.appendSteps(steps, deadline)
	}
	refusal, err := c.replace(ctx, steps, batch[0].key)
	if err != nil {
		return err
	}
	if len(batch) == 1 && batch[0].kind != "string" && isTooMuchWork(refusal) {
		return c.writeInParts(ctx, batch[0])
	}
	if refusal == nil || len(batch) == 1 {
		for _, w := range batch {
			c.report.note(w.key, refusal)
		}
		return nil
	}
	for half := range slices.Chunk(batch, (len(batch)+1)/2) {
		if err := c.writeBatch(ctx, half); err != nil {
			return err
		}
	}
	return nil
}

// deadline returns "" for a key that never ends.
func (it *item) deadline() (string, error) {
	if it.lifetime == nil {
		return it.endsAt, nil
	}
	date, err := it.date()
	if err != nil {
		return "", fmt.Errorf("write %.100q: %w", it.key, err)
	}
	return it.lifetime.deadline(date), nil
}

func (w whole) appendSteps(steps [][]string, deadline string) [][]string {
	write := append([]string{kinds[w.kind].write, w.key}, w.words...)
	switch {
	case w.kind != "string":
		return w.appendExpiry(append(steps, []string{"DEL", w.key}, write), deadline)
	case deadline != "":
		write = append(write, "PXAT", deadline)
	}
	return append(steps, write)
}

func (it *item) appendExpiry(steps [][]string, deadline string) [][]string {
	if deadline == "" {
		return steps
	}
	return append(steps, []string{"PEXPIREAT", it.key, deadline})
}

// replace runs the steps that give some keys their new values. No later write may touch those keys, since
// applications may have written them since.
func (c *copier) replace(ctx context.Context, steps [][]string, firstKey string) (refusal, err error) {
	if _, err = c.run.Write(ctx, steps...); err == nil || isRefusal(err) {
		return err, nil
	}
	return nil, fmt.Errorf("write %.100q: %w", firstKey, err)
}

// isRefusal reports whether a write had no effect, for a reason that concerns only its keys.
func isRefusal(err error) bool {
	refusal, _ := errors.AsType[client.ServerError](err)
	return refusal.Code() == "ERR" || refusal.Code() == "NOPERM"
}

func isTooMuchWork(err error) bool {
	refusal, _ := errors.AsType[client.ServerError](err)
	return strings.HasPrefix(string(refusal), "ERR the command is too much work")
}
