package movein

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/perchdb/perch/client"
)

const (
	// So many bytes of keys are being written at once, each counted with keyOverhead more.
	maxInFlight = 16 << 20
	keyOverhead = 1 << 10

	// A collection's write ends after so many bytes. Several may be in flight, unless their order counts.
	writeSize     = 256 << 10
	partsInFlight = 16
)

// A Report counts keys, and hears of each one that could not be copied, or differs.
type Report struct {
	Keys, Troubled int64

	// Trouble and Progress are called one at a time.
	Trouble  func(key string, reason error)
	Progress func(keys int64)

	mu sync.Mutex
}

func (r *Report) note(key string, reason error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Keys++
	r.Progress(r.Keys)
	if reason != nil {
		r.Troubled++
		r.Trouble(key, reason)
	}
}

// Copy replaces each of the source's keys in the target. It goes on past a key that the target
// will never take, and stops at any other failure. It can be run again.
func Copy(ctx context.Context, source Server, target *client.Client, report *Report) error {
	writers, ctx := errgroup.WithContext(ctx)
	room := semaphore.NewWeighted(maxInFlight)
	var writing sync.Map // Two writers of one list would each add all of it.
	err := source.eachPage(ctx, func(keys []string) error {
		items, err := source.read(ctx, keys)
		for _, it := range items {
			if it.kind == absent {
				continue
			}
			if _, isRepeat := writing.Swap(it.key, true); isRepeat {
				continue
			}
			size := int64(min(keyOverhead+len(it.key)+sizeOf(it.page), maxInFlight))
			if err := room.Acquire(ctx, size); err != nil {
				return err
			}
			writers.Go(func() error {
				defer room.Release(size)
				defer writing.Delete(it.key)
				return copyKey(ctx, it, target, report)
			})
		}
		return err
	})
	return cmp.Or(writers.Wait(), err)
}

func copyKey(ctx context.Context, it *item, target *client.Client, report *Report) error {
	if it.err != nil {
		report.note(it.key, it.err)
		return nil
	}
	err := write(ctx, it, target)
	refusal, _ := errors.AsType[client.ServerError](err)
	if err != nil && refusal.Code() != "ERR" && refusal.Code() != "NOPERM" {
		return fmt.Errorf("write %.100q: %w", it.key, err)
	}
	reason := cmp.Or(err, it.err)
	if reason != nil && it.kind != "string" {
		_, _ = target.Del(ctx, it.key) // A part must not pass for the whole. The key is named either way.
	}
	report.note(it.key, reason)
	return nil
}

func write(ctx context.Context, it *item, target *client.Client) error {
	do := func(name string, args ...string) error {
		_, err := target.Do(ctx, name, append([]string{it.key}, args...)...)
		return err
	}
	deadline := strconv.FormatInt(it.deadline, 10)
	switch {
	case it.kind == "string" && it.deadline != 0:
		return do("SET", it.page[0], "PXAT", deadline)
	case it.kind == "string":
		return do("SET", it.page[0])
	}
	if err := writeMembers(ctx, it, do); err != nil || it.deadline == 0 {
		return err
	}
	return do("PEXPIREAT", deadline)
}

func writeMembers(ctx context.Context, it *item, do func(name string, args ...string) error) error {
	if err := do("DEL"); err != nil {
		return err
	}
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(partsInFlight)
	if it.kind == "list" {
		writes.SetLimit(1)
	}
	command := kinds[it.kind].write
	for part := range it.parts(ctx) {
		writes.Go(func() error { return do(command, part...) })
	}
	return writes.Wait()
}

// parts gathers members into the words of one write each.
func (it *item) parts(ctx context.Context) iter.Seq[[]string] {
	return func(visit func([]string) bool) {
		var words []string
		size := 0
		for member := range it.members(ctx) {
			if size >= writeSize || len(words) >= membersPerPage {
				if !visit(words) {
					return
				}
				words, size = nil, 0
			}
			words = append(words, member...)
			size += sizeOf(member)
		}
		if len(words) > 0 {
			visit(words)
		}
	}
}
